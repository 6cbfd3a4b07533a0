package memberview

import (
	"iter"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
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

// walkNearestActive yields the active members and the local node in ascending order of their distance from key.
func (v *View) walkNearestActive(key record.Key) iter.Seq[*identity.Member] {
	return func(yield func(*identity.Member) bool) {
		for position := range v.GetActiveRing().WalkNearest(key) {
			if !yield(v.GetMember(position)) {
				return
			}
		}
	}
}

// ListDistant returns the members that can have a saved record of cell which no checkpoint lists, within maxRadius active members of
// either end. isCovered is as in voting.ComputeSearchRadius.
//
// An accepted loss in cell was signed after the latest snapshot. It waives only the evictions that this snapshot omits.
// Behind voting.LimitSearchRadius, only the members whose extents rule out the cell are left out.
func (v *View) ListDistant(cell record.Range, isCovered func(voting.Tenure) bool, maxRadius int) (distant DistantMembers) {
	var waived retirement.Listing
	if v.GetLostKeys().Covers(cell) {
		waived = v.GetSnapshot().Listing
	}
	var evicted []*identity.Member
	for _, key := range []record.Key{cell.First, cell.Last} {
		radius := voting.ComputeSearchRadius(v.walkNearestActive(key), isCovered, maxRadius)
		limit, isLimited := voting.LimitSearchRadius(v.walkNearestActive(key), waived.Lists, radius)
		if isLimited && radius == maxRadius {
			radius = voting.ComputeSearchRadius(v.walkNearestActive(key), isCovered, UnlimitedRadius)
		}
		distant.IsTruncated = distant.IsTruncated || radius == maxRadius && !isLimited
		inRadius, inLimit := v.newNearbyFilter(key, radius), v.newNearbyFilter(key, limit)
		isExcluded := func(member *identity.Member) bool {
			return isLimited && !inLimit.contains(member) && !voting.MayStoreKeys(member, cell)
		}
		for position := range v.PresentRing.WalkNearest(key) {
			member := v.GetMember(position)
			if !isExcluded(member) {
				distant.Present = append(distant.Present, member)
			}
			if !inRadius.contains(member) {
				break
			}
		}
		if v.CountEvicted() > 0 {
			evicted = append(evicted, slices.DeleteFunc(v.appendNearby(nil, v.roster.evicted, inRadius), isExcluded)...)
		}
	}
	distant.Present = sortDistinct(distant.Present)
	distant.Evicted = slices.DeleteFunc(listDepartedTenures(sortDistinct(evicted)), waived.Omits)
	return distant
}

// NeedsExtent reports whether the local record must have a current extent, because it has one, or ListDistant may consult it.
func (v *View) NeedsExtent() bool {
	isAfterLoss := identity.ExtractGeneration(v.Self.Incarnation) > 0 || len(v.GetLostKeys()) > 0
	return v.Self.IsPresent() && (v.Self.GetExtent() != placement.UnboundedExtent || isAfterLoss && v.ActiveCount >= voting.FallbackSearchRadius)
}

// ListRequiredActivations returns those that a checkpoint of cell must cover: of every nearby member but the original founders.
// Any of the nearby members can return from an eviction while cell is incomplete, and then no longer bounds the search radius.
func (v *View) ListRequiredActivations(cell record.Range) []voting.Tenure {
	return listActivations(slices.DeleteFunc(v.listActiveNear(cell, 0), voting.IsOriginalFounder))
}

// ListActivations returns those of the active members near either end of cell, and of margin further ones.
// It returns none while the search radius of every cell is nearby.
func (v *View) ListActivations(cell record.Range, margin int) []voting.Tenure {
	return listActivations(v.listActiveNear(cell, margin))
}

// listActiveNear returns the members of ListActivations, ascending by position. They can include the local node in any state.
// It decodes no record, because each pass of the checkpoints calls it for each cell.
func (v *View) listActiveNear(cell record.Range, margin int) []identity.Summary {
	if v.ActiveCount < nearbyActiveCount {
		return nil
	}
	positions := make([]placement.Position, 0, 2*(nearbyActiveCount+margin))
	for _, key := range []record.Key{cell.First, cell.Last} {
		endLength := len(positions) + nearbyActiveCount + margin
		for position := range v.GetActiveRing().WalkNearest(key) {
			if positions = append(positions, position); len(positions) == endLength {
				break
			}
		}
	}
	slices.SortFunc(positions, placement.Position.Compare)
	positions = slices.Compact(positions)
	members := make([]identity.Summary, len(positions))
	for index, position := range positions {
		members[index], _ = v.roster.table.FindSummary(position)
	}
	return members
}

func listActivations(members []identity.Summary) []voting.Tenure {
	activations := make([]voting.Tenure, 0, len(members))
	for _, member := range members {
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
