package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// requireUnavailable requires that tracked, which only stopped members have, stays unavailable.
func (f *guardFixture) requireUnavailable(tracked *trackedRecord) {
	for range 6 {
		f.sleep(f.networkFile.DepartureTimeout())
		f.requireRead("while the last holder is evicted", f.getFarthest(), tracked.Key, api.ErrUnavailable)
	}
}

// The 2 members that missed the write keep running. The returners have lost the record since, and their fifth holder stays away.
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

// restoreBesideStoppedHolder has the members in evicted evicted after exclude, and saves tracked on holder, which then stays stopped.
// The members in restored start from snapshots that precede those evictions, so no table shows that holder was in the group.
func (f *guardFixture) restoreBesideStoppedHolder(tracked *trackedRecord, holder *member, evicted, restored []*member, exclude func()) {
	snapshots := map[*member]*memfs.FS{}
	for _, m := range restored {
		snapshots[m] = m.disk.fs.CloneDurable()
	}
	exclude()
	f.waitForEvictions(holder, evicted)
	f.sleep(settleDuration)
	f.callThrough(holder, f.writeRecord, tracked)
	f.sleep(time.Second)
	f.require(tracked.savedAt != 0 && slices.Contains(f.listHolders(tracked.Key), holder), "%v has not saved the record", holder)
	for _, m := range restored {
		f.stopNode(m, false)
	}
	for _, m := range restored {
		if m != holder {
			f.restoreSnapshot(m, snapshots[m])
			f.startNode(m)
		}
	}
}

func TestRestoredFoundersHideNoEvictedSuccessor(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		tracked := f.createRecordInGroup()
		nearest := f.listNearest(tracked.Key, f.members)
		stopped := nearest[:3]
		f.sleep(f.networkFile.DepartureTimeout())
		f.restoreBesideStoppedHolder(tracked, nearest[groupSize], stopped, nearest[len(stopped):], func() {
			for _, m := range stopped {
				f.stopNode(m, false)
			}
		})
		for _, m := range stopped {
			f.startNode(m)
		}
		f.requireUnavailable(tracked)
	})
}

// The snapshots have the evictions of 5 returners, but not those of the next 4 members. All 9 were cut off, and have kept running.
func TestIntactReturnersHideNoEvictedSuccessor(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 32, func(f *guardFixture) {
		tracked := f.createRecordInGroup()
		nearest := f.listNearest(tracked.Key, f.members)
		returners, isolated, holder := nearest[:writeQuorum], nearest[:writeQuorum+4], nearest[writeQuorum+groupSize]
		f.sleep(f.networkFile.DepartureTimeout())
		f.isolateMembers(returners)
		f.waitForEvictions(holder, returners)
		f.sleep(settleDuration)
		f.restoreBesideStoppedHolder(tracked, holder, isolated, nearest[len(isolated):], func() { f.isolateMembers(isolated) })
		f.removeFilters()
		f.requireUnavailable(tracked)
	})
}

// cutOffBesideRestoredMembers cuts 3 of the group off, backupAge after the backups. The other members evict them, save tracked,
// and are restored from those backups, except for one holder, which stays stopped. The partition then ends.
func (f *guardFixture) cutOffBesideRestoredMembers(backupAge time.Duration) (tracked *trackedRecord, reader *member) {
	tracked = f.createRecordInGroup()
	nearest := f.listNearest(tracked.Key, f.members)
	isolated := nearest[:3]
	f.sleep(f.networkFile.DepartureTimeout())
	f.restoreBesideStoppedHolder(tracked, nearest[groupSize], isolated, nearest[len(isolated):], func() {
		f.sleep(backupAge)
		f.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
			return slices.Contains(isolated, sender) != slices.Contains(isolated, receiver)
		})
	})
	f.removeFilters()
	return tracked, f.getFarthest()
}

// See journal/bugs/cut-off-members-miss-their-evictions.md.
func TestKnownBugCutOffMembersMissTheirEvictions(t *testing.T) {
	t.Parallel()
	expectAbsentVoteBug(t, "cut-off-members-miss-their-evictions", 24, func(f *guardFixture) (*trackedRecord, *member) {
		return f.cutOffBesideRestoredMembers(0)
	})
}

// The backups precede an increment of the saved counters, which the 3 members have seen.
func TestCutOffMembersNoticeOlderBackups(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		tracked, _ := f.cutOffBesideRestoredMembers(f.networkFile.Scale(90 * time.Minute))
		f.requireUnavailable(tracked)
	})
}

// stopAllButThree destroys the member behind the group of key, and cuts the power of all others but the 3 nearest for 3 departure timeouts.
// Those in backups are restored meanwhile.
func (f *guardFixture) stopAllButThree(key record.Key, backups map[*member]*memfs.FS) (running, destroyed *member) {
	nearest := f.listNearest(key, f.members)
	stopped, destroyed := nearest[3:], nearest[groupSize]
	for _, m := range stopped {
		f.stopNode(m, true)
	}
	f.destroyMember(destroyed)
	f.sleep(3 * f.networkFile.DepartureTimeout())
	for _, m := range stopped {
		if m == destroyed {
			continue
		}
		if backups[m] != nil {
			f.restoreSnapshot(m, backups[m])
		}
		f.startNode(m)
	}
	return nearest[0], destroyed
}

// No running member can tell this from TestKnownBugCutOffMembersMissTheirEvictions, but only 4 of the group have had a fault.
// The saved counters have grown before the outage.
func TestOutageBesideThreeRunningMembersNeedsNoRevocation(t *testing.T) {
	t.Parallel()
	for _, uptime := range []time.Duration{10 * time.Minute, 90 * time.Minute} {
		runGuardTest(t, fmt.Sprint("after ", uptime), 24, func(f *guardFixture) {
			unwritten := f.createRecordInGroup()
			f.sleep(f.networkFile.Scale(uptime))
			running, _ := f.stopAllButThree(unwritten.Key, nil)
			f.sleep(f.networkFile.Scale(30 * time.Minute))
			f.requireRead("30 minutes after the outage", running, unwritten.Key, api.ErrNotFound)
		})
	}
}

// No running member can tell this from TestCutOffMembersNoticeOlderBackups. See journal/bugs/cut-off-members-miss-their-evictions.md.
func TestKnownBugRestoresBesideThreeRunningMembers(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "cut-off-members-miss-their-evictions", 24, func(f *guardFixture) error {
		backups := map[*member]*memfs.FS{}
		for _, m := range f.members {
			backups[m] = m.disk.fs.CloneDurable()
		}
		f.sleep(f.networkFile.Scale(90 * time.Minute))
		_, destroyed := f.stopAllButThree(f.saved.Key, backups)
		return f.describeUndecidedRead(destroyed)
	})
}

// The restored founders cannot tell the reporter's table from an old one that names forgotten members. See journal/bugs/outdated-view.md.
func TestUnknownSilentMembersHideNoRecord(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		founders, snapshots := slices.Clone(f.members), []*memfs.FS{}
		for _, m := range founders {
			snapshots = append(snapshots, m.disk.fs.CloneDurable())
		}
		tracked := f.createRecord()
		var holders []*member
		for range groupSize {
			holders = append(holders, f.impair(f.admitMember(placement.Position(tracked.Key)))...)
		}
		farthest := f.listNearest(tracked.Key, founders)[groupSize-1]
		reporter := f.impair(f.admitMember(farthest.certificate.Position))[0]
		f.restartAfter(0, append(holders, reporter)...)
		f.checkConvergence()
		f.callThrough(reporter, f.writeRecord, tracked)
		f.require(tracked.savedAt != 0, "the newcomers have not saved the record")
		delete(f.recordsByKey, tracked.Key) // Until the reporter starts, the founders vote in an outdated view.
		for _, m := range f.members {
			f.stopNode(m, false)
		}
		for index, m := range founders {
			f.restoreSnapshot(m, snapshots[index])
		}
		f.restartAfter(0, founders...)
		f.sleep(f.networkFile.DepartureTimeout())
		f.startNode(reporter)
		f.sleep(f.networkFile.DepartureTimeout())
		f.requireReads(founders[0], tracked.Key, 3*f.networkFile.DepartureTimeout(), api.ErrUnavailable)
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
