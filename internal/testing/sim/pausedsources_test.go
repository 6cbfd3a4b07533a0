package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// runLongLeaseScript runs script among 24 members with a departure timeout of 100 s.
func runLongLeaseScript(t *testing.T, script func(*guardFixture)) {
	runSimpleScript(t, func(s *simulation) { script(newGuardFixtureWithHour(s, 24, 10*time.Minute)) })
}

// crashAndRestart makes members suspect.
func (f *guardFixture) crashAndRestart(members []*member) {
	for _, m := range members {
		f.stopNode(m, true)
	}
	for _, m := range members {
		f.startNode(m)
	}
}

func (f *guardFixture) requireAwaited(viewer, awaited *member, reason string) {
	actual := viewer.run.node.GetStatus().AwaitedMembers
	f.require(slices.Contains(actual, api.BlockingMember{Position: awaited.certificate.Position, Reason: reason}),
		"%v awaits %v, expected %v with reason %q", viewer, actual, awaited, reason)
}

// After a crash of the whole group only rule 3 can complete its cell, and two nearby members are never running at the same time.
func TestAnswersOfNearbyMembersAddUp(t *testing.T) {
	t.Parallel()
	runLongLeaseScript(t, func(f *guardFixture) {
		unwritten, entry, first, second := f.createRecordInGroup().Key, f.getFarthest(), f.nearest[groupSize+2], f.nearest[groupSize+3]
		resumeFirst := f.pauseNode(first)
		f.crashAndRestart(f.getGroup())
		f.sleep(15 * time.Second)
		f.requireRead("before the first member has answered", entry, unwritten, api.ErrUnavailable)
		f.requireAwaited(f.nearest[0], first, "no reply")
		resumeSecond := f.pauseNode(second)
		f.refuseSummariesBriefly()
		resumeFirst()
		f.sleep(15 * time.Second)
		f.requireRead("after both members have answered", entry, unwritten, api.ErrNotFound)
		resumeSecond()
		f.sleep(15 * time.Second)
		f.requireRead("while both run", entry, unwritten, api.ErrNotFound)
	})
}

// refuseSummariesBriefly makes the comparisons of 10 s fail before they reach the nearby members.
func (f *guardFixture) refuseSummariesBriefly() {
	for _, m := range f.getGroup() {
		f.limitResponders(wire.MethodSummarize, m)
	}
	f.sleep(10 * time.Second)
	f.removeFilters()
}

// /readyz answers 503 unless api.Status.IsReady holds.
func TestOneBlockedCellLeavesANodeReady(t *testing.T) {
	t.Parallel()
	runLongLeaseScript(t, func(f *guardFixture) {
		restarted := f.members[8]
		f.dropRequests(wire.MethodSummarize, func(sender, _ *member) bool { return sender == restarted })
		f.restartAndSettle(restarted)
		f.require(!restarted.run.node.GetStatus().IsReady(), "%v is ready before it has caught up", restarted)
		f.removeFilters()
		for _, m := range f.members[11:15] { // The group of members 8 to 14 keeps only 2 other sources.
			f.stopNode(m, true)
		}
		f.restartAndSettle(restarted)
		item := f.createRecordNear(f.members[6:13]).Record
		f.measureCall(restarted, func() {
			result, err := restarted.run.node.WriteRecord(item)
			f.require(err == nil && slices.Contains(result.Replicas, restarted.certificate.Position), "WriteRecord returned %v, expected the fifth receipt from %v", err, restarted)
		})
		status := restarted.run.node.GetStatus()
		f.require(status.State == identity.StateActive && !status.LacksLease && !status.Synchronized, "expected an active node with a lease and a blocked cell, but its status is %+v", status)
		f.require(status.IsReady(), "a node that gives receipts is not ready: %s", status.NotVotingReason)
		f.requireAwaited(restarted, f.members[14], "no reply")
	})
}

// The members answer pings, so the cell can finish at any moment.
func TestCellWithResponsiveSourcesKeepsANodeUnready(t *testing.T) {
	t.Parallel()
	runLongLeaseScript(t, func(f *guardFixture) {
		restarted := f.members[8]
		f.limitResponders(wire.MethodSummarize, restarted, f.members[:11]...)
		f.restartAndSettle(restarted)
		f.require(!restarted.run.node.GetStatus().IsReady(), "%v is ready while it catches up with responsive members", restarted)
		f.requireAwaited(restarted, f.members[14], "no usable reply")
	})
}

func TestBlockedCellBacksOffUntilASourceIsBack(t *testing.T) {
	t.Parallel()
	runLongLeaseScript(t, func(f *guardFixture) {
		restarted := f.members[8]
		var resumes []func()
		for _, m := range f.members[11:15] {
			resumes = append(resumes, f.pauseNode(m))
		}
		f.restartAndSettle(restarted)
		f.sleep(17 * time.Second)
		// A retry asks 2 members, and would follow every 0.8 s.
		const maxQueryCount = 12
		queryCount := f.countCalls(20*time.Second, callCounts{}, func() {}).queryCount
		f.require(queryCount <= maxQueryCount, "the blocked cell caused %d queries in 20 s, expected at most %d", queryCount, maxQueryCount)
		resumes[0]()
		f.require(f.waitUntil(3*time.Second, 100*time.Millisecond, func() bool { return restarted.run.node.GetStatus().Synchronized }),
			"%v is not synchronized 3 s after its third source has resumed", restarted)
	})
}

func TestAlarmAdvisesNoLossOfARecentlyEvictedMember(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		absent, timeout := f.nearest[0], f.networkFile.DepartureTimeout()
		f.stopNode(absent, false)
		f.restartAndSettle(f.nearest[1:]...)
		f.require(f.waitUntil(3*timeout, 100*time.Millisecond, f.hasLossAlarm), "no possible-loss alarm was raised")
		f.require(countAcceptLossAlarms(f.nearest[1:]) == 0, "an alarm names %q just after the eviction", acceptLossCommand)
		f.sleep(3 * timeout / 2)
		for _, m := range f.nearest[1:] {
			alarms := strings.Join(m.run.node.GetStatus().Alarms, "")
			f.require(alarms == "" || strings.Contains(alarms, acceptLossCommand), "the alarm of %v is %q, expected it to name %q", m, alarms, acceptLossCommand)
		}
		f.require(f.hasLossAlarm(), "the possible-loss alarm has cleared")
	})
}

// The round trip of 700 ms is far below the lease of 50 s, so the rings follow each other without a pause.
func TestSlowRoundTripsDoNotHoldTheRingsOfACatchUp(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		const timeout = 17 * time.Second // With pauses it takes 20 s, and without them 13.
		s.startRingNetwork(32, 16, 10*time.Minute)
		s.network.Conditions.Delay = 350 * time.Millisecond
		restarted, startedAt := s.members[0], s.scheduler.Now()
		s.restartMembers([]*member{restarted})
		if !s.waitUntil(3*timeout, time.Second, restarted.isVoting) || s.scheduler.Now()-startedAt > timeout {
			s.fail(checkScript, "the catch-up took at least %v, expected at most %v", s.scheduler.Now()-startedAt, timeout)
		}
		t.Logf("the catch-up took %v", s.scheduler.Now()-startedAt)
	})
}
