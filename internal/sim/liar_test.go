package sim

import (
	"fmt"
	"slices"
	"testing"
)

// A record is on exactly 5 members, which are evicted. The 2 members that have missed the write are complete, and so the liars claim to be.
func TestLyingSuccessorsHideNoRecord(t *testing.T) {
	for liarCount := 1; liarCount <= maxLossCount; liarCount++ {
		runGuardTest(t, fmt.Sprint(liarCount, " liars"), 24, func(f *guardFixture) {
			holders, skipped, liars := f.nearest[:writeQuorum], f.nearest[writeQuorum:groupSize], f.nearest[groupSize:][:liarCount]
			f.sleep(f.networkFile.LeaseDuration())
			tracked := f.createRecordInGroup()
			f.separateMembers([]int{skipped[0].index, skipped[1].index})
			f.callThrough(holders[0], f.writeRecord, tracked)
			f.require(len(f.listHolders(tracked.Key)) == writeQuorum, "the record is on %v, expected %v", f.listHolders(tracked.Key), holders)
			for _, m := range holders {
				f.stopNode(m, false)
			}
			f.removeFilters()
			for _, m := range liars {
				f.installDouble(m, f.denyRecords)
			}
			f.waitForActiveCount(skipped, len(f.members)-writeQuorum)
			f.sleep(f.networkFile.LeaseDuration())
			f.callThrough(f.getFarthest(), f.readRecord, tracked)
			f.require(slices.ContainsFunc(liars, func(m *member) bool { return m.forgedKeys.Contains(tracked.Key) }), "no liar was asked about the record")
			for _, m := range liars {
				m.double = nil
			}
			f.restartAfter(0, holders...)
			f.checkConvergence()
		})
	}
}
