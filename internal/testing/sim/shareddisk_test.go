package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// delaySyncs adds the result of getDelay to each fsync of members.
func (s *simulation) delaySyncs(members []*member, getDelay func() time.Duration) {
	for _, m := range members {
		m.disk.trigger = func(operation memfs.Operation, _ string) {
			if operation == memfs.OperationSync || operation == memfs.OperationSyncDirectory {
				s.sleep(getDelay())
			}
		}
	}
}

// drawStarvedSyncDelay follows the queue of a starved device: most fsyncs take up to 10 s, and a tenth up to 80 s.
func (s *simulation) drawStarvedSyncDelay() time.Duration {
	if s.drawChance(0.1) {
		return 5*time.Second + s.drawDuration(75*time.Second)
	}
	return 5*time.Second + s.drawDuration(5*time.Second)
}

// The members share a disk and a processor, of which the load takes half. Each lapse or eviction would add to the load of both.
func TestSlowSyncsOfAllMembersEndNoLease(t *testing.T) {
	t.Parallel()
	const memberCount = 32
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(32, memberCount, 2*time.Minute)
		s.writeRandomRecords(300, 100)
		processor, signatureRequestCount := sharedProcessor{packetCost: 400 * time.Microsecond}, 0
		s.round.filters = []*packetFilter{{processor.delayPacket}, {func(packet *simnet.Packet) {
			if packet.Request == nil && getMethod(packet) == wire.MethodEvict {
				if request, _ := wire.Decode[wire.Evict](packet.Message); !request.IsPoll && !request.IsCanceled {
					signatureRequestCount++
				}
			}
		}}}
		var lapsed []*member
		s.delaySyncs(s.members, s.drawStarvedSyncDelay)
		s.applyOpenLoopLoad(2*time.Minute, func() bool {
			lapsed = append(lapsed, s.selectMembers(func(m *member) bool { return !slices.Contains(lapsed, m) && m.run.node.GetStatus().LacksLease })...)
			return false
		})
		t.Logf("the messages took %v of processor time", processor.busyTime)
		if len(lapsed) > 0 || signatureRequestCount > 0 {
			s.fail(checkScript, "%d leases have lapsed, and %d signatures of evictions were requested, expected none", len(lapsed), signatureRequestCount)
		}
		s.delaySyncs(s.members, func() time.Duration { return 0 })
	})
}

func TestHungDiskIsEvictedAmongSlowOnes(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(1, 20, 2*time.Minute)
		s.writeRandomRecords(20, 100)
		hung, observer, timeout := s.members[1], s.members[0], 3*time.Minute
		s.delaySyncs(s.members, func() time.Duration { return 4 * time.Second })
		hung.disk.hungUntil = s.scheduler.Now() + timeout
		isEvicted := func() bool { return observer.run.node.GetStatus().ActiveMemberCount < len(s.members) }
		if s.applyOpenLoopLoad(timeout, isEvicted); !isEvicted() {
			s.fail(checkScript, "a member is active although its disk has hung for %v", timeout)
		}
		s.delaySyncs(s.members, func() time.Duration { return 0 })
	})
}

// A newcomer saves its table before its first lease, which takes several fsyncs.
func TestNewcomerSendsHeartbeatsWhileItSavesItsFirstTable(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(1, 20, 2*time.Minute)
		newcomer := s.impair(s.admitMember(placement.Position(s.drawBytes())))[0]
		var heartbeatAt, longestSilence time.Duration
		s.dropPackets(func(packet *simnet.Packet, sender, _ *member) bool {
			if sender == newcomer && packet.Request == nil && getMethod(packet) == wire.MethodHeartbeat {
				heartbeatAt = packet.SentAt
			}
			return false
		})
		s.delaySyncs([]*member{newcomer}, func() time.Duration {
			if heartbeatAt == 0 {
				return 0
			}
			return 15 * time.Second
		})
		s.startNode(newcomer)
		hasLease := s.waitUntil(10*time.Minute, 100*time.Millisecond, func() bool {
			if heartbeatAt > 0 {
				longestSilence = max(longestSilence, s.scheduler.Now()-heartbeatAt)
			}
			return newcomer.isServing() && !newcomer.run.node.GetStatus().LacksLease
		})
		if !hasLease || longestSilence > s.networkFile.LeaseDuration() {
			s.fail(checkScript, "the newcomer sent no heartbeat for %v, and has a lease = %t, expected under %v and true", longestSilence, hasLease, s.networkFile.LeaseDuration())
		}
		s.delaySyncs(s.members, func() time.Duration { return 0 })
	})
}

// measureEvictionOfAHungDisk returns how long the eviction of a member takes whose disk hangs just after each fsync of all has taken syncDelay.
func measureEvictionOfAHungDisk(t *testing.T, syncDelay time.Duration) (evictionDelay time.Duration) {
	const slowDuration, hangDuration = 30 * time.Second, 6 * time.Minute
	result := runScript(1, Options{}, func(s *simulation) {
		s.startRingNetwork(1, 12, 2*time.Minute)
		s.writeRandomRecords(20, 100)
		hung, observer := s.members[1], s.members[0]
		isEvicted := func() bool { return observer.run.node.GetStatus().ActiveMemberCount < len(s.members) }
		s.delaySyncs(s.members, func() time.Duration { return syncDelay })
		s.applyOpenLoopLoad(slowDuration, func() bool { return false })
		s.delaySyncs(s.members, func() time.Duration { return 0 })
		hungAt := s.scheduler.Now()
		hung.disk.hungUntil = hungAt + hangDuration
		if s.applyOpenLoopLoad(hangDuration, isEvicted); !isEvicted() {
			s.fail(checkScript, "a member is active although its disk has hung for %v", hangDuration)
		}
		evictionDelay = s.scheduler.Now() - hungAt
		s.sleep(hangDuration - evictionDelay)
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return evictionDelay
}

func TestKnownBugSlowDisksDelayTheEvictionOfAHungOne(t *testing.T) {
	t.Parallel()
	var symptom error
	if promptDelay, lateDelay := measureEvictionOfAHungDisk(t, 0), measureEvictionOfAHungDisk(t, 15*time.Second); lateDelay > 2*promptDelay {
		symptom = fmt.Errorf("the eviction took %v after slow fsyncs, and %v without them", lateDelay, promptDelay)
	}
	knownbug.Expect(t, "starved-disk-ends-leases", symptom)
}
