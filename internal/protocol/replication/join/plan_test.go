package join

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// newTestPlan returns a plan with one piece of recordCount records of 200 kB for each element of lackingCounts.
func newTestPlan(memberCount int, recordCount int64, lackingCounts []int64) *joinPlan {
	plan := &joinPlan{memberCount: memberCount}
	for index, lackingCount := range lackingCounts {
		added := piece{keys: record.Span(record.Key{byte(index >> 8), byte(index)}, record.Key{byte(index >> 8), byte(index), 0xff})}
		added.setSize(wire.Summary{Count: recordCount, Bytes: recordCount * 200e3}, wire.Summary{Count: recordCount - lackingCount, Bytes: (recordCount - lackingCount) * 200e3})
		plan.addPiece(added)
	}
	return plan
}

func isAlwaysCurrent(record.Range) bool { return true }

func TestJoinStartsTheCheapestPiecesWithinItsWindow(t *testing.T) {
	started := newTestPlan(80, 90, slices.Repeat([]int64{9, 0, 1, 3}, 112)).startPieces(isAlwaysCurrent)
	expected := 224 + (copyWindowBytes-112*200_000)/600_000
	if len(started) != expected || started[111].lackingBytes != 0 || started[223].lackingBytes != 200e3 {
		t.Errorf("%d pieces started, expected %d, in ascending order of what they lack", len(started), expected)
	}
}

func TestJoinStepCount(t *testing.T) {
	for _, testCase := range []struct {
		name                      string
		memberCount, pieceCount   int
		recordCount, lackingCount int64
		minCount, maxCount        int
	}{
		{"return of 8 GB", 80, 448, 90, 1, 28, 32},
		{"join of 8 GB on one ring", 20, 14, 2900, 2900, 16, 32},
		{"return of 1.1 TB", 40_000, 448, 12_000, 120, 3, 4},
		{"join of 1.1 TB", 40_000, 448, 12_000, 12_000, 36, 40},
		{"join of 14 MB", 20, 14, 5, 5, 0, 0},
	} {
		plan, stepCount := newTestPlan(testCase.memberCount, testCase.recordCount, slices.Repeat([]int64{testCase.lackingCount}, testCase.pieceCount)), 0
		missing := plan.keys
		for plan.startPieces(isAlwaysCurrent); len(plan.running) > 0; plan.startPieces(isAlwaysCurrent) {
			missing = missing.Subtract(record.RangeSet{plan.running[0].keys})
			if plan.finishPiece(plan.running[0], true); plan.isStepFull() {
				stepCount++
				plan.finishStep()
			}
		}
		if len(missing) > 0 || stepCount < testCase.minCount || stepCount > testCase.maxCount {
			t.Errorf("%s: %d steps and uncopied keys %v, expected %d to %d and none", testCase.name, stepCount, missing, testCase.minCount, testCase.maxCount)
		}
	}
}

func TestNewcomerStartsWithItsCenterButAReturnerDoesNot(t *testing.T) {
	for lackingCount, expected := range map[int64]int{90: 1, 1: 14} {
		plan := newTestPlan(80, 90, slices.Repeat([]int64{lackingCount}, 14))
		plan.queued[0].order, plan.isCenterOnly = centerOrder, true
		if actual := len(plan.startPieces(isAlwaysCurrent)); actual != expected {
			t.Errorf("%d pieces that lack %d of 90 records started, expected %d", actual, lackingCount, expected)
		}
	}
}

func TestReturnerPublishesItsOwnCellsBeforeItCopiesNewOnes(t *testing.T) {
	const heldCount = 20
	plan := newTestPlan(40_000, 12_000, slices.Concat(slices.Repeat([]int64{12_000}, 200), slices.Repeat([]int64{600}, heldCount)))
	finishedCount := 0
	for ; !plan.isStepFull(); finishedCount++ {
		plan.startPieces(isAlwaysCurrent)
		plan.finishPiece(plan.running[0], true)
	}
	if finishedCount != heldCount || plan.fetchedBytes != heldCount*600*200e3 {
		t.Errorf("the first step has %d pieces and %d fetched bytes, expected only the %d pieces that lack 600 records", finishedCount, plan.fetchedBytes, heldCount)
	}
}
