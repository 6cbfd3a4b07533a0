package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/recovery"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

type damageKind int

const (
	damageTruncation damageKind = iota
	damageHole
	damageZeros
	damageFlippedByte
	damageMissingFile
	damageUnreadableBlock
	damageUnopenableFile
	damageKindCount
)

// fileDamage is a change of the bytes from start to end of a file, with the original content.
type fileDamage struct {
	kind       damageKind
	name       string
	start, end int64
	original   []byte
}

func (f *fixture) readFile(name string) []byte {
	content, err := vfs.ReadFile(f.fs, name)
	f.check(err)
	return content
}

// applyDamage returns damage with its original content. The caller's interceptor applies damageUnopenableFile.
func (f *fixture) applyDamage(damage fileDamage) fileDamage {
	damage.original = f.readFile(damage.name)
	f.modifyFile(damage.name, func(file vfs.File) (err error) {
		switch damage.kind {
		case damageTruncation:
			damage.end, err = int64(len(damage.original)), file.Truncate(damage.start)
		case damageHole:
			damage.start, damage.end = vfs.RoundDown(damage.start), min(vfs.RoundUp(damage.end), int64(len(damage.original)))
			err = file.PunchHole(damage.start, vfs.RoundUp(damage.end)-damage.start)
		case damageZeros:
			_, err = file.WriteAt(make([]byte, damage.end-damage.start), damage.start)
		case damageFlippedByte:
			_, err = file.WriteAt([]byte{^damage.original[damage.start]}, damage.start)
			damage.end = damage.start + 1
		default:
		}
		return err
	})
	switch damage.kind {
	case damageMissingFile:
		f.removeFile(damage.name)
	case damageUnreadableBlock:
		f.fs.SetBlockUnreadable(damage.name, damage.start, true)
	default:
	}
	return damage
}

// restoreFile puts the original file back or, if isInPlace, writes only the damaged bytes, as a resumed copy does.
func (f *fixture) restoreFile(damage fileDamage, isInPlace bool) {
	if _, err := f.fs.Stat(damage.name); !isInPlace || damage.kind >= damageMissingFile || errors.Is(err, fs.ErrNotExist) {
		f.check(vfs.ReplaceFile(f.fs, damage.name, damage.original))
		return
	}
	f.modifyFile(damage.name, func(file vfs.File) error {
		_, err := file.WriteAt(damage.original[damage.start:damage.end], damage.start)
		return errors.Join(err, file.Truncate(int64(len(damage.original))))
	})
}

// restorationRun is one seed of TestRestoredFilesKeepEveryRecord.
type restorationRun struct {
	*fixture
	random *rand.Rand
	// required has the records that are stored and have not been removed since.
	required           []record.Record
	unopenableNames    []string
	isPunchUnsupported bool
}

func (r *restorationRun) interceptOperation(operation memfs.Operation, name string) error {
	switch {
	case operation == memfs.OperationPunchHole && r.isPunchUnsupported:
		return syscall.EOPNOTSUPP
	case operation == memfs.OperationOpen && slices.Contains(r.unopenableNames, name):
		return syscall.EIO
	}
	return nil
}

func (r *restorationRun) putRecords(records []record.Record) {
	for batch := range slices.Chunk(records, 1+r.random.IntN(30)) {
		r.check(r.Put(quota.Priority(r.random.IntN(2)), batch))
	}
}

func (r *restorationRun) addRecords() {
	sizes := make([]int, 1+r.random.IntN(80))
	for index := range sizes {
		sizes[index] = 8 + r.random.IntN([]int{200, 5000, 5000, 20_000, 2 * segment.LargeRecordSize}[r.random.IntN(5)])
	}
	added := makeRecords(r.random.Uint64(), sizes...)
	r.putRecords(added)
	r.required = append(r.required, added...)
}

func (r *restorationRun) removeRecords() (removed []record.Record) {
	r.random.Shuffle(len(r.required), func(a, b int) { r.required[a], r.required[b] = r.required[b], r.required[a] })
	count := r.random.IntN(1+len(r.required)) * r.random.IntN(3) / 2
	removed, r.required = slices.Clone(r.required[:count]), r.required[count:]
	r.remove(removed)
	return removed
}

func (r *restorationRun) stopStore() {
	if r.random.IntN(2) == 0 {
		r.check(r.Close())
	}
	r.kill()
}

func (r *restorationRun) damageFiles(names []string) (damages []fileDamage) {
	for _, name := range names {
		size := int64(len(r.readFile(name)))
		if size == 0 {
			continue
		}
		start := r.random.Int64N(size)
		damage := fileDamage{kind: damageKind(r.random.IntN(int(damageKindCount))), name: name, start: start, end: start + 1 + r.random.Int64N(size-start)}
		if damages = append(damages, r.applyDamage(damage)); damage.kind == damageUnopenableFile {
			r.unopenableNames = append(r.unopenableNames, name)
		}
	}
	return damages
}

func (r *restorationRun) runDamagedStore() {
	r.check(r.open())
	for range r.random.IntN(6) {
		switch r.random.IntN(6) {
		case 0:
			r.addRecords()
		case 1:
			r.removeRecords()
		case 2: // A repair.
			r.VerifyBatch(getKeys(r.required))
			r.putRecords(r.required[:r.random.IntN(1+len(r.required))])
		case 3:
			r.unopenableNames = nil
		default:
			r.AcknowledgeLosses()
		}
		r.sleep(time.Duration(r.random.IntN(2)) * settleTime)
	}
	r.stopStore()
}

func (r *restorationRun) checkRestoration() {
	r.fs.SetInterceptor(r.interceptOperation)
	for range 1 + r.random.IntN(3) {
		r.addRecords()
		r.sleep(time.Duration(r.random.IntN(2)) * settleTime)
		removed := r.removeRecords()
		storedAgain := removed[:r.random.IntN(1+len(removed))]
		r.putRecords(storedAgain)
		r.required = append(r.required, storedAgain...)
		r.sleep(time.Duration(r.random.IntN(2)) * settleTime)
	}
	// Only the catalog tells a partial entry from a torn write, whose bytes are freed.
	isInPlace := r.random.IntN(2) == 0
	if isInPlace {
		r.check(r.FlushCatalog())
	}
	r.stopStore()

	damageRate := r.random.IntN(4)
	names := slices.DeleteFunc(r.listSegments(), func(string) bool { return r.random.IntN(3) >= damageRate })
	if damageRate == 0 || r.random.IntN(2) == 0 {
		names = append(names, catalog.TombstoneLogName)
	}
	r.fs.SetInterceptor(nil)
	damages := r.damageFiles(names)
	r.fs.SetInterceptor(r.interceptOperation)
	for range 1 + r.random.IntN(3) {
		r.runDamagedStore()
	}
	r.unopenableNames = nil
	isInPlace = isInPlace && !slices.ContainsFunc(damages, func(damage fileDamage) bool {
		return damage.name == catalog.TombstoneLogName && damage.kind <= damageZeros
	})
	for _, damage := range damages {
		if damage.name != catalog.TombstoneLogName {
			r.restoreFile(damage, isInPlace)
		} else if r.random.IntN(3) > 0 {
			r.restoreFile(damage, false)
		}
	}
	for start := range 2 {
		r.check(r.open())
		r.AcknowledgeLosses()
		r.sleep(settleTime)
		if count := r.countReadable(r.required); count != len(r.required) {
			r.t.Errorf("start %d after the restoration (isInPlace = %t): %d records are readable, expected %d", start, isInPlace, count, len(r.required))
		}
		r.stopStore()
	}
}

func TestRestoredFilesKeepEveryRecord(t *testing.T) {
	const seedsPerModelSeed = 10
	for offset := range uint64(seedsPerModelSeed * *seedCount) {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			options := Options{ArrivalOrder: random.IntN(3) == 0, SegmentBytes: minSegmentBytes << random.IntN(8)}
			runWithStore(t, options, testCapacityBytes, func(f *fixture) {
				(&restorationRun{fixture: f, random: random, isPunchUnsupported: random.IntN(5) == 0}).checkRestoration()
			})
		})
	}
}

func TestSparseCopyYieldsNoTombstone(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		for _, isInPlace := range []bool{false, true} {
			runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
				records := makeEqualRecords(1, 20, 30_000)
				f.check(f.Put(quota.PriorityRepair, records))
				if f.check(f.FlushCatalog()); isSealed {
					f.check(f.Close())
				}
				f.kill()
				damage := f.applyDamage(fileDamage{kind: damageHole, name: f.listSegments()[0], start: 140_000, end: 440_000})
				for _, stage := range []string{"new hole", "acknowledged hole", "second hole"} {
					f.check(f.open())
					f.checkLoss(stage, stage != "acknowledged hole")
					f.AcknowledgeLosses()
					f.sleep(settleTime)
					if f.kill(); stage == "acknowledged hole" {
						f.restoreFile(damage, isInPlace)
						f.check(f.open())
						f.sleep(settleTime)
						f.checkContent(records)
						f.kill()
						f.applyDamage(damage)
					}
				}
			})
		}
	}
}

func TestTornGapYieldsNoTombstone(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 20, 30_000)
		f.check(f.Put(quota.PriorityRepair, records))
		f.kill()
		f.removeFile(catalog.EndsName) // No end covers a torn write.
		damage := f.applyDamage(fileDamage{kind: damageHole, name: f.listSegments()[0], start: 140_000, end: 440_000})
		f.check(f.open())
		f.checkLoss("hole after the cataloged end", false)
		f.sleep(settleTime)
		f.forceCheckpoint()
		f.kill()
		f.restoreFile(damage, false)
		f.check(f.open())
		f.checkContent(records)
	})
}

func TestCachedFooterHidesNoRestoredEntry(t *testing.T) {
	for _, isCataloged := range []bool{true, false} {
		checkCachedFooterOfTruncatedFile(t, isCataloged)
	}
}

// checkCachedFooterOfTruncatedFile cuts off the last entry of a segment. Recovery notices that only if the entry isCataloged.
func checkCachedFooterOfTruncatedFile(t *testing.T, isCataloged bool) {
	runWithStore(t, Options{ArrivalOrder: true, SegmentBytes: minSegmentBytes}, testCapacityBytes, func(f *fixture) {
		records := makeRecords(1, 15_000, 100)
		f.putEach(records[:1])
		f.putEach(records[1:])
		entry, owner := f.catalog.FindCopy(records[1].Key)
		logSize := f.catalog.GetLogSize()
		f.check(f.Close())
		if f.kill(); !isCataloged {
			f.truncateFile(catalog.TombstoneLogName, logSize)
			f.removeFile(catalog.EndsName)
		}
		damage := f.applyDamage(fileDamage{kind: damageTruncation, name: owner.Name, start: int64(entry.Offset)})
		f.check(f.open())
		f.AcknowledgeLosses()
		added := makeEqualRecords(2, 100, 10_000)
		f.putEach(added)
		f.sleep(settleTime)
		f.check(f.recovery.CacheFooters(testCapacityBytes))
		f.kill()
		f.readFile(recovery.FooterCacheName)
		f.restoreFile(damage, false)
		f.check(f.open())
		f.checkContent(append(records, added...))
	})
}

func TestVersion2IsUpgraded(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 10, 1000)
		f.putEach(records)
		f.remove(records[:3])
		f.kill()
		f.check(f.fs.Rename(catalog.FormatMarkerName(catalog.FormatVersion), catalog.FormatMarkerName(catalog.GaplessVersion))) // Without a recovery, both versions write the same bytes.
		f.check(f.open())
		f.checkLoss("upgrade", false)
		f.checkContent(records[3:])
		if names, err := catalog.ListDirectory(f.fs); catalog.FindFormatVersion(names) != catalog.FormatVersion || slices.Contains(names, catalog.FormatMarkerName(catalog.GaplessVersion)) {
			t.Errorf("the directory has %q with the error %v, expected only the marker of version %d", names, err, catalog.FormatVersion)
		}
	})
}

func TestUnpunchedTombstonesHideNoKnownHole(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		records := sortRecords(makeEqualRecords(1, 5, 100_000))
		f.check(f.Put(quota.PriorityRepair, records))
		f.check(f.Close())
		f.kill()
		f.applyDamage(fileDamage{kind: damageHole, name: f.listSegments()[0], start: 10_000, end: 20_000})
		f.check(f.open())
		f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationPunchHole {
				return syscall.EMFILE
			}
			return nil
		})
		f.remove(records[4:])
		f.restart()
		f.checkLoss("not acknowledged", true)
		f.checkContent(records[1:4])
	})
}
