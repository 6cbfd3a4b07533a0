package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/compaction"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// layoutScale divides every size in these tests, so that a store of 8 GB takes a second.
const layoutScale = 16

func newScaledWorkload(t *testing.T, storeBytes int64, ringCount int, canPunchHoles bool) *workload {
	if testing.Short() {
		t.Skip("a workload runs one task at a time, and takes minutes under the race detector")
	}
	w := newWorkload(storeBytes/layoutScale, ringCount, canPunchHoles)
	w.fs.maxSkipBytes /= layoutScale
	w.handOffBatchBytes /= layoutScale
	w.options.SegmentBytes = defaultSegmentBytes / layoutScale
	w.drawSize = func(random *rand.Rand) int { return drawFullSize(random) / layoutScale }
	return w
}

func checkSequential(t *testing.T, phase string, result phaseResult) {
	t.Helper()
	if actual := result.getBytesPerSeek() * layoutScale; actual < 4e6 {
		t.Errorf("%s read %.0f bytes per seek, expected at least 4 MB", phase, actual)
	}
}

func TestUploadsAndHandOffBecomeSequential(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		storeBytes int64
		ringCount  int
		interval   time.Duration
	}{{2e9, 8, burstInterval}, {6e9, 1, trickleInterval}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			w := newScaledWorkload(t, testCase.storeBytes, testCase.ringCount, false)
			w.run(func() {
				w.upload(w.storeBytes, testCase.interval)
				w.waitUntilSettled()
				if ratio := float64(w.fs.writtenBytes) / float64(w.store.GetStats().RecordBytes); ratio > 3 {
					t.Errorf("wrote %.2f bytes per byte uploaded, expected at most 3", ratio)
				}
				checkSequential(t, "proofs of uploads", w.prove())

				gained := w.gainSlot()
				checkSequential(t, "proofs of a hand-off", w.readKeys(gained))
				allocatedBytes := w.fs.allocatedBytes
				result := w.release(gained)
				if freedBytes := allocatedBytes - w.fs.allocatedBytes; result.getWrittenRatio() > 0.1 || freedBytes < result.recordBytes {
					t.Errorf("a return wrote %d bytes and freed %d of %d without holes, expected at most 10%% and all", result.writtenBytes, freedBytes, result.recordBytes)
				}
			})
		})
	}
}

func TestSmallStoreKeepsItsWriteBudget(t *testing.T) {
	w := newScaledWorkload(t, 1e9, 4, false)
	w.run(func() {
		w.upload(w.storeBytes, trickleInterval)
		if ratio := float64(w.fs.writtenBytes) / float64(w.storeBytes); ratio > 3 {
			t.Errorf("wrote %.2f bytes per byte uploaded, expected at most 3", ratio)
		}
	})
}

func TestSmallStoreKeepsItsWriteBudgetAfterBurst(t *testing.T) {
	w := newScaledWorkload(t, 1e9, 4, false)
	w.run(func() {
		w.upload(w.storeBytes, burstInterval)
		w.waitUntilSettled()
		writtenBytes := w.fs.writtenBytes
		w.upload(w.storeBytes/2, trickleInterval)
		if ratio := float64(w.fs.writtenBytes-writtenBytes) / float64(w.storeBytes/2); ratio > 3 {
			t.Errorf("wrote %.2f bytes per byte uploaded, expected at most 3", ratio)
		}
	})
}

func TestUnsortedStoreMigratesInPlace(t *testing.T) {
	for _, testCase := range []struct {
		capacityShare float64
		canPunchHoles bool
	}{{4, true}, {1.02, true}, {1.02, false}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			w := newScaledWorkload(t, 8e9, 1, testCase.canPunchHoles)
			options := w.options
			w.options = Options{ArrivalOrder: true, SegmentBytes: 256 << 20 / layoutScale}
			w.run(func() {
				w.upload(w.storeBytes, burstInterval)
				w.options, w.capacityBytes = options, int64(testCase.capacityShare*float64(w.fs.allocatedBytes))
				w.restart()
				writtenBytes := w.fs.writtenBytes
				sched.Sleep(w.process, time.Hour)
				t.Logf("wrote %.2f bytes per byte stored", float64(w.fs.writtenBytes-writtenBytes)/float64(w.storeBytes))
				if stats := w.store.GetStats(); stats.PendingRewriteBytes+stats.UnreclaimedBytes != 0 {
					t.Errorf("stats = %+v after an hour, expected no background work", stats)
				}
				checkSequential(t, "proofs", w.prove())
			})
		})
	}
}

func TestOpenTakesFewSeeks(t *testing.T) {
	w := newScaledWorkload(t, 8e9, 32, true)
	w.run(func() {
		w.upload(w.storeBytes, burstInterval)
		w.waitUntilSettled()
		if seekCount, fileCount := w.restart().seekCount, int64(len(w.fs.files)); seekCount > fileCount/4 {
			t.Errorf("opening %d files took %d seeks, expected at most a quarter as many", fileCount, seekCount)
		}
	})
}

func TestReorderingWaitsForProofsButNotForEver(t *testing.T) {
	w := newScaledWorkload(t, 2e8, 1, true)
	w.run(func() {
		w.upload(w.storeBytes, burstInterval)
		var keys []record.Key
		for _, entry := range w.store.AppendEntries(nil, record.FullRange, 20) {
			keys = append(keys, entry.Key)
		}
		startedAt, writtenBytes := w.process.Now(), w.fs.writtenBytes
		for w.fs.writtenBytes < writtenBytes+w.storeBytes && w.process.Now().Sub(startedAt) < 2*compaction.MaxBurstDuration {
			w.store.ReadBatch(keys, func(int, []byte) {})
			sched.Sleep(w.process, compaction.IdleTimeout/2)
		}
		if elapsed := w.process.Now().Sub(startedAt); (elapsed - compaction.MaxBurstDuration).Abs() > time.Minute {
			t.Errorf("the sort ended after %v of continuous proofs, expected %v", elapsed, compaction.MaxBurstDuration)
		}
	})
}

func TestFullStoreMigratesAcrossPowerLosses(t *testing.T) {
	t.Parallel()
	for _, canPunchHoles := range []bool{true, false} {
		runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
			records := f.loadVersion1()
			f.check(f.open())
			uploads := slices.Concat(makeEqualRecords(2, 100, segment.LargeRecordSize), makeEqualRecords(3, 500, 2000))
			f.putEach(uploads)
			f.options = Options{SegmentBytes: 768 << 10}
			f.fs.SetLimit(f.fs.GetAllocatedBytes() + 1<<20)
			f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
				if f.sleep(time.Millisecond); operation == memfs.OperationPunchHole && !canPunchHoles {
					return syscall.EOPNOTSUPP
				}
				return nil
			})
			restartCount := 0
			for ; restartCount == 0 || f.GetStats().PendingRewriteBytes > 0; restartCount++ {
				f.restart()
				f.sleep(compaction.IdleTimeout + time.Duration(restartCount)*time.Millisecond)
			}
			if restartCount < 20 {
				t.Errorf("the migration ended after %d power losses, expected at least 20", restartCount)
			}
			f.sleep(time.Hour)
			f.checkContent(slices.Concat(records, uploads))
			checkSpace(t, f.Store, f.fs, f.capacityBytes)
			if unsortedBytes := measureUnsortedBytes(f.Store); unsortedBytes > f.catalog.GetIndex().GetBytes()/2 || len(f.ListLosses()) > 0 {
				t.Errorf("%d of %d bytes are unsorted with the losses %q, expected under half and none", unsortedBytes, f.catalog.GetIndex().GetBytes(), f.ListLosses())
			}
		})
	}
}

func TestSortStartsWithinThePauseAfterTheLastWrite(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		f.sleep(settleTime)
		for _, uploaded := range slices.Concat(makeEqualRecords(1, 20, 30_000), makeEqualRecords(2, 6, 100_000)) {
			f.putEach([]record.Record{uploaded})
			f.sleep(10 * time.Millisecond)
		}
		if f.sleep(compaction.IdleTimeout); measureUnsortedBytes(f.Store) > 0 {
			t.Errorf("two open segments are unsorted %v after the last write, expected a sort", compaction.IdleTimeout)
		}
	})
}

func TestSortingReportsNothingUnreclaimed(t *testing.T) {
	runWithStore(t, Options{SegmentBytes: 64 << 10}, testCapacityBytes, func(f *fixture) {
		f.putEach(makeEqualRecords(1, 150, 10_000))
		var maxUnreclaimedBytes, unlinkCount int64
		f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if maxUnreclaimedBytes = max(maxUnreclaimedBytes, f.GetStats().UnreclaimedBytes); operation == memfs.OperationRemove && f.GetStats().PendingRewriteBytes > 0 {
				unlinkCount++
			}
			return nil
		})
		if f.sleep(settleTime); maxUnreclaimedBytes > 0 || unlinkCount == 0 {
			t.Errorf("a sort reported up to %d unreclaimed bytes and unlinked %d files while pending, expected 0 and some", maxUnreclaimedBytes, unlinkCount)
		}
	})
}

func TestRemovalDuringSortIsReclaimed(t *testing.T) {
	// The removal precedes the rename of the second output, and each output has about 490 records.
	for name, firstIndex := range map[string]int{"moved": 0, "being moved": 550, "not moved": 1500} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Options{SegmentBytes: 128 << 10}, testCapacityBytes, func(f *fixture) {
				records := makeEqualRecords(1, 2000, 1000)
				f.putEach(records)
				records = sortRecords(records)
				renameCount := 0
				f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
					switch operation {
					case memfs.OperationRename:
						renameCount++
					case memfs.OperationSync:
						f.sleep(20 * time.Millisecond)
					}
					return nil
				})
				for renameCount == 0 {
					f.sleep(time.Millisecond)
				}
				f.sleep(30 * time.Millisecond)
				f.remove(records[firstIndex : firstIndex+400])
				for deadline := f.process.Now().Add(compaction.IdleTimeout / 2); f.GetStats().UnreclaimedBytes > 0 && f.process.Now() < deadline; {
					f.sleep(time.Millisecond)
				}
				checkSpace(t, f.Store, f.fs, f.capacityBytes)
				f.checkContent(slices.Delete(records, firstIndex, firstIndex+400))
			})
		})
	}
}

func TestRemovedCopyInUnfinishedOutputIsUnreclaimed(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 20, 100_000)
		f.putEach(records)
		f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationSync && strings.HasSuffix(name, disk.TemporarySuffix) {
				f.sleep(time.Minute)
			}
			return nil
		})
		f.sleep(2 * compaction.IdleTimeout)
		f.remove(records[:1])
		if f.sleep(time.Second); f.GetStats().UnreclaimedBytes < 100_000 {
			t.Errorf("UnreclaimedBytes = %d while a temporary file holds a removed record, expected at least 100000", f.GetStats().UnreclaimedBytes)
		}
		f.sleep(time.Minute)
		checkSpace(t, f.Store, f.fs, f.capacityBytes)
	})
}

// A user's quota, or a lack of inodes, fails writes although the filesystem reports free space.
func TestSortWithoutSpaceIsNotPending(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		f.putEach(makeEqualRecords(1, 20, 100_000))
		f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationCreate {
				return syscall.ENOSPC
			}
			return nil
		})
		if f.sleep(time.Hour); f.GetStats().PendingRewriteBytes > 0 {
			t.Errorf("PendingRewriteBytes = %d while no file can be created, expected 0", f.GetStats().PendingRewriteBytes)
		}
		f.fs.SetInterceptor(nil)
		if f.sleep(compaction.DiskBudgetLifetime); measureUnsortedBytes(f.Store) > 0 {
			t.Errorf("records are unsorted %v after space became available, expected a sort", compaction.DiskBudgetLifetime)
		}
	})
}

func TestCompactionWithoutHolesWaitsForTheLastStepOfAJoin(t *testing.T) {
	for _, testCase := range []struct {
		name   string
		finish func(f *fixture, lastStep []record.Record)
	}{
		{"last step", (*fixture).remove},
		{"timeout", func(f *fixture, _ []record.Record) { f.sleep(compaction.MaxJoinWait - 4*time.Minute) }},
		{"canceled join", func(f *fixture, _ []record.Record) {
			f.SetFutureRanges(func() record.RangeSet { return record.RangeSet{record.FullRange} })
		}},
		{"lack of space", func(f *fixture, lastStep []record.Record) {
			f.fs.SetLimit(f.fs.GetAllocatedBytes() + 1<<20)
			f.remove(lastStep[:1])
		}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
				records := sortRecords(makeEqualRecords(1, 30, 100_000))
				f.reopenWithoutHoles()
				f.putEach(records)
				f.sleep(settleTime)
				f.SetFutureRanges(func() record.RangeSet { return record.RangeSet{record.Span(getKeys(records[10:])...)} })
				for step := range slices.Chunk(records[:8], 2) {
					f.remove(step)
					f.sleep(time.Minute)
				}
				if stats := f.GetStats(); stats.CompactedBytes > 0 || stats.UnreclaimedBytes < 800_000 {
					t.Errorf("stats before the last step = %+v, expected no compaction and 800000 unreclaimed bytes", stats)
				}
				testCase.finish(f, records[8:10])
				f.sleep(time.Second)
				checkSpace(t, f.Store, f.fs, f.capacityBytes)
			})
		})
	}
}
