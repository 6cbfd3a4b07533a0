package sim

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// The backups are from before the holder joined.
func TestRestoredMembersWaitForTombstonesWithoutATimeout(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 23, func(f *guardFixture) {
		backups := map[*member]*memfs.FS{}
		for _, m := range f.members {
			backups[m] = m.disk.fs.CloneDurable()
		}
		holder, tracked := f.evictHolder()
		f.sleep(4 * f.networkFile.DepartureTimeout())
		nearest := f.listNearest(tracked.Key, slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m == holder }))
		restored, intact := nearest[:19], nearest[19:]
		f.addFilter(wire.MethodCompareTombstones, func(packet *simnet.Packet, sender, _ *member) {
			if packet.Request != nil && slices.Contains(intact, sender) {
				packet.Message = wire.StatusBusy.NewReply()
			}
		})
		for _, m := range restored {
			f.restoreSnapshot(m, backups[m])
		}
		f.startAndWaitForVotes(restored)
		f.requireReads(intact[0], tracked.Key, 4*f.networkFile.DepartureTimeout(), api.ErrUnavailable)
		f.removeFilters()
		f.expectLossAlarm("with the tombstones", 3*f.networkFile.DepartureTimeout(), true)
		f.startAndWaitForVotes([]*member{holder})
		f.waitForNotFound(intact[0])
		f.requireReads(intact[0], tracked.Key, 0, nil)
	})
}

// startBesideSilentMembers starts replaced, whose disks are empty or old. They get their leases while none of them has a tombstone.
// The group, which is returned, hears no heartbeat reply of another member and receives no tombstone until removeFilters.
func (f *guardFixture) startBesideSilentMembers(key record.Key, replaced []*member) (group []*member) {
	group, isRefusedToAll := f.listNearest(key, replaced)[:groupSize], true
	f.addFilter(wire.MethodHeartbeat, func(packet *simnet.Packet, sender, receiver *member) {
		packet.IsDropped = packet.Request != nil && !slices.Contains(replaced, sender) && slices.Contains(group, receiver)
	})
	f.addFilter(wire.MethodCompareTombstones, func(packet *simnet.Packet, _, receiver *member) {
		if packet.Request != nil && (isRefusedToAll || slices.Contains(group, receiver)) {
			packet.Message = wire.StatusBusy.NewReply()
		}
	})
	f.startAndWaitForVotes(replaced)
	f.restartAndSettle(group...)
	isRefusedToAll = false
	f.sleep(2 * f.networkFile.DepartureTimeout())
	return group
}

// The eviction is not nearby, so no source reports it.
func TestEmptiedPanelsWaitForAnIntactTable(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		holder, tracked, newcomers := f.evictHolderBehindNewcomers()
		for _, m := range newcomers {
			f.wipeDisk(m)
		}
		group := f.startBesideSilentMembers(tracked.Key, newcomers)
		f.requireReads(group[0], tracked.Key, 0, api.ErrUnavailable)
		f.removeFilters()
		f.expectLossAlarm("with the tombstones", 3*f.networkFile.DepartureTimeout(), true)
		f.revokeMembers([]*member{holder})
		f.waitForNotFound(group[0])
	})
}

// The signers of the eviction have left, and only 2 members have kept it.
func TestEmptiedMembersWaitForAnUnconfirmedEviction(t *testing.T) {
	t.Parallel()
	for name, isRevoked := range map[string]bool{"the holder returns": false, "the holder is revoked": true} {
		runGuardTest(t, name, groupSize, func(f *guardFixture) {
			founders := slices.Clone(f.members)
			holder, tracked, newcomers := f.evictHolderBehindNewcomers()
			f.askToLeave(founders)
			for _, m := range founders {
				f.requireDeparture(m, 10*f.networkFile.DepartureTimeout(), true)
			}
			f.sleep(4 * f.networkFile.DepartureTimeout())
			intact, emptied := newcomers[8:10], slices.Concat(newcomers[:8], newcomers[10:])
			for _, m := range emptied {
				f.wipeDisk(m)
			}
			f.startAndWaitForVotes(emptied)
			f.requireReads(intact[0], tracked.Key, 4*f.networkFile.DepartureTimeout(), api.ErrUnavailable)
			f.require(f.getKnownState(emptied[0], holder) == "", "%v has a record of %v, expected none", emptied[0], holder)
			if isRevoked {
				f.revokeMembers([]*member{holder})
			} else {
				f.startAndWaitForVotes([]*member{holder})
				f.requireReads(intact[0], tracked.Key, 0, nil, api.ErrUnavailable)
			}
			f.waitForNotFound(intact[0])
		})
	}
}

// This is TestEmptiedPanelsWaitForAnIntactTable with one founder whose table is from before the holder's join.
func TestOutdatedTableIsNoSourceOfTombstones(t *testing.T) {
	t.Parallel()
	for name, isIsolated := range map[string]bool{"it hears the intact members": false, "it hears only emptied members": true} {
		runGuardTest(t, name, groupSize, func(f *guardFixture) {
			intact, restored := slices.Clone(f.members[:groupSize-1]), f.members[groupSize-1]
			backup := restored.disk.fs.CloneDurable()
			_, tracked, newcomers := f.evictHolderBehindNewcomers()
			for _, m := range newcomers {
				f.wipeDisk(m)
			}
			f.restoreSnapshot(restored, backup)
			if isIsolated {
				f.addFilter(wire.MethodHeartbeat, func(packet *simnet.Packet, sender, receiver *member) {
					packet.IsDropped = packet.IsDropped || packet.Request != nil && slices.Contains(intact, sender) && receiver == restored
				})
			}
			group := f.startBesideSilentMembers(tracked.Key, append(newcomers, restored))
			f.requireReads(group[0], tracked.Key, 0, api.ErrUnavailable)
			f.removeFilters()
			f.expectLossAlarm("with the tombstones", 3*f.networkFile.DepartureTimeout(), true)
		})
	}
}
