package sim

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestAlarmIsExcusedOnlyByFaultyHoldersOfItsCell(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 2*guardMemberCount, func(f *guardFixture) {
		destroyed, restarted := f.destroyNearestDuringRestarts(groupSize - 1)
		f.removeFilters()
		f.expectLossAlarm("after the restarts", 4*f.networkFile.DepartureTimeout(), true)
		for _, m := range f.nearest[len(f.nearest)-maxLossCount-1:] {
			f.destroyMember(m)
		}
		// The checks forget that a member has restarted if its converged state has its present process.
		hidden := restarted[writeQuorum-2:]
		for _, m := range hidden {
			m.converged.run = m.run
		}
		f.revokeOnAlarm()
		f.require(f.counts[string(exemptRevocation)] == 0, "%v are excused by the departures of members that are no holders", f.listAlarmedCells())
		for _, m := range hidden {
			m.converged.run = &nodeRun{}
		}
		f.revokeOnAlarm()
		cells := f.listAlarmedCells()
		f.require(f.counts[string(exemptRevocation)] == 1 && slices.Contains(cells[0].faultyHolders, destroyed), "%v are not excused, expected the loss of %v to count", cells, destroyed)
	})
}

// Both bounds of the only cell are at one point of the ring, and the leavers are opposite it.
func TestAlarmOnAWholeRingCountsEveryLeaver(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize+writeQuorum, func(f *guardFixture) {
		leavers := f.listNearest(record.Key{0x80}, f.members)[:writeQuorum]
		f.askToLeave(leavers[1:])
		f.require(!f.findFaultyHolders(record.FullRange).isExcused(), "%d leavers excuse an alarm", len(leavers)-1)
		f.askToLeave(leavers[:1])
		cell := f.findFaultyHolders(record.FullRange)
		f.require(len(cell.faultyHolders) == len(leavers), "found %v, expected the faulty holders %v", cell, leavers)
	})
}
