package summary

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
	// queriesPerSlot queries cost about as much as the request that carries them.
	queriesPerSlot = 12
)

// requestWindow bounds the members that have an unanswered request for summaries, so that the queues which those requests cause stay far shorter than a lease.
// It needs no measured congestion, which would come too late: all nodes react to a change of the view at once.
// The longer queries wait here, the more of them share a request.
type requestWindow struct {
	runtime       sched.Runtime
	leaseDuration time.Duration

	mutex sync.Mutex // protects the fields below
	// extraCount is the size of the window beyond the smallest.
	extraCount, admittedCount int
	// shortestRoundTrip is the least idle round trip so far. That of one member rises during a long congestion.
	shortestRoundTrip time.Duration
	waiting           []*waitingRequest
}

type waitingRequest struct {
	granted      sched.Signal
	countQueries func() int
	// slotCount is set at the admission.
	slotCount int
}

// admitRequest blocks until a request may be sent to a member with idleRoundTrip. Only the first call of release counts.
// countQueries returns the present size of the request, which grows while it waits.
func (w *requestWindow) admitRequest(idleRoundTrip time.Duration, countQueries func() int) (release func()) {
	request := &waitingRequest{granted: w.runtime.NewSignal(), countQueries: countQueries}
	w.mutex.Lock()
	if idleRoundTrip > 0 {
		w.shortestRoundTrip = min(cmp.Or(w.shortestRoundTrip, idleRoundTrip), idleRoundTrip)
	}
	w.waiting = append(w.waiting, request)
	w.admitWaiting()
	w.mutex.Unlock()
	request.granted.Wait(sched.Forever)
	lateAt := w.runtime.Now().Add(idleRoundTrip + w.leaseDuration/lateReplyDivisor)
	return sync.OnceFunc(func() { w.finishRequest(request.slotCount, w.runtime.Now() > lateAt) })
}

// finishRequest doubles a window that is in use with each round trip, unless the replies are late.
func (w *requestWindow) finishRequest(slotCount int, isLate bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.admittedCount -= slotCount
	switch {
	case w.admittedCount+len(w.waiting) == 0: // The next burst starts with the smallest window.
		w.extraCount = 0
	case isLate || len(w.waiting) == 0:
		w.extraCount = max(w.extraCount-1, 0)
	default:
		w.extraCount++
	}
	w.admitWaiting()
}

// admitWaiting fills the window. The caller holds mutex.
func (w *requestWindow) admitWaiting() {
	limit := max(int(w.leaseDuration/leasePerRequest), minRequestCount) + int(w.shortestRoundTrip/roundTripPerRequest) + w.extraCount
	for len(w.waiting) > 0 && w.admittedCount < limit {
		next := w.waiting[0]
		next.slotCount = 1 + next.countQueries()/queriesPerSlot
		w.waiting, w.admittedCount = w.waiting[1:], w.admittedCount+next.slotCount
		next.granted.Notify()
	}
}
