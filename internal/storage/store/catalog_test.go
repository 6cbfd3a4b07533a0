package store

import (
	"fmt"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func (f *fixture) checkLoss(stage string, isExpected bool) {
	if f.t.Helper(); len(f.ListLosses()) > 0 != isExpected {
		f.t.Errorf("%s: ListLosses = %q, expected a loss: %t", stage, f.ListLosses(), isExpected)
	}
}

func (f *fixture) truncateFile(name string, size int64) {
	f.modifyFile(name, func(file vfs.File) error { return file.Truncate(size) })
}

func (f *fixture) removeFile(name string) {
	f.check(f.fs.Remove(name))
	f.check(f.fs.SyncDirectory(disk.DirectoryName))
}

func TestLossIsReportedUntilAcknowledged(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		age    time.Duration
		damage func(f *fixture, segmentName string)
	}{
		"new segment removed":  {0, (*fixture).removeFile},
		"old segment removed":  {time.Minute, (*fixture).removeFile},
		"segment truncated":    {catalog.CatalogInterval + time.Second, func(f *fixture, name string) { f.truncateFile(name, 5000) }},
		"entry without footer": {catalog.CatalogInterval + time.Second, func(f *fixture, name string) { f.flipByte(name, 5000) }},
		"catalog removed":      {0, func(f *fixture, _ string) { f.removeFile(catalog.TombstoneLogName) }},
		"catalog emptied":      {0, func(f *fixture, _ string) { f.truncateFile(catalog.TombstoneLogName, 0) }},
		"truncation that only the catalog shows": {catalog.CatalogInterval + time.Second, func(f *fixture, name string) {
			f.truncateFile(name, 5000)
			f.removeFile(catalog.EndsName)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
				f.sleep(time.Minute)
				f.putEach(makeEqualRecords(1, 10, 1000))
				f.sleep(testCase.age)
				f.kill()
				testCase.damage(f, f.listSegments()[0])
				f.restart()
				f.checkLoss("first start", true)

				pruned := makeEqualRecords(2, 4*catalog.MinCheckpointBytes/catalog.TombstoneSize, 8)
				f.putEach(pruned)
				for single := range slices.Chunk(pruned, 1) {
					f.remove(single)
				}
				f.sleep(settleTime)
				f.restart()
				f.checkLoss("start after a checkpoint", true)

				f.AcknowledgeLosses()
				f.sleep(time.Second)
				f.restart()
				f.checkLoss("start after the acknowledgement", false)
			})
		})
	}
}

func TestFileThatIsPutBackIsIndexed(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 10, 1000)
		f.putEach(records)
		f.kill()
		name := f.listSegments()[0]
		f.check(f.fs.Rename(name, "moved"))
		f.check(f.open())
		f.AcknowledgeLosses()
		f.sleep(settleTime)
		f.kill()
		f.check(f.fs.Rename("moved", name))
		f.check(f.open())
		f.checkContent(records)
	})
}

// loadVersion1 replaces the filesystem by a directory that release edc7aa7 wrote before it was killed, and returns its records.
// It has a bulk, a sorted and an open arrival segment, and tombstones.
func (f *fixture) loadVersion1() []record.Record {
	f.loadDirectory("testdata/format-1")
	return slices.Delete(makeEqualRecords(1, 200, 100), 50, 70)
}

func (f *fixture) loadDirectory(source string) {
	f.kill()
	f.fs = memfs.New(2)
	_, err := quota.Open(f.fs, f.capacityBytes)
	f.check(err)
	f.check(f.fs.MakeDirectory(disk.DirectoryName))
	f.check(f.fs.SyncDirectory("."))
	entries, err := os.ReadDir(path.Join(source, disk.DirectoryName))
	f.check(err)
	for _, entry := range entries {
		content, err := os.ReadFile(path.Join(source, disk.DirectoryName, entry.Name()))
		f.check(err)
		f.check(vfs.ReplaceFile(f.fs, path.Join(disk.DirectoryName, entry.Name()), content))
	}
}

// Release a6acd1e wrote the directory after a restart and a join, and listed its keys.
func TestVersion3IsUpgraded(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		f.loadDirectory("testdata/format-3")
		keys, err := os.ReadFile("testdata/format-3/keys")
		f.check(err)
		var records []record.Record
		for number := 1; number <= 40; number++ {
			if stored := record.New(fmt.Appendf(nil, "record %0200d", number)); strings.Contains(string(keys), stored.Key.String()) {
				records = append(records, stored)
			}
		}
		for range 2 {
			f.restart()
			f.checkLoss("upgrade", false)
			if readBytes := f.GetStats().ReadBytes; readBytes > 0 {
				t.Errorf("Open verified %d bytes, expected 0", readBytes)
			}
			f.checkContent(records)
			f.readFile(catalog.FormatMarkerName(catalog.FormatVersion))
		}
	})
}

func TestVersion1IsUpgraded(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"free space": func(*fixture) {},
		"full quota": func(f *fixture) { f.capacityBytes = 32 << 10 },
		"full disk":  func(f *fixture) { f.fs.SetLimit(f.fs.GetAllocatedBytes()) },
		"no reserve": func(f *fixture) { f.fs.SetLimit(0) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
				records := f.loadVersion1()
				prepare(f)
				for range 2 {
					f.restart()
					f.checkContent(records)
					f.checkLoss("upgrade", false)
					f.check(f.GetFailure())
				}
				f.kill()
				f.fs.SetLimit(math.MaxInt64)
				f.removeFile(f.listSegments()[0])
				f.restart()
				f.checkLoss("removal after the upgrade", true)
			})
		})
	}
}

func TestUpgradeSurvivesCrashAtEveryOperation(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := f.loadVersion1()
		var snapshots []*memfs.FS
		f.fs.SetInterceptor(func(memfs.Operation, string) error {
			snapshots = append(snapshots, f.fs.Clone())
			return nil
		})
		f.check(f.open())
		for _, snapshot := range snapshots {
			for range 4 {
				f.kill()
				f.fs = snapshot.Clone()
				f.restart()
				f.checkContent(records)
				f.checkLoss("crash during the upgrade", false)
			}
		}
	})
}

func TestCatalogOfManySegmentsCostsFewWrites(t *testing.T) {
	t.Parallel()
	const segmentCount = 20_000
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := f.loadVersion1()
		for index, stored := range makeEqualRecords(2, segmentCount, 8) {
			file, err := f.fs.Create(segment.FormatName(segment.Salt(index+1), segment.KindBulk))
			f.check(err)
			_, err = file.WriteAt(append(segment.Salt(index+1).AppendEntryHeader(nil, 0, stored), stored.Data...), 0)
			f.check(err)
			records = append(records, stored)
		}
		f.check(f.open())
		if limit := int64(2*segmentCount+100) * catalog.TombstoneSize; f.catalog.GetLogSize() > limit { // An entry and a stamp for each
			t.Errorf("the log has %d bytes, expected at most %d", f.catalog.GetLogSize(), limit)
		}
		oldSize, added := f.catalog.GetLogSize(), makeEqualRecords(3, 1, 8)
		if f.putEach(added); f.catalog.GetLogSize() != oldSize+2*catalog.TombstoneSize { // The catalog entry and the generation
			t.Errorf("a new segment added %d bytes to the log, expected %d", f.catalog.GetLogSize()-oldSize, 2*catalog.TombstoneSize)
		}
		f.kill()
		f.removeFile(segment.FormatName(segmentCount, segment.KindBulk))
		if f.check(f.open()); len(f.ListLosses()) != 1 {
			t.Errorf("ListLosses = %q, expected 1 file", f.ListLosses())
		}
		f.checkContent(append(records[:len(records)-1], added...))
	})
}

func TestFlushCatalogForWritesOnlyForItsKeys(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 2, 2000)
		f.putEach(records[:1])
		f.check(f.FlushCatalog())
		f.putEach(records[1:])
		generation := f.GetGeneration()
		if f.check(f.FlushCatalogFor(record.Span(records[0].Key))); f.GetGeneration() != generation {
			t.Error("the catalog was written for a record that it lists")
		}
		f.check(f.FlushCatalogFor(record.Span(records[1].Key)))
		f.kill()
		f.removeFile(catalog.EndsName) // It would show the loss without the catalog.
		f.truncateFile(f.listSegments()[0], segment.EntryHeaderSize+2000)
		f.restart()
		f.checkLoss("start after the truncation of the flushed record", true)
	})
}

func TestLogIsCheckpointedAfterCatalogEntriesAloneHaveMadeItObsolete(t *testing.T) {
	runWithStore(t, Options{}, 1<<30, func(f *fixture) {
		f.putEach(makeRecords(1, 1000))
		f.sleep(time.Minute)
		owner := f.catalog.GetSegments()[0]
		for range 2 * catalog.MinCheckpointBytes / catalog.TombstoneSize {
			f.check(f.catalog.LogEntry(owner.Salt, owner.GetCataloged()))
		}
		obsoleteBytes := f.GetStats().UnreclaimedBytes
		if f.sleep(time.Minute); obsoleteBytes == 0 || f.GetStats().UnreclaimedBytes != 0 {
			t.Errorf("%d bytes were unreclaimed after the write and %d a minute later, expected some and then none", obsoleteBytes, f.GetStats().UnreclaimedBytes)
		}
	})
}
