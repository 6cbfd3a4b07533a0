package voting

import "github.com/fenwick-commons/fenwick/internal/core/record"

// BeginEpoch returns the lowest Comparison.Epoch of the comparisons that begin from now on. No earlier one has it.
func (l *Ledger) BeginEpoch() Epoch {
	l.epoch++
	return l.epoch
}

// DoubtEarlierTenures is for a node that knows of no vote of its own, and whose peers may have retired an earlier tenure.
// It then counts as suspect only where it is named as a former holder.
func (l *Ledger) DoubtEarlierTenures() { l.unverified = record.RangeSet{record.FullRange} }
