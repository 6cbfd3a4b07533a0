package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// throttleFetches limits each member's fetches to 1 kB/s, until removeFilters.
func (f *guardFixture) throttleFetches() {
	const bytesPerSecond = 1000
	busyUntil := map[*member]time.Duration{}
	f.addFilter(wire.MethodFetch, func(packet *simnet.Packet, _, receiver *member) {
		if size := len(packet.Message.Body); size > 0 {
			busyUntil[receiver] = max(busyUntil[receiver], packet.SentAt) + time.Duration(size)*time.Second/bytesPerSecond
			packet.Delay += busyUntil[receiver] - packet.SentAt
		}
	})
}

// writeAfterInterruptedRepair restarts all members but one, which is then evicted. While its successors fetch slowly, it calls interrupt
// with the remaining members. It returns an error if writes fail after that, and requires that none fails before it or after the repair.
func (f *guardFixture) writeAfterInterruptedRepair(interrupt func([]*member)) error {
	const writeCount = 20
	absent, remaining := f.nearest[0], f.nearest[1:]
	countFailedWrites := func() (count int) {
		for range writeCount {
			tracked := f.trackRecord(record.New(fmt.Append(nil, f.scheduler.Now())))
			if f.callThrough(remaining[0], f.writeRecord, tracked); tracked.savedAt == 0 {
				count++
			}
		}
		return count
	}
	f.writeRandomRecords(100, 20_000)
	f.checkConvergence()
	f.throttleFetches()
	f.stopNode(absent, true)
	f.restartAndSettle(remaining...)
	f.waitForEvictions(remaining[0], []*member{absent})
	f.sleep(settleDuration)
	f.require(countFailedWrites() == 0, "writes fail before the interruption")
	interrupt(remaining)
	f.sleep(settleDuration)
	failedCount := countFailedWrites()
	f.removeFilters()
	f.startNode(absent)
	f.checkConvergence()
	f.require(countFailedWrites() == 0, "writes fail after the repair")
	if failedCount > 0 {
		return fmt.Errorf("%d of %d writes failed while the successors were copying", failedCount, writeCount)
	}
	return nil
}

func TestUnresolvedEvictionStopsNoWrites(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "no interruption", groupSize+1, func(f *guardFixture) {
		err := f.writeAfterInterruptedRepair(func([]*member) {})
		f.require(err == nil, "%v", err)
	})
}

func TestRestartAfterAnUnresolvedEvictionStopsNoWrites(t *testing.T) {
	t.Parallel()
	for _, restartCount := range []int{1, 2} {
		runGuardTest(t, fmt.Sprintf("%d restarts", restartCount), groupSize+1, func(f *guardFixture) {
			err := f.writeAfterInterruptedRepair(func(members []*member) {
				if restartCount == 2 { // The first run saves its ledger without having compared any key.
					isDropping := true
					f.dropRequests(wire.MethodSummarize, func(_, _ *member) bool { return isDropping })
					f.restartAndSettle(members...)
					isDropping = false
				}
				f.restartMembers(members)
			})
			f.require(err == nil, "%v", err)
		})
	}
}

func TestLeaseLapseAfterAnUnresolvedEvictionStopsNoWrites(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize+1, func(f *guardFixture) {
		err := f.writeAfterInterruptedRepair(func([]*member) {
			isDropping := true
			f.dropRequests(wire.MethodHeartbeat, func(_, _ *member) bool { return isDropping })
			f.sleep(f.networkFile.LeaseDuration())
			isDropping = false
			f.sleep(f.networkFile.DepartureTimeout())
		})
		f.require(err == nil, "%v", err)
	})
}
