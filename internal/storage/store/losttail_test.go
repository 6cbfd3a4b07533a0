package store

import (
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestLastBlockIsFreedAfterATransientOpenError(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 2, 200_000)
		allocatedBytes := map[bool]int64{}
		f.putEach(records)
		f.kill()
		original := f.fs.Clone()
		for _, hasError := range []bool{false, true} {
			f.fs = original.Clone()
			f.check(f.open())
			f.checkContent(records) // The store now has a cached handle.
			f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
				if _, _, isSegment := segment.ParseName(name); hasError && isSegment && operation == memfs.OperationOpen {
					return syscall.EMFILE
				}
				return nil
			})
			f.remove(records[1:])
			f.sleep(settleTime)
			if actual := f.GetStats().UnreclaimedBytes; (actual > 0) != hasError {
				t.Errorf("with hasError = %t, UnreclaimedBytes = %d, expected a positive value only after an error", hasError, actual)
			}
			f.fs.SetInterceptor(nil)
			f.sleep(settleTime)
			info, err := f.fs.Stat(f.listSegments()[0])
			f.check(err)
			allocatedBytes[hasError] = info.AllocatedBytes
			f.kill()
		}
		if allocatedBytes[true] != allocatedBytes[false] {
			t.Errorf("the segment takes %d bytes after the error, expected %d", allocatedBytes[true], allocatedBytes[false])
		}
	})
}
