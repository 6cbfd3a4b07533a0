package join

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestOneFalseSizeDoesNotInflateTheShare(t *testing.T) {
	for _, testCase := range []struct {
		answeredBytes []int64
		expectedBytes int64
		isDecided     bool
	}{
		{[]int64{100}, 100, false},
		{[]int64{100, 90}, 90, true},
		{[]int64{1 << 50, 90}, 90, false},
		{[]int64{1 << 50, 90, 100}, 100, true},
		{[]int64{0, 90, 100}, 90, true},
	} {
		var answers []wire.Summary
		for _, bytes := range testCase.answeredBytes {
			answers = append(answers, wire.Summary{Bytes: bytes})
		}
		if actual, isDecided := selectSize(answers); actual.Bytes != testCase.expectedBytes || isDecided != testCase.isDecided {
			t.Errorf("selectSize = %d, %t, expected %+v", actual.Bytes, isDecided, testCase)
		}
	}
}

func TestUnansweredPiecesCountAsAverageOnes(t *testing.T) {
	plan := joinPlan{queued: []piece{{}, {}, {bytes: 50}}, running: []piece{{bytes: 100}}}
	for unansweredCount, expected := range []float64{150, 200, 300, 0} {
		if actual, isKnown := plan.estimateShareBytes(unansweredCount); int(actual+0.5) != int(expected) || isKnown != (expected > 0) {
			t.Errorf("estimateShareBytes(%d) = %v, %t, expected %v", unansweredCount, actual, isKnown, expected)
		}
	}
}
