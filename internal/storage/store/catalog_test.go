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
	f.check(f.fs.SyncDirectory(directoryName))
}

func TestLossIsReportedUntilAcknowledged(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		age    time.Duration
		damage func(f *fixture, segmentName string)
	}{
		"new segment removed":  {0, (*fixture).removeFile},
		"old segment removed":  {time.Minute, (*fixture).removeFile},
		"segment truncated":    {catalogInterval + time.Second, func(f *fixture, name string) { f.truncateFile(name, 5000) }},
		"entry without footer": {catalogInterval + time.Second, func(f *fixture, name string) { f.flipByte(name, 5000) }},
		"catalog removed":      {0, func(f *fixture, _ string) { f.removeFile(tombstoneLogName) }},
		"catalog emptied":      {0, func(f *fixture, _ string) { f.truncateFile(tombstoneLogName, 0) }},
		"truncation that only the catalog shows": {catalogInterval + time.Second, func(f *fixture, name string) {
			f.truncateFile(name, 5000)
			f.removeFile(endsName)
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

				pruned := makeEqualRecords(2, 4*minCheckpointBytes/tombstoneSize, 8)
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
	f.check(f.fs.MakeDirectory(directoryName))
	f.check(f.fs.SyncDirectory("."))
	entries, err := os.ReadDir(path.Join(source, directoryName))
	f.check(err)
	for _, entry := range entries {
		content, err := os.ReadFile(path.Join(source, directoryName, entry.Name()))
		f.check(err)
		f.check(vfs.ReplaceFile(f.fs, path.Join(directoryName, entry.Name()), content))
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
			f.readFile(formatMarkerName(formatVersion))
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
			file, err := f.fs.Create(formatSegmentName(salt(index+1), kindBulk))
			f.check(err)
			_, err = file.WriteAt(append(salt(index+1).appendEntryHeader(nil, 0, stored), stored.Data...), 0)
			f.check(err)
			records = append(records, stored)
		}
		f.check(f.open())
		if limit := int64(2*segmentCount+100) * tombstoneSize; f.catalog.getLogSize() > limit { // An entry and a stamp for each
			t.Errorf("the log has %d bytes, expected at most %d", f.catalog.getLogSize(), limit)
		}
		oldSize, added := f.catalog.getLogSize(), makeEqualRecords(3, 1, 8)
		if f.putEach(added); f.catalog.getLogSize() != oldSize+2*tombstoneSize { // The catalog entry and the generation
			t.Errorf("a new segment added %d bytes to the log, expected %d", f.catalog.getLogSize()-oldSize, 2*tombstoneSize)
		}
		f.kill()
		f.removeFile(formatSegmentName(segmentCount, kindBulk))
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
		f.removeFile(endsName) // It would show the loss without the catalog.
		f.truncateFile(f.listSegments()[0], entryHeaderSize+2000)
		f.restart()
		f.checkLoss("start after the truncation of the flushed record", true)
	})
}

func TestLogIsCheckpointedAfterCatalogEntriesAloneHaveMadeItObsolete(t *testing.T) {
	runWithStore(t, Options{}, 1<<30, func(f *fixture) {
		f.putEach(makeRecords(1, 1000))
		f.sleep(time.Minute)
		owner := f.catalog.segments[0]
		for range 2 * minCheckpointBytes / tombstoneSize {
			f.check(f.catalog.logEntry(owner.salt, owner.cataloged))
		}
		obsoleteBytes := f.GetStats().UnreclaimedBytes
		if f.sleep(time.Minute); obsoleteBytes == 0 || f.GetStats().UnreclaimedBytes != 0 {
			t.Errorf("%d bytes were unreclaimed after the write and %d a minute later, expected some and then none", obsoleteBytes, f.GetStats().UnreclaimedBytes)
		}
	})
}
