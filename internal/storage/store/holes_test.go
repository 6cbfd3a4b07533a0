package store

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// restoration is a store that has lost the tombstone of a punched record.
type restoration struct {
	damage     func(*fixture)
	fillsHoles bool
}

func removeLog(f *fixture) { f.removeFile(tombstoneLogName) }

func removeLastTombstone(f *fixture) { f.truncateFile(tombstoneLogName, f.log.size-tombstoneSize) }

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
		f.check(vfs.ReplaceFile(f.fs, name, content))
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
		"tombstone damaged": {damage: func(f *fixture) { f.flipByte(tombstoneLogName, f.log.size-1) }, fillsHoles: true},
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
	var symptom error
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		if (restoration{damage: removeLastTombstone, fillsHoles: true}).start(f)() {
			symptom = errors.New("the punched record is listed as intact after Open")
		}
	})
	knownbug.Expect(t, "live-backup-holes", symptom)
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
