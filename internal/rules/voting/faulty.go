package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// faultyHolder is a possible holder of keys that is silent, evicted, gone or suspect.
type faultyHolder struct {
	position placement.Position
	keys     record.Range
}

// listContinuousKeys returns the keys of cell in whose group the source has been, with an intact disk, since a complete comparison.
// Unlike StateComplete, that outlasts a lapse of the lease, during which members may have displaced the source without its knowledge.
func (s *Source) listContinuousKeys(cell record.Range) record.RangeSet {
	r := &s.Report
	switch {
	case r.Disk == DiskSuspect:
		return nil
	case r.HasHistory:
		return record.RangeSet{cell}.Subtract(r.UnverifiedKeys)
	}
	return r.PartialHistory.Subtract(r.UnverifiedKeys)
}

// containsWriteQuorum reports whether members of faulty can have given every receipt for a record that no source has.
//
// Those receipts are for one key, and from one group. A group contains every member that is nearer than one of its own,
// so one with a holder behind quorum.Intersecting continuous sources has saved no record without them.
func (s *Survey) containsWriteQuorum(faulty []faultyHolder) bool {
	isQuorum := func(count int) bool { return count >= quorum.Write }
	if !isQuorum(len(faulty)) {
		return false
	}
	var holders, continuous []placement.Position
	for part, hasMore := s.Keys, true; hasMore; part, hasMore = s.Keys.After(part.Last) {
		holders, continuous = holders[:0], continuous[:0]
		for index := range faulty {
			if clipPart(&part, faulty[index].keys) {
				holders = append(holders, faulty[index].position)
			}
		}
		for index := range s.Sources {
			for _, keys := range s.Sources[index].listContinuousKeys(s.Keys) {
				if clipPart(&part, keys) && s.Group.Contains(s.Sources[index].Position) {
					continuous = append(continuous, s.Sources[index].Position)
				}
			}
		}
		continuous = slices.DeleteFunc(continuous, s.isEntrant)
		for count, remaining := 0, holders; isQuorum(count + len(remaining)); remaining = remaining[1:] {
			if isQuorum(count) {
				return true
			} else if !s.isBehindSources(part, remaining[0], continuous) {
				count++
			}
		}
	}
	return false
}

// clipPart shortens part until it is wholly inside or outside of keys, and reports whether it is inside.
func clipPart(part *record.Range, keys record.Range) (isInside bool) {
	overlap, overlaps := part.Intersect(keys)
	if isInside = overlaps && overlap.First == part.First; isInside {
		part.Last = overlap.Last
	} else if overlaps {
		part.Last, _ = overlap.First.Previous()
	}
	return isInside
}

// isBehindSources reports whether quorum.Intersecting of sources are nearer than holder to all of keys.
func (s *Survey) isBehindSources(keys record.Range, holder placement.Position, sources []placement.Position) bool {
	if len(sources) < quorum.Intersecting {
		return false
	}
	nearerCount := 0
	for _, source := range sources {
		if s.isNearerToAll(keys, source, holder) {
			if nearerCount++; nearerCount >= quorum.Intersecting {
				return true
			}
		}
	}
	return false
}

// isNearerToAll reports whether the member at a is nearer than the one at b to all of keys.
func (s *Survey) isNearerToAll(keys record.Range, a, b placement.Position) bool {
	// Each of two members is the nearer one on half of a ring, which does not fit between these samples.
	return s.IsNearer(keys.First, a, b) && s.IsNearer(keys.Last, a, b) && s.IsNearer(keys.Interpolate(1, 3), a, b) && s.IsNearer(keys.Interpolate(2, 3), a, b)
}
