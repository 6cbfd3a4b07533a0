package store

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestDamagedByteLosesOnlyItsRecord(t *testing.T) {
	t.Parallel()
	const recordCount, recordSize = 2*segment.FooterItemsPerBlock + 1, 20
	const dataEnd = recordCount * (segment.EntryHeaderSize + recordSize)
	for _, isSealed := range []bool{false, true} {
		runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
			records := makeEqualRecords(1, recordCount, recordSize)
			if f.putEach(records); isSealed {
				f.check(f.Close())
			}
			f.kill()
			original, name := f.fs, f.listSegments()[0]
			content, err := vfs.ReadFile(f.fs, name)
			f.check(err)
			for offset := int64(0); offset < int64(len(content)); offset += 37 {
				f.fs = original.Clone()
				f.flipByte(name, offset)
				f.check(f.open())
				expectedCount := recordCount
				if offset < dataEnd {
					expectedCount--
				}
				if count := f.countReadable(records); count != expectedCount {
					t.Errorf("sealed %t, damage at offset %d: %d records are readable, expected %d", isSealed, offset, count, expectedCount)
				}
				f.kill()
			}
		})
	}
}

func TestTruncatedOrMissingSegmentLosesOnlyItsRecords(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		first, second := makeEqualRecords(1, 10, 1000), makeEqualRecords(2, 10, 1000)
		f.putEach(first)
		name := f.listSegments()[0]
		f.restart()
		f.putEach(second)
		f.modifyFile(name, func(file vfs.File) error { return file.Truncate(5*(segment.EntryHeaderSize+1000) + 500) })
		f.restart()
		f.checkContent(slices.Concat(first[:5], second))
		f.kill()
		f.check(f.fs.Remove(name))
		f.check(f.open())
		f.checkContent(second)
	})
}

func TestEntriesInsideRecordBytesAreNotRecovered(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		removed := makeEqualRecords(1, 5, 100)
		f.putEach(removed)
		name := f.listSegments()[0]
		content, err := vfs.ReadFile(f.fs, name)
		f.check(err)
		content = content[:len(removed)*(segment.EntryHeaderSize+100)] // Zeros follow.
		kept := makeEqualRecords(2, 1, 100)
		f.putEach(append([]record.Record{record.New(content)}, kept...))
		f.remove(removed)
		f.kill()
		f.flipByte(name, int64(len(content))) // The scan now has to search the copy of the segment for a header.
		f.check(f.open())
		f.checkContent(kept)
	})
}

func TestDamagedTombstoneAffectsOnlyItsRecord(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 6, 100)
		f.putEach(records)
		firstOffset := f.catalog.GetLogSize()
		f.remove([]record.Record{records[0], records[2], records[4]})
		f.flipByte(catalog.TombstoneLogName, firstOffset+catalog.TombstoneSize+17)
		f.restart()
		f.checkContent([]record.Record{records[1], records[2], records[3], records[5]})
	})
}

func TestReadErrorDuringRecoveryDestroysNothing(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 100, 1000)
		f.putEach(records)
		f.kill()
		f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				return syscall.EIO
			}
			return nil
		})
		f.check(f.open())
		f.sleep(settleTime)
		f.checkContent(nil)
		f.fs.SetInterceptor(nil)
		f.restart()
		f.checkContent(records)
	})
}

func TestSealedSegmentOpensWithoutScan(t *testing.T) {
	runWithStore(t, Options{SegmentBytes: maxSegmentBytes}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 20, 1<<20)
		f.putEach(records)
		f.remove(records[5:8])
		f.restart()
		f.kill()
		counts := f.countOperations()
		f.check(f.open())
		if counts[memfs.OperationRead] > 6 || counts[memfs.OperationWrite] > 0 {
			t.Errorf("Open made operations %v, expected only reads of the log, its mirror, the ends and the footer", counts)
		}
		f.checkContent(slices.Concat(records[:5], records[8:]))
	})
}

// TestRemovalSurvivesCrashAtEverySync stops a removal, and the compaction and checkpoint that follow it, before each
// fsync. After a kill, what recovery found must survive a power loss. After a power loss, a commit must hold.
func TestRemovalSurvivesCrashAtEverySync(t *testing.T) {
	t.Parallel()
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 3*catalog.MinCheckpointBytes/catalog.TombstoneSize, 8)
		f.putEach(records)
		records = sortRecords(records)
		removed, kept := records[:len(records)/2], records[len(records)/2:]
		var snapshots []*memfs.FS
		f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync || operation == memfs.OperationSyncDirectory {
				snapshots = append(snapshots, f.fs.Clone())
			}
			return nil
		})
		f.remove(removed)
		uncommittedCount := len(snapshots)
		if f.sleep(settleTime); f.catalog.GetLogSize() != catalog.TombstoneSize*int64(2+2*len(f.catalog.GetSegments())) {
			t.Errorf("log has %d bytes, expected a checkpoint to leave only the catalog, the stamps and the generation", f.catalog.GetLogSize())
		}
		for index, snapshot := range snapshots {
			for attempt := range 40 {
				f.kill()
				if f.fs = snapshot.Clone(); attempt < 4 {
					f.check(f.open())
					f.restart()
				} else if index >= uncommittedCount {
					f.fs.Crash()
					f.check(f.open())
				} else {
					continue
				}
				if count := f.GetStats().RecordCount; count != int64(len(kept)) {
					t.Errorf("fsync %d, attempt %d: %d records, expected %d", index, attempt, count, len(kept))
				}
			}
		}
	})
}

func TestNewerFormatIsRefused(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		f.kill()
		f.check(f.fs.Rename(catalog.FormatMarkerName(catalog.FormatVersion), "store/format-99"))
		for _, err := range []error{f.open(), ListIntactKeys(f.fs, nil)} {
			if err == nil || !strings.Contains(err.Error(), "format version 99") {
				t.Errorf("error = %v, expected one that names format version 99", err)
			}
		}
	})
}

func TestListIntactKeysVerifiesHashes(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := sortRecords(makeEqualRecords(1, listBatchCount+10, 8))
		f.check(f.Put(quota.PriorityRepair, append([]record.Record{{Key: record.Key{7}, Data: []byte("wrong key")}}, records...)))
		f.kill()
		var listed []record.Key
		f.check(ListIntactKeys(f.fs, func(key record.Key) error {
			listed = append(listed, key)
			return nil
		}))
		if !slices.Equal(listed, getKeys(records)) {
			t.Errorf("ListIntactKeys returned %d keys that differ from the %d expected", len(listed), len(records))
		}
	})
}
