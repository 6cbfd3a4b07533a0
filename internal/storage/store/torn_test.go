package store

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestDamageAfterTheCatalogedEndIsALoss(t *testing.T) {
	const entrySize = segment.EntryHeaderSize + 2000
	flipByte := func(offset int64) func(*fixture, string) {
		return func(f *fixture, name string) { f.flipByte(name, offset) }
	}
	clearBytes := func(start, end int64) func(*fixture, string) {
		return func(f *fixture, name string) {
			f.modifyFile(name, func(file vfs.File) error {
				_, err := file.WriteAt(make([]byte, end-start), start)
				return err
			})
		}
	}
	for name, testCase := range map[string]struct {
		damage func(f *fixture, segmentName string)
		isLoss bool
	}{
		"first header":       {flipByte(9), true},
		"data in the middle": {flipByte(entrySize + 100), true},
		"last header":        {flipByte(3 * entrySize), true},
		"last byte":          {flipByte(4*entrySize - 1), true},
		"torn header":        {clearBytes(3*entrySize, 3*entrySize+segment.SectorSize), false},
		"torn data":          {clearBytes(3*entrySize+segment.EntryHeaderSize, 3*entrySize+segment.SectorSize), false},
		"short file":         {func(f *fixture, name string) { f.truncateFile(name, 4*entrySize-1) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
				f.putEach(makeRecords(1, slices.Repeat([]int{entrySize - segment.EntryHeaderSize}, 4)...))
				f.kill()
				f.removeFile(catalog.EndsName) // No end covers a torn write.
				testCase.damage(f, f.listSegments()[0])
				for _, stage := range []string{"first start", "second start"} {
					f.restart()
					f.checkLoss(stage, testCase.isLoss)
				}
				f.AcknowledgeLosses()
				f.sleep(settleTime)
				f.restart()
				if f.checkLoss("acknowledged", false); f.GetStats().RecordCount != 3 {
					t.Errorf("RecordCount = %d, expected 3", f.GetStats().RecordCount)
				}
			})
		})
	}
}

func TestLossOfTheLastUploadAfterAKillIsReported(t *testing.T) {
	const entrySize = segment.EntryHeaderSize + 2000
	for _, kind := range []damageKind{damageTruncation, damageZeros} {
		runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
			records := makeEqualRecords(1, 2, entrySize-segment.EntryHeaderSize)
			f.putEach(records)
			f.kill()
			f.applyDamage(fileDamage{kind: kind, name: f.listSegments()[0], start: entrySize, end: 2 * entrySize})
			f.check(f.open())
			f.checkLoss("first start", true)
			f.restart()
			f.checkLoss("start after a power loss", true)
			f.checkContent(records[:1])
		})
	}
}

func TestTruncationOfTheLastAcknowledgedCopyIsALoss(t *testing.T) {
	upload := func(f *fixture, last []record.Record) { f.putEach(last) }
	for name, testCase := range map[string]struct {
		priority    quota.Priority
		acknowledge func(f *fixture, last []record.Record)
	}{
		"upload": {quota.PriorityClient, upload},
		"upload without room for its end": {quota.PriorityClient, func(f *fixture, last []record.Record) {
			f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
				if operation == memfs.OperationWrite && name == catalog.EndsName {
					return syscall.ENOSPC
				}
				return nil
			})
			upload(f, last)
		}},
		"upload of a fetched record": {quota.PriorityRepair, func(f *fixture, last []record.Record) {
			f.check(f.Put(quota.PriorityRepair, last))
			upload(f, last)
		}},
		"proof of a fetched record": {quota.PriorityRepair, func(f *fixture, last []record.Record) {
			check := f.BeginDiskCheck()
			f.check(f.Put(quota.PriorityRepair, last))
			f.check(check.Finish())
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
				records := makeEqualRecords(1, 2, 2000)
				f.check(f.Put(testCase.priority, records[:1]))
				testCase.acknowledge(f, records[1:])
				f.kill()
				f.truncateFile(f.listSegments()[0], segment.EntryHeaderSize+2000)
				killed := f.fs
				for range 10 { // Each copy keeps another part of the unsynced writes.
					f.fs = killed.Clone()
					f.restart()
					f.checkContent(records[:1])
					f.checkLoss("start after a power loss", true)
				}
			})
		})
	}
}

func TestUploadFailsIfItsEndIsNotDurable(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationSync && name == catalog.EndsName {
				return syscall.EIO
			}
			return nil
		})
		if err := f.Put(quota.PriorityClient, makeRecords(1, 2000)); !errors.Is(err, ErrFailed) {
			t.Errorf("Put = %v, expected ErrFailed", err)
		}
	})
}
