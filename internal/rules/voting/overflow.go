package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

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

// SelectRecoverable returns up to MaxFormerHolderCount of l that are not PresenceGone. Evicted holders get the room that present ones leave.
// Unlike a gone holder, these may have the last copy of a record, and be too far from the cell to count as nearby members.
func (l HolderList) SelectRecoverable(findPresence func(Tenure) Presence) HolderList {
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
func (r *Report) LimitFormerHolders(findPresence func(Tenure) Presence) (isChanged bool) {
	if len(r.FormerHolders) <= MaxFormerHolderCount {
		return false
	}
	r.FormerHolders = r.FormerHolders.SelectRecoverable(findPresence)
	r.MarkLostRecord()
	return true
}
