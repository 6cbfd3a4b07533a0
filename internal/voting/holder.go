package voting

import (
	"iter"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
)

// Tenure names a member up to one of its incarnations.
type Tenure struct {
	_           struct{} `cbor:",toarray"`
	Position    placement.Position
	Incarnation uint64
}

// IsAmong reports whether tenures has t, or a later tenure of the same member.
func (t Tenure) IsAmong(tenures []Tenure) bool {
	index := findTenure(tenures, t.Position)
	return index >= 0 && tenures[index].Incarnation >= t.Incarnation
}

func findTenure(tenures []Tenure, position placement.Position) int {
	for index := range tenures {
		if tenures[index].Position == position {
			return index
		}
	}
	return -1
}

// mergeTenures adds additions to tenures, which has the latest tenure of each member.
func mergeTenures(tenures []Tenure, additions ...Tenure) []Tenure {
	for _, tenure := range additions {
		if index := findTenure(tenures, tenure.Position); index >= 0 {
			tenures[index].Incarnation = max(tenures[index].Incarnation, tenure.Incarnation)
		} else {
			tenures = append(tenures, tenure)
		}
	}
	return tenures
}

// FormerHolder is a member that has left the groups of Keys, and may have records there that this node lacks.
type FormerHolder struct {
	Tenure
	Keys record.RangeSet
	// since is the lowest Epoch of a comparison that may resolve the holder.
	since Epoch
	// expiresAt is when the node forgets the keys that it does not retain.
	expiresAt sched.Instant
}

// AddFormerHolder records that tenure has left the groups of keys. The node reports that until a later comparison completes,
// or until expiresAt for the keys that it does not retain.
func (l *Ledger) AddFormerHolder(tenure Tenure, keys record.RangeSet, expiresAt sched.Instant) {
	if len(keys) == 0 {
		return
	}
	l.updateFormerHolders(func(holder FormerHolder) record.RangeSet {
		if holder.IsAmong([]Tenure{tenure}) {
			return holder.Keys.Subtract(keys)
		}
		return holder.Keys
	})
	l.epoch++
	l.formerHolders = append(slices.Clip(l.formerHolders), FormerHolder{Tenure: tenure, Keys: keys, since: l.epoch, expiresAt: expiresAt})
}

// updateFormerHolders gives each former holder the keys that change returns, and drops those without any.
func (l *Ledger) updateFormerHolders(change func(FormerHolder) record.RangeSet) {
	updated := make([]FormerHolder, 0, len(l.formerHolders))
	for _, holder := range l.formerHolders {
		if holder.Keys = change(holder); len(holder.Keys) > 0 {
			updated = append(updated, holder)
		}
	}
	l.formerHolders = updated
}

// WalkFormerHolders yields every former holder. A member may occur several times.
func (l *Ledger) WalkFormerHolders() iter.Seq[FormerHolder] { return slices.Values(l.formerHolders) }

// ListFormerHolders returns the latest tenure of each former holder of any of keys.
func (l *Ledger) ListFormerHolders(keys record.Range) (tenures []Tenure) {
	for index := range l.formerHolders {
		if holder := &l.formerHolders[index]; holder.Keys.Overlaps(keys) {
			tenures = mergeTenures(tenures, holder.Tenure)
		}
	}
	return tenures
}
