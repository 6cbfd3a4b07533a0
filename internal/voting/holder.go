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

// NamedHolder is a former holder in a Report.
type NamedHolder struct {
	_      struct{} `cbor:",toarray"`
	Tenure Tenure
	// Keys spans the keys that it held in the cell. Cells merge when groups change, so those may be only a part.
	Keys record.Range
}

// FindHolder returns the index of the member at position in holders, or -1.
func FindHolder(holders []NamedHolder, position placement.Position) int {
	for index := range holders {
		if holders[index].Tenure.Position == position {
			return index
		}
	}
	return -1
}

// mergeHolders adds additions to holders, which has one element for each member.
func mergeHolders(holders []NamedHolder, additions ...NamedHolder) []NamedHolder {
	for _, added := range additions {
		index := FindHolder(holders, added.Tenure.Position)
		if index < 0 {
			holders = append(holders, added)
		} else if known := &holders[index]; *known != added {
			known.Tenure.Incarnation = max(known.Tenure.Incarnation, added.Tenure.Incarnation)
			known.Keys, _ = spanOverlap(record.RangeSet{known.Keys}.Add(added.Keys), record.FullRange)
		}
	}
	return holders
}

// spanOverlap returns the smallest range with every key that is in both set and bounds, and false if there is none.
func spanOverlap(set record.RangeSet, bounds record.Range) (span record.Range, found bool) {
	for _, part := range set[set.Search(bounds.First):] {
		overlap, overlaps := part.Intersect(bounds)
		if !overlaps {
			break
		} else if !found {
			span.First = overlap.First
		}
		span.Last, found = overlap.Last, true
	}
	return span, found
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
	l.epoch++
	added := FormerHolder{Tenure: tenure, Keys: keys, since: l.epoch, expiresAt: expiresAt}
	l.formerHolders = slices.Clone(l.formerHolders)
	// One element per tenure keeps the list short on many rings. The earlier keys then wait for a later comparison too.
	if index := slices.IndexFunc(l.formerHolders, func(holder FormerHolder) bool { return holder.Tenure == tenure }); index >= 0 {
		added.Keys = keys.Add(l.formerHolders[index].Keys...)
		l.formerHolders[index] = added
	} else {
		l.formerHolders = append(l.formerHolders, added)
	}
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

// WalkFormerHolders yields every former holder. A member occurs once for each incarnation.
func (l *Ledger) WalkFormerHolders() iter.Seq[FormerHolder] { return slices.Values(l.formerHolders) }

// ListFormerHolders returns the former holders of any of keys, each with its latest tenure.
func (l *Ledger) ListFormerHolders(keys record.Range) (holders []NamedHolder) {
	for index := range l.formerHolders {
		if span, overlaps := spanOverlap(l.formerHolders[index].Keys, keys); overlaps {
			holders = mergeHolders(holders, NamedHolder{Tenure: l.formerHolders[index].Tenure, Keys: span})
		}
	}
	return holders
}

// HasFormerHolder reports whether the ledger has named, or a later tenure, for all of its keys.
func (l *Ledger) HasFormerHolder(named NamedHolder) bool {
	var keys record.RangeSet
	for _, holder := range l.formerHolders {
		if holder.Position == named.Tenure.Position && holder.Incarnation >= named.Tenure.Incarnation {
			keys = keys.Add(holder.Keys...)
		}
	}
	return keys.Covers(named.Keys)
}
