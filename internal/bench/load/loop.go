package load

import (
	"context"
	"fmt"
	"math"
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

// openLoop is the state of RunOpenLoop. Times are offsets from start.
type openLoop struct {
	start       time.Time
	rate        float64
	operation   Operation
	measurement Measurement
	// nextIndex is the first request that is not claimed. None that is scheduled after endAt is ever claimed.
	nextIndex, endAt atomic.Int64
	// handoff passes a claimed request to an idle worker. Workers are reused, because growing a new goroutine's stack
	// is a large part of a small request's cost.
	handoff     chan time.Duration
	workers     sync.WaitGroup
	workerCount int
}

// RunOpenLoop starts operation at fixed intervals, rate times a second, whether or not earlier calls have returned.
// Once ctx is done it sends the requests that are due, and waits for the calls in flight. Latencies run from the scheduled start.
func RunOpenLoop(ctx context.Context, rate float64, operation Operation) *Measurement {
	l := &openLoop{start: time.Now(), rate: rate, operation: operation, handoff: make(chan time.Duration)}
	l.endAt.Store(math.MaxInt64)
	if err := l.runSchedule(ctx); err != nil {
		l.measurement.addSample(0, 0, 0, err)
	}
	close(l.handoff)
	l.workers.Wait()
	l.measurement.Elapsed = time.Since(l.start)
	return &l.measurement
}

// claimRequest returns the scheduled time of the first unclaimed request, and claims it if it is due.
func (l *openLoop) claimRequest() (scheduledAt time.Duration, isClaimed bool) {
	for {
		index := l.nextIndex.Load()
		scheduledAt = time.Duration(float64(index) / l.rate * float64(time.Second))
		if scheduledAt > min(time.Since(l.start), time.Duration(l.endAt.Load())) {
			return scheduledAt, false
		}
		if l.nextIndex.CompareAndSwap(index, index+1) {
			return scheduledAt, true
		}
	}
}

// runSchedule gives each due request that no worker has claimed to an idle or a new worker, until ctx is done.
func (l *openLoop) runSchedule(ctx context.Context) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.close()
	for hasEnded := false; l.rate > 0; {
		if !hasEnded && ctx.Err() != nil {
			hasEnded = true
			l.endAt.Store(int64(time.Since(l.start)))
		}
		if scheduledAt, isClaimed := l.claimRequest(); isClaimed {
			l.dispatchRequest(scheduledAt)
		} else if hasEnded {
			break
		} else if remaining := scheduledAt - time.Since(l.start); remaining > 0 {
			timer.sleep(min(remaining, maxSleep))
		}
	}
	return nil
}

func (l *openLoop) dispatchRequest(scheduledAt time.Duration) {
	select {
	case l.handoff <- scheduledAt:
	default:
		if l.workerCount == maxPendingCount {
			l.handoff <- scheduledAt
			return
		}
		l.workerCount++
		l.workers.Go(func() { l.runWorker(scheduledAt) })
	}
}

func (l *openLoop) runWorker(scheduledAt time.Duration) {
	var part Measurement
	defer l.measurement.merge(&part)
	for hasRequest := true; hasRequest; scheduledAt, hasRequest = l.waitForRequest() {
		startDelay, err := time.Since(l.start)-scheduledAt, errTooManyPending
		if startDelay <= RequestTimeout {
			err = l.operation()
		}
		part.addSample(scheduledAt, startDelay, time.Since(l.start)-scheduledAt, err)
	}
}

// waitForRequest returns false when the loop has ended. A worker claims due requests itself, because one goroutine
// cannot wake workers at the peak read rate: see journal/load-generator.md.
func (l *openLoop) waitForRequest() (scheduledAt time.Duration, hasRequest bool) {
	select {
	case scheduledAt, hasRequest = <-l.handoff:
	default:
		if scheduledAt, hasRequest = l.claimRequest(); !hasRequest {
			scheduledAt, hasRequest = <-l.handoff
		}
	}
	return scheduledAt, hasRequest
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
