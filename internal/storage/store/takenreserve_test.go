package store

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/storage/store/compaction"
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

// Another program has taken the whole reserve, and keeps it.
func TestStoreWithoutAReserveFreesSpace(t *testing.T) {
	for name, testCase := range map[string]struct{ count, size, removedCount int }{
		"small records":  {16_000, 1000, 0},
		"large records":  {200, 200_000, 0},
		"due compaction": {16_000, 1000, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
				records := makeEqualRecords(1, testCase.count, testCase.size)
				f.putEach(records)
				records = sortRecords(records)
				f.restart()
				f.sleep(settleTime)
				f.remove(records[:testCase.removedCount])
				f.fillFilesystem()
				f.consumeSpare(32 << 10)
				_ = f.account.RetryToReclaim(func() error { return syscall.ENOSPC }) // It releases the rest.
				f.fillFilesystem()
				remainingCount := f.pruneConcurrently(records[testCase.removedCount:len(records)/2], func() {})
				if f.sleep(time.Hour); remainingCount > 0 || f.GetStats().UnreclaimedBytes > 0 {
					t.Errorf("%d surplus records and %d unreclaimed bytes remain, expected none", remainingCount, f.GetStats().UnreclaimedBytes)
				}
				f.restart()
				f.checkLoss("start after a power loss", false)
				f.checkContent(records[len(records)/2:])
			})
		})
	}
}

func TestRequestForFooterDropsLeavesSomeForTheNext(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
		f.putEach(makeEqualRecords(1, 200, 200_000))
		f.restart()
		initialCount := f.countFooters()
		f.compactor.RequestFooterDrops()
		if f.sleep(time.Second); f.countFooters() != initialCount/2 || initialCount < 2 {
			t.Errorf("%d of %d footers remain, expected half", f.countFooters(), initialCount)
		}
	})
}

// As on XFS, the first footers free enough for ReserveRemoval, but not for the caller's log.
func TestFullLogRequestsFurtherFooterDrops(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 200, 200_000)
		f.putEach(records)
		f.restart()
		f.sleep(settleTime)
		f.fillFilesystem()
		f.consumeSpare(32 << 10)
		_ = f.account.RetryToReclaim(func() error { return syscall.ENOSPC }) // It releases the rest.
		f.fillFilesystem()
		firstFooterCount := -1
		for deadline := f.process.Now().Add(10 * compaction.MinFooterDropDelay); f.process.Now() < deadline; f.sleep(time.Second) {
			space, err := f.ReserveRemoval(getKeys(records[:1]), computeTestLogBytes)
			if err != nil {
				continue
			}
			if firstFooterCount < 0 {
				firstFooterCount = f.countFooters()
			}
			space.RecordLogResult(quota.ErrFull)
			space.Release()
		}
		if f.countFooters() >= firstFooterCount {
			t.Errorf("%d footers remain, expected fewer than the %d at the first reservation", f.countFooters(), firstFooterCount)
		}
	})
}
