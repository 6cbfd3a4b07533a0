package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestNewcomerThatCannotHoldItsShareEntersNoGroup(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

// admitOnEveryRing is admitMember with a founder's share. One other newcomer in four is on fewer rings.
func (s *simulation) admitOnEveryRing(position placement.Position) *member {
	founders := s.networkFile.Founders
	defer func() { s.networkFile.Founders = founders }()
	s.networkFile.Founders = nil
	return s.admitMember(position)
}

func (s *simulation) admitSmallNewcomer() *member {
	newcomer := s.admitOnEveryRing(placement.Position{0x31})
	newcomer.capacityBytes = 256 << 10
	return newcomer
}

// startSmallNewcomer returns once the newcomer has had time for several measurements.
func (s *simulation) startSmallNewcomer() *member {
	newcomer := s.admitSmallNewcomer()
	s.startNode(newcomer)
	s.sleep(10 * s.networkFile.LeaseDuration())
	return newcomer
}

// checkTooSmall returns an error unless m reports too small a capacity, and has no range or record.
func (m *member) checkTooSmall() error {
	status := m.run.node.GetStatus()
	hasAlarm := slices.ContainsFunc(status.Alarms, func(alarm string) bool { return strings.Contains(alarm, "too small for the node's certificate") })
	if !hasAlarm || len(status.Responsibility) > 0 || status.RecordCount > 0 {
		return fmt.Errorf("%v has alarms %q, %d ranges and %d records, expected that it is too small and has none", m, status.Alarms, len(status.Responsibility), status.RecordCount)
	}
	return nil
}

func TestSmallNewcomerCopiesNothingBeforeItsShareIsMeasured(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(4, guardMemberCount, time.Minute)
		s.writeRandomRecords(200, 5000)
		s.network.Conditions.Jitter = 200 * time.Millisecond // Some pieces are measured long before the others.
		if err := s.startSmallNewcomer().checkTooSmall(); err != nil {
			s.fail(checkScript, "%v", err)
		}
	})
}

func TestUnansweredMeasurementAdmitsNoSmallNewcomer(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "no standard capacity", groupSize+1, func(f *guardFixture) {
		f.writeRandomRecords(200, 5000)
		newcomer := f.startSmallNewcomer()
		err := newcomer.checkTooSmall()
		f.require(err == nil, "before the outage, %v", err)
		f.limitResponders(wire.MethodSummarize, newcomer)
		f.sleep(time.Minute)
		f.removeFilters()
		f.sleep(time.Minute)
		err = newcomer.checkTooSmall()
		f.require(err == nil, "after the outage, %v", err)
	})
}

func TestUnansweredFirstMeasurementAdmitsNoSmallNewcomer(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "no standard capacity", groupSize+1, func(f *guardFixture) {
		f.writeRandomRecords(200, 5000)
		newcomer := f.admitSmallNewcomer()
		f.limitResponders(wire.MethodSummarize, newcomer)
		f.startNode(newcomer)
		f.sleep(time.Minute)
		f.removeFilters()
		f.sleep(time.Minute)
		err := newcomer.checkTooSmall()
		f.require(err == nil, "%v", err)
	})
}

func TestFewLargeRecordsAdmitNoSmallNewcomer(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "no standard capacity", groupSize, func(f *guardFixture) {
		f.writeRandomRecords(2, 400<<10)
		err := f.startSmallNewcomer().checkTooSmall()
		f.require(err == nil, "%v", err)
	})
}

func TestMembersJoinAgainAfterAllHaveBegunToLeave(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "no standard capacity", groupSize+1, func(f *guardFixture) {
		f.writeRandomRecords(20, 100) // An empty leaver would depart at once.
		f.network.Conditions.Delay, f.network.Conditions.Jitter = 20*time.Millisecond, 0
		for _, m := range f.members {
			m.run.process.Go(func() { _ = m.run.node.StartLeave() }) // The next check fails after a refusal.
		}
		isJoining := func(m *member) bool { return m.run.node.GetStatus().State == identity.StateJoining }
		areJoining := func() bool { return len(f.selectMembers(isJoining)) == len(f.members) }
		f.require(f.waitUntil(settleDuration, time.Millisecond, areJoining), "not all leaves were canceled")
		f.checkConvergence()
	})
}
