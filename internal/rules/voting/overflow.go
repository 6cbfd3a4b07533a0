package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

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

// SelectRecoverable returns up to MaxFormerHolderCount of l that are not PresenceGone. Evicted holders get the room that present ones leave.
// Unlike a gone holder, these may have the last copy of a record, and be too far from the cell to count as nearby members.
func SelectRecoverable(l HolderList, findPresence func(Tenure) Presence) HolderList {
	var present, evicted HolderList
	for _, named := range l {
		if presence := findPresence(named.Tenure); presence == PresenceMember {
			present = append(present, named)
		} else if presence != PresenceGone {
			evicted = append(evicted, named)
		}
	}
	selected := slices.Concat(present, evicted)
	selected = selected[:min(len(selected), MaxFormerHolderCount)]
	slices.SortFunc(selected, func(a, b NamedHolder) int { return a.Tenure.Position.Compare(b.Tenure.Position) })
	return selected
}

// LimitFormerHolders makes r acceptable to peers, and reports whether that has changed it. The source then counts as a faulty holder in place of the omitted ones.
func LimitFormerHolders(r *Report, findPresence func(Tenure) Presence) (isChanged bool) {
	if len(r.FormerHolders) <= MaxFormerHolderCount {
		return false
	}
	r.FormerHolders = SelectRecoverable(r.FormerHolders, findPresence)
	r.MarkLostRecord()
	return true
}
