package store

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/compaction"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

const (
	testCapacityBytes = 1 << 30
	// settleTime is enough virtual time for all background work.
	settleTime = time.Minute
)

var smallSegments = Options{SegmentBytes: 256 << 10}

func TestBoundarySizesSurviveRestart(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeRecords(1, 0, 1, segment.LargeRecordSize-1, segment.LargeRecordSize, segment.BufferSize-2*segment.EntryHeaderSize, segment.BufferSize, record.MaxSize)
		f.putEach(records)
		f.check(f.Put(quota.PriorityRepair, slices.Concat(records, records)))
		f.restart()
		f.checkContent(records)
		if err := f.Put(quota.PriorityClient, makeRecords(2, record.MaxSize+1)); err == nil || !strings.Contains(err.Error(), "4194305") {
			t.Errorf("Put of an oversized record = %v, expected an error with its size", err)
		}
		if _, err := f.Get(record.Key{}); !errors.Is(err, ErrNotFound) {
			t.Errorf("Get of an absent key = %v, expected ErrNotFound", err)
		}
	})
}

func TestRangeQueries(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := sortRecords(makeEqualRecords(1, 3*catalog.ScanBatchCount, 10))
		f.check(f.Put(quota.PriorityRepair, records))
		bounds := record.Range{First: records[5].Key, Last: records[len(records)-6].Key}
		if count, bytes := f.CountRange(bounds); count != int64(len(records)-10) || bytes != 10*count {
			t.Errorf("CountRange = %d, %d, expected %d records of 10 bytes", count, bytes, len(records)-10)
		}
		for _, limit := range []int{0, 1, catalog.ScanBatchCount, catalog.ScanBatchCount + 1, len(records)} {
			entries, expected := f.AppendEntries(nil, bounds, limit), records[5:min(5+limit, len(records)-5)]
			if !slices.EqualFunc(entries, expected, func(a record.Entry, b record.Record) bool { return a == record.Entry{Key: b.Key, Size: 10} }) {
				t.Errorf("AppendEntries with limit %d returned %d entries that differ from the %d expected", limit, len(entries), len(expected))
			}
		}
	})
}

func TestConcurrentPutsShareSyncs(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		first := makeEqualRecords(2, 1, 1000)
		f.putEach(first) // This creates and catalogs the segment.
		syncCount, endsSyncCount := 0, 0
		f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationSync {
				if name == catalog.EndsName {
					endsSyncCount++
				} else {
					syncCount++
				}
				f.sleep(time.Millisecond)
			}
			return nil
		})
		records, tasks := makeEqualRecords(1, 100, 1000), sched.NewTaskGroup(f.process, 100)
		for single := range slices.Chunk(records, 1) {
			tasks.Go(func() { f.putEach(single) })
		}
		tasks.Wait()
		if syncCount > 2 || endsSyncCount > 2 {
			t.Errorf("100 concurrent Puts made %d fsyncs of records and %d of ends, expected at most 2 of each", syncCount, endsSyncCount)
		}
		f.checkContent(append(records, first...))
	})
}

func TestSmallUploadsRarelyGrowTheirFile(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records, sizes := makeEqualRecords(1, 100, 2000), map[int]bool{}
		for single := range slices.Chunk(records, 1) {
			f.putEach(single)
			content, err := vfs.ReadFile(f.fs, f.listSegments()[0])
			f.check(err)
			sizes[len(content)] = true
		}
		if len(sizes) > 4 {
			t.Errorf("the file had %d sizes during %d appends, expected at most 4", len(sizes), len(records))
		}
		f.check(f.Close())
		counts := f.countOperations()
		if f.check(f.open()); counts[memfs.OperationWrite] > 0 {
			t.Errorf("Open made operations %v, expected no write: the segment has a footer", counts)
		}
		f.checkContent(records)
	})
}

func TestHungBulkSyncIsReportedAndDelaysNoClient(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationSync && strings.HasSuffix(name, string(segment.KindBulk)) {
				f.sleep(2 * diskhealth.HangTimeout)
			}
			return nil
		})
		batch := makeEqualRecords(1, 100, 4000)
		f.process.Go(func() { f.check(f.Put(quota.PriorityRepair, batch)) })
		f.sleep(time.Second)
		f.putEach(makeRecords(2, 1000))
		if f.Has(batch[0].Key) || f.GetStats().Failure != nil {
			t.Errorf("the client Put waited for the bulk fsync, or that was indexed or reported too early")
		}
		if f.sleep(diskhealth.HangTimeout); !errors.Is(f.GetStats().Failure, ErrFailed) {
			t.Errorf("Failure = %v during a hung fsync, expected ErrFailed", f.GetStats().Failure)
		}
		if f.sleep(diskhealth.HangTimeout); f.GetStats().Failure != nil {
			t.Errorf("Failure = %v after the fsync returned, expected nil", f.GetStats().Failure)
		}
	})
}

func TestFailedSyncIsSticky(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 2, 1000)
		f.putEach(records[:1])
		f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync {
				f.fs.SetInterceptor(nil)
				return syscall.ENOSPC
			}
			return nil
		})
		for index, err := range []error{f.Put(quota.PriorityClient, records[1:]), f.Put(quota.PriorityClient, records[1:]), f.Remove(nil).Commit(), f.GetStats().Failure} {
			if !errors.Is(err, ErrFailed) {
				t.Errorf("result %d after a failed fsync = %v, expected ErrFailed", index, err)
			}
		}
		f.checkContent(records[:1])
	})
}

func TestBulkBatchesAreSortedOnceAndFreedByRange(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := sortRecords(slices.Concat(makeEqualRecords(1, 10_000, 1024), makeEqualRecords(2, 10, 300_000)))
		batches := slices.Collect(slices.Chunk(records, 1001))
		for _, index := range []int{1, 0, 9, 3, 2, 8, 5, 4, 7, 6} {
			f.check(f.Put(quota.PriorityRepair, batches[index]))
		}
		f.sleep(settleTime)
		before, counts := f.GetStats(), f.countOperations()
		if before.WrittenBytes > 2*before.RecordBytes*108/100 {
			t.Errorf("wrote %d bytes for %d record bytes, expected two copies with at most 8%% more each", before.WrittenBytes, before.RecordBytes)
		}
		f.remove(records[1500:9500])
		f.sleep(time.Millisecond)
		if written := f.GetStats().WrittenBytes - before.WrittenBytes; written > 10*catalog.TombstoneSize || counts[memfs.OperationSync] != 1 || counts[memfs.OperationPunchHole] > 20 {
			t.Errorf("removal wrote %d bytes with operations %v, expected a few tombstones, one fsync and a few holes", written, counts)
		}
		checkSpace(t, f.Store, f.fs, f.capacityBytes)
		f.restart()
		f.checkContent(slices.Concat(records[:1500], records[9500:]))
	})
}

func TestLargeRecordsAreFreedWithoutCopying(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 200, segment.LargeRecordSize)
		f.putEach(records)
		records = sortRecords(records)
		f.remove(records[:100])
		f.sleep(compaction.IdleTimeout / 2)
		if written := f.GetStats().WrittenBytes; written > 201*segment.LargeRecordSize {
			t.Errorf("wrote %d bytes for 200 records of %d bytes", written, segment.LargeRecordSize)
		}
		checkSpace(t, f.Store, f.fs, f.capacityBytes)
		f.checkContent(records[100:])
	})
}

func TestOpenSegmentIsCompactedPromptly(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 300, 2000)
		f.putEach(records)
		records = sortRecords(records)
		f.remove(records[:100])
		if unreclaimed := f.GetStats().UnreclaimedBytes; unreclaimed < 100*2000 {
			t.Errorf("UnreclaimedBytes = %d directly after the removal, expected at least %d", unreclaimed, 100*2000)
		}
		f.sleep(compaction.RemovalPause + time.Millisecond)
		checkSpace(t, f.Store, f.fs, f.capacityBytes)
		f.checkContent(records[100:])
	})
}

func TestSmallHolesArePunchedWhenCompactionBecomesUnnecessary(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 70, 10_000)
		f.putEach(records[:10])
		f.remove([]record.Record{records[1], records[3], records[5], records[7]})
		f.sleep(compaction.RemovalPause / 2)
		f.putEach(records[10:]) // The dead bytes in partial blocks now count as overhead.
		f.sleep(settleTime)
		checkSpace(t, f.Store, f.fs, f.capacityBytes)
	})
}

func TestLastBlockOfOpenSegmentIsFreed(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeRecords(1, 100, 6000)
		f.putEach(records)
		f.remove(records[1:])
		f.sleep(time.Millisecond)
		content, err := vfs.ReadFile(f.fs, f.listSegments()[0])
		if f.check(err); bytes.Contains(content, records[1].Data[5000:]) {
			t.Error("the last block is still allocated, although it holds only a removed record")
		}
		f.restart()
		f.checkContent(records[:1])
	})
}

func TestSortingAndMergingKeepRangeReadsSequential(t *testing.T) {
	runWithStore(t, Options{SegmentBytes: 128 << 10}, testCapacityBytes, func(f *fixture) {
		records, throttledBytes := makeEqualRecords(1, 70*120, 1000), 0
		f.SetThrottle(func(bytes int, _ bool) { throttledBytes += bytes })
		for run := range slices.Chunk(records, 120) {
			f.putEach(run)
			f.sleep(settleTime)
		}
		stats, counts := f.GetStats(), f.countOperations()
		f.ReadBatch(getKeys(sortRecords(records)[1000:2000]), func(int, []byte) {})
		if reads := counts[memfs.OperationRead]; reads > 16 || stats.PendingRewriteBytes != 0 {
			t.Errorf("a range took %d reads with %d bytes pending, expected at most 16 and 0", reads, stats.PendingRewriteBytes)
		}
		if int64(throttledBytes) < 2*stats.RecordBytes || stats.WrittenBytes > 6*stats.RecordBytes {
			t.Errorf("throttled %d and wrote %d bytes for %d record bytes, expected the prefill, one sort and at most two merges", throttledBytes, stats.WrittenBytes, stats.RecordBytes)
		}
		f.checkContent(records)
	})
}

func TestSortingWaitsForBulkWritesAndThenTheStoreIdles(t *testing.T) {
	runWithStore(t, smallSegments, testCapacityBytes, func(f *fixture) {
		f.putEach(makeEqualRecords(1, 600, 1000))
		for batch := range slices.Chunk(sortRecords(makeEqualRecords(2, 2000, 1000)), 100) {
			f.check(f.Put(quota.PriorityRepair, batch))
			f.sleep(compaction.IdleTimeout / 2)
		}
		if pending := f.GetStats().PendingRewriteBytes; pending < 600*1000 {
			t.Errorf("PendingRewriteBytes = %d during bulk writes, expected at least %d", pending, 600*1000)
		}
		f.sleep(settleTime)
		stepCount := f.scheduler.GetStepCount()
		f.sleep(time.Hour)
		if pending, steps := f.GetStats().PendingRewriteBytes, f.scheduler.GetStepCount()-stepCount; pending != 0 || steps != 1 {
			t.Errorf("idle store has %d bytes pending and took %d steps, expected 0 and only the test's own", pending, steps)
		}
	})
}

func TestFullStoreOpensServesAndFrees(t *testing.T) {
	for _, testCase := range []struct {
		name                      string
		capacityBytes, limitBytes int64
	}{{"quota", 8 << 20, 1 << 30}, {"filesystem", 1 << 30, 8 << 20}} {
		t.Run(testCase.name, func(t *testing.T) {
			runWithStore(t, Options{}, testCase.capacityBytes, func(f *fixture) {
				f.fs.SetLimit(testCase.limitBytes)
				records := makeEqualRecords(1, 5000, 2000)
				storedCount := slices.IndexFunc(records, func(next record.Record) bool {
					err := f.Put(quota.PriorityRepair, []record.Record{next})
					if err != nil && (!errors.Is(err, quota.ErrFull) || errors.Is(err, ErrFailed)) {
						t.Errorf("Put = %v, expected ErrFull", err)
					}
					return err != nil
				})
				stored := sortRecords(records[:storedCount])
				f.restart()
				f.checkContent(stored)
				f.remove(stored[:storedCount/3])
				f.sleep(settleTime)
				f.putEach(records[storedCount : storedCount+100])
				checkSpace(t, f.Store, f.fs, f.capacityBytes)
				f.checkContent(slices.Concat(stored[storedCount/3:], records[storedCount:storedCount+100]))
			})
		})
	}
}

func TestPutReplacesDamagedCopy(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 3, 1000)
		f.putEach(records)
		f.flipByte(f.listSegments()[0], 1500)
		var visited []int
		f.ReadBatch(getKeys(records), func(index int, _ []byte) { visited = append(visited, index) })
		_, err := f.Get(records[1].Key)
		if !slices.Equal(visited, []int{0, 2}) || !errors.Is(err, ErrDamaged) || !f.Has(records[1].Key) || !slices.Equal(f.ListDamaged(9), getKeys(records[1:2])) {
			t.Errorf("visited %v, Get = %v, ListDamaged = %v, expected only record 1 to be damaged", visited, err, f.ListDamaged(9))
		}
		writtenBytes := f.GetStats().WrittenBytes
		f.putEach(records)
		if stats := f.GetStats(); stats.DamagedCount != 0 || stats.WrittenBytes-writtenBytes > 1000+segment.EntryHeaderSize+catalog.TombstoneSize {
			t.Errorf("stats = %+v, expected only the damaged record to be written again", stats)
		}
		f.restart()
		f.checkContent(records)
	})
}

func TestOpenFilesAreBounded(t *testing.T) {
	runWithStore(t, Options{SegmentBytes: minSegmentBytes, MaxOpenFiles: 3}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 10, 32*minSegmentBytes)
		for single := range slices.Chunk(records, 1) {
			f.putEach(single)
			f.lanes[laneClientLarge].seal()
		}
		f.checkContent(records)
		for _, name := range f.listSegments() {
			f.check(f.fs.Remove(name))
		}
		if readable := f.countReadable(records); readable != 3 {
			t.Errorf("%d of 10 unlinked segments are still open, expected 3", readable)
		}
	})
}

// TestRealFilesystem runs real goroutines, for the race detector, and checks the real allocated blocks.
func TestRealFilesystem(t *testing.T) {
	directory := t.TempDir()
	s := openRealStore(t, directory, smallSegments)
	records := slices.Concat(makeEqualRecords(1, 4000, 1500), makeEqualRecords(2, 20, 200_000))
	putConcurrently(t, s, records, 64)
	records = sortRecords(records)
	removed, kept := records[:2000], records[2000:]
	tasks := sched.NewTaskGroup(sched.System{}, 16)
	for batch := range slices.Chunk(removed, 250) {
		tasks.Go(func() {
			if err := s.Remove(getKeys(batch)).Commit(); err != nil {
				t.Error(err)
			}
		})
	}
	waitUntil(t, func() bool {
		for _, expected := range kept {
			if data, err := s.Get(expected.Key); err != nil || !bytes.Equal(data, expected.Data) {
				t.Errorf("Get(%s) during removals = %d bytes, %v", expected.Key, len(data), err)
			}
		}
		stats := s.GetStats()
		return stats.RecordCount == int64(len(kept)) && stats.UnreclaimedBytes == 0
	})
	tasks.Wait()
	recordBytes := s.GetStats().RecordBytes
	requireNoError(t, s.Close())
	if allocatedBytes := measureRealStore(t, s); allocatedBytes > recordBytes*115/100 {
		t.Errorf("%d bytes allocated for %d record bytes, expected at most 15%% more", allocatedBytes, recordBytes)
	}
	readOnly, err := vfs.NewReadOnlyOS(directory)
	requireNoError(t, err)
	var listed []record.Key
	requireNoError(t, ListIntactKeys(readOnly, func(key record.Key) error {
		listed = append(listed, key)
		return nil
	}))
	if !slices.Equal(listed, getKeys(kept)) {
		t.Errorf("ListIntactKeys returned %d keys that differ from the %d expected", len(listed), len(kept))
	}
}
