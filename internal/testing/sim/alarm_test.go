package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func (s *simulation) expectLossAlarm(moment string, duration time.Duration, expected bool) {
	if actual := s.waitUntil(duration, 100*time.Millisecond, s.hasLossAlarm); actual != expected {
		s.fail(checkScript, "%s, the possible-loss alarm is raised = %v, expected %v", moment, actual, expected)
	}
}

func TestPausedMembersRaiseNoLossAlarm(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(24), time.Minute)
		s.runQuietRound(24)
		s.startRound()
		s.stopNode(s.members[3], false)
		s.sleep(2 * s.networkFile.DepartureTimeout())
		// With one member evicted and two paused, four restarts and an empty disk leave the cell without a group quorum.
		resumeFirst, resumeSecond := s.pauseNode(s.members[1]), s.pauseNode(s.members[2])
		s.restartMembers([]*member{s.members[0], s.members[4], s.members[5], s.members[6]})
		s.wipeDisk(s.members[7])
		s.startNode(s.members[7])
		s.expectLossAlarm("during the pause", 6*time.Second, false)
		resumeFirst()
		resumeSecond()
		s.startNode(s.members[3])
		s.checkConvergence()
	})
}

func TestLossAlarmClearsWhenEvictedMembersReturn(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(24), time.Minute)
		for _, m := range s.members[:writeQuorum] {
			s.stopNode(m, false)
		}
		s.expectLossAlarm("after the evictions", 3*s.networkFile.DepartureTimeout(), true)
		s.restartAfter(0, s.members[:writeQuorum]...)
		s.checkConvergence()
		s.expectLossAlarm("after the return", time.Second, false)
	})
}

func TestStoresEmptiedByPruningLeaveNoLossAlarm(t *testing.T) {
	t.Parallel()
	const seed = 2 // Seed 1 converges even if such stores count as lost.
	runPlan(t, "script", seed, func(s *simulation, _ struct{}) {
		s.startNetworkAt(placement.SpreadPositions(24), time.Minute)
		displaced := s.members[:groupSize]
		tracked := s.createRecordNear(displaced)
		s.callThrough(s.members[2*groupSize], s.writeRecord, tracked)
		s.sleep(s.networkFile.LeaseDuration())
		for range groupSize {
			s.startNode(s.admitMember(placement.Position(tracked.Key)))
		}
		s.checkConvergence()
		s.wipeDisk(displaced[0])
		displaced[0].isRetired = true
		s.sleep(2 * s.networkFile.DepartureTimeout())
		s.restartMembers(s.selectMembers((*member).isServing))
		s.checkConvergence()
		s.expectLossAlarm("after the catch-up", time.Second, false)
	}, struct{}{})
}

func TestFinishedDiskReplacementsLeaveNoLossAlarm(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(8), time.Minute)
		s.runQuietRound(24)
		s.sleep(s.networkFile.LeaseDuration())
		s.startRound()
		s.impair(s.members...)
		s.wipeInTurn()
		s.wipeDisk(s.members[0])
		s.members[0].isRetired = true
		s.checkConvergence()
		s.sleep(2 * time.Second) // Each member saves that it has compared its range since the eviction.
		s.restartMembers(s.members[1:])
		s.expectLossAlarm("during the catch-up", 3*s.networkFile.DepartureTimeout(), false)
		s.checkConvergence()
		s.expectLossAlarm("after the catch-up", time.Second, false)
	})
}

// destroyNearestDuringRestarts returns once the nearest member is evicted. The next restartCount restart, and the rest of the group
// lose their leases. No founder can compare before removeFilters.
func (f *guardFixture) destroyNearestDuringRestarts(restartCount int) (destroyed *member, restarted []*member) {
	destroyed, restarted, paused := f.nearest[0], f.nearest[1:1+restartCount], f.nearest[1+restartCount:groupSize]
	f.sleep(f.networkFile.LeaseDuration())
	for _, m := range f.nearest {
		f.limitResponders(wire.MethodSummarize, m)
	}
	for _, m := range paused {
		f.expireLease(m)()
	}
	f.wipeDisk(destroyed)
	destroyed.isRetired = true
	f.restartAndSettle(restarted...)
	f.sleep(2 * f.networkFile.DepartureTimeout())
	f.setActive(destroyed, false)
	return destroyed, restarted
}

// With 4 restarts, the destroyed member and the restarted ones could be all 5 holders of a record that snapshots lack.
func TestDestroyedMemberNeedsARevocationOnlyAfterFourRestarts(t *testing.T) {
	t.Parallel()
	for _, restartCount := range []int{3, 4} {
		runGuardTest(t, fmt.Sprint(restartCount, " restarts"), 24, func(f *guardFixture) {
			destroyed, restarted := f.destroyNearestDuringRestarts(restartCount)
			f.removeFilters()
			f.expectLossAlarm("after the eviction", f.networkFile.DepartureTimeout(), restartCount == 4)
			f.requireVote(restarted[0], restartCount == 3, absentVote)
			f.revokeMembers([]*member{destroyed})
			f.sleep(settleDuration)
			f.expectLossAlarm("after the revocation", time.Second, false)
			f.requireVote(restarted[0], true, absentVote)
		})
	}
}

// The successor has not compared the cell since its start, so it is a fifth faulty holder once a newcomer has displaced it.
func TestDisplacedSuccessorRaisesNoLossAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		f.restartAndSettle(f.nearest[groupSize]) // A founder's first start is clean.
		f.sleep(f.networkFile.DepartureTimeout())
		f.destroyNearestDuringRestarts(3)
		f.joinAtKey()
		f.removeFilters()
		f.sleep(settleDuration)
		f.expectLossAlarm("after the join", f.networkFile.DepartureTimeout(), false)
		f.requireVote(f.nearest[1], true, absentVote)
	})
}
