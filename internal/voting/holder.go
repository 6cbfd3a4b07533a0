package voting

import (
	"cmp"
	"iter"
	"slices"
	"sort"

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

// HolderList has one element for each member, in ascending order of position.
type HolderList []NamedHolder

// IsValid reports whether l has the order that its methods assume, and names only valid parts of keys.
func (l HolderList) IsValid(keys record.Range) bool {
	for index := range l {
		if overlap, overlaps := l[index].Keys.Intersect(keys); !overlaps || overlap != l[index].Keys || index > 0 && l[index-1].Tenure.Position.Compare(l[index].Tenure.Position) >= 0 {
			return false
		}
	}
	return true
}

// FindHolder returns the member at position, or nil.
func (l HolderList) FindHolder(position placement.Position) *NamedHolder {
	if index, found := sort.Find(len(l), func(index int) int { return position.Compare(l[index].Tenure.Position) }); found {
		return &l[index]
	}
	return nil
}

// appendHolder adds next, whose position is not below any in holders, and modifies holders as append does.
func appendHolder(holders HolderList, next *NamedHolder) HolderList {
	if len(holders) == 0 || holders[len(holders)-1].Tenure.Position != next.Tenure.Position {
		return append(holders, *next)
	}
	if known := &holders[len(holders)-1]; *known != *next {
		known.Tenure.Incarnation = max(known.Tenure.Incarnation, next.Tenure.Incarnation)
		if next.Keys.First.Compare(known.Keys.First) < 0 {
			known.Keys.First = next.Keys.First
		}
		if next.Keys.Last.Compare(known.Keys.Last) > 0 {
			known.Keys.Last = next.Keys.Last
		}
	}
	return holders
}

// mergeHolders returns the union of a and b, which may be one of them.
func mergeHolders(a, b HolderList) HolderList {
	if len(a) == 0 {
		return b
	} else if len(b) == 0 || slices.Equal(a, b) {
		return a
	}
	union := make(HolderList, 0, max(len(a), len(b))+1)
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].Tenure.Position.Compare(a[0].Tenure.Position) < 0 {
			a, b = b, a
		}
		union, a = appendHolder(union, &a[0]), a[1:]
	}
	return union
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
	if index, found := l.searchFormerHolders(tenure); found {
		added.Keys = keys.Add(l.formerHolders[index].Keys...)
		l.formerHolders[index] = added
	} else {
		l.formerHolders = slices.Insert(l.formerHolders, index, added)
	}
}

// searchFormerHolders returns the index at which formerHolders has tenure, or would have it.
func (l *Ledger) searchFormerHolders(tenure Tenure) (index int, found bool) {
	return sort.Find(len(l.formerHolders), func(index int) int {
		holder := &l.formerHolders[index]
		return cmp.Or(tenure.Position.Compare(holder.Position), cmp.Compare(tenure.Incarnation, holder.Incarnation))
	})
}

// listTenures returns the former holders that are tenure or a later incarnation of its member.
func (l *Ledger) listTenures(tenure Tenure) []FormerHolder {
	first, _ := l.searchFormerHolders(tenure)
	end := first
	for end < len(l.formerHolders) && l.formerHolders[end].Position == tenure.Position {
		end++
	}
	return l.formerHolders[first:end]
}

// isFormerHolder reports whether the member at position is a former holder of any of keys.
func (l *Ledger) isFormerHolder(position placement.Position, keys record.Range) bool {
	return slices.ContainsFunc(l.listTenures(Tenure{Position: position}), func(holder FormerHolder) bool { return holder.Keys.Overlaps(keys) })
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
func (l *Ledger) ListFormerHolders(keys record.Range) (holders HolderList) {
	for index := range l.formerHolders {
		if span, overlaps := spanOverlap(l.formerHolders[index].Keys, keys); overlaps {
			holders = appendHolder(holders, &NamedHolder{Tenure: l.formerHolders[index].Tenure, Keys: span})
		}
	}
	return holders
}

// HasFormerHolder reports whether the ledger has named, or a later tenure, for all of its keys.
func (l *Ledger) HasFormerHolder(named NamedHolder) bool {
	var keys record.RangeSet
	for _, holder := range l.listTenures(named.Tenure) {
		keys = keys.Add(holder.Keys.Intersect(record.RangeSet{named.Keys})...)
	}
	return keys.Covers(named.Keys)
}
