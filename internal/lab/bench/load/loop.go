package load

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/bench/load/internal/rawio"
)

const (
	// maxPendingCount bounds the requests that one open loop has in flight, and so its sockets and memory.
	// Further requests wait their turn, and the wait counts towards their latency.
	maxPendingCount = 8192
	// maxSleep bounds the time in which an open loop notices that its context is done.
	maxSleep = 10 * time.Millisecond
	// maxSleeperRate is the highest rate at which idle workers wait for the requests of the next maxSleep in threads of their own.
	maxSleeperRate = 6400
)

var errTooManyPending = fmt.Errorf("request not sent within %v: %d earlier requests are unanswered", RequestTimeout, maxPendingCount)

// Operation performs one request.
type Operation func() error

// openLoop is the state of RunOpenLoop. Times are offsets from start.
type openLoop struct {
	start       time.Time
	rate        float64
	operation   func() (size int, err error)
	measurement Measurement
	// observe, unless nil, gets each request in place of measurement.
	observe Observer
	// nextIndex is the first request that is not claimed. None that is scheduled after endAt is ever claimed.
	nextIndex, endAt atomic.Int64
	// unattendedIndex is the first request for whose scheduled time no worker sleeps.
	unattendedIndex atomic.Int64
	// handoff passes a claimed request to an idle worker. Workers are reused, because growing a new goroutine's stack
	// is a large part of a small request's cost.
	handoff     chan time.Duration
	workers     sync.WaitGroup
	workerCount int
}

// RunOpenLoop starts operation at fixed intervals, rate times a second, whether or not earlier calls have returned.
// Once ctx is done it sends the requests that are due, and waits for the calls in flight. Latencies run from the scheduled start.
func RunOpenLoop(ctx context.Context, rate float64, operation Operation) *Measurement {
	return RunSizedOpenLoop(ctx, rate, func() (int, error) { return 0, operation() })
}

// RunSizedOpenLoop is RunOpenLoop for an operation that returns the size of its record, for Measurement.SplitBySize.
func RunSizedOpenLoop(ctx context.Context, rate float64, operation func() (size int, err error)) *Measurement {
	return (&openLoop{rate: rate, operation: operation}).run(ctx)
}

// Observer gets each request of a loop as it ends, in any goroutine. startDelay is the time from scheduledAt until it was sent.
type Observer func(scheduledAt time.Time, startDelay time.Duration, err error)

// RunObservedOpenLoop is RunOpenLoop for a caller that keeps its own statistics. It returns an error if the loop could not run.
func RunObservedOpenLoop(ctx context.Context, rate float64, operation Operation, observe Observer) error {
	return (&openLoop{rate: rate, operation: func() (int, error) { return 0, operation() }, observe: observe}).run(ctx).FirstError
}

func (l *openLoop) run(ctx context.Context) *Measurement {
	l.start, l.handoff = time.Now(), make(chan time.Duration)
	l.endAt.Store(math.MaxInt64)
	if err := l.runSchedule(ctx); err != nil {
		l.measurement.addSample(0, 0, 0, 0, err)
	}
	close(l.handoff)
	l.workers.Wait()
	l.measurement.Elapsed = time.Since(l.start)
	return &l.measurement
}

func (l *openLoop) getScheduledTime(index int64) time.Duration {
	return time.Duration(float64(index) / l.rate * float64(time.Second))
}

// claimRequest claims the first unclaimed request if it is due, and returns its scheduled time.
func (l *openLoop) claimRequest() (scheduledAt time.Duration, isClaimed bool) {
	for {
		index := l.nextIndex.Load()
		scheduledAt = l.getScheduledTime(index)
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
	for l.rate <= maxSleeperRate && l.workerCount < int(l.rate*maxSleep.Seconds()) {
		l.startWorker(0, false)
	}
	for hasEnded := false; l.rate > 0; {
		if !hasEnded && ctx.Err() != nil {
			hasEnded = true
			l.endAt.Store(int64(time.Since(l.start)))
		}
		if scheduledAt, isClaimed := l.claimRequest(); isClaimed {
			l.dispatchRequest(scheduledAt)
		} else if hasEnded {
			break
		} else if remaining := max(scheduledAt, l.getScheduledTime(l.unattendedIndex.Load())) - time.Since(l.start); remaining > 0 {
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
		l.startWorker(scheduledAt, true)
	}
}

func (l *openLoop) startWorker(scheduledAt time.Duration, hasRequest bool) {
	l.workerCount++
	l.workers.Go(func() { l.runWorker(scheduledAt, hasRequest) })
}

func (l *openLoop) runWorker(scheduledAt time.Duration, hasRequest bool) {
	var part Measurement
	defer l.measurement.merge(&part)
	if !hasRequest {
		scheduledAt, hasRequest = l.waitForRequest()
	}
	for ; hasRequest; scheduledAt, hasRequest = l.waitForRequest() {
		startDelay, size, err := time.Since(l.start)-scheduledAt, 0, errTooManyPending
		if startDelay <= RequestTimeout {
			size, err = l.operation()
		}
		if l.observe != nil {
			l.observe(l.start.Add(scheduledAt), startDelay, err)
		} else {
			part.addSample(scheduledAt, startDelay, time.Since(l.start)-scheduledAt, size, err)
		}
	}
}

// waitForRequest returns false when the loop has ended. A worker claims due requests itself, because one goroutine
// cannot wake workers at the peak read rate: see journal/decisions/load-generator.md.
func (l *openLoop) waitForRequest() (scheduledAt time.Duration, hasRequest bool) {
	for shouldRetry := true; shouldRetry; shouldRetry = l.sleepUntilUnattended() {
		select {
		case scheduledAt, hasRequest = <-l.handoff:
			return scheduledAt, hasRequest
		default:
		}
		if scheduledAt, hasRequest = l.claimRequest(); hasRequest {
			return scheduledAt, true
		}
	}
	scheduledAt, hasRequest = <-l.handoff
	return scheduledAt, hasRequest
}

// sleepUntilUnattended sleeps until the first request for which no other worker sleeps, or returns false if that is too far ahead.
// On a busy machine a thread can wake milliseconds late. The next sleeper then sends its request.
func (l *openLoop) sleepUntilUnattended() bool {
	for l.rate <= maxSleeperRate && l.endAt.Load() == math.MaxInt64 {
		unattendedIndex := l.unattendedIndex.Load()
		index := max(unattendedIndex, l.nextIndex.Load())
		remaining := l.getScheduledTime(index) - time.Since(l.start)
		if remaining > maxSleep {
			break
		}
		if l.unattendedIndex.CompareAndSwap(unattendedIndex, index+1) {
			rawio.SleepThread(max(remaining, 0))
			return true
		}
	}
	return false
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
				part.addSample(startedAt, 0, time.Since(start)-startedAt, 0, err)
			}
		})
	}
	clients.Wait()
	measurement.Elapsed = time.Since(start)
	return measurement
}
