package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxPendingCount bounds the requests that one open loop has in flight, and so its sockets and memory.
	// Further requests wait their turn, and the wait counts towards their latency.
	maxPendingCount = 8192
	// maxSleep bounds the time in which an open loop notices that its context is done.
	maxSleep = 10 * time.Millisecond
)

var errTooManyPending = fmt.Errorf("request not sent within %v: %d earlier requests are unanswered", RequestTimeout, maxPendingCount)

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
		var part Measurement
		defer measurement.merge(&part)
		for ok := true; ok; scheduledAt, ok = <-schedule {
			startDelay := time.Since(start) - scheduledAt
			err := operation()
			part.addSample(scheduledAt, startDelay, time.Since(start)-scheduledAt, err)
		}
	}
	err := runSchedule(ctx, start, rate, func(scheduledAt time.Duration) {
		select {
		case schedule <- scheduledAt:
		default:
			switch delay := time.Since(start) - scheduledAt; {
			case workerCount < maxPendingCount:
				workerCount++
				workers.Add(1)
				go runWorker(scheduledAt)
			case delay > RequestTimeout:
				measurement.addSample(scheduledAt, delay, 0, errTooManyPending)
			default:
				schedule <- scheduledAt
			}
		}
	})
	if err != nil {
		measurement.addSample(0, 0, 0, err)
	}
	close(schedule)
	workers.Wait()
	measurement.Elapsed = time.Since(start)
	return measurement
}

// runSchedule calls dispatch at start and then rate times a second, with the scheduled offset from start, until ctx is done.
// If it runs late it catches up, so every request that was due before it saw the end of ctx is dispatched.
func runSchedule(ctx context.Context, start time.Time, rate float64, dispatch func(scheduledAt time.Duration)) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.close()
	for index, isDone := 0, rate <= 0; !isDone; {
		isDone = ctx.Err() != nil
		getOffset := func() time.Duration { return time.Duration(float64(index) / rate * float64(time.Second)) }
		for elapsed := time.Since(start); getOffset() <= elapsed; index++ {
			dispatch(getOffset())
		}
		if remaining := getOffset() - time.Since(start); remaining > 0 && !isDone {
			timer.sleep(min(remaining, maxSleep))
		}
	}
	return nil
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
			var part Measurement
			defer measurement.merge(&part)
			for ctx.Err() == nil && startedCount.Add(1) <= int64(requestLimit) {
				startedAt := time.Since(start)
				err := operation()
				part.addSample(startedAt, 0, time.Since(start)-startedAt, err)
			}
		})
	}
	clients.Wait()
	measurement.Elapsed = time.Since(start)
	return measurement
}
