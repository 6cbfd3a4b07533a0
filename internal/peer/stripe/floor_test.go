package stripe

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestCongestionReducesTheAdmittedBytes(t *testing.T) {
	const transferBytes, transferCount = 1000, 32
	scheduler := simsched.New(1)
	t.Cleanup(scheduler.Close)
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		for congestion, expectedCount := range map[time.Duration]int{0: transferCount, ToleratedCongestion: transferCount, 8 * ToleratedCongestion: transferCount / 8, 24 * time.Hour: 1} {
			queue, admittedCount := NewLinkQueue(runtime, transferCount*transferBytes), 0
			queue.GetCongestion = func() time.Duration { return congestion }
			for range 2 * transferCount {
				if _, err := queue.Reserve(transferBytes, 1, 0); err == nil {
					admittedCount++
				}
			}
			if admittedCount != expectedCount {
				t.Errorf("%d transfers started at a congestion of %v, expected %d", admittedCount, congestion, expectedCount)
			}
		}
	})
}
