package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// Another program takes the space of each reserve file before the store's next operation, and no other space.
func TestKnownBugTakenReserveBlocksAFullStore(t *testing.T) {
	countSurplus := func(takesReserve bool) (remainingCount int, unreclaimedBytes int64) {
		runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
			records := f.putUnsorted(makeEqualRecords(1, 8000, 1000))
			f.fillFilesystem()
			limitBytes := f.fs.GetAllocatedBytes()
			f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
				if takesReserve && operation == memfs.OperationRemove && strings.HasPrefix(name, "reserve") {
					info, _ := f.fs.Stat(name) // A missing file releases no space.
					limitBytes -= info.AllocatedBytes
					f.fs.SetLimit(limitBytes)
				}
				return nil
			})
			remainingCount = f.pruneConcurrently(records[:len(records)/2], func() {})
			f.sleep(time.Hour)
			unreclaimedBytes = f.GetStats().UnreclaimedBytes
			if kept := records[len(records)/2:]; f.countReadable(kept) != len(kept) {
				t.Errorf("%d records are readable, expected %d", f.countReadable(kept), len(kept))
			}
		})
		return remainingCount, unreclaimedBytes
	}
	if remainingCount, unreclaimedBytes := countSurplus(false); remainingCount > 0 || unreclaimedBytes > 0 {
		t.Fatalf("%d surplus records and %d unreclaimed bytes remain without the other program, expected none", remainingCount, unreclaimedBytes)
	}
	var symptom error
	if remainingCount, unreclaimedBytes := countSurplus(true); remainingCount > 0 || unreclaimedBytes > 0 {
		symptom = fmt.Errorf("%d surplus records and %d unreclaimed bytes remain after an hour", remainingCount, unreclaimedBytes)
	}
	knownbug.Expect(t, "K124", symptom)
}
