package store

import (
	"fmt"
	"testing"

	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// A small store stands for a large one, whose earlier removals of the same share have used the reserve.
func TestKnownBugVeryThinSurplusUsesUpTheReserve(t *testing.T) {
	var symptom error
	runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
		records := f.putUnsorted(makeEqualRecords(1, 200_000, 100))
		f.fillFilesystem()
		f.consumeSpare(minCompactionBytes + 48<<10)
		surplus := records[:len(records)/300]
		remainingCount := f.pruneConcurrently(surplus, func() {})
		if remainingCount == len(surplus) {
			t.Errorf("none of %d records was removed, expected the spare space to admit some", len(surplus))
		} else if remainingCount > 0 {
			symptom = fmt.Errorf("%d of %d surplus records remain: %w", remainingCount, len(surplus), f.CheckReclamation())
		}
	})
	knownbug.Expect(t, "K124", symptom)
}

func TestOpenSegmentIsNotCompactedEarly(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, fullCapacityBytes, func(f *fixture) {
		records := f.putUnsorted(makeEqualRecords(1, 10_000, 100))
		f.remove(records[:len(records)/50])
		_, owner := f.findCopy(records[len(records)-1].Key)
		if f.requestEarlyCompaction(f.account.MeasureSpare()); owner.state != stateAppending || owner.urgentWasteDivisor != 0 {
			t.Errorf("the segment has state %v and urgentWasteDivisor %d, expected stateAppending and 0", owner.state, owner.urgentWasteDivisor)
		}
	})
}
