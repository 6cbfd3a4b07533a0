package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// isDecidedByTables reports whether rule 3 may disregard that sources name evicted as a former holder. That rule holds after the loss of
// every such list, and a ledger from a backup names members that were never in the group, or incarnations that never existed.
//
// Either each of those sources lists the member as a nearby eviction, which then needs a checkpoint, or it is beyond the search radius.
func (s *Survey) isDecidedByTables(evicted Tenure) bool {
	isOnlyNamed := func(source Source) bool {
		return source.Report.FormerHolders.FindHolder(evicted.Position) != nil &&
			!slices.ContainsFunc(source.Report.Nearby.Evicted, func(listed Tenure) bool { return listed.Position == evicted.Position })
	}
	return !slices.ContainsFunc(s.Sources, isOnlyNamed) || s.isBehindGroupOf(s.listRadiusBounds(), evicted.Position)
}

// listRadiusBounds returns the original founders within the search radius, and the members there whose activation a checkpoint covers.
// The radius of a recovery or of an accepted loss is no evidence, and adds none.
func (s *Survey) listRadiusBounds() (bounds []placement.Position) {
	for _, member := range s.DistantPresent {
		if member.GetState() == identity.StateActive && (IsOriginalFounder(member.Summarize()) || s.IsCovered(GetActivation(member.Summarize()))) {
			bounds = append(bounds, member.Position())
		}
	}
	return bounds
}

// isBehindGroupOf reports whether quorum.GroupSize of bounds are nearer to every key than the member at position.
func (s *Survey) isBehindGroupOf(bounds []placement.Position, position placement.Position) bool {
	nearerCount := 0
	for _, bound := range bounds {
		if s.isNearerToAll(s.Keys, bound, position) {
			if nearerCount++; nearerCount == quorum.GroupSize {
				return true
			}
		}
	}
	return false
}
