package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/compaction"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
)

// fullCapacityBytes has a ballast of 2 MiB.
const fullCapacityBytes = 64 << 20

func computeTestLogBytes(keyCount int) int64 { return vfs.RoundUp(int64(2560 + 72*keyCount)) }

// pruneBatch removes some of keys as a pruner does, and returns the others. It calls beforeCommit where that gathers proofs.
func (f *fixture) pruneBatch(keys []record.Key, beforeCommit func()) (remaining []record.Key) {
	space, err := f.ReserveRemoval(keys, computeTestLogBytes)
	if err != nil {
		return keys
	}
	defer space.Release()
	var selected []record.Key
	for index, key := range keys {
		if space.IsSelected[index] {
			selected = append(selected, key)
		} else {
			remaining = append(remaining, key)
		}
	}
	beforeCommit()
	content := make([]byte, computeTestLogBytes(len(selected)))
	writeLog := func() error { return vfs.ReplaceFile(f.fs, fmt.Sprint("log-", selected[0]), content) }
	if space.Confirm() != nil || f.account.Reserve(quota.PriorityReclaim, int64(len(content))) != nil || f.account.RetryToReclaim(writeLog) != nil {
		return keys
	}
	_ = f.Remove(selected).Commit() // The store keeps trying.
	return remaining
}

// pruneConcurrently returns the number of records that remain after 3 minutes.
func (f *fixture) pruneConcurrently(records []record.Record, beforeCommit func()) (remainingCount int) {
	tasks, deadline := sched.NewTaskGroup(f.process, 64), f.process.Now().Add(3*time.Minute)
	for keys := range slices.Chunk(getKeys(records), 2000) {
		tasks.Go(func() {
			for len(keys) > 0 && f.process.Now() < deadline {
				keys = f.pruneBatch(keys, beforeCommit)
				f.sleep(time.Second)
			}
			remainingCount += len(keys)
		})
	}
	tasks.Wait()
	return remainingCount
}

// checkFootersKept fails the test if the store has requested footer drops since the latest removal. The reserve alone must suffice.
func (f *fixture) checkFootersKept() {
	if f.compactor.HasRequestedFooterDrops() {
		f.t.Error("the store has dropped footers, expected its reserve to suffice")
	}
}

// putUnsorted stores records in arrival segments, and returns them in key order.
func (f *fixture) putUnsorted(records []record.Record) []record.Record {
	for batch := range slices.Chunk(records, minClientBulkCount-1) {
		f.check(f.Put(quota.PriorityClient, batch))
	}
	return sortRecords(records)
}

func (f *fixture) fillFilesystem() { f.fs.SetLimit(f.fs.GetAllocatedBytes()) }

func TestFullStoreFreesTheSpaceOfScatteredRecords(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ beforeAudits, beforeCommit func(*fixture) }{
		"filesystem": {(*fixture).fillFilesystem, func(*fixture) {}},
		"quota": {func(f *fixture) {
			f.check(f.account.Reserve(quota.PriorityReserve, f.account.GetAvailableBytes(quota.PriorityReserve)))
		}, func(*fixture) {}},
		"filesystem that fills during the audits": {func(f *fixture) {
			f.process.Go(func() {
				f.sleep(time.Millisecond)
				f.fillFilesystem()
			})
		}, func(f *fixture) { f.sleep(2 * time.Millisecond) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
				records := f.putUnsorted(makeEqualRecords(1, 80_000, 200))
				testCase.beforeAudits(f)
				remainingCount := f.pruneConcurrently(records[:len(records)/2], func() {
					testCase.beforeCommit(f)
					f.checkFootersKept()
				})
				if f.sleep(time.Hour); remainingCount > 0 || f.GetStats().UnreclaimedBytes > 0 || f.CheckReclamation() != nil {
					t.Errorf("%d surplus records and %d unreclaimed bytes remain, and CheckReclamation = %v, expected none", remainingCount, f.GetStats().UnreclaimedBytes, f.CheckReclamation())
				}
				f.checkFootersKept()
				f.checkContent(records[len(records)/2:])
			})
		})
	}
}

func TestStateCannotTakeTheReserveOfCompactions(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
		records := f.putUnsorted(makeEqualRecords(1, 8000, 1000))
		f.fillFilesystem()
		for index, err := 0, error(nil); err == nil; index++ {
			err = f.account.ReplaceFile(f.fs, fmt.Sprint("state-", index), make([]byte, vfs.BlockSize), new(int64))
		}
		remainingCount := f.pruneConcurrently(records[:len(records)/2], f.checkFootersKept)
		if f.sleep(time.Hour); remainingCount > 0 || f.GetStats().UnreclaimedBytes > 0 {
			t.Errorf("%d surplus records and %d unreclaimed bytes remain, expected none", remainingCount, f.GetStats().UnreclaimedBytes)
		}
		f.checkFootersKept()
	})
}

func TestBlockedCompactionIsReportedUntilItSucceeds(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
		records := f.putUnsorted(makeEqualRecords(1, 2000, 1000))
		f.remove(records[:200])
		f.fs.SetLimit(0)
		if f.sleep(time.Hour); !errors.Is(f.CheckReclamation(), quota.ErrFull) {
			t.Errorf("CheckReclamation = %v without any space, expected ErrFull", f.CheckReclamation())
		}
		f.fs.SetLimit(fullCapacityBytes)
		if f.sleep(2 * disk.MaxRetryDelay); f.CheckReclamation() != nil {
			t.Errorf("CheckReclamation = %v with space, expected nil", f.CheckReclamation())
		}
	})
}

func TestShortSpaceGoesToOneSegment(t *testing.T) {
	t.Parallel()
	runWithStore(t, Options{ArrivalOrder: true, SegmentBytes: 1 << 20}, fullCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 40_000, 200)
		sorted := f.putUnsorted(records)
		f.remove(records[20_000:20_001])
		f.check(f.account.Reserve(quota.PriorityReserve, f.account.GetAvailableBytes(quota.PriorityReserve)))
		keys := getKeys(sorted[:8000])
		space, err := f.ReserveRemoval(keys, computeTestLogBytes)
		f.check(err)
		_, expected := f.catalog.FindCopy(records[20_001].Key)
		for index, key := range keys {
			if _, owner := f.catalog.FindCopy(key); space.IsSelected[index] != (owner == expected) {
				t.Errorf("IsSelected[%d] = %t, expected the keys of the only segment with dead bytes", index, space.IsSelected[index])
				return
			}
		}
	})
}

// Each round of removals and compaction must return more than its log entries, tombstones and padding take.
func TestPruningOfTinyRecordsGainsSpace(t *testing.T) {
	t.Parallel()
	runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
		records := f.putUnsorted(makeEqualRecords(1, 120_000, 100))
		f.fillFilesystem()
		f.consumeSpare(3 * compaction.MinCompactionBytes)
		if remainingCount := f.pruneConcurrently(records[:24_000], f.checkFootersKept); remainingCount > 0 {
			t.Errorf("%d surplus records remain, expected 0", remainingCount)
		}
	})
}

// No segment reaches the usual threshold of a compaction, and the removals cost more than the ballast.
func TestThinSurplusIsPrunedOnAFullFilesystem(t *testing.T) {
	t.Parallel()
	runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
		records := f.putUnsorted(makeEqualRecords(1, 200_000, 100))
		f.fillFilesystem()
		f.consumeSpare(3 * compaction.MinCompactionBytes)
		if remainingCount := f.pruneConcurrently(records[:len(records)/40], f.checkFootersKept); remainingCount > 0 {
			t.Errorf("%d surplus records remain, expected 0", remainingCount)
		}
		f.checkContent(records[len(records)/40:])
	})
}

func TestStateRegainsItsReserveAfterRemovals(t *testing.T) {
	t.Parallel()
	runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
		records := f.putUnsorted(makeEqualRecords(1, 40_000, 1000))
		f.fillFilesystem()
		f.consumeSpare(f.account.MeasureSpare().TotalBytes / 2)
		f.remove(records[:len(records)/40])
		if f.sleep(time.Hour); f.account.IsStateShort() {
			t.Errorf("MeasureSpare = %+v beside dead records, expected half of the state's part", f.account.MeasureSpare())
		}
		f.checkFootersKept()
	})
}

// consumeSpare writes files until a full filesystem has at most remainingBytes of the ballast left.
func (f *fixture) consumeSpare(remainingBytes int64) {
	for index := 0; f.account.MeasureSpare().TotalBytes > remainingBytes; index++ {
		f.check(f.account.RetryToReclaim(func() error { return vfs.ReplaceFile(f.fs, fmt.Sprint("other-", index), make([]byte, 32<<10)) }))
	}
}

func TestShortSpaceDropsObsoleteTombstones(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 60_000, 100)
		sorted := f.putUnsorted(records)
		f.remove(sorted[:1400])
		for single := range slices.Chunk(records[:2200], 1) { // Their tombstones merge into one.
			f.remove(single)
		}
		f.sleep(settleTime)
		previousBytes := f.catalog.GetLogSize()
		f.check(f.account.Reserve(quota.PriorityReserve, f.account.GetAvailableBytes(quota.PriorityReserve)))
		_, err := f.ReserveRemoval(getKeys(sorted[2000:3000]), computeTestLogBytes)
		if f.sleep(settleTime); err != nil || f.catalog.GetLogSize() > previousBytes-catalog.MinCheckpointBytes {
			t.Errorf("ReserveRemoval = %v, and the log has %d of %d bytes, expected nil and a rewritten log", err, f.catalog.GetLogSize(), previousBytes)
		}
	})
}

func TestRemovalsWhoseSpaceWasTakenAreNotConfirmed(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
		keys := getKeys(f.putUnsorted(makeEqualRecords(1, 2000, 100)))
		spaces := make([]*compaction.RemovalSpace, 16)
		for index := range spaces {
			var err error
			spaces[index], err = f.ReserveRemoval(keys, computeTestLogBytes)
			f.check(err)
		}
		f.fillFilesystem()
		var confirmedBytes int64
		for _, space := range spaces {
			if space.Confirm() == nil {
				confirmedBytes += space.GetCostBytes()
			}
		}
		if maxBytes := f.account.MeasureSpare().TotalBytes - compaction.MinCompactionBytes; confirmedBytes == 0 || confirmedBytes > maxBytes {
			t.Errorf("removals of %d bytes are confirmed, expected 1 to %d", confirmedBytes, maxBytes)
		}
	})
}
