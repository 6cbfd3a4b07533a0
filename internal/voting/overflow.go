package voting

import "github.com/fenwick-commons/fenwick/internal/record"

// MaxFormerHolderCount is the most former holders that peers accept in a Report.
const MaxFormerHolderCount = 256

// holderOverflow has the keys whose former holders the node has dropped without fetching their records.
// Its reports there are those of an emptied disk, which has lost the same list. Its votes do not depend on that list.
type holderOverflow struct {
	keys record.RangeSet
	// since is the lowest Epoch of a comparison that may resolve the dropped holders.
	since Epoch
}

// updateOverflow drops the former holders of a full node once they exceed MaxFormerHolderCount, and ends the overflow after a complete comparison.
// It reports whether it has changed the ledger.
func (l *Ledger) updateOverflow(finished Comparison) (isChanged bool) {
	switch {
	case finished.Outcome == OutcomeComplete && finished.Epoch >= l.overflow.since && l.overflow.keys.Overlaps(finished.Keys):
		l.overflow.keys = l.overflow.keys.Subtract(record.RangeSet{finished.Keys})
	case finished.LacksOnlySpace && len(l.ListFormerHolders(finished.Keys)) > MaxFormerHolderCount && l.resolveFormerHolders(finished):
		l.overflow = holderOverflow{l.overflow.keys.Add(finished.Keys), max(l.overflow.since, finished.Epoch)}
	default:
		return false
	}
	return true
}
