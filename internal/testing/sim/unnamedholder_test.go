package sim

import (
	"errors"
	"path"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// joinSevenAtKey starts 7 newcomers at key, and returns once they are active.
func (f *guardFixture) joinSevenAtKey(key record.Key) (newcomers []*member) {
	for range groupSize {
		newcomers = append(newcomers, f.impair(f.admitMember(placement.Position(key)))...)
	}
	f.restartAfter(0, newcomers...)
	for _, m := range newcomers {
		f.require(f.waitUntil(time.Minute, 100*time.Millisecond, m.isVoting), "newcomer %v does not vote after a minute", m)
	}
	return newcomers
}

// The holder has not pruned its copy, and no ledger names it any more when the group loses its disks.
func TestUnreadableDataOfAnUnnamedHolderHidesNoRecord(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 2*guardMemberCount, func(f *guardFixture) {
		tracked, timeout := f.createRecordInGroup(), f.networkFile.DepartureTimeout()
		f.impair(f.members...)
		position := placement.Position(tracked.Key)
		position[3] ^= 1
		holder := f.impair(f.admitMember(position))[0]
		f.startNode(holder)
		f.checkConvergence()
		f.callThrough(holder, f.writeRecord, tracked)
		f.dropRequests(wire.MethodChallenge, func(sender, _ *member) bool { return sender == holder })
		group := f.joinSevenAtKey(tracked.Key)
		f.sleep(5 * timeout)
		f.stopNode(holder, true)
		segments := listSegments(holder)
		setUnreadable := func(isUnreadable bool) {
			for _, name := range segments {
				info, err := holder.disk.fs.Stat(name)
				requireSuccess(err)
				for offset := int64(0); offset < info.Size; offset += vfs.BlockSize {
					holder.disk.fs.SetBlockUnreadable(name, offset, isUnreadable)
				}
			}
		}
		setUnreadable(true)
		f.restartAndSettle(holder)
		for _, m := range group {
			f.wipeDisk(m)
		}
		f.restartAndSettle(group...)
		f.sleep(2 * timeout)
		err := f.readThrough(f.getFarthest(), tracked.Key)
		f.require(errors.Is(err, api.ErrUnavailable), "the read returned %v while %v has an unreadable copy, expected %v", err, holder, api.ErrUnavailable)
		f.expectLossAlarm("after the loss of the group", timeout, true)
		setUnreadable(false)
		f.removeFilters()
		f.restartAndSettle(holder)
		f.checkConvergence()
		f.require(len(f.listHolders(tracked.Key)) == groupSize, "the record is on %v, expected %d members", f.listHolders(tracked.Key), groupSize)
	})
}

// restoreStore replaces the store of m by that of snapshot, and keeps its other files.
func (f *guardFixture) restoreStore(m *member, snapshot *memfs.FS) {
	f.stopNode(m, false)
	restored := m.disk.fs.CloneDurable()
	for _, name := range listFiles(restored, storeDirectory) {
		requireSuccess(restored.Remove(name))
	}
	for _, name := range listFiles(snapshot, storeDirectory) {
		content, err := vfs.ReadFile(snapshot, name)
		requireSuccess(errors.Join(err, vfs.ReplaceFile(restored, name, content), restored.SyncDirectory(path.Dir(name))))
	}
	f.replaceDisk(m, restored)
}

// The group has resolved the eviction of a holder, and then restores only store/ from before the write.
func TestOlderStoreAccountsForNoEviction(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 30, func(f *guardFixture) {
		tracked, timeout := f.createRecordInGroup(), f.networkFile.DepartureTimeout()
		f.impair(f.members...)
		evicted := f.impair(f.admitMember(placement.Position(tracked.Key)))[0]
		f.startNode(evicted)
		f.checkConvergence()
		snapshots := map[*member]*memfs.FS{}
		for _, m := range f.getGroup() {
			for len(listSegments(m)) == 0 || m.run.node.GetStatus().RecordCount == 0 { // An empty store counts as a loss.
				f.callThrough(m, f.writeRecord, f.createRecord())
			}
			snapshots[m] = m.disk.fs.CloneDurable()
		}
		f.callThrough(evicted, f.writeRecord, tracked)
		f.checkConvergence()
		f.stopNode(evicted, false)
		f.sleep(7 * timeout)
		for _, m := range f.getGroup() {
			f.restoreStore(m, snapshots[m])
		}
		f.restartAndSettle(f.getGroup()...)
		f.sleep(2 * timeout)
		f.require(len(f.listHolders(tracked.Key)) == 1, "the record is on %v, expected only %v", f.listHolders(tracked.Key), evicted)
		err := f.readThrough(f.getFarthest(), tracked.Key)
		f.require(errors.Is(err, api.ErrUnavailable), "the read returned %v while the evicted %v has the record, expected %v", err, evicted, api.ErrUnavailable)
		f.expectLossAlarm("after the restore", timeout, true)
		f.startNode(evicted)
		f.checkConvergence()
	})
}
