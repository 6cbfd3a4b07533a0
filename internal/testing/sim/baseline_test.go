package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// No disk has lost anything but the destroyed one, and no process has restarted.
func TestReturnersBesideADestroyedMemberRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		f.destroyMember(f.nearest[0])
		f.isolateMembers(f.nearest[1:writeQuorum])
		f.waitForEvictions(f.getFarthest(), f.nearest[:writeQuorum])
		f.removeFilters()
		f.requireDecidedRead(f.nearest[0])
	})
}

// requireUnavailable requires that tracked, which only stopped members have, stays unavailable.
func (f *guardFixture) requireUnavailable(tracked *trackedRecord) {
	for range 6 {
		f.sleep(f.networkFile.DepartureTimeout())
		f.requireRead("while the last holder is evicted", f.getFarthest(), tracked.Key, api.ErrUnavailable)
	}
}

// The 2 members that missed the write have a baseline. The returners have lost the record since, and their fifth holder stays away.
func TestRestoredReturnersHideNoRecord(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		snapshots := map[*member]*memfs.FS{}
		for _, m := range f.getGroup() {
			snapshots[m] = m.disk.fs.CloneDurable()
		}
		tracked, holders := f.saveOnFarthestMembers()
		f.waitForEvictions(f.nearest[0], holders)
		for _, m := range holders[1:] {
			f.restoreSnapshot(m, snapshots[m])
			f.startNode(m)
		}
		f.requireUnavailable(tracked)
	})
}

// While 7 members are evicted, their successors save a record. All but one of its holders are then lost, and the returners never saw any in the group.
func TestIntactReturnersHideNoRecordOfTheirSuccessors(t *testing.T) {
	t.Parallel()
	for _, isRevoked := range []bool{false, true} {
		runGuardTest(t, fmt.Sprint("revoked ", isRevoked), 40, func(f *guardFixture) {
			tracked := f.createRecordInGroup()
			nearest := f.listNearest(tracked.Key, f.members)
			returners, holders := nearest[:groupSize], nearest[groupSize:2*groupSize]
			f.isolateMembers(returners)
			f.waitForEvictions(holders[0], returners)
			f.sleep(settleDuration)
			f.callThrough(holders[0], f.writeRecord, tracked)
			f.require(tracked.savedAt != 0, "the successors have not saved the record")
			for _, m := range holders {
				f.stopNode(m, false)
			}
			f.waitForEvictions(f.getFarthest(), holders)
			for _, m := range holders[1:] {
				f.wipeDisk(m)
				if m.isRetired = isRevoked; !isRevoked {
					f.startNode(m)
				}
			}
			if isRevoked {
				f.revokeMembers(holders[1:])
			}
			f.sleep(5 * f.networkFile.DepartureTimeout())
			f.removeFilters()
			f.requireUnavailable(tracked)
		})
	}
}

// The crashed group waits for the destroyed member until its eviction. It is behind 7 founders, so it has never had a copy.
func TestLossBehindACrashedGroupOfFoundersRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		unwritten, destroyed := f.createRecordInGroup().Key, f.nearest[groupSize+4]
		f.destroyMember(destroyed)
		f.crashAndRestart(f.nearest[:writeQuorum])
		f.waitForEvictions(f.getFarthest(), []*member{destroyed})
		f.sleep(2 * f.networkFile.DepartureTimeout())
		f.requireRead("after the eviction", f.getFarthest(), unwritten, api.ErrNotFound)
		f.expectLossAlarm("after the eviction", time.Second, false)
	})
}

// See journal/bugs/loss-behind-a-crashed-group.md.
func TestKnownBugLossBehindACrashedGroupOfNewcomers(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "loss-behind-a-crashed-group", 24, func(f *guardFixture) error {
		f.joinAtKey()
		f.sleep(4 * f.networkFile.DepartureTimeout())
		destroyed := f.nearest[groupSize]
		f.destroyMember(destroyed)
		f.crashAndRestart(f.nearest[:writeQuorum])
		return f.describeUndecidedRead(destroyed)
	})
}
