package prune

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// maxHeldQueriesPerPeer allows for queries that their rounds have superseded.
	maxHeldQueriesPerPeer = 4 * maxAuditCount
	// A held query is evaluated at most evaluationsPerDelay times in its expected wait. Each evaluation scans the queue,
	// so one for each query at each change would be cubic in the number of jobs.
	evaluationsPerDelay = 64
)

// heldQuery is a query whose reply waits for a change of the queue.
type heldQuery struct {
	peer placement.Position
	// signal is notified when any job enters or leaves the queue.
	signal sched.Signal
}

// computeHoldTime returns how much longer the reply to query may be held, after elapsed, unless status changes.
func computeHoldTime(query *wire.QueryProver, status *wire.ProverStatus, elapsed time.Duration) time.Duration {
	reported, remaining := prover{status: status}, min(query.HoldTime, maxEstimate)-elapsed
	if query.AwaitedStart > 0 {
		if float64(reported.getDelay()) <= float64(query.AwaitedStart)*float64(remaining)/float64(query.HoldTime) {
			return 0
		}
		return min(remaining, max(reported.getDelay()/4, minMargin)) // A queue also gets shorter as its first job advances.
	}
	backlog := elapsed + status.Backlog
	if !status.HasChallenge || reported.getEstimate() >= remaining || backlog >= query.MaxBacklog || backlog < query.MinBacklog {
		return 0
	}
	return remaining
}

// holdQuery returns once the reply to query, which is about request, is due.
func (q *readQueue) holdQuery(request readRequest, query *wire.QueryProver) {
	held, startedAt := heldQuery{request.peer, q.runtime.NewSignal()}, q.runtime.Now()
	if !q.addHeldQuery(held) {
		return
	}
	defer q.removeHeldQuery(held)
	for {
		status := q.getStatus(request)
		timeout := computeHoldTime(query, &status, q.runtime.Now().Sub(startedAt))
		if timeout <= 0 {
			return
		}
		pause := min(status.Delay/evaluationsPerDelay, timeout)
		sched.Sleep(q.runtime, pause)
		held.signal.Wait(timeout - pause)
	}
}

// addHeldQuery returns false if the peer has too many.
func (q *readQueue) addHeldQuery(added heldQuery) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ofPeer := selectItems(q.heldQueries, func(index int) bool { return q.heldQueries[index].peer == added.peer })
	if len(ofPeer) >= maxHeldQueriesPerPeer {
		return false
	}
	q.heldQueries = append(q.heldQueries, added)
	return true
}

func (q *readQueue) removeHeldQuery(removed heldQuery) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.heldQueries = slices.DeleteFunc(q.heldQueries, func(other heldQuery) bool { return other == removed })
}

// notifyHeldQueries requires the mutex.
func (q *readQueue) notifyHeldQueries() {
	for _, held := range q.heldQueries {
		held.signal.Notify()
	}
}
