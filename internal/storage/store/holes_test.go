package store

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// restoration is a store that has lost the tombstone of a punched record.
type restoration struct {
	damage     func(*fixture)
	fillsHoles bool
	// isInPlace keeps the inode of the segment.
	isInPlace bool
}

func removeLog(f *fixture) { f.removeFile(catalog.TombstoneLogName) }

func removeLastTombstone(f *fixture) {
	f.truncateFile(catalog.TombstoneLogName, f.catalog.GetLogSize()-catalog.TombstoneSize)
}

// start opens the store, and returns a function that reports whether it lists the punched record as intact.
func (r restoration) start(f *fixture) (isListed func() bool) {
	records := makeEqualRecords(1, 5, 100_000)
	f.putEach(records)
	f.restart()
	f.remove(records[2:3])
	f.sleep(settleTime)
	f.kill()
	name := f.listSegments()[0]
	if r.damage(f); r.fillsHoles {
		content, err := vfs.ReadFile(f.fs, name)
		f.check(err)
		f.restoreFile(fileDamage{name: name, end: int64(len(content)), original: content}, r.isInPlace)
	}
	f.check(f.open())
	if !f.Has(records[1].Key) || !f.Has(records[3].Key) {
		f.t.Error("the store lacks a neighbor of the punched record")
	}
	return func() bool {
		entries := f.AppendEntries(nil, record.Span(records[2].Key), 1)
		return len(entries) > 0 && !entries[0].Damaged
	}
}

func TestPunchedRecordsAreNoCopies(t *testing.T) {
	for name, plan := range map[string]restoration{
		"holes kept":        {damage: removeLog},
		"tombstone damaged": {damage: func(f *fixture) { f.flipByte(catalog.TombstoneLogName, f.catalog.GetLogSize()-1) }, fillsHoles: true},
		"older log":         {damage: removeLastTombstone},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
				if plan.start(f)() {
					t.Error("the punched record is listed as intact after Open")
				}
			})
		})
	}
}

func TestFilledHolesAreFoundAfterALoss(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		isListed := restoration{damage: removeLog, fillsHoles: true}.start(f)
		if f.sleep(time.Minute); isListed() {
			t.Error("the punched record is listed as intact a minute after Open")
		}
	})
}

func TestFilledHolesUnderAnOlderLogAreNoCopies(t *testing.T) {
	for _, isInPlace := range []bool{false, true} {
		runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
			if (restoration{damage: removeLastTombstone, fillsHoles: true, isInPlace: isInPlace}).start(f)() {
				t.Errorf("isInPlace = %t: the punched record is listed as intact after Open", isInPlace)
			}
		})
	}
}

func TestLargeCopiedStoreCountsOnlyVerifiedRecords(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true, SegmentBytes: 256 << 10}, testCapacityBytes, func(f *fixture) {
		records := sortRecords(makeEqualRecords(1, 200, 100_000))
		last := records[len(records)-1:]
		f.putEach(records)
		entry, owner := f.catalog.FindCopy(last[0].Key)
		f.check(f.Close())
		f.kill()
		for _, name := range f.listSegments() {
			f.fs.ReplaceWithCopy(name)
		}
		f.applyDamage(fileDamage{kind: damageZeros, name: owner.Name, start: int64(entry.Offset), end: int64(entry.GetExtent().End)})
		countIntact := func() int {
			entries := f.AppendEntries(nil, record.FullRange, len(records))
			return len(slices.DeleteFunc(entries, func(entry record.Entry) bool { return entry.Damaged }))
		}
		f.check(f.open())
		if count := countIntact(); count >= len(records)-1 || !f.ListUnverifiedKeys().Contains(last[0].Key) {
			t.Errorf("%d records count after Open, and the unverified keys are %v, expected an unfinished verification", count, f.ListUnverifiedKeys())
		}
		f.sleep(time.Minute)
		for _, stage := range []string{"verification", "restart"} {
			if count := countIntact(); count != len(records)-1 || len(f.ListUnverifiedKeys()) > 0 {
				t.Errorf("%d records count after the %s, with the unverified keys %v, expected %d and none", count, stage, f.ListUnverifiedKeys(), len(records)-1)
			}
			f.restart()
		}
		if readBytes := f.GetStats().ReadBytes; readBytes > 2*owner.ComputeFileBytes() {
			t.Errorf("a later Open verified %d bytes, expected only the damaged segment", readBytes)
		}
	})
}

func TestRecoveryTruncatesWithTheReserve(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records, hasSpace := makeEqualRecords(1, 10, 1000), false
		f.putEach(records)
		f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if hasSpace = hasSpace || operation == memfs.OperationRemove; operation == memfs.OperationTruncate && !hasSpace {
				return syscall.ENOSPC
			}
			return nil
		})
		f.restart()
		f.check(f.GetFailure())
		f.checkContent(records)
	})
}

func TestDeferredRemovalsShareAHole(t *testing.T) {
	const delay = time.Minute
	for name, finish := range map[string]func(*fixture){
		"resumption": func(f *fixture) { f.ResumeHoles() },
		"end of the first delay": func(f *fixture) {
			f.DeferHoles(time.Hour)
			f.sleep(delay)
		},
	} {
		runWithStore(t, Options{ArrivalOrder: true}, 1<<30, func(f *fixture) {
			records := makeEqualRecords(1, 6, 100_000)
			f.putEach(records)
			counts := f.countOperations()
			f.DeferHoles(delay)
			for index := 1; index < 4; index++ {
				f.remove(records[index : index+1])
				f.sleep(time.Second)
			}
			finish(f)
			f.sleep(time.Second)
			if count, bytes := counts[memfs.OperationPunchHole], f.GetStats().UnreclaimedBytes; count != 1 || bytes != 0 {
				t.Errorf("%s: %d holes leave %d unreclaimed bytes, expected 1 and 0", name, count, bytes)
			}
		})
	}
}
