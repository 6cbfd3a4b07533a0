package store

import (
	"strings"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// countErasedDuplicates removes two records and stores them again before their space is freed. The store then starts
// without its log, and once more with it. The result is the number of records that it then lacks.
func countErasedDuplicates(t *testing.T, hasRoom bool) (erasedCount int) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 4, 100_000)
		f.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationPunchHole {
				return syscall.EMFILE
			}
			return nil
		})
		// Each segment has one removed and one current copy, so that neither order of the segments prefers both current ones.
		f.putEach(records[:2])
		f.check(f.Put(quota.PriorityRepair, records[2:]))
		f.remove(records[1:3])
		f.putEach(records[2:3])
		f.check(f.Put(quota.PriorityRepair, records[1:2]))
		f.sleep(settleTime)
		f.kill()
		original := f.readFile(catalog.TombstoneLogName)
		removeLog(f)
		f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if !hasRoom && operation == memfs.OperationCreate && strings.Contains(name, string(segment.KindSorted)) {
				return syscall.ENOSPC
			}
			return nil
		})
		f.check(f.open())
		f.sleep(settleTime)
		f.checkContent(records)
		f.kill()
		f.check(vfs.ReplaceFile(f.fs, catalog.TombstoneLogName, original))
		f.check(f.open())
		f.checkLoss("complete log", true)
		erasedCount = len(records) - f.countReadable(records)
	})
	return erasedCount
}

func TestRestoredLogRemovesNoDuplicate(t *testing.T) {
	for _, hasRoom := range []bool{true, false} {
		if count := countErasedDuplicates(t, hasRoom); count > 0 {
			t.Errorf("hasRoom = %t: %d records are missing, expected none", hasRoom, count)
		}
	}
}

func TestRestoredLogRemovesNoCopyBehindADuplicateReceipt(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 100, 1000)
		f.putEach(records)
		f.remove(records[50:51])
		f.kill()
		original := f.readFile(catalog.TombstoneLogName)
		removeLog(f)
		f.check(f.open())
		f.putEach(records[50:51])
		f.kill()
		f.check(vfs.ReplaceFile(f.fs, catalog.TombstoneLogName, original))
		for range 2 {
			f.restart()
			f.checkContent(records)
		}
	})
}
