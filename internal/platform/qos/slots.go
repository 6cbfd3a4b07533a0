package qos

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// A class has its scarceSlotCount from a scheduling delay of saturatedDelay on, and more in inverse proportion to a shorter one.
	// Further work would finish no sooner, and only lengthen the run queue in which heartbeats, handshakes and reads wait.
	saturatedDelay = 250 * time.Millisecond
	// slotDelayFactor times the scheduling delay extends maxSlotDuration. A handshake and a request wait for a processor about that often.
	slotDelayFactor = 16
)

// Work is an operation that holds slots of its class while it runs.
type Work struct {
	Class WorkClass
	// Rank orders the waiting work of a class: the lowest first, and equal ranks in order of arrival.
	Rank int
	// CountSlots, unless nil, returns the slots that the work takes instead of one. It is called at the admission, and must not block.
	CountSlots func() int
	// IdleRoundTrip is how long a request of an adaptive class takes without any queue, or zero.
	IdleRoundTrip time.Duration
	// IsUnsent, unless nil, reports that the request of an adaptive class was canceled, so that its release measures no reply.
	// It is called at the release, and must not block.
	IsUnsent func() bool
}

// Admit blocks until work may start. The caller must hold no lock, and should start its timeouts afterwards. Only the first call of release counts.
func (s *Scheduler) Admit(work Work) (release func()) {
	queue, added := &s.queues[work.Class], &admission{Work: work, granted: s.runtime.NewSignal()}
	queue.add(added)
	added.granted.Wait(sched.Forever)
	return func() {
		if hasWaiters := queue.release(added); hasWaiters && queue.policy.scarceSlotCount > 0 { // The waiters take no steps, which would cause samples.
			s.processor.requestSamples()
		}
	}
}

// admission is one Work in a slotQueue.
type admission struct {
	Work
	granted    sched.Signal
	admittedAt sched.Instant
	slotCount  int
}

// slotQueue has the running and the waiting work of one class.
type slotQueue struct {
	scheduler *Scheduler
	policy    *classPolicy

	mutex sync.Mutex // protects the fields below
	// admitted is in the order of admission, and waiting in the order of Work.Rank.
	admitted, waiting []*admission
	isExpiring        bool
	// usedCount is the slots of admitted.
	usedCount int
	adaptive  adaptiveLimit
}

func (q *slotQueue) add(added *admission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.adaptive.addRoundTrip(added.IdleRoundTrip)
	index, _ := slices.BinarySearchFunc(q.waiting, added.Rank+1, func(other *admission, rank int) int { return other.Rank - rank })
	if q.waiting = slices.Insert(q.waiting, index, added); index == 0 || !q.policy.isBatched {
		q.admitWaiting()
	}
	if len(q.waiting) > 0 && q.policy.maxSlotDuration > 0 && !q.isExpiring {
		q.isExpiring = true
		q.scheduler.runtime.Go(q.expireAdmissions)
	}
}

func (q *slotQueue) release(finished *admission) (hasWaiters bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.admitted, finished); index >= 0 {
		q.admitted, q.usedCount = slices.Delete(q.admitted, index, index+1), q.usedCount-finished.slotCount
		if q.policy.isAdaptive && (finished.IsUnsent == nil || !finished.IsUnsent()) {
			queueDelay := q.scheduler.runtime.Now().Sub(finished.admittedAt) - finished.IdleRoundTrip
			q.adaptive.addReply(queueDelay, len(q.waiting))
			q.adaptive.adjustCeiling(q.scheduler.runtime.Now(), queueDelay, q.scheduler.IsProcessorScarce(), q.usedCount, q.policy.scarceSlotCount)
		}
	}
	if len(q.admitted)+len(q.waiting) == 0 { // The next burst starts with the smallest limit.
		q.adaptive.extraCount = 0
	}
	q.admitAfterRelease()
	return len(q.waiting) > 0
}

// getLimit requires mutex.
func (q *slotQueue) getLimit() int {
	limit := q.policy.slotCount
	switch {
	case q.policy.isAdaptive:
		limit = q.adaptive.countSlots(limit)
	case q.policy.overloadSlotCount > 0 && q.scheduler.IsOverloaded():
		limit = q.policy.overloadSlotCount
	}
	if delay := q.scheduler.GetSchedulingDelay(); delay > 0 && q.policy.scarceSlotCount > 0 {
		return min(limit, max(int(time.Duration(q.policy.scarceSlotCount)*saturatedDelay/delay), q.policy.scarceSlotCount))
	}
	return limit
}

// admitWaiting fills the free slots. The caller holds mutex.
func (q *slotQueue) admitWaiting() {
	for len(q.waiting) > 0 && q.usedCount < q.getLimit() {
		next := q.waiting[0]
		q.waiting, q.admitted, next.admittedAt = q.waiting[1:], append(q.admitted, next), q.scheduler.runtime.Now()
		if next.slotCount = 1; next.CountSlots != nil {
			next.slotCount = next.CountSlots()
		}
		q.usedCount += next.slotCount
		next.granted.Notify()
	}
}

// admitAfterRelease requires mutex.
func (q *slotQueue) admitAfterRelease() {
	if !q.policy.isBatched || q.usedCount <= q.getLimit()/2 {
		q.admitWaiting()
	}
}

// expireAdmissions applies maxSlotDuration for as long as any work waits.
func (q *slotQueue) expireAdmissions() {
	for delay := q.dropExpired(); delay > 0; delay = q.dropExpired() {
		sched.Sleep(q.scheduler.runtime, delay)
	}
}

// dropExpired returns the time until the next admission expires, or zero if no work waits.
func (q *slotQueue) dropExpired() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, maxDuration := q.scheduler.runtime.Now(), q.policy.maxSlotDuration+slotDelayFactor*q.scheduler.GetSchedulingDelay()
	for len(q.admitted) > 0 && now.Sub(q.admitted[0].admittedAt) >= maxDuration {
		q.admitted, q.usedCount = q.admitted[1:], q.usedCount-q.admitted[0].slotCount
	}
	q.admitAfterRelease()
	if q.isExpiring = len(q.waiting) > 0; !q.isExpiring {
		return 0
	}
	return min(q.admitted[0].admittedAt.Add(maxDuration).Sub(now), q.policy.maxSlotDuration) // The delay may fall meanwhile.
}
