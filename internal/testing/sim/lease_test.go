package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// waitForActiveCount fails the script unless each of observers comes to have expected active members.
func (s *simulation) waitForActiveCount(observers []*member, expected int) {
	if !s.waitUntil(6*s.networkFile.DepartureTimeout(), 100*time.Millisecond, func() bool {
		return !slices.ContainsFunc(observers, func(m *member) bool { return m.run.node.GetStatus().ActiveMemberCount != expected })
	}) {
		s.fail(checkScript, "not all of %v have %d active members", observers, expected)
	}
}

// evictInBothDirections has the 16 members around a close group and its 2 neighbors evict those, unknown to the 23 others, and acknowledge a write.
// They then stop, and the others evict them and replace them on the panels of the group.
func (s *simulation) evictInBothDirections(shouldRestart bool) {
	const founderCount, sideCount, evictedCount = 48, 8, groupSize + 2
	ring := placement.SpreadPositions(founderCount)
	var signers, others []int
	for index := range ring {
		if index >= 2*sideCount+evictedCount {
			others = append(others, index)
		} else if index < sideCount || index >= sideCount+evictedCount {
			signers = append(signers, index)
		}
	}
	for index := range ring {
		if slices.Contains(signers, index) || slices.Contains(others, index) {
			s.redrawPosition(ring, index, others, 11, panelSize)
		} else {
			s.redrawPosition(ring, index, signers, 11, panelSize)
		}
	}
	s.startNetworkAt(ring, time.Minute)
	group, isSigner := s.members[sideCount:][:evictedCount], func(m *member) bool { return slices.Contains(signers, m.index) }
	s.callThrough(s.members[0], s.writeRecord, s.createRecordNear(group[1:][:groupSize]))
	s.sleep(2 * s.networkFile.LeaseDuration())
	s.dropPackets(func(packet *simnet.Packet, sender, receiver *member) bool {
		isHeartbeatOrReply := packet.Request != nil || wire.Method(packet.Message.Kind) <= wire.MethodHeartbeat
		return isSigner(sender) != isSigner(receiver) && (slices.Contains(group, sender) || slices.Contains(group, receiver) || !isHeartbeatOrReply)
	})
	s.waitForActiveCount(s.selectMembers(isSigner), founderCount-evictedCount)
	tracked := s.createRecordNear(group[1:][:groupSize])
	if s.callThrough(s.members[0], s.writeRecord, tracked); tracked.savedAt == 0 {
		s.fail(checkScript, "the successors of the group did not acknowledge the write")
	}
	for _, m := range s.selectMembers(isSigner) {
		s.stopNode(m, false)
	}
	s.sleep(time.Second)
	// Only the close group compares. The retries of all other members would take most of the run time.
	s.dropPackets(func(packet *simnet.Packet, sender, _ *member) bool {
		return packet.Request == nil && wire.Method(packet.Message.Kind) == wire.MethodSummarize && !slices.Contains(group[1:][:groupSize], sender)
	})
	if s.waitForActiveCount(group, founderCount-len(signers)); shouldRestart {
		for _, m := range group {
			s.callThrough(m, func(m *member, _ *trackedRecord) { _ = m.run.node.SaveState() }, nil)
		}
		s.restartMembers(group)
	}
	s.sleep(s.networkFile.LeaseDuration())
	s.callThrough(group[0], s.readRecord, tracked)
	s.restartAfter(0, s.selectMembers(isSigner)...)
	s.sleep(2 * time.Second)
	s.round.filters = nil
	s.checkConvergence()
}

func TestEvictionsInBothDirectionsGiveNoAbsentVote(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("simulates 48 members")
	}
	runPlan(t, "no restart", 1, (*simulation).evictInBothDirections, false)
	runPlan(t, "restart", 1, (*simulation).evictInBothDirections, true)
}

// fixedHalf replaces the draw in a run with one seed. That draw depends on the timing of all earlier events, and one half in 50 is below
// the limit of 80% by its panels alone; see journal/decisions/lease-quorum.md.
var fixedHalf = []int{
	94, 26, 89, 33, 75, 0, 35, 95, 13, 29, 27, 91, 48, 32, 31, 79, 98, 72, 53, 28, 30, 76, 10, 6, 43,
	70, 61, 21, 90, 86, 20, 74, 23, 77, 12, 5, 62, 39, 41, 67, 17, 65, 85, 60, 1, 58, 97, 68, 16, 93,
}

// secondFixedHalf is another draw of seed 1 that meets the limit.
var secondFixedHalf = []int{
	94, 75, 42, 5, 38, 37, 72, 66, 12, 13, 19, 20, 63, 69, 97, 99, 1, 56, 85, 87, 18, 93, 22, 8, 46,
	89, 3, 29, 59, 48, 16, 88, 78, 14, 84, 45, 73, 77, 70, 24, 4, 54, 34, 7, 39, 6, 33, 61, 95, 86,
}

// halfBelowLimit is a draw of seed 1 that leaves 38 voters.
var halfBelowLimit = []int{
	89, 73, 42, 70, 75, 27, 35, 78, 44, 0, 30, 62, 9, 93, 25, 34, 11, 99, 79, 38, 95, 98, 81, 29, 31,
	48, 32, 7, 28, 14, 22, 58, 94, 90, 88, 33, 47, 51, 13, 6, 52, 82, 5, 63, 18, 69, 80, 64, 67, 21,
}

// expectedVoterCount is 80% of the 50 reachable members.
const expectedVoterCount = 40

type halfLoss struct {
	// indexes are the unreachable members. If it is nil, the script draws them.
	indexes     []int
	isPowerLoss bool
	// minVoterCount is the number of reachable voters below which the script fails.
	minVoterCount int
}

// loseHalfOfTheNetwork makes half of 100 members unreachable for 3 departure timeouts, during which one member dies.
// It returns the lowest number of reachable voters in that time.
func (s *simulation) loseHalfOfTheNetwork(plan halfLoss) (lowestVoterCount int) {
	const founderCount = 100
	s.startNetworkAt(placement.SpreadPositions(founderCount), 2*time.Minute)
	for range founderCount {
		s.callThrough(s.members[0], s.writeRecord, s.createRecord())
	}
	s.sleep(2 * s.networkFile.LeaseDuration())
	indexes := s.random.Perm(founderCount)[:founderCount/2]
	if plan.indexes != nil {
		indexes = plan.indexes
	}
	unreachable := s.selectMembers(func(m *member) bool { return slices.Contains(indexes, m.index) })
	if s.separateMembers(indexes); plan.isPowerLoss {
		for _, m := range unreachable {
			s.stopNode(m, true)
		}
	}
	countVoters := func() int {
		return len(s.selectMembers(func(m *member) bool { return !slices.Contains(indexes, m.index) && m.isVoting() }))
	}
	lowestVoterCount = founderCount / 2
	if s.waitUntil(3*s.networkFile.DepartureTimeout(), time.Second, func() bool {
		lowestVoterCount = min(lowestVoterCount, countVoters())
		return lowestVoterCount < plan.minVoterCount
	}) {
		s.fail(checkScript, "%d of %d reachable members vote, expected at least %d", lowestVoterCount, founderCount/2, plan.minVoterCount)
	}
	s.logEvent("%d of %d reachable members vote", countVoters(), founderCount/2)
	s.wipeDisk(unreachable[0])
	unreachable[0].isRetired, s.round.filters = true, nil
	for _, m := range unreachable {
		s.startNode(m)
	}
	healedAt := s.scheduler.Now()
	listNotVoting := func() []*member {
		return s.selectMembers(func(m *member) bool { return m.isStaying() && !m.isVoting() })
	}
	if !s.waitUntil(s.networkFile.LeaseDuration(), 100*time.Millisecond, func() bool { return s.hasLossAlarm() || len(listNotVoting()) == 0 }) {
		s.fail(checkScript, "%v do not vote one lease duration after the heal", listNotVoting())
	}
	s.logEvent("every member votes %v after the heal", s.scheduler.Now()-healedAt)
	// A restarted disk may be a snapshot, so the dead member may have had the last copy if it and the restarted members are a write quorum.
	isLossPossible := false
	for offset := range groupSize {
		isLossPossible = isLossPossible || plan.isPowerLoss && len(slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
			return (index-unreachable[0].index+offset+founderCount)%founderCount >= groupSize
		})) >= writeQuorum
	}
	if !isLossPossible && s.waitUntil(2*s.networkFile.DepartureTimeout(), 500*time.Millisecond, s.hasLossAlarm) {
		s.fail(checkScript, "a member has a possible-loss alarm after the heal")
	}
	s.checkConvergence()
	return lowestVoterCount
}

func TestHalfOfANetworkKeepsVoting(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("simulates 100 members")
	}
	halves := map[string][]int{"first half": fixedHalf, "second half": secondFixedHalf}
	if *scriptSeedCount > 1 {
		halves = map[string][]int{"random half": nil}
	}
	script := func(s *simulation, plan halfLoss) { s.loseHalfOfTheNetwork(plan) }
	for name, indexes := range halves {
		runPlan(t, "partition/"+name, 1, script, halfLoss{indexes, false, expectedVoterCount})
		runPlan(t, "power loss/"+name, 1, script, halfLoss{indexes, true, expectedVoterCount})
	}
}

// Only 38 or 39 voters are the expected failure. A lower count fails the test, as does any check after the heal.
func TestKnownBugHalfOfANetworkHasTooFewVoters(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("simulates 100 members")
	}
	for name, isPowerLoss := range map[string]bool{"partition": false, "power loss": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var symptom error
			if result := runScript(1, Options{}, func(s *simulation) {
				if voterCount := s.loseHalfOfTheNetwork(halfLoss{halfBelowLimit, isPowerLoss, expectedVoterCount - 2}); voterCount < expectedVoterCount {
					symptom = fmt.Errorf("%d of 50 reachable members vote, expected at least %d", voterCount, expectedVoterCount)
				}
			}); result.Violation != nil {
				t.Fatal(result.Violation)
			}
			knownbug.Expect(t, "half-has-too-few-voters", symptom)
		})
	}
}
