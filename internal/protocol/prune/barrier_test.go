package prune

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestCommitBarrier(t *testing.T) {
	const timeout = 10 * time.Second
	for name, testCase := range map[string]struct{ endSeconds, expectedSeconds []time.Duration }{
		"a single round does not wait":         {[]time.Duration{1}, []time.Duration{1}},
		"the last round releases all":          {[]time.Duration{1, 2, 3}, []time.Duration{3, 3, 3}},
		"a late round delays none beyond that": {[]time.Duration{1, 5, 50}, []time.Duration{11, 11, 50}},
	} {
		scheduler := simsched.New(1)
		runtime, actual := scheduler.NewProcess("pruner"), make([]time.Duration, len(testCase.endSeconds))
		var barrier commitBarrier
		for index, seconds := range testCase.endSeconds {
			barrier.beginRound()
			runtime.Go(func() {
				startedAt := runtime.Now()
				sched.Sleep(runtime, seconds*time.Second)
				barrier.endRound(runtime, timeout)
				actual[index] = runtime.Now().Sub(startedAt) / time.Second
			})
		}
		if scheduler.RunFor(time.Hour); !slices.Equal(actual, testCase.expectedSeconds) {
			t.Errorf("%s: the commits began after %d s, expected %d", name, actual, testCase.expectedSeconds)
		}
		scheduler.Close()
	}
}
