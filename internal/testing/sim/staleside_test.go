package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// joinStaleSide cuts off 12 of 28 founders. Four of one close group have the other 11 on their panels, and keep their leases after the eviction of the remaining 8.
// Newcomers on the other side then help to evict the 4. A joiner on their side is the fifth voter of that group.
func (s *simulation) joinStaleSide() {
	const founderCount, holderCount, newcomerCount = 28, 4, 6
	stale, ring := []int{1, 2, 3, 4, 5, 9, 12, 15, 18, 20, 23, 25}, placement.SpreadPositions(founderCount)
	for index := range ring {
		if slices.Contains(stale[:holderCount], index) {
			s.redrawPosition(ring, index, stale, 11, 11)
		} else {
			s.redrawPosition(ring, index, stale, 0, 5)
		}
	}
	s.startNetworkAt(ring, time.Minute)
	fixture, timeout := &guardFixture{simulation: s}, s.networkFile.DepartureTimeout()
	ring = append(ring, ring[3])
	ring[founderCount][1]++
	s.redrawPosition(ring, founderCount, stale, 11, panelSize)
	joiner := s.impair(s.admitMember(ring[founderCount]))[0]
	s.sleep(2 * s.networkFile.LeaseDuration())
	s.separateMembers(append(stale, joiner.index))
	s.waitForActiveCount(s.members[:1], founderCount-len(stale)+holderCount)
	s.startNode(joiner)
	s.sleep(timeout)
	for _, index := range stale[holderCount:][:newcomerCount] {
		position := ring[index]
		position[1]++
		s.startNode(s.impair(s.admitMember(position))[0])
	}
	s.sleep(5 * timeout)
	for _, m := range s.members[1:][:holderCount] {
		fixture.require(m.isVoting() && fixture.getKnownState(s.members[0], m) == identity.StateDeparted, "%v is no evicted lease holder", m)
		status := m.run.node.GetStatus()
		fixture.require(!status.Voting && slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Code == "no_support" }),
			"%v gives no absent vote, but has voting = %t and the problems %v", m, status.Voting, status.Problems)
	}
	fixture.require(len(joiner.run.node.GetStatus().Responsibility) > 0, "%v has taken no cell over", joiner)
	for _, entries := range [][2]int{{0, 1}, {1, 0}} {
		tracked := s.createRecordNear(s.members[:groupSize])
		s.callThrough(s.members[entries[0]], s.writeRecord, tracked)
		fixture.require(tracked.savedAt != 0, "the side of %v has not saved a record", s.members[entries[0]])
		s.callThrough(s.members[entries[1]], s.readRecord, tracked)
	}
}

func TestJoinerGivesAStaleSideNoAbsentQuorum(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, (*simulation).joinStaleSide)
}
