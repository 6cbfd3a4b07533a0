package health

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestStalledActivityHasNoRate(t *testing.T) {
	for _, testCase := range []struct {
		name string
		// The activity advances by 100 bytes every stepSeconds for a minute, and then pauses.
		stepSeconds, pauseSeconds int
		remainingBytes            int64
		hasRate                   bool
	}{
		{"brief pause", 1, 10, 100, true},
		{"steady work stops", 1, 11, 1e9, false},
		{"between two steps", 30, 45, 1e9, true},
		{"after two missed steps", 30, 61, 1e9, false},
		{"past the time left", 30, 20, 10, false},
	} {
		var meter Meter
		var progress api.Progress
		for second := range 61 + testCase.pauseSeconds {
			work := Work{Activity: api.ActivityJoin, DoneBytes: int64(100 * (min(second, 60) / testCase.stepSeconds)), RemainingBytes: testCase.remainingBytes}
			progress = meter.Update(sched.Instant(1).Add(time.Duration(second)*time.Second), work)[0]
		}
		if (progress.BytesPerSecond > 0) != testCase.hasRate || (progress.SecondsLeft > 0) != testCase.hasRate {
			t.Errorf("%s: progress is %+v, expected a rate and a time left = %t", testCase.name, progress, testCase.hasRate)
		}
	}
}
