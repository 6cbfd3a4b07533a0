package memberview

import (
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// UnlimitedRadius is the maxRadius of a search that may span the ring.
const UnlimitedRadius = math.MaxInt

// DistantMembers has the members within the search radius of a cell, including the nearby ones. Each list is ascending by position.
type DistantMembers struct {
	Present []*identity.Member
	Evicted []voting.Tenure
	// IsTruncated reports that the radius has reached maxRadius, so that the lists may lack members.
	IsTruncated bool
}

func (v *View) computeSearchRadius(key record.Key, isCovered func(voting.Tenure) bool, maxRadius int) int {
	return voting.ComputeSearchRadius(func(yield func(*identity.Member) bool) {
		for position := range v.GetActiveRing().WalkNearest(key) {
			if !yield(v.GetMember(position)) {
				return
			}
		}
	}, isCovered, maxRadius)
}

// ListDistant returns the members that can have a saved record of cell which no checkpoint lists, within maxRadius active members of
// either end. isCovered is as in voting.ComputeSearchRadius. An accepted loss in cell applies to every eviction that is not nearby.
func (v *View) ListDistant(cell record.Range, isCovered func(voting.Tenure) bool, maxRadius int) (distant DistantMembers) {
	isLossAccepted := v.GetLostKeys().Covers(cell)
	if isLossAccepted {
		maxRadius = voting.FallbackSearchRadius
	}
	var evicted []*identity.Member
	for _, key := range []record.Key{cell.First, cell.Last} {
		radius := v.computeSearchRadius(key, isCovered, maxRadius)
		distant.IsTruncated = distant.IsTruncated || radius == maxRadius && !isLossAccepted
		isInRadius := v.newNearbyFilter(key, radius)
		for position := range v.PresentRing.WalkNearest(key) {
			member := v.GetMember(position)
			if distant.Present = append(distant.Present, member); !isInRadius(member.Certificate.GetRingPositions()) {
				break
			}
		}
		if len(v.Evicted) > 0 && !isLossAccepted {
			evicted = v.evictionIndex.appendNearest(evicted, key, isInRadius)
		}
	}
	distant.Present, distant.Evicted = sortDistinct(distant.Present), listDepartedTenures(sortDistinct(evicted))
	return distant
}

// IsSearchRadiusNearby reports whether the search radius of cell ends within the nearby members.
func (v *View) IsSearchRadiusNearby(cell record.Range, isCovered func(voting.Tenure) bool) bool {
	return v.ActiveCount < nearbyActiveCount || !slices.ContainsFunc([]record.Key{cell.First, cell.Last}, func(key record.Key) bool {
		return v.computeSearchRadius(key, isCovered, nearbyActiveCount+1) > nearbyActiveCount
	})
}

// ListActivations returns those of the active members near either end of cell, and of margin further ones.
// It returns none while the search radius of every cell is nearby.
func (v *View) ListActivations(cell record.Range, margin int) (activations []voting.Tenure) {
	if v.ActiveCount < nearbyActiveCount {
		return nil
	}
	var members []*identity.Member
	for _, key := range []record.Key{cell.First, cell.Last} {
		endLength := len(members) + nearbyActiveCount + margin
		for position := range v.GetActiveRing().WalkNearest(key) {
			if members = append(members, v.GetMember(position)); len(members) == endLength {
				break
			}
		}
	}
	for _, member := range sortDistinct(members) {
		if member.GetState() == identity.StateActive {
			activations = append(activations, voting.GetActivation(member))
		}
	}
	return activations
}

// sortDistinct modifies members, and returns them ascending by position without duplicates.
func sortDistinct(members []*identity.Member) []*identity.Member {
	slices.SortFunc(members, membertable.ComparePositions)
	return slices.Compact(members)
}

// listDepartedTenures returns the tenures of those of members that are not present.
func listDepartedTenures(members []*identity.Member) (tenures []voting.Tenure) {
	for _, member := range members {
		if !member.IsPresent() {
			tenures = append(tenures, membertable.GetTenure(member))
		}
	}
	return tenures
}
