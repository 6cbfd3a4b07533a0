package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxPendingCount bounds the requests that one open loop has in flight, and so its sockets and memory.
const maxPendingCount = 8192

var errTooManyPending = fmt.Errorf("request not sent: %d earlier requests are unanswered", maxPendingCount)

// Operation performs one request.
type Operation func() error

// RunOpenLoop starts operation at fixed intervals, rate times a second, whether or not earlier calls have returned.
// Once ctx is done it waits for the calls in flight. Latencies run from the scheduled start.
func RunOpenLoop(ctx context.Context, rate float64, operation Operation) *Measurement {
	measurement := &Measurement{}
	var (
		workers     sync.WaitGroup
		workerCount int
		schedule    = make(chan time.Duration)
		start       = time.Now()
	)
	// Workers are reused, because growing a new goroutine's stack is a large part of a small request's cost.
	runWorker := func(scheduledAt time.Duration) {
		defer workers.Done()
		for ok := true; ok; scheduledAt, ok = <-schedule {
			startDelay := time.Since(start) - scheduledAt
			err := operation()
			measurement.addSample(scheduledAt, startDelay, time.Since(start)-scheduledAt, err)
		}
	}
	for index := 0; rate > 0; index++ {
		scheduledAt := time.Duration(float64(index) / rate * float64(time.Second))
		if !sleepUntil(ctx, start.Add(scheduledAt)) {
			break
		}
		select {
		case schedule <- scheduledAt:
		default:
			if workerCount == maxPendingCount {
				measurement.addSample(scheduledAt, 0, 0, errTooManyPending)
				continue
			}
			workerCount++
			workers.Add(1)
			go runWorker(scheduledAt)
		}
	}
	close(schedule)
	workers.Wait()
	measurement.Elapsed = time.Since(start)
	return measurement
}

// sleepUntil returns false if ctx ends before deadline. It sleeps in the kernel, because an idle
// Go scheduler rounds timers up to a whole millisecond.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	for ctx.Err() == nil {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return true
		}
		timeout := unix.NsecToTimeval(int64(min(remaining, 10*time.Millisecond)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // an interrupted sleep is resumed by the loop
	}
	end, hasEnd := ctx.Deadline()
	// A dispatcher that runs late still sends the requests that were scheduled before the end.
	return hasEnd && deadline.Before(end) && !time.Now().Before(end)
}

// RunClosedLoop has clientCount clients call operation back to back, until ctx is done or it has been called requestLimit times.
func RunClosedLoop(ctx context.Context, clientCount, requestLimit int, operation Operation) *Measurement {
	measurement := &Measurement{}
	var (
		clients      sync.WaitGroup
		startedCount atomic.Int64
		start        = time.Now()
	)
	for range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil && startedCount.Add(1) <= int64(requestLimit) {
				startedAt := time.Since(start)
				err := operation()
				measurement.addSample(startedAt, 0, time.Since(start)-startedAt, err)
			}
		})
	}
	clients.Wait()
	measurement.Elapsed = time.Since(start)
	return measurement
}
