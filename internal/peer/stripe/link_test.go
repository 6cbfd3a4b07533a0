package stripe

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestBurstIsAdmittedByLinkRate(t *testing.T) {
	const transferCount, transferBytes, partBytes, timeout = 64, 4 << 20, 256 << 10, 18 * time.Second
	for bytesPerSecond, expectedCount := range map[time.Duration]int{2_500_000: 10, 12_500_000: 53, 125_000_000: 64} {
		scheduler := simsched.New(1)
		t.Cleanup(scheduler.Close)
		var finishedCount int
		var lastEnd, lastRefusal time.Duration
		scheduler.Run(time.Hour, func(runtime sched.Runtime) {
			queue, link, tasks := NewLinkQueue(runtime, transferBytes), sched.NewMutex(runtime), sched.NewTaskGroup(runtime, transferCount)
			startedAt := runtime.Now()
			for range transferCount {
				tasks.Go(func() {
					reservation, err := queue.Reserve(transferBytes, 1, timeout)
					if err != nil {
						lastRefusal = runtime.Now().Sub(startedAt)
						return
					}
					defer reservation.Release()
					for range transferBytes / partBytes {
						link.Lock()
						sched.Sleep(runtime, partBytes*time.Second/bytesPerSecond)
						link.Unlock()
						reservation.AddProgress(partBytes)
					}
					finishedCount, lastEnd = finishedCount+1, runtime.Now().Sub(startedAt)
				})
			}
			tasks.Wait()
		})
		if finishedCount < expectedCount*9/10 || finishedCount > expectedCount || lastEnd > timeout || lastRefusal > 3*time.Second {
			t.Errorf("at %d bytes/s, %d transfers ended within %v and the last refusal took %v, expected about %d within %v and quick refusals",
				bytesPerSecond, finishedCount, lastEnd, lastRefusal, expectedCount, timeout)
		}
	}
}

func TestRateOfEarlierBurstAdmitsNothing(t *testing.T) {
	const transferBytes = 4 << 20
	scheduler := simsched.New(1)
	t.Cleanup(scheduler.Close)
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		queue, admittedCount := NewLinkQueue(runtime, transferBytes), 0
		for range 100 {
			reservation, _ := queue.Reserve(transferBytes, 1, 0)
			reservation.Complete()
		}
		sched.Sleep(runtime, 3*minRateInterval)
		for range 10 {
			if _, err := queue.Reserve(transferBytes, 1, 0); err == nil {
				admittedCount++
			}
		}
		if admittedCount != 1 {
			t.Errorf("%d transfers started without recent progress, at a rate of %d bytes/s, expected 1", admittedCount, queue.GetRate())
		}
	})
}
