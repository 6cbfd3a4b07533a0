package replication

import (
	"cmp"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// The smallest window has one request for each leasePerRequest of a lease, and at least minRequestCount.
	leasePerRequest = 1250 * time.Millisecond
	minRequestCount = 4
	// It has one more for each roundTripPerRequest of the shortest round trip, during which requests are in no queue.
	roundTripPerRequest = 5 * time.Millisecond
	// A reply is late if it has waited in queues for over 1/lateReplyDivisor of a lease.
	lateReplyDivisor = 16
)

// requestWindow bounds the members that have an unanswered request for summaries, so that the queues which those requests cause stay far shorter than a lease.
// admissionWindow cannot do that alone: all nodes react to a change of the view at once, before any of them has measured a congestion.
type requestWindow struct {
	runtime       sched.Runtime
	leaseDuration time.Duration

	mutex sync.Mutex // protects the fields below
	// extraCount is the size of the window beyond the smallest.
	extraCount, admittedCount int
	// shortestRoundTrip is the least idle round trip so far. That of one member rises during a long congestion.
	shortestRoundTrip time.Duration
	waiting           []sched.Signal
}

// admitRequest blocks until a request may be sent to a member with idleRoundTrip. Only the first call of release counts.
func (w *requestWindow) admitRequest(idleRoundTrip time.Duration) (release func()) {
	granted := w.runtime.NewSignal()
	w.mutex.Lock()
	if idleRoundTrip > 0 {
		w.shortestRoundTrip = min(cmp.Or(w.shortestRoundTrip, idleRoundTrip), idleRoundTrip)
	}
	w.waiting = append(w.waiting, granted)
	w.admitWaiting()
	w.mutex.Unlock()
	granted.Wait(sched.Forever)
	lateAt := w.runtime.Now().Add(idleRoundTrip + w.leaseDuration/lateReplyDivisor)
	return sync.OnceFunc(func() { w.finishRequest(w.runtime.Now() > lateAt) })
}

// finishRequest doubles a window that is in use with each round trip, unless the replies are late.
func (w *requestWindow) finishRequest(isLate bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.admittedCount--; isLate || len(w.waiting) == 0 {
		w.extraCount = max(w.extraCount-1, 0)
	} else {
		w.extraCount++
	}
	w.admitWaiting()
}

// admitWaiting fills the window. The caller holds mutex.
func (w *requestWindow) admitWaiting() {
	limit := max(int(w.leaseDuration/leasePerRequest), minRequestCount) + int(w.shortestRoundTrip/roundTripPerRequest) + w.extraCount
	for ; len(w.waiting) > 0 && w.admittedCount < limit; w.admittedCount++ {
		w.waiting[0].Notify()
		w.waiting = w.waiting[1:]
	}
}
