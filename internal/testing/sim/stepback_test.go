package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// startSlowCopyNetwork stores 24 MB, and then limits each member's downlink to bytesPerSecond. The departure timeout is 4 s.
func (s *simulation) startSlowCopyNetwork(memberCount, bytesPerSecond int) {
	s.startRingNetwork(1, memberCount, 24*time.Second)
	s.setCapacity(s.members, 1<<30)
	s.checkConvergence()
	s.writeRandomRecords(100, 240_000)
	s.network.Conditions.Delay = 100 * time.Millisecond // Members decide before they hear of each other.
	busyUntil := map[*member]time.Duration{}
	s.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
		if size, receiver := len(packet.Message.Body), s.membersByKey[packet.To]; size > 0 {
			busyUntil[receiver] = max(busyUntil[receiver], packet.SentAt) + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
			packet.Delay += busyUntil[receiver] - packet.SentAt
		}
	}}}
}

// requireMaxJoiningCount waits until members vote, and checks the largest number of them that were joining at once.
func (s *simulation) requireMaxJoiningCount(members []*member, expectedCount int) {
	startedAt, maxCount := s.scheduler.Now(), 0
	hasCaughtUp := s.waitUntil(5*time.Minute, 50*time.Millisecond, func() bool {
		maxCount = max(maxCount, len(s.selectMembers(func(m *member) bool { return m.isServing() && m.run.node.GetStatus().State == identity.StateJoining })))
		return maxCount > expectedCount || !slices.ContainsFunc(members, func(m *member) bool { return !m.isVoting() })
	})
	if elapsed := s.scheduler.Now() - startedAt; !hasCaughtUp || elapsed < 2*s.networkFile.DepartureTimeout() || maxCount != expectedCount {
		s.fail(checkScript, "after %v, %d members were joining at once, expected a slow, finished catch-up with %d", elapsed, maxCount, expectedCount)
	}
}

func TestRestartDuringALeaveCausesNoStepBack(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startSlowCopyNetwork(10, 150_000)
		s.askToLeave(s.members[:1])
		s.sleep(time.Second)
		s.restartMembers(s.members)
		s.requireMaxJoiningCount(s.members[1:], 0)
	})
}

func TestConcurrentStepsBackKeepSevenActiveMembers(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{8, 9} {
		runPlan(t, fmt.Sprintf("%d members", memberCount), 1, func(s *simulation, memberCount int) {
			s.startSlowCopyNetwork(memberCount, 800_000)
			emptied := s.members[:memberCount-groupSize+1]
			for _, m := range emptied {
				s.wipeDisk(m)
			}
			s.restartAfter(0, emptied...)
			s.requireMaxJoiningCount(s.members, memberCount-groupSize)
		}, memberCount)
	}
}

// 4 restored members lack most of their bytes, all in one cell. 2 steps back restore its quorum, and a third would give other cells 3 successors.
func TestStepsBackEndOnceTheQuorumIsRestored(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startSlowCopyNetwork(12, 150_000)
		group, restored, gateway, slowFilters := s.members[:groupSize], s.members[:4], s.members[11], s.round.filters
		requireWrites := func(phase string, count, size int, isInCell bool) {
			for count > 0 {
				data := make([]byte, size)
				s.operator.FillRandom(data)
				item := record.New(data)
				if isInCell == slices.ContainsFunc(s.listNearest(item.Key, s.members)[:groupSize], func(m *member) bool { return !slices.Contains(group, m) }) {
					continue
				}
				tracked := s.trackRecord(item)
				if s.callThrough(gateway, s.writeRecord, tracked); tracked.savedAt == 0 {
					s.fail(checkScript, "a write with isInCell = %t failed %s", isInCell, phase)
				}
				count--
			}
		}
		s.round.filters = nil
		s.sleep(s.networkFile.LeaseDuration())
		var snapshots []*memfs.FS
		for _, m := range restored {
			snapshots = append(snapshots, m.disk.fs.CloneDurable())
		}
		requireWrites("before the restore", 55, 240_000, true)
		s.round.filters = slowFilters
		for index, m := range restored {
			s.restoreSnapshot(m, snapshots[index])
			s.startNode(m)
		}
		s.sleep(4 * s.networkFile.DepartureTimeout())
		requireWrites("after the steps back", 5, 100, true)
		s.dropPackets(func(packet *simnet.Packet, _, _ *member) bool { return getMethod(packet) == wire.MethodFetch })
		s.restartMembers(s.members)
		s.sleep(2 * s.networkFile.DepartureTimeout())
		requireWrites("after the restart", 20, 100, false)
	})
}

// countFailedWritesAfterRestart restarts all members while the successors of leaverCount adjacent ones cannot fetch, and then makes 20 writes.
func (s *simulation) countFailedWritesAfterRestart(memberCount, leaverCount int) int {
	countFailedWrites := func() (count int) {
		for range 20 {
			tracked := s.trackRecord(record.New(fmt.Append(nil, s.scheduler.Now())))
			if s.callThrough(s.members[5], s.writeRecord, tracked); tracked.savedAt == 0 {
				count++
			}
		}
		return count
	}
	s.startRingNetwork(1, memberCount, time.Minute)
	s.writeRandomRecords(100, 100)
	s.dropPackets(func(packet *simnet.Packet, _, _ *member) bool { return getMethod(packet) == wire.MethodFetch })
	s.askToLeave(s.members[:leaverCount])
	s.sleep(2 * time.Second)
	if count := countFailedWrites(); count > 0 {
		s.fail(checkScript, "%d writes failed before the restart, expected 0", count)
	}
	s.restartMembers(s.members)
	s.sleep(2 * s.networkFile.DepartureTimeout())
	failedCount := countFailedWrites()
	s.round.filters = nil
	s.checkConvergence()
	return failedCount
}

// A leave merges cells, so one cell has both keys that a member has and keys that it must copy.
func TestRestartedSuccessorsVoteInTheirEarlierKeys(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		if count := s.countFailedWritesAfterRestart(8, 1); count > 0 {
			s.fail(checkScript, "%d writes failed after the restart, expected 0", count)
		}
	})
}

func TestKnownBugRestartOfThreeSuccessorsStopsWrites(t *testing.T) {
	t.Parallel()
	var symptom error
	result := runScript(1, Options{}, func(s *simulation) {
		if count := s.countFailedWritesAfterRestart(10, 3); count > 0 {
			symptom = fmt.Errorf("%d writes failed while the successors were copying", count)
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	knownbug.Expect(t, "restart-of-three-successors", symptom)
}
