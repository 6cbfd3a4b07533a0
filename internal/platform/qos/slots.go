package qos

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Work is an operation that holds slots of its class while it runs.
type Work struct {
	Class WorkClass
	// Rank orders the waiting work of a class: the lowest first, and equal ranks in order of arrival.
	Rank int
}

// Admit blocks until work may start. The caller must hold no lock, and should start its timeouts afterwards. Only the first call of release counts.
func (s *Scheduler) Admit(work Work) (release func()) {
	queue, added := &s.queues[work.Class], &admission{Work: work, granted: s.runtime.NewSignal()}
	queue.add(added)
	added.granted.Wait(sched.Forever)
	return func() { queue.release(added) }
}

// admission is one Work in a slotQueue.
type admission struct {
	Work
	granted sched.Signal
}

// slotQueue has the running and the waiting work of one class.
type slotQueue struct {
	scheduler *Scheduler
	policy    *classPolicy

	mutex sync.Mutex // protects the fields below
	// admitted is in the order of admission, and waiting in the order of Work.Rank.
	admitted, waiting []*admission
}

func (q *slotQueue) add(added *admission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(q.waiting, added.Rank+1, func(other *admission, rank int) int { return other.Rank - rank })
	if q.waiting = slices.Insert(q.waiting, index, added); index == 0 {
		q.admitWaiting()
	}
}

func (q *slotQueue) release(finished *admission) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.admitted, finished); index >= 0 {
		q.admitted = slices.Delete(q.admitted, index, index+1)
	}
	q.admitWaiting()
}

// admitWaiting fills the free slots. The caller holds mutex.
func (q *slotQueue) admitWaiting() {
	for len(q.waiting) > 0 && len(q.admitted) < q.policy.slotCount {
		next := q.waiting[0]
		q.waiting, q.admitted = q.waiting[1:], append(q.admitted, next)
		next.granted.Notify()
	}
}
