package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/record"
)

func TestNewcomerThatCannotHoldItsShareEntersNoGroup(t *testing.T) {
	runGuardTest(t, "no standard capacity", guardMemberCount, func(f *guardFixture) {
		for range 200 {
			data := make([]byte, 5000)
			f.operator.FillRandom(data)
			f.callThrough(f.nearest[0], f.writeRecord, f.trackRecord(record.New(data)))
		}
		newcomer := f.admitMember(placement.Position{0x31})
		newcomer.capacityBytes = 256 << 10
		f.startNode(newcomer)
		f.sleep(3 * f.networkFile.LeaseDuration())
		status := newcomer.run.node.GetStatus()
		hasAlarm := slices.ContainsFunc(status.Alarms, func(alarm string) bool { return strings.Contains(alarm, "too small for the node's certificate") })
		f.require(hasAlarm && len(status.Responsibility) == 0, "%v has alarms %q and keys %v, expected that it is too small and has none", newcomer, status.Alarms, status.Responsibility)
		f.setCapacity([]*member{newcomer}, defaultCapacityBytes)
		f.checkConvergence()
	})
}

func TestReturnerWithMostOfAnOversizedShareBecomesActive(t *testing.T) {
	runGuardTest(t, "no standard capacity", guardMemberCount, func(f *guardFixture) {
		returner := f.nearest[0]
		f.setCapacity([]*member{returner}, fullCapacityBytes)
		for range 400 {
			data := make([]byte, 5000)
			f.operator.FillRandom(data)
			f.callThrough(f.nearest[1], f.writeRecord, f.trackRecord(record.New(data)))
		}
		storedBytes, shareBytes := returner.run.node.GetStatus().RecordBytes, f.nearest[1].run.node.GetStatus().RecordBytes
		f.require(shareBytes > fullCapacityBytes && 2*storedBytes > shareBytes, "%v has %d bytes of about %d, expected most of a share above its capacity", returner, storedBytes, shareBytes)
		f.evictMember(returner)
		// Without jitter, every piece is measured before the first one is copied.
		f.network.Conditions.Delay, f.network.Conditions.Jitter = 20*time.Millisecond, 0
		f.startNode(returner)
		f.require(f.waitUntil(f.networkFile.DepartureTimeout(), 100*time.Millisecond, returner.isVoting), "%v has not become active", returner)
	})
}

func TestFullMembersBecomeActiveAfterCanceledLeaves(t *testing.T) {
	runGuardTest(t, "no standard capacity", groupSize+1, func(f *guardFixture) {
		leavers := []*member{f.members[1], f.members[5]}
		f.setCapacity(leavers, fullCapacityBytes)
		f.writeRandomRecords(270, 5000)
		shareBytes := f.members[0].run.node.GetStatus().RecordBytes
		f.network.Conditions.Delay, f.network.Conditions.Jitter = 20*time.Millisecond, 0
		for _, m := range leavers {
			storedBytes := m.run.node.GetStatus().RecordBytes
			f.require(shareBytes > fullCapacityBytes && 2*storedBytes > shareBytes, "%v has %d bytes of about %d, expected most of a share above its capacity", m, storedBytes, shareBytes)
			m.run.process.Go(func() { _ = m.run.node.StartLeave() }) // The next check fails after a refusal.
		}
		f.require(f.waitUntil(settleDuration, time.Millisecond, func() bool {
			return slices.ContainsFunc(leavers, func(m *member) bool { return m.run.node.GetStatus().State == identity.StateJoining })
		}), "no leave was canceled")
		f.require(f.waitUntil(f.networkFile.DepartureTimeout(), 100*time.Millisecond, func() bool { return leavers[0].isVoting() && leavers[1].isVoting() }),
			"not all of %v have become active", leavers)
	})
}

func TestSmallNewcomerCopiesNothingBeforeItsShareIsMeasured(t *testing.T) {
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(4, guardMemberCount, time.Minute)
		s.writeRandomRecords(200, 5000)
		s.network.Conditions.Jitter = 200 * time.Millisecond // Some pieces are measured long before the others.
		newcomer := s.admitMember(placement.Position{0x31})
		newcomer.capacityBytes = 256 << 10
		s.startNode(newcomer)
		s.sleep(10 * s.networkFile.LeaseDuration())
		status := newcomer.run.node.GetStatus()
		hasAlarm := slices.ContainsFunc(status.Alarms, func(alarm string) bool { return strings.Contains(alarm, "too small for the node's certificate") })
		if !hasAlarm || len(status.Responsibility) > 0 || status.RecordCount > 0 {
			s.fail(checkScript, "%v has alarms %q, %d ranges and %d records, expected that it is too small and has none", newcomer, status.Alarms, len(status.Responsibility), status.RecordCount)
		}
	})
}
