package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// wipeFullNewcomers has waves of full newcomers displace holders to behind the 14 nearest members, and wipes the last wave.
// It returns that wave, and a saved record that no newcomer has had.
func (f *guardFixture) wipeFullNewcomers(holders []*member, waveCount int) (wiped []*member, lacking *trackedRecord) {
	newcomers, lacking := f.joinFullWaves(f.saveDenseRecords(), waveCount, len(holders))
	f.require(f.readThrough(f.members[0], lacking.Key) == nil, "%.8s is unreadable before the loss of the disks", lacking.Key)
	wiped = newcomers[len(newcomers)-len(holders):]
	for _, m := range wiped {
		f.wipeDisk(m)
	}
	return wiped, lacking
}

func (f *guardFixture) startAndWaitForVotes(group []*member) {
	for _, m := range group {
		f.startNode(m)
	}
	f.require(f.waitUntil(time.Minute, 10*time.Millisecond, func() bool {
		return !slices.ContainsFunc(group, func(m *member) bool { return !m.isVoting() })
	}), "not all of %v vote after a minute", group)
	f.sleep(settleDuration)
}

// The holders are silent at first: a node that learns of one before it has the whole table sees its exit, and so names it.
func TestEmptiedGroupFindsDistantHolders(t *testing.T) {
	t.Parallel()
	for name, capacityBytes := range map[string]int64{"with space": defaultCapacityBytes, "without space": denseRecordSize} {
		runGuardTest(t, name, groupSize, func(f *guardFixture) {
			holders := f.joinAtOffsets(24, groupSize, defaultCapacityBytes)
			group, lacking := f.wipeFullNewcomers(holders, 3)
			for _, m := range group {
				m.capacityBytes = capacityBytes
			}
			f.isolateMembers(holders)
			f.startAndWaitForVotes(group)
			f.require(f.requestSummary(group[0], lacking.Key).Report.Disk != voting.DiskComplete, "%v has completed the cell without its holders", group[0])

			f.removeFilters()
			f.dropAllRequests(wire.MethodPush) // A hand-off would supply the record without a comparison.
			f.omitDistantHolders()
			f.sleep(4 * f.networkFile.DepartureTimeout())
			err := f.readThrough(f.members[1], lacking.Key)
			f.require(err == nil, "the read of a saved record returned %v", err)
			if unwritten := lacking.Key; capacityBytes == defaultCapacityBytes {
				f.require(group[0].disk.keys[lacking.Key], "%v has space, but has not received %.8s", group[0], lacking.Key)
				unwritten[len(unwritten)-1]++
				err = f.readThrough(f.members[1], unwritten)
				f.require(errors.Is(err, api.ErrNotFound), "the read of an unwritten key returned %v, expected %v", err, api.ErrNotFound)
			}
		})
	}
}

// restoreGroupWithoutHolders restores 3 of a group from old snapshots and empties the others, while the distant holders of lacking are isolated.
// extraCount further members are between the group and those holders.
func (f *guardFixture) restoreGroupWithoutHolders(extraCount int) (holders []*member, lacking *trackedRecord) {
	restored := slices.Concat(f.joinAtOffsets(-4, 1, defaultCapacityBytes), f.joinAtOffsets(0, 2, defaultCapacityBytes))
	var snapshots []*memfs.FS
	f.sleep(f.networkFile.DepartureTimeout())
	for _, m := range restored {
		snapshots = append(snapshots, m.disk.fs.CloneDurable())
	}
	holders = f.joinAtOffsets(24, 4, defaultCapacityBytes)
	newcomers, lacking := f.joinFullWaves(f.saveDenseRecords(), 4, len(holders))
	displaced, wiped := newcomers[:len(newcomers)-len(holders)], newcomers[len(newcomers)-len(holders):]
	for range extraCount {
		f.joinAtOffset(20, defaultCapacityBytes)
	}
	f.require(f.readThrough(f.members[0], lacking.Key) == nil, "%.8s is unreadable before the loss of the disks", lacking.Key)
	for _, m := range wiped {
		f.wipeDisk(m)
	}
	for index, m := range restored {
		f.restoreSnapshot(m, snapshots[index])
	}
	f.isolateMembers(holders)
	for _, m := range displaced { // They have listed the holders' keys.
		f.restartMembers([]*member{m})
	}
	f.startAndWaitForVotes(slices.Concat(restored, wiped))
	f.inspectSyncedDisks()
	copies := f.listHolders(lacking.Key)
	f.require(len(copies) >= len(holders), "%.8s is on %v, expected all of %v", lacking.Key, copies, holders)
	return copies, lacking
}

// isGroupComplete reports whether every member of the group of key has completed its cell.
func (f *guardFixture) isGroupComplete(key record.Key) bool {
	return !slices.ContainsFunc(f.listNearest(key, f.members)[:groupSize], func(m *member) bool {
		return f.requestSummary(m, key).Report.Disk != voting.DiskComplete
	})
}

// The group waits for the holders while they are members, and after their evictions.
func TestRestoredGroupLearnsOfDistantHolders(t *testing.T) {
	t.Parallel()
	for name, extraCount := range map[string]int{"within 64 members": 0, "behind 64 members": 46} {
		runGuardTest(t, name, groupSize, func(f *guardFixture) {
			holders, lacking := f.restoreGroupWithoutHolders(extraCount)
			f.requireRead("with isolated holders", f.members[1], lacking.Key, api.ErrUnavailable)
			f.waitForEvictions(f.members[1], holders)
			f.sleep(f.networkFile.DepartureTimeout())
			f.requireRead("with evicted holders", f.members[1], lacking.Key, api.ErrUnavailable)
			f.expectLossAlarm("with evicted holders", f.networkFile.DepartureTimeout(), true)
			f.removeFilters()
			f.dropAllRequests(wire.MethodPush) // A hand-off would supply the record without a comparison.
			f.startAndWaitForVotes(holders)
			f.requireRead("with running holders", f.members[1], lacking.Key, nil)
		})
	}
}

// hideRecordFromCompleteGroup has a group complete its cell while the distant holders of lacking run on empty disks, and then gives
// those their disks back. The group does not receive the record. With shouldDropLists, it cannot list the holders' keys either.
func (f *guardFixture) hideRecordFromCompleteGroup(shouldDropLists bool) (holders []*member, lacking *trackedRecord) {
	holders, lacking = f.restoreGroupWithoutHolders(0)
	delete(f.recordsByKey, lacking.Key) // checkAbsentVote assumes that a copy is left.
	var snapshots []*memfs.FS
	for _, m := range holders {
		snapshots = append(snapshots, m.disk.fs.CloneDurable())
		f.wipeDisk(m)
	}
	f.removeFilters()
	f.startAndWaitForVotes(holders)
	f.require(f.waitUntil(time.Minute, time.Second, func() bool { return f.isGroupComplete(lacking.Key) }), "the group has not completed its cell")
	f.dropAllRequests(wire.MethodPush)
	if shouldDropLists {
		f.dropRequests(wire.MethodList, func(_, receiver *member) bool { return slices.Contains(holders, receiver) })
	}
	for index, m := range holders {
		f.restoreSnapshot(m, snapshots[index])
	}
	f.startAndWaitForVotes(holders)
	f.sleep(f.networkFile.DepartureTimeout())
	return holders, lacking
}

func TestCompleteGroupLearnsOfDistantHolders(t *testing.T) {
	t.Parallel()
	for name, shouldDropLists := range map[string]bool{"listed": false, "without a list": true} {
		runGuardTest(t, name, groupSize, func(f *guardFixture) {
			holders, lacking := f.hideRecordFromCompleteGroup(shouldDropLists)
			unwritten := lacking.Key
			unwritten[len(unwritten)-1]++
			f.requireRead("with running holders", f.members[1], lacking.Key, nil)
			f.requireRead("with running holders", f.members[1], unwritten, api.ErrNotFound)
			for _, m := range holders {
				f.stopNode(m, false)
			}
			f.requireRead("with stopped holders", f.members[0], lacking.Key, api.ErrUnavailable)
			if !shouldDropLists {
				f.waitForEvictions(f.members[0], holders)
				f.requireRead("with evicted holders", f.members[0], lacking.Key, api.ErrUnavailable)
			}
		})
	}
}
