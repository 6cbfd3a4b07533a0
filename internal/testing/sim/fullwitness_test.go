package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// describeUndecidedGroup returns an error if, after the evictions of lost, a possible-loss alarm stays. Otherwise an unwritten key of the group must be not found.
func (f *guardFixture) describeUndecidedGroup(lost ...*member) error {
	for _, m := range lost {
		f.setActive(m, false)
	}
	f.waitForEvictions(f.getFarthest(), lost)
	f.sleep(2 * f.networkFile.DepartureTimeout())
	err := f.readThrough(f.getFarthest(), f.createRecordInGroup().Key)
	if f.hasLossAlarm() {
		return fmt.Errorf("a possible-loss alarm stays, and the read of an unwritten key returned: %w", err)
	}
	f.require(errors.Is(err, api.ErrNotFound), "the read returned %v without an alarm, expected %v", err, api.ErrNotFound)
	return nil
}

// destroyBesideFullMembers has fullCount full members report 4 old evictions, and their successors as entrants. It then destroys 3 others of the group, and returns those.
func (f *guardFixture) destroyBesideFullMembers(fullCount int) []*member {
	full := slices.Clone(f.nearest[:fullCount])
	fillers["filesystem"](f, full...)
	f.saved = f.writeRefusedRecords(4, full[0])
	f.nearest = slices.Concat(full, slices.DeleteFunc(f.listNearest(f.saved.Key, f.nearest), func(m *member) bool { return slices.Contains(full, m) }))
	for range 4 {
		evicted := f.nearest[fullCount]
		f.destroyMember(evicted)
		f.setActive(evicted, false)
		f.waitForEvictions(full[0], []*member{evicted})
		f.sleep(f.networkFile.DepartureTimeout())
	}
	for _, m := range full {
		f.require(len(f.requestSummary(m, f.saved.Key).Report.Entrants) == 4, "%v does not report 4 entrants", m)
	}
	lost := slices.Clone(f.nearest[fullCount:][:3])
	for _, m := range lost {
		f.destroyMember(m)
	}
	return lost
}

func TestFullMemberRaisesNoAlarmForOldEvictions(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		lost := f.destroyBesideFullMembers(1)
		err := f.describeUndecidedGroup(lost...)
		f.require(err == nil, "%v", err)
		report := f.requestSummary(f.nearest[0], f.saved.Key).Report
		f.require(!slices.Contains(report.Entrants, lost[2].certificate.Position), "%v still reports the evicted %v as an entrant", f.nearest[0], lost[2])
	})
}

// The only other survivors are 2 entrants, which could both lie. See journal/bugs/full-member-reports-old-entrants.md.
func TestKnownBugTwoFullMembersBesideThreeLosses(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K74", 24, func(f *guardFixture) error { return f.describeUndecidedGroup(f.destroyBesideFullMembers(2)...) })
}

// Less than a lease after a join, the displaced member restarts beside 4 faulty members of the group.
func TestDisplacedMemberIsNoFifthFaultyHolder(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		f.joinAtKey()
		f.sleep(settleDuration * 2 / 3)
		f.dropAllRequests(wire.MethodSummarize)
		lost := f.nearest[1]
		f.destroyMember(lost)
		f.restartAndSettle(f.nearest[4 : groupSize+1]...)
		f.removeFilters()
		err := f.describeUndecidedGroup(lost)
		f.require(err == nil, "%v", err)
	})
}
