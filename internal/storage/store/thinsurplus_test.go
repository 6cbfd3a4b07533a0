package store

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/compaction"
)

// A small store stands for a large one, whose earlier removals of the same share have used the reserve.
func TestVeryThinSurplusIsPrunedWithTheSpaceOfFooters(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it runs one task at a time, and takes a minute under the race detector")
	}
	const spareBytes = compaction.MinCompactionBytes + 48<<10
	for name, consumeSpace := range map[string]func(*fixture){
		"filesystem": func(f *fixture) {
			f.fillFilesystem()
			f.consumeSpare(spareBytes)
		},
		"quota": func(f *fixture) {
			f.check(f.account.Reserve(quota.PriorityReclaim, f.account.GetAvailableBytes(quota.PriorityReclaim)-spareBytes))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
				records := f.putUnsorted(makeEqualRecords(1, 200_000, 100))
				consumeSpace(f)
				surplus, kept := records[:len(records)/300], records[len(records)/300:]
				if remainingCount := f.pruneConcurrently(surplus, func() {}); remainingCount > 0 {
					t.Errorf("%d of %d surplus records remain, expected 0: %v", remainingCount, len(surplus), f.CheckReclamation())
				}
				f.restart()
				f.checkLoss("start after a power loss", false)
				f.checkContent(kept)
			})
		})
	}
}

// countFooters returns the number of segments that have a footer.
func (f *fixture) countFooters() (count int) {
	for _, current := range f.catalog.GetSegments() {
		count += min(len(current.GetFooterSpans()), 1)
	}
	return count
}

func TestDroppedFootersReturnOnlyWithSpace(t *testing.T) {
	t.Parallel()
	runWithStore(t, Options{ArrivalOrder: true, SegmentBytes: 1 << 20}, fullCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 30_000, 100)
		f.putUnsorted(records)
		f.remove(records[:300]) // Their holes include two blocks of a footer.
		records = records[300:]
		f.restart()
		f.sleep(settleTime)
		initialCount := f.countFooters()
		dropFooters := func() (remainingCount int) {
			f.compactor.RequestFooterDrops()
			f.sleep(time.Second)
			return f.countFooters()
		}
		remainingCount := dropFooters()
		if laterCount := dropFooters(); remainingCount == 0 || remainingCount == initialCount || laterCount != remainingCount {
			t.Errorf("two requests without a removal left %d and %d of %d footers, expected only the first to drop some", remainingCount, laterCount, initialCount)
		}
		checkSpace(t, f.Store, f.fs, f.capacityBytes)
		for _, stage := range []struct {
			capacityBytes int64
			expectedCount int
		}{{f.account.GetUsedBytes() - 2<<20, remainingCount}, {fullCapacityBytes, initialCount}} {
			f.capacityBytes = stage.capacityBytes
			f.kill()
			f.check(f.open())
			if f.countFooters() != stage.expectedCount {
				t.Errorf("%d footers exist after a start with %d bytes of capacity, expected %d", f.countFooters(), f.capacityBytes, stage.expectedCount)
			}
			f.checkLoss("start", false)
			f.checkContent(records)
		}
	})
}

func TestOpenSegmentIsNotCompactedEarly(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
		records := f.putUnsorted(makeEqualRecords(1, 10_000, 100))
		f.remove(records[:len(records)/50])
		_, owner := f.catalog.FindCopy(records[len(records)-1].Key)
		if selected := f.compactor.RequestEarlyCompaction(f.account.MeasureSpare()); owner.GetState() != catalog.StateAppending || selected == owner {
			t.Errorf("the segment has state %v and is selected: %t, expected stateAppending and false", owner.GetState(), selected == owner)
		}
	})
}
