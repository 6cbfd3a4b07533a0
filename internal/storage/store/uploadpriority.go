package store

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// An upload's fsync is several device requests in a row, and each waits behind the background requests in the device's queue.
// So after each of those, its task waits for the pending small uploads: at most yieldFactor times as long as the request took,
// and at most maxYieldDuration. See journal/decisions/wave-timeline.md.
const (
	yieldFactor      = 4
	maxYieldDuration = 25 * time.Millisecond
)

// uploadTracker counts the pending writes of uploads. It is safe for concurrent use.
type uploadTracker struct {
	mutex        sync.Mutex // protects the fields below
	pendingCount int
	waiters      []sched.Signal
}

func (t *uploadTracker) addPending(delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pendingCount += delta; t.pendingCount == 0 {
		for _, waiter := range t.waiters {
			waiter.Notify()
		}
	}
}

// waitUntilIdle returns once no upload is pending, or after timeout. It reports whether one was pending.
func (t *uploadTracker) waitUntilIdle(runtime sched.Runtime, timeout time.Duration) (wasPending bool) {
	t.mutex.Lock()
	if wasPending = t.pendingCount > 0; !wasPending || timeout <= 0 {
		t.mutex.Unlock()
		return wasPending
	}
	signal := runtime.NewSignal()
	t.waiters = append(t.waiters, signal)
	t.mutex.Unlock()
	signal.Wait(timeout)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waiters = slices.DeleteFunc(t.waiters, func(other sched.Signal) bool { return other == signal })
	return true
}

// yieldToUploads follows a background request to the device that began at startedAt.
func (s *Store) yieldToUploads(startedAt sched.Instant) {
	if !s.options.IgnoreUploadLatency {
		s.smallUploads.waitUntilIdle(s.runtime, min(yieldFactor*s.runtime.Now().Sub(startedAt), maxYieldDuration))
	}
}
