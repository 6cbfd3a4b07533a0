package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func (m *member) isDeferring(key record.Key) bool {
	return m.isServing() && m.run.node.GetStatus().Deferred.Contains(key)
}

// evictMember stops m, and returns once its successor has polled the group.
func (f *guardFixture) evictMember(m *member) {
	f.stopNode(m, false)
	f.setActive(m, false)
	f.sleep(2 * f.networkFile.DepartureTimeout())
	f.require(f.getKnownState(f.nearest[0], m) == identity.StateDeparted, "%v has not been evicted", m)
}

func (f *guardFixture) requireDeferral(m *member, isExpected bool) {
	f.inspectSyncedDisks()
	f.require(m.isDeferring(f.saved.Key) == isExpected && m.disk.keys[f.saved.Key] != isExpected,
		"%v defers = %t and has the record = %t, but a deferral is expected = %t", m, m.isDeferring(f.saved.Key), m.disk.keys[f.saved.Key], isExpected)
}

// createDeferredRecord returns a new record with the group of the saved one, in the part of that cell which m has deferred.
func (f *guardFixture) createDeferredRecord(m *member) *trackedRecord {
	for {
		if tracked := f.createRecordInGroup(); m.isDeferring(tracked.Key) {
			return tracked
		}
	}
}

func (f *guardFixture) requireDeferredReceipt(m *member, isExpected bool) {
	tracked := f.createDeferredRecord(m)
	f.callThrough(f.getFarthest(), f.writeRecord, tracked)
	f.requireVoteInReply(f.callHandler(f.getFarthest(), m, f.buildWrite(tracked.Record)), isExpected, receiptVote)
}

// runDeferralTest runs script once the successor of an evicted member has deferred the cell of the saved record.
func runDeferralTest(t *testing.T, name string, script func(f *guardFixture, evicted, successor *member)) {
	runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
		f.networkFile.RepairDelayBytes = 1 // Every node that stores a record defers for maxRepairDelay.
		for range 2 * guardMemberCount {
			f.callThrough(f.nearest[0], f.writeRecord, f.createRecord())
		}
		evicted, successor := f.nearest[0], f.nearest[groupSize]
		f.evictMember(evicted)
		f.requireDeferral(successor, true)
		script(f, evicted, successor)
	})
}

func TestDeferralEnds(t *testing.T) {
	t.Parallel()
	for name, cause := range map[string]func(f *guardFixture, evicted, successor *member){
		"3 silent holders": func(f *guardFixture, _, _ *member) {
			for _, holder := range f.nearest[:3] {
				f.pauseNode(holder)
			}
		},
		"stalled holder": func(f *guardFixture, _, _ *member) {
			f.limitResponders(wire.MethodFetch, f.nearest[0])
			f.wipeDisk(f.nearest[0])
			f.restartAndSettle(f.nearest[0])
			f.sleep(settleDuration)
		},
		"revocation": func(f *guardFixture, evicted, _ *member) { f.revokeMembers([]*member{evicted}) },
		"return with an empty disk": func(f *guardFixture, evicted, _ *member) {
			f.limitResponders(wire.MethodFetch, evicted)
			f.wipeDisk(evicted)
			f.startNode(evicted)
		},
		"push from a pruner": func(f *guardFixture, _, successor *member) {
			offered := wire.EntryList{{Key: f.createDeferredRecord(successor).Key, Size: guardRecordSize}}
			f.callHandler(f.getFarthest(), successor, wire.Encode(wire.MethodPush, &offered))
		},
		"challenge after a restart": func(f *guardFixture, _, successor *member) {
			f.restartAndSettle(successor)
			f.requireVote(successor, false, proofVote)
		},
	} {
		runDeferralTest(t, name, func(f *guardFixture, evicted, successor *member) {
			cause(f, evicted, successor)
			f.sleep(f.networkFile.LeaseDuration() + 2*time.Second)
			f.requireDeferral(successor, false)
		})
	}
}

func TestDeferredCellTakesWritesButIsNotVotedAbsent(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "missed write", func(f *guardFixture, _, successor *member) {
		f.requireDeferredReceipt(successor, true)
		f.requireVoteInReply(f.callHandler(f.getFarthest(), successor, f.buildRead(f.saved.Key)), false, absentVote)
		missed := f.createDeferredRecord(successor)
		err := f.readThrough(f.getFarthest(), missed.Key)
		f.require(errors.Is(err, api.ErrNotFound), "the read of an unwritten key returned %v, expected %v", err, api.ErrNotFound)
		f.dropRequests(wire.MethodWrite, func(_, receiver *member) bool { return receiver == successor })
		f.callThrough(f.getFarthest(), f.writeRecord, missed)
		f.require(f.waitUntil(time.Minute, time.Second, func() bool { return successor.disk.keys[missed.Key] }), "%v has not fetched a write that it missed", successor)
		f.requireDeferral(successor, true)
	})
}

func TestDeadlineSurvivesARestart(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "whole network", func(f *guardFixture, _, successor *member) {
		f.sleep(f.networkFile.Scale(maxRepairDelay) / 2)
		f.restartAndSettle(f.nearest...)
		f.requireDeferral(successor, true)
		f.require(successor.run.node.GetStatus().Synchronized && !f.hasLossAlarm(), "%v has status %+v, expected it to be synchronized without an alarm", successor, successor.run.node.GetStatus())
		f.requireVote(successor, false, absentVote)
		f.requireVote(f.nearest[0], true, allVotes...)
		f.sleep(f.networkFile.Scale(maxRepairDelay) / 2)
		f.requireDeferral(successor, false)
		f.requireVote(successor, true, allVotes...)
	})
}

func TestReturnDuringADeferralCopiesNothing(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "intact disk", func(f *guardFixture, evicted, successor *member) {
		f.startNode(evicted)
		f.checkConvergence()
		fetchedBytes := successor.run.node.GetStatus().Counters.FetchedBytes
		f.require(fetchedBytes == 0, "%v has fetched %d bytes, expected none", successor, fetchedBytes)
	})
}

func TestSecondEvictionIsRepairedToSixCopies(t *testing.T) {
	t.Parallel()
	for name, isStalled := range map[string]bool{"nearest copies": false, "next takes over": true} {
		runDeferralTest(t, name, func(f *guardFixture, _, first *member) {
			second := f.nearest[groupSize]
			if isStalled {
				f.limitResponders(wire.MethodFetch, first)
			}
			f.evictMember(f.nearest[0])
			f.sleep(2 * f.networkFile.LeaseDuration())
			f.requireDeferral(first, isStalled)
			f.requireDeferral(second, !isStalled)
		})
	}
}

func TestNewcomerInheritsADeferral(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "displaced successor", func(f *guardFixture, _, _ *member) {
		f.sleep(f.networkFile.Scale(maxRepairDelay) / 2)
		newcomer := f.joinAtKey()
		f.sleep(2 * f.networkFile.LeaseDuration())
		f.requireDeferral(newcomer, true)
		f.sleep(f.networkFile.Scale(maxRepairDelay) / 2)
		f.requireDeferral(newcomer, false)
	})
}

func TestLeaveIsNotDeferred(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "beside a deferral", func(f *guardFixture, _, _ *member) {
		leaver, successor := f.nearest[0], f.nearest[groupSize]
		f.askToLeave([]*member{leaver})
		f.require(f.waitUntil(f.networkFile.Scale(30*time.Minute), time.Second, func() bool { return leaver.isRetired }), "%v has not finished its leave", leaver)
		f.requireDeferral(successor, false)
	})
}

// runFaultsAmongDeferredCells is a random scenario in which a member is evicted first. It returns, with or without its disk, or is lost.
func (s *simulation) runFaultsAmongDeferredCells() {
	s.startRound()
	s.createNetwork()
	s.checkConvergence()
	s.runQuietRound(32)
	away := s.drawMembers(1)[0]
	// The delay is about 40 scaled minutes, so that deadlines pass during some faults and after others.
	s.networkFile.RepairDelayBytes = away.run.node.GetStatus().RecordBytes*3/2 + 1
	s.startRound()
	s.stopNode(s.impair(away)[0], false)
	if away.isRetired = s.drawChance(0.2); away.isRetired || s.drawChance(0.2) {
		s.wipeDisk(away)
	}
	s.sleep(2 * s.networkFile.DepartureTimeout())
	// The fault round has begun when this task runs.
	s.operator.Go(func() {
		s.claimLosses([]*member{away})
		s.restartAfter(s.drawOutage(), away)
	})
	s.runFaultRound()
	s.runQuietRound(1)
}

func TestFaultsAmongDeferredCells(t *testing.T) {
	t.Parallel()
	for seed := range min(getSeedCount()/2, 12) {
		runPlan(t, "random", seed<<32+1, func(s *simulation, _ struct{}) { s.runFaultsAmongDeferredCells() }, struct{}{})
	}
}
