package sim

import (
	"slices"
	"testing"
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
