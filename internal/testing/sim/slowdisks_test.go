package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// delayStoreOperation adds latency to each operation on the store of every member.
func (f *guardFixture) delayStoreOperation(operation memfs.Operation, latency time.Duration) {
	for _, m := range f.members {
		m.disk.trigger = func(current memfs.Operation, name string) {
			if current == operation && strings.HasPrefix(name, storeDirectory) {
				f.sleep(latency)
			}
		}
	}
}

func (f *guardFixture) requireSavedBurst(entry *member, recordCount int) []record.Record {
	records := repeatCall(recordCount, func() record.Record { return f.createRecordInGroup().Record })
	successCount := f.countBurstSuccesses(entry, records, func(item record.Record) error { _, err := entry.run.node.WriteRecord(item); return err })
	f.require(successCount == recordCount, "%d writes succeeded, expected %d", successCount, recordCount)
	return records
}

func (f *guardFixture) countBurstReads(entry *member, records []record.Record) int {
	return f.countBurstSuccesses(entry, records, func(item record.Record) error {
		_, err := entry.run.node.ReadRecord(item.Key, api.AdmitAll)
		return err
	})
}

func TestLatencyIsNotMeasuredAsAFullLink(t *testing.T) {
	t.Parallel()
	const recordCount = 500
	for _, latency := range []time.Duration{500 * time.Millisecond, 2500 * time.Millisecond} {
		runGuardTest(t, fmt.Sprint("fsync of ", latency), guardMemberCount, func(f *guardFixture) {
			entry, sentBytes := f.getFarthest(), f.limitUplinks(1e9)
			f.delayStoreOperation(memfs.OperationSync, latency)
			f.requireSavedBurst(entry, recordCount)
			f.require(sentBytes[entry] == recordCount*groupSize*guardRecordSize, "the writes took %d bytes, expected %d copies of each", sentBytes[entry], groupSize)
		})
	}
	runGuardTest(t, "forwarded writes", guardMemberCount, func(f *guardFixture) {
		f.tuning.Replication.WritePath = coordinator.WritePathForward
		f.restartAndSettle(f.getFarthest())
		f.delayStoreOperation(memfs.OperationSync, time.Second)
		startedAt := f.scheduler.Now()
		f.requireSavedBurst(f.getFarthest(), 300) // A hedge reserves the space twice.
		f.require(f.scheduler.Now()-startedAt < 4*time.Second, "the burst took %v, expected under 4s", f.scheduler.Now()-startedAt)
	})
	runGuardTest(t, "slow reads", guardMemberCount, func(f *guardFixture) {
		records := f.requireSavedBurst(f.nearest[0], recordCount)
		f.sleep(settleDuration)
		f.delayStoreOperation(memfs.OperationRead, 1500*time.Millisecond)
		successCount := f.countBurstReads(f.getFarthest(), records)
		f.require(successCount == len(records), "%d reads succeeded, expected %d", successCount, len(records))
	})
	runGuardTest(t, "slow reads on a full link", guardMemberCount, func(f *guardFixture) {
		const bytesPerSecond = 100_000
		records := f.requireSavedBurst(f.nearest[0], recordCount)
		f.sleep(settleDuration)
		f.delayStoreOperation(memfs.OperationRead, 400*time.Millisecond)
		f.limitDownlink(f.getFarthest(), bytesPerSecond)
		successCount, expectedCount := f.countBurstReads(f.getFarthest(), records), 8*bytesPerSecond/guardRecordSize
		f.require(successCount >= expectedCount, "%d reads succeeded, expected at least %d", successCount, expectedCount)
	})
	runGuardTest(t, "distant group", guardMemberCount, func(f *guardFixture) {
		f.network.Conditions.Delay = 150 * time.Millisecond
		f.sleep(20 * time.Second)
		successCount := f.countBurstReads(f.getFarthest(), f.requireSavedBurst(f.nearest[0], recordCount))
		f.require(successCount == recordCount, "%d reads succeeded, expected %d", successCount, recordCount)
	})
}

// prepareLargeReads writes a record of 1 MiB, and returns it, its group, and a member outside the group that has no cache.
func (f *guardFixture) prepareLargeReads() (item record.Record, group []*member, entry *member) {
	data := make([]byte, 1<<20)
	f.operator.FillRandom(data)
	item = f.trackRecord(record.New(data)).Record
	nearest := f.listNearest(item.Key, f.members)
	group, entry = nearest[:groupSize], nearest[groupSize]
	f.tuning.Replication.CacheBytes = -1
	f.restartAndSettle(entry)
	savedCount := f.countBurstSuccesses(entry, []record.Record{item}, func(item record.Record) error { _, err := entry.run.node.WriteRecord(item); return err })
	f.require(savedCount == 1, "the upload got 429, expected success")
	f.sleep(settleDuration)
	return item, group, entry
}

func TestLargeReadsFromSlowDisks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		latency, bytesPerSecond  time.Duration
		readCount, expectedCount int
	}{
		"idle links":       {2 * time.Second, 1e9, 60, 60},
		"full link":        {time.Second, 500_000, 60, 7},
		"overloaded disks": {7 * time.Second, 1e9, 100, 12},
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			item, _, entry := f.prepareLargeReads()
			f.delayStoreOperation(memfs.OperationRead, test.latency)
			f.limitDownlink(entry, test.bytesPerSecond)
			successCount := f.countBurstReads(entry, slices.Repeat([]record.Record{item}, test.readCount))
			f.require(successCount >= test.expectedCount, "%d reads succeeded, expected at least %d", successCount, test.expectedCount)
		})
	}
}
