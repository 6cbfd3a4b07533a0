package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
)

// entrant is a member that has entered the groups of keys since the node last completed them. If it lies, it can be a third member
// without a saved record there. The list is not saved, because a node is continuous in no key after a restart.
type entrant struct {
	position placement.Position
	keys     record.RangeSet
	// since is the lowest Epoch of a comparison that may resolve the entrant.
	since Epoch
}

// AddEntrant records that the member at position has entered the groups of keys. The node reports that until a later comparison completes.
func (l *Ledger) AddEntrant(position placement.Position, keys record.RangeSet) {
	if keys = keys.Subtract(l.ListKeys(StateOutside)); len(keys) == 0 {
		return
	}
	l.epoch++
	l.entrants = slices.Clone(l.entrants)
	if index := slices.IndexFunc(l.entrants, func(known entrant) bool { return known.position == position }); index >= 0 {
		l.entrants[index] = entrant{position, keys.Add(l.entrants[index].keys...), l.epoch}
	} else {
		l.entrants = append(l.entrants, entrant{position, keys, l.epoch})
	}
}

// dropEntrants forgets who has entered the groups of keys up to epoch, and reports whether anybody had.
func (l *Ledger) dropEntrants(keys record.RangeSet, epoch Epoch) bool {
	isDropped := func(known entrant) bool {
		return known.since <= epoch && slices.ContainsFunc(keys, known.keys.Overlaps)
	}
	if !slices.ContainsFunc(l.entrants, isDropped) {
		return false
	}
	var kept []entrant
	for _, known := range l.entrants {
		if isDropped(known) {
			known.keys = known.keys.Subtract(keys)
		}
		if len(known.keys) > 0 {
			kept = append(kept, known)
		}
	}
	l.entrants = kept
	return true
}

func (l *Ledger) listEntrants(keys record.Range) (positions []placement.Position) {
	for _, known := range l.entrants {
		if known.keys.Overlaps(keys) {
			positions = append(positions, known.position)
		}
	}
	return positions
}

// isEntrant reports whether a source that is continuous in some key has seen the member at position enter the group since it completed the cell.
// Only its own report says that an entrant has the records from before its entry, so it dismisses no holder.
func (s *Survey) isEntrant(position placement.Position) bool {
	return slices.ContainsFunc(s.Sources, func(source Source) bool {
		return slices.Contains(source.Report.Entrants, position) && len(source.Report.listContinuousKeys(s.Keys)) > 0
	})
}

// countCredible returns the number of complete sources without up to quorum.MaxMissing entrants, which may lie.
// A source that lacks a saved record has completed the cell before its write, and so reports every later entrant.
func countCredible(complete []*Source) int {
	entrantCount := 0
	for _, source := range complete {
		if slices.ContainsFunc(complete, func(other *Source) bool { return slices.Contains(other.Report.Entrants, source.Position) }) {
			entrantCount++
		}
	}
	return len(complete) - min(entrantCount, quorum.MaxMissing)
}
