package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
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

// RemoveEntrant records that the member at position has left the groups of keys. Only the entrants in a group affect a verdict.
func (l *Ledger) RemoveEntrant(position placement.Position, keys record.RangeSet) {
	l.dropMatchingEntrants(keys, func(known entrant) bool { return known.position == position })
}

// dropEntrants forgets who has entered the groups of keys up to epoch, and reports whether anybody had.
func (l *Ledger) dropEntrants(keys record.RangeSet, epoch Epoch) bool {
	return l.dropMatchingEntrants(keys, func(known entrant) bool { return known.since <= epoch })
}

func (l *Ledger) dropMatchingEntrants(keys record.RangeSet, isMatch func(entrant) bool) bool {
	isDropped := func(known entrant) bool {
		return isMatch(known) && slices.ContainsFunc(keys, known.keys.Overlaps)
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

// ListEntrants returns the members that have entered the group of any of keys since the node last completed it.
func (l *Ledger) ListEntrants(keys record.Range) (positions []placement.Position) {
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
		return slices.Contains(source.Report.Entrants, position) && len(source.listContinuousKeys(s.Keys)) > 0
	})
}

// hasCredibleQuorum reports whether one of complete has each saved record, although up to quorum.MaxMissing entrants may lie.
// An honest source that lacks a saved record has completed the cell before its write, and so reports every later entrant.
// So it suffices that quorum.Intersecting sources report none of each other, whatever the others report: those could be silent.
func hasCredibleQuorum(complete []*Source) bool {
	return len(complete) >= quorum.Intersecting+quorum.MaxMissing || hasUnreportedSubset(make([]*Source, 0, quorum.Intersecting), complete)
}

// hasUnreportedSubset reports whether candidates can extend selected to quorum.Intersecting sources, of which none reports another as an entrant.
func hasUnreportedSubset(selected, candidates []*Source) bool {
	for index, candidate := range candidates {
		isReported := slices.ContainsFunc(selected, func(other *Source) bool {
			return slices.Contains(other.Report.Entrants, candidate.Position) || slices.Contains(candidate.Report.Entrants, other.Position)
		})
		if !isReported && (len(selected)+1 == quorum.Intersecting || hasUnreportedSubset(append(selected, candidate), candidates[index+1:])) {
			return true
		}
	}
	return false
}
