package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestRingWindowSlowsDownUnderOverload(t *testing.T) {
	const ringCount = 8
	window := ringWindow{excessRoundTrip: computeExcessRoundTrip(overloadRoundTrip+time.Second, 5*time.Second)}
	first := window.selectKeys(0, ringCount, record.RangeSet{record.FullRange}, nil, nil)
	releaseAt := sched.Instant(0).Add(overloadFactor * time.Second)
	if early := window.selectKeys(releaseAt-1, ringCount, first.Complement(), nil, nil); len(early) > 0 {
		t.Errorf("selected %v before the slots were released, expected no keys", early)
	}
	if len(window.selectKeys(releaseAt, ringCount, first.Complement(), nil, nil)) == 0 {
		t.Error("selected no keys after the slots were released")
	}
}

func TestRingWindow(t *testing.T) {
	const ringCount = 8
	getRings := func(ringIndexes ...int) (keys record.RangeSet) {
		for _, ringIndex := range ringIndexes {
			keys = keys.Add(placement.GetRingRange(ringIndex, ringCount))
		}
		return keys
	}
	// Each case gives the state of rings 0 and 1, elapsed after they were selected.
	for _, testCase := range []struct {
		name                      string
		elapsed                   time.Duration
		running, failed, expected record.RangeSet
	}{
		{"running rings keep their slots", maxSlotDuration - 1, getRings(0, 1), nil, nil},
		{"blocked rings lose their slots", maxSlotDuration, getRings(0, 1), nil, getRings(2, 3)},
		{"a finished ring frees its slot at once", 0, getRings(1), nil, getRings(2)},
		{"a fast failure keeps its slot", minSlotDuration - 1, getRings(1), getRings(0), nil},
		{"a failed ring yields to the next", minSlotDuration, getRings(1), getRings(0), getRings(2)},
	} {
		var window ringWindow
		first := window.selectKeys(0, ringCount, record.RangeSet{record.FullRange}, nil, nil)
		second := window.selectKeys(sched.Instant(0).Add(testCase.elapsed), ringCount, first.Complement(), testCase.running, testCase.failed)
		if !slices.Equal(first, getRings(0, 1)) || !slices.Equal(second, testCase.expected) {
			t.Errorf("%s: selected %v and then %v, expected rings 0 and 1 and then %v", testCase.name, first, second, testCase.expected)
		}
	}
}

func TestOnlyTheFirstRingsCanSelectAll(t *testing.T) {
	for passCount, expected := range []bool{false, true, false} {
		var window ringWindow
		for range passCount {
			window.slots = nil
			window.selectKeys(0, 8, record.RangeSet{record.FullRange}, nil, nil)
		}
		if first, second := window.trySelectAll(8), window.trySelectAll(8); first != expected || second {
			t.Errorf("after %d passes trySelectAll returned %t and then %t, expected %t and false", passCount, first, second, expected)
		}
	}
}

func TestMembersStartAtDifferentRings(t *testing.T) {
	const ringCount = 8
	counts := map[int]int{}
	for _, position := range placement.SpreadPositions(100) {
		window := ringWindow{firstRingIndex: selectFirstRing(position, ringCount)}
		selected := window.selectKeys(0, ringCount, record.RangeSet{record.FullRange}, nil, nil)
		for ringIndex := range ringCount {
			if selected.Covers(placement.GetRingRange(ringIndex, ringCount)) {
				counts[ringIndex]++
			}
		}
	}
	if len(counts) != ringCount {
		t.Errorf("100 members start with the rings %v, expected all %d", counts, ringCount)
	}
}
