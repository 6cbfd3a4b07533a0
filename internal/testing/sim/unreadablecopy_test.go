package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// emptyOtherDisks empties the disks of the saved record's group, except that of the nearest member, and starts them again.
func (f *guardFixture) emptyOtherDisks() {
	for _, m := range f.getGroup()[1:] {
		f.wipeDisk(m)
	}
	f.restartAndSettle(f.getGroup()[1:]...)
	f.sleep(3 * f.networkFile.DepartureTimeout())
	f.require(len(f.listHolders(f.saved.Key)) <= 1, "the record is on %v, expected at most one member", f.listHolders(f.saved.Key))
}

func TestLastCopyThatNobodyCanFetch(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "read errors keep the cell incomplete", 2*guardMemberCount, func(f *guardFixture) {
		holder, timeout := f.nearest[0], f.networkFile.DepartureTimeout()
		f.impair(f.members...)
		holder.disk.fs.SetReadErrorRate(1)
		holder.disk.fs.DropPageCache()
		f.emptyOtherDisks()
		f.stopNode(holder, false)
		holder.disk.fs.SetReadErrorRate(0)
		f.sleep(3 * timeout)
		err := f.readThrough(f.getFarthest(), f.saved.Key)
		f.require(errors.Is(err, api.ErrUnavailable), "the read returned %v while the evicted %v has an intact copy, expected %v", err, holder, api.ErrUnavailable)
		f.expectLossAlarm("after the eviction", timeout, true)
		f.startNode(holder)
		f.checkConvergence()
		f.require(len(f.listHolders(f.saved.Key)) == groupSize, "the record is on %v, expected %d members", f.listHolders(f.saved.Key), groupSize)
	})
	runGuardTest(t, "wrong bytes do not", 2*guardMemberCount, func(f *guardFixture) {
		f.impair(f.members...)
		f.limitResponders(wire.MethodRead, f.nearest[0])
		f.damageCopy(f.nearest[0], f.saved)
		f.emptyOtherDisks()
		f.sleep(time.Minute)
		err := f.readThrough(f.getFarthest(), f.createRecordInGroup().Key)
		f.require(errors.Is(err, api.ErrNotFound) && !f.hasLossAlarm(), "the read of an unwritten key returned %v, expected %v without an alarm", err, api.ErrNotFound)
	})
}

func TestHandOverWaitsForUnreadableData(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(9), time.Hour)
		f := &guardFixture{simulation: s, saved: s.saveLargeRecord()}
		f.nearest = s.listNearest(f.saved.Key, s.members)
		revoked := f.nearest[0]
		for _, m := range f.getGroup() {
			f.stopNode(m, true)
		}
		name := listSegments(revoked)[0]
		revoked.disk.fs.SetBlockUnreadable(name, 2*vfs.BlockSize, true)
		for _, m := range f.getGroup()[1:] {
			f.wipeDisk(m)
		}
		f.restartAndSettle(f.getGroup()...)
		f.revokeThrough(f.getFarthest(), []*member{revoked})
		f.sleep(time.Minute)
		for _, m := range f.members { // An hour without events takes no time to simulate.
			resume := f.pauseNode(m)
			f.operator.Go(func() {
				f.sleep(time.Hour)
				resume()
			})
		}
		f.sleep(time.Hour + 10*time.Minute)
		f.requireAlarm(revoked, "handing its records over, but cannot read", true)
		revoked.disk.fs.SetBlockUnreadable(name, 2*vfs.BlockSize, false)
		f.destroyAfterHandOver([]*member{revoked})
		f.require(len(f.listHolders(f.saved.Key)) == groupSize, "the record is on %v, expected %d members", f.listHolders(f.saved.Key), groupSize)
	})
}
