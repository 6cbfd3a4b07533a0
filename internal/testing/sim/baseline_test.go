package sim

import (
	"fmt"
	"slices"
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

// restoreBesideStoppedSuccessor has the evictedCount nearest founders evicted by exclude, and saves a record on their first successor, which then stays stopped.
// The other members start from snapshots that precede those evictions, so no table shows that the successor was in the group.
func (f *guardFixture) restoreBesideStoppedSuccessor(evictedCount int, exclude func(founders []*member)) *trackedRecord {
	tracked := f.createRecordInGroup()
	nearest := f.listNearest(tracked.Key, f.members)
	founders, others, successor := nearest[:evictedCount], nearest[evictedCount:], nearest[groupSize]
	f.sleep(f.networkFile.DepartureTimeout())
	snapshots := map[*member]*memfs.FS{}
	for _, m := range others {
		snapshots[m] = m.disk.fs.CloneDurable()
	}
	exclude(founders)
	f.waitForEvictions(successor, founders)
	f.sleep(settleDuration)
	f.callThrough(successor, f.writeRecord, tracked)
	f.sleep(time.Second)
	f.require(tracked.savedAt != 0 && slices.Contains(f.listHolders(tracked.Key), successor), "%v has not saved the record", successor)
	for _, m := range others {
		f.stopNode(m, false)
	}
	for _, m := range others {
		if m != successor {
			f.restoreSnapshot(m, snapshots[m])
			f.startNode(m)
		}
	}
	return tracked
}

func TestRestoredFoundersHideNoEvictedSuccessor(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		var stopped []*member
		tracked := f.restoreBesideStoppedSuccessor(3, func(founders []*member) {
			stopped = founders
			for _, m := range founders {
				f.stopNode(m, false)
			}
		})
		for _, m := range stopped {
			f.startNode(m)
		}
		f.requireUnavailable(tracked)
	})
}

// See journal/bugs/loss-behind-a-crashed-group.md.
func TestKnownBugLossBehindACrashedGroup(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "loss-behind-a-crashed-group", 24, func(f *guardFixture) error {
		destroyed := f.nearest[groupSize+4]
		f.destroyMember(destroyed)
		f.crashAndRestart(f.nearest[:writeQuorum])
		return f.describeUndecidedRead(destroyed)
	})
}
