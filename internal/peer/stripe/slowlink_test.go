package stripe

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestLargeTransfersOnASlowLinkEndBeforeTheirDeadlines(t *testing.T) {
	const transferCount, transferBytes, partBytes = 16, 4 << 20, 32 << 10
	const admissionTimeout, requestTimeout, retryDelay = 18 * time.Second, 25 * time.Second, 5 * time.Second
	// The first two start before the rate is known.
	for bytesPerSecond, expectedLateCount := range map[time.Duration]int{300_000: 2, 375_000: 0, 450_000: 0, 600_000: 0} {
		scheduler, lateCount := simsched.New(1), 0
		t.Cleanup(scheduler.Close)
		scheduler.Run(time.Hour, func(runtime sched.Runtime) {
			queue, tasks, idleAt := NewLinkQueue(runtime, 6<<20), sched.NewTaskGroup(runtime, transferCount), runtime.Now()
			queue.HasLargeTransfers = true
			for range transferCount {
				lateCount++
				tasks.Go(func() {
					var reservation *Reservation
					var startedAt sched.Instant
					for delay := time.Duration(0); reservation == nil; delay = time.Duration(sched.DrawInt(runtime, int(retryDelay))) {
						sched.Sleep(runtime, delay)
						startedAt = runtime.Now()
						reservation, _ = queue.Reserve(transferBytes, 1, admissionTimeout)
					}
					for range transferBytes / partBytes {
						idleAt = max(idleAt, runtime.Now()).Add(partBytes * time.Second / bytesPerSecond)
						sched.Sleep(runtime, idleAt.Sub(runtime.Now()))
						reservation.AddProgress(partBytes)
					}
					if runtime.Now().Sub(startedAt) < requestTimeout {
						lateCount--
					}
				})
			}
			tasks.Wait()
		})
		if lateCount > expectedLateCount {
			t.Errorf("at %d bytes/s, %d transfers took over %v, expected at most %d", bytesPerSecond, lateCount, requestTimeout, expectedLateCount)
		}
	}
}
