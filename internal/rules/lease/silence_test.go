package lease

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestSilenceSurvivesOneInterruption(t *testing.T) {
	holder := Holder{LeaseDuration: 10}
	for _, sentAt := range []sched.Instant{50, 55, 100, 104, 108, 112, 200} {
		holder.NotePanelReached(sentAt, sentAt)
	}
	for _, testCase := range []struct {
		lastHeardAt, now sched.Instant
		expected         time.Duration
	}{{1, 204, 4}, {1, 205, 5 + 12}, {110, 205, 5 + 2}, {150, 205, 5}, {202, 209, 7}, {1, 210, 0}} {
		if actual := holder.MeasureSilence(testCase.lastHeardAt, testCase.now); actual != testCase.expected {
			t.Errorf("MeasureSilence(%d, %d) = %d, expected %d", testCase.lastHeardAt, testCase.now, actual, testCase.expected)
		}
	}
}
