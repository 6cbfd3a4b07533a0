package store

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/compaction"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// slowSort is a store whose every operation takes a seek, and whose records are due for a sort with several outputs of several steps.
type slowSort struct {
	*fixture
	records []record.Record // ascending by key
	counts  map[memfs.Operation]int
}

func runWithSlowSort(t *testing.T, body func(slowSort)) {
	runWithStore(t, Options{SegmentBytes: 3 << 20}, testCapacityBytes, func(f *fixture) {
		records, counts := makeEqualRecords(1, 400, 100_000), map[memfs.Operation]int{}
		f.putEach(records)
		f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if counts[operation]++; operation == memfs.OperationRead || operation == memfs.OperationPunchHole {
				f.sleep(7 * time.Millisecond)
			}
			return nil
		})
		body(slowSort{f, sortRecords(records), counts})
	})
}

// waitUntil returns the time until isDone.
func (s slowSort) waitUntil(isDone func() bool) time.Duration {
	startedAt := s.process.Now()
	for !isDone() {
		s.sleep(time.Millisecond)
	}
	return s.process.Now().Sub(startedAt)
}

func (s slowSort) isSorted() bool { return measureUnsortedBytes(s.Store) == 0 }

func TestRemovalDuringSortPunchesOnlyTheRemovedRecords(t *testing.T) {
	runWithSlowSort(t, func(s slowSort) {
		s.waitUntil(func() bool { return s.counts[memfs.OperationRename] == 2 })
		s.ReadBatch(getKeys(s.records[:10]), func(int, []byte) {}) // The sort pauses for a proof.
		s.sleep(compaction.IdleTimeout / 2)
		allocatedBytes := measureStore(t, s.fs)
		s.remove(slices.Concat(s.records[:3], s.records[397:]))
		s.waitUntil(func() bool { return s.GetStats().UnreclaimedBytes == 0 })
		const copyCount = 9 // The first 3 records have been moved.
		if freedBytes := allocatedBytes - measureStore(t, s.fs); freedBytes < copyCount*(100_000-segment.EdgeBytes) {
			t.Errorf("freed %d bytes, expected the whole blocks of %d copies of 100000 bytes", freedBytes, copyCount)
		}
		var maxUnreclaimedBytes int64
		s.waitUntil(func() bool {
			maxUnreclaimedBytes = max(maxUnreclaimedBytes, s.GetStats().UnreclaimedBytes)
			return s.GetStats().PendingRewriteBytes == 0
		})
		if holeCount := s.counts[memfs.OperationPunchHole]; holeCount > copyCount || maxUnreclaimedBytes > 0 {
			t.Errorf("the sort punched %d holes and reported up to %d unreclaimed bytes, expected at most %d and 0", holeCount, maxUnreclaimedBytes, copyCount)
		}
		checkSpace(t, s.Store, s.fs, s.capacityBytes)
		s.checkContent(s.records[3:397])
	})
}

func TestUncommittedRemovalDuringSortGetsNoHole(t *testing.T) {
	runWithSlowSort(t, func(s slowSort) {
		s.waitUntil(func() bool { return s.counts[memfs.OperationRename] == 1 })
		s.Remove(getKeys(s.records[399:]))
		s.remove(s.records[:1])
		s.sleep(compaction.IdleTimeout / 2)
		s.kill()
		s.check(s.open())
		s.checkContent(s.records[1:])
	})
}

func TestSortEndsItsOutputForAProof(t *testing.T) {
	runWithSlowSort(t, func(s slowSort) {
		writtenBytes := s.GetStats().WrittenBytes
		s.waitUntil(func() bool { return s.counts[memfs.OperationRead] > 0 })
		s.ReadBatch(getKeys(s.records[:10]), func(int, []byte) {})
		s.sleep(compaction.IdleTimeout * 3 / 4)
		if actual := s.GetStats().WrittenBytes - writtenBytes; actual > compaction.MoveSyncBytes*5/4 || s.counts[memfs.OperationRename] != 1 {
			t.Errorf("the sort wrote %d bytes and %d files during a proof, expected one file with one step of %d", actual, s.counts[memfs.OperationRename], compaction.MoveSyncBytes)
		}
		s.waitUntil(s.isSorted)
		s.sleep(settleTime)
		checkSpace(t, s.Store, s.fs, s.capacityBytes)
		s.restart()
		s.checkContent(s.records)
	})
}

func TestSortLeavesDiskTimeToRequests(t *testing.T) {
	var durations [2]time.Duration
	for index := range durations {
		runWithSlowSort(t, func(s slowSort) {
			s.waitUntil(func() bool { return s.counts[memfs.OperationRead] > 0 })
			durations[index] = s.waitUntil(func() bool {
				s.countReadable(s.records[:index])
				return s.isSorted()
			})
		})
	}
	if durations[1] < durations[0]*14/10 || durations[1] > 2*durations[0] {
		t.Errorf("a sort took %v alone and %v beside reads, expected 1.4 to 2 times as long", durations[0], durations[1])
	}
}

func TestSortWaitsForOutgoingRecords(t *testing.T) {
	for name, removedCount := range map[string]int{"all removed": 4, "blocked": 3} {
		t.Run(name, func(t *testing.T) {
			runWithSlowSort(t, func(s slowSort) {
				s.SetFutureRanges(func() record.RangeSet { return record.RangeSet{record.Span(getKeys(s.records[4:])...)} })
				for removed := range slices.Chunk(s.records[:removedCount], 1) {
					s.sleep(compaction.OutgoingTimeout - time.Second)
					s.remove(removed)
				}
				expected := compaction.IdleTimeout
				if removedCount < 4 {
					expected = compaction.OutgoingTimeout
				}
				if actual := s.waitUntil(func() bool { return s.counts[memfs.OperationRead] > 0 }); (actual - expected).Abs() > time.Second {
					t.Errorf("the sort started %v after the last removal, expected %v", actual, expected)
				}
			})
		})
	}
}

func TestRecordCountsAsPendingDuringItsFsync(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		var during Stats
		f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationSync && strings.HasSuffix(name, ".arrival") {
				during = f.GetStats()
			}
			return nil
		})
		f.putEach(makeRecords(1, 1<<20))
		if after := f.GetStats(); during.RecordBytes != 0 || during.PendingWriteBytes != segment.GetStoredBytes(1<<20) || after.PendingWriteBytes != 0 {
			t.Errorf("stats = %+v during the fsync and %+v after it, expected %d pending bytes and then 0", during, after, segment.GetStoredBytes(1<<20))
		}
	})
}

func TestSortKeepsTheOriginalsOfALostOutput(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 20, 100_000)
		f.putEach(records)
		f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if last := f.catalog.GetSegments()[len(f.catalog.GetSegments())-1]; operation == memfs.OperationSyncDirectory && last.GetState() == catalog.StateInstalling {
				f.check(f.fs.Remove(last.Name))
			}
			return nil
		})
		if f.sleep(settleTime); f.GetFailure() == nil {
			t.Error("GetFailure() = nil after the loss of an output, expected an error")
		}
		f.kill()
		f.check(f.open())
		f.checkContent(records)
	})
}
