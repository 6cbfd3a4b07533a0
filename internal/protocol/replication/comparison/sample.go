package comparison

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// After a change of its group, a cell is compared with a sample of the members that stay. The rest of the group is
// asked only if the sample does not suffice. See journal/decisions/sampled-comparisons.md.

// SelectSamples returns the members to ask first about each of cells, or nil for a cell that needs its whole group.
// It prefers the members that are in most of the cells, because all queries for one member share a request.
func (s *Service) SelectSamples(localState *membership.LocalState, cells []placement.Cell) [][]*identity.Member {
	samples, cellCounts := make([][]*identity.Member, len(cells)), map[*identity.Member]int{}
	for index, cell := range cells {
		entrants := localState.Ledger.ListEntrants(cell.Range)
		for _, member := range localState.GetMembers(localState.Ring.ListFollowers(cell.Range.First, localState.Self.Position())) {
			if !slices.Contains(entrants, member.Position()) && !s.Client.GetHealth(member).IsStalled {
				samples[index] = append(samples[index], member)
				cellCounts[member]++
			}
		}
	}
	for index, candidates := range samples {
		size := voting.SampleSize
		if localState.Ledger.GetState(cells[index].Range) == voting.StateComplete {
			size-- // The node itself counts.
		}
		slices.SortStableFunc(candidates, func(a, b *identity.Member) int { return cmp.Compare(cellCounts[b], cellCounts[a]) })
		samples[index] = nil
		if len(candidates) >= size {
			samples[index] = candidates[:size]
		}
	}
	return samples
}

// SelectNearestMembers returns up to count members of the group of cell, which the node is about to enter. It prefers those that respond,
// then those that have finished their own joins, and then those nearest to the node, which are in most of its other cells too.
func (s *Service) SelectNearestMembers(view *membership.View, cell placement.Cell, count int) []*identity.Member {
	ownKey, _ := view.Self.Certificate.GetRingPositions().GetKey(placement.FindRingIndex(cell.Range.First, view.Ring.GetRingCount()))
	members := view.GetMembers(cell.Group)
	slices.SortFunc(members, func(a, b *identity.Member) int {
		if a.Certificate.GetRingPositions().IsNearer(ownKey, b.Certificate.GetRingPositions()) {
			return -1
		}
		return 1
	})
	var active, joining, unhealthy []*identity.Member
	for _, member := range members {
		switch health := s.Client.GetHealth(member); {
		case health.IsStalled || health.IsSuspect || health.IsLate:
			unhealthy = append(unhealthy, member)
		case member.GetState() == identity.StateJoining:
			joining = append(joining, member)
		default:
			active = append(active, member)
		}
	}
	return slices.Concat(active, joining, unhealthy)[:min(count, len(members))]
}

// getSampleTimeout returns how long a comparison waits for a reply of its sample before it asks the whole group.
// It grows with the load, so that an overload causes no further requests.
func (s *Service) getSampleTimeout() time.Duration {
	delay := summary.StragglerDelay + coordinator.DialRoundTripCount*s.Client.GetBaseRoundTrip() + s.Client.GetRetryDelay()
	return min(delay, summary.Timeout)
}

// needsWholeGroup reports whether answer, which may be nil, cannot count towards a complete sample,
// or shows a difference whose transfer is faster from more sources. A copy needs only a complete verdict, which the rest of its sample can give.
func (c *comparison) needsWholeGroup(answer *wire.SummaryAnswer) bool {
	if answer == nil || !answer.Agrees || !answer.IsWholeCopy() || len(answer.Unfetchable) > 0 {
		return !c.isCopy
	}
	_, ownBytes := c.service.Store.CountRange(c.cell.Range)
	return answer.Parts[0].Bytes-ownBytes > SmallDifferenceBytes
}
