package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestDamagedCopyDoesNotVouchForEvictedHolders(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "4 of 5 holders are evicted", 2*guardMemberCount, func(f *guardFixture) {
		tracked, group, timeout := f.createRecordInGroup(), f.getGroup(), f.networkFile.DepartureTimeout()
		evicted, damaged, entry := group[:writeQuorum-1], group[writeQuorum-1], f.getFarthest()
		f.dropRequests(wire.MethodWrite, func(_, receiver *member) bool {
			return receiver == group[writeQuorum] || receiver == group[writeQuorum+1]
		})
		f.callThrough(entry, f.writeRecord, tracked)
		for _, m := range evicted {
			f.stopNode(m, false)
		}
		f.damageCopy(damaged, tracked)
		f.sleep(3 * timeout)
		f.require(tracked.savedAt != 0 && len(f.listHolders(tracked.Key)) == len(evicted), "the record is on %v, expected it to be saved and on %v", f.listHolders(tracked.Key), evicted)
		f.stopNode(damaged, false)
		f.sleep(3 * timeout)
		f.readRepeatedly([]*trackedRecord{tracked}, timeout, time.Second)
		f.expectLossAlarm("after the evictions", timeout, true)
		f.removeFilters()
		f.restartAfter(0, group[:writeQuorum]...)
		f.checkConvergence()
	})
}
