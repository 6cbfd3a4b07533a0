package voting

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// typicalHolderCount is the capacity of the lists that are built on the stack.
const typicalHolderCount = 16

// appendHolder adds next, whose position is not below any in holders, and modifies holders as append does.
func appendHolder(holders HolderList, next *NamedHolder) HolderList {
	if len(holders) == 0 || holders[len(holders)-1].Tenure.Position != next.Tenure.Position {
		return append(holders, *next)
	}
	holders[len(holders)-1].ExtendTo(next)
	return holders
}

// mergeHolders adds additions to holders, which it modifies as append does.
func mergeHolders(holders, additions HolderList) HolderList {
	index := 0
	for ; len(additions) > 0 && index < len(holders); index++ {
		switch known, added := &holders[index], &additions[0]; {
		case known.Tenure.Position == added.Tenure.Position:
			known.ExtendTo(added)
			additions = additions[1:]
		case added.Tenure.Position.Compare(known.Tenure.Position) < 0:
			holders, additions = slices.Insert(holders, index, *added), additions[1:]
		}
	}
	return append(holders, additions...)
}

// spanOverlap returns the smallest range with every key that is in both set and bounds, and false if there is none.
func spanOverlap(set record.RangeSet, bounds record.Range) (span record.Range, found bool) {
	first := set.Search(bounds.First)
	end := first
	for end < len(set) && !record.IsLess(&bounds.Last, &set[end].First) {
		end++
	}
	if end == first {
		return span, false
	}
	return bounds.Intersect(record.Range{First: set[first].First, Last: set[end-1].Last})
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

// IsAddedSince reports whether h has gained keys after Ledger.GetEpoch returned epoch.
func (h *FormerHolder) IsAddedSince(epoch Epoch) bool { return h.since > epoch }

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
func (l *Ledger) ListFormerHolders(keys record.Range) HolderList {
	holders := make(HolderList, 0, typicalHolderCount)
	for index := range l.formerHolders {
		if span, overlaps := spanOverlap(l.formerHolders[index].Keys, keys); overlaps {
			holders = appendHolder(holders, &NamedHolder{Tenure: l.formerHolders[index].Tenure, Keys: span})
		}
	}
	return append(HolderList(nil), holders...)
}

// HasFormerHolder reports whether the ledger has named, or a later tenure, for all of its keys.
func (l *Ledger) HasFormerHolder(named NamedHolder) bool {
	var keys record.RangeSet
	for _, holder := range l.listTenures(named.Tenure) {
		keys = keys.Add(holder.Keys.Intersect(record.RangeSet{named.Keys})...)
	}
	return keys.Covers(named.Keys)
}
