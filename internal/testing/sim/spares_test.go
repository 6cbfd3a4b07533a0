package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// runSpareTest runs script once the return of an evicted member has displaced its successor, which had copied the saved record.
func runSpareTest(t *testing.T, name string, script func(f *guardFixture, returner, successor *member)) {
	runDeferralTest(t, name, func(f *guardFixture, evicted, successor *member) {
		f.networkFile.SpareBytes = defaultCapacityBytes
		f.sleep(f.networkFile.Scale(maxRepairDelay))
		f.requireDeferral(successor, false)
		f.startNode(evicted)
		f.setActive(evicted, true)
		f.require(f.waitUntil(time.Minute, 100*time.Millisecond, evicted.isVoting), "%v does not vote after its return", evicted)
		f.sleep(f.networkFile.Scale(30 * time.Minute))
		f.requireSpare(successor)
		script(f, evicted, successor)
	})
}

func (f *guardFixture) requireSpare(m *member) {
	status := m.run.node.GetStatus()
	f.require(m.disk.keys[f.saved.Key] && !status.Responsibility.Contains(f.saved.Key), "%v has no copy outside its range", m)
	f.require(status.SpareCount > 0 && status.SpareBytes >= guardRecordSize && status.SurplusCount == 0 && status.SurplusAgeSeconds == 0,
		"%v has status %+v, expected spare copies and no surplus", m, status)
}

// requireRelease relies on the simulator's checks of every deletion for its proofs and its log entry.
func (f *guardFixture) requireRelease(m *member) {
	f.require(f.waitUntil(f.networkFile.Scale(30*time.Minute), 100*time.Millisecond, func() bool { return !m.disk.keys[f.saved.Key] }),
		"%v has not released its spare copy", m)
}

func TestSpareCopyIsKept(t *testing.T) {
	t.Parallel()
	runSpareTest(t, "next departure", func(f *guardFixture, returner, successor *member) {
		f.restartAndSettle(successor)
		f.requireSpare(successor)
		missed := f.createRecordInGroup()
		for f.listNearest(missed.Key, f.nearest)[groupSize] != successor {
			missed = f.createRecordInGroup()
		}
		f.callThrough(f.getFarthest(), f.writeRecord, missed)
		f.evictMember(returner)
		f.sleep(f.networkFile.Scale(maxRepairDelay))
		f.requireVote(successor, true, allVotes...)
		fetchedBytes := successor.run.node.GetStatus().Counters.FetchedBytes
		f.require(fetchedBytes == int64(len(missed.Data)) && successor.disk.keys[missed.Key],
			"%v has fetched %d bytes, expected only the write of %d that its spare copy had missed", successor, fetchedBytes, len(missed.Data))
	})
	runSpareTest(t, "damage", func(f *guardFixture, _, successor *member) {
		f.damageCopy(successor, f.saved)
		f.require(f.waitUntil(time.Minute, time.Second, func() bool { return successor.run.node.GetStatus().DamagedCount == 0 }), "%v keeps a damaged spare copy", successor)
	})
}

func TestSpareCopyIsReleased(t *testing.T) {
	t.Parallel()
	runSpareTest(t, "lower limit", func(f *guardFixture, _, successor *member) {
		f.networkFile.SpareBytes = guardRecordSize / 2
		f.requireRelease(successor)
	})
	runSpareTest(t, "short of space", func(f *guardFixture, _, successor *member) {
		f.setCapacity([]*member{successor}, successor.run.node.GetStatus().RecordBytes*5/4)
		f.requireRelease(successor)
	})
	runSpareTest(t, "leave", func(f *guardFixture, _, successor *member) {
		f.askToLeave([]*member{successor})
		f.require(f.waitUntil(f.networkFile.Scale(30*time.Minute), time.Second, func() bool { return successor.isRetired }), "%v has not finished its leave", successor)
		f.requireRelease(successor)
	})
	runSpareTest(t, "without proofs", func(f *guardFixture, _, successor *member) {
		f.limitResponders(wire.MethodChallenge, successor)
		f.networkFile.SpareBytes = 1
		f.requireDeletion(successor, false)
		f.removeFilters()
		f.requireRelease(successor)
	})
}

func TestSpareCopyOfAFartherSuccessorIsTheSixth(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "two evictions", func(f *guardFixture, evicted, nearer *member) {
		f.networkFile.SpareBytes = defaultCapacityBytes
		second, farther := f.nearest[0], f.nearest[groupSize]
		f.evictMember(second)
		f.sleep(f.networkFile.Scale(maxRepairDelay))
		for _, returner := range []*member{evicted, second} {
			f.startNode(returner)
			f.setActive(returner, true)
			f.require(f.waitUntil(time.Minute, 100*time.Millisecond, returner.isVoting), "%v does not vote after its return", returner)
		}
		f.wipeDisk(nearer)
		f.restartAndSettle(nearer)
		f.requireSpare(farther)
		f.evictMember(evicted)
		// The nearer successor polls while the other one still defers.
		f.addFilter(wire.MethodSummarize, func(packet *simnet.Packet, sender, _ *member) {
			if packet.Request == nil && sender == farther {
				packet.Delay += 100 * time.Millisecond
			}
		})
		// Until its eviction, the second member answers only the nearer successor's polls. After a silence of a departure timeout, that would copy the cell.
		f.impair(second)
		f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
			ends := []*member{f.membersByKey[packet.From], f.membersByKey[packet.To]}
			isPoll := getMethod(packet) == wire.MethodSummarize && slices.Contains(ends, nearer)
			packet.IsDropped = slices.Contains(ends, second) && !isPoll
		}})
		f.require(f.waitUntil(2*f.networkFile.DepartureTimeout(), 10*time.Millisecond, func() bool {
			return f.getKnownState(nearer, second) == identity.StateDeparted
		}), "%v has not been evicted", second)
		f.evictMember(second)
		f.requireDeferral(farther, false)
		f.requireDeferral(nearer, true)
	})
}

// Spare copies exist during the faults, and must all be pruned once the network no longer allows them.
func TestFaultsAmongSpareCopies(t *testing.T) {
	t.Parallel()
	for seed := range min(getSeedCount()/2, 12) {
		runPlan(t, "random", seed<<32+2, func(s *simulation, _ struct{}) {
			s.startRound()
			s.createNetwork()
			s.checkConvergence()
			s.runQuietRound(32)
			s.networkFile.SpareBytes = defaultCapacityBytes
			s.operator.Go(func() { // The fault round has begun when this task runs.
				for current := s.round; !current.isHealed; {
					s.sleep(100 * time.Millisecond)
				}
				s.networkFile.SpareBytes = 0
			})
			s.runFaultRound()
			s.runQuietRound(1)
		}, struct{}{})
	}
}
