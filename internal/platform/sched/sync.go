package sched

import (
	"slices"
	"sync"
	"time"
)

// Queue is an unbounded FIFO queue with any number of producers and one consumer.
type Queue[T any] struct {
	runtime Runtime
	signal  Signal
	mutex   sync.Mutex // protects items and poppedCount
	// The first poppedCount of items are zero.
	items       []T
	poppedCount int
}

// NewQueue returns an empty queue.
func NewQueue[T any](runtime Runtime) *Queue[T] {
	return &Queue[T]{runtime: runtime, signal: runtime.NewSignal()}
}

// Push appends item. It never blocks.
func (q *Queue[T]) Push(item T) {
	q.mutex.Lock()
	q.items = append(q.items, item)
	q.mutex.Unlock()
	q.signal.Notify()
}

// Pop removes the oldest item, waiting up to timeout for one. It returns false on timeout.
func (q *Queue[T]) Pop(timeout time.Duration) (T, bool) {
	var zero T
	for {
		q.signal.Wait(0) // A notification for an item that was already popped must not restart the timeout.
		q.mutex.Lock()
		if len(q.items) > 0 {
			item := q.items[q.poppedCount]
			q.items[q.poppedCount] = zero
			if q.poppedCount++; 2*q.poppedCount >= len(q.items) {
				q.items, q.poppedCount = slices.Delete(q.items, 0, q.poppedCount), 0
			}
			q.mutex.Unlock()
			return item, true
		}
		q.mutex.Unlock()
		if !q.signal.Wait(timeout) {
			return zero, false
		}
	}
}

// Semaphore is a FIFO counting semaphore that may be held across blocking calls.
type Semaphore struct {
	runtime   Runtime
	mutex     sync.Mutex // protects available and waiters
	available int
	waiters   []Signal
}

// NewSemaphore returns a semaphore with capacity permits.
func NewSemaphore(runtime Runtime, capacity int) *Semaphore {
	return &Semaphore{runtime: runtime, available: capacity}
}

// Acquire blocks until it has taken a permit.
func (s *Semaphore) Acquire() { s.TryAcquire(Forever) }

// TryAcquire returns true once it has taken a permit, or false after timeout.
func (s *Semaphore) TryAcquire(timeout time.Duration) bool {
	s.mutex.Lock()
	if s.available > 0 {
		s.available--
		s.mutex.Unlock()
		return true
	}
	signal := s.runtime.NewSignal()
	s.waiters = append(s.waiters, signal)
	s.mutex.Unlock()
	if signal.Wait(timeout) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.waiters, signal)
	if index >= 0 { // Otherwise a Release has raced with the timeout.
		s.waiters = slices.Delete(s.waiters, index, index+1)
	}
	return index < 0
}

// Release returns a permit.
func (s *Semaphore) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waiters) == 0 {
		s.available++
		return
	}
	s.waiters[0].Notify()
	s.waiters = s.waiters[1:]
}

// Mutex is a lock that may be held across blocking calls.
type Mutex struct{ semaphore *Semaphore }

// NewMutex returns an unlocked mutex.
func NewMutex(runtime Runtime) Mutex { return Mutex{NewSemaphore(runtime, 1)} }

// Lock blocks until the caller holds the mutex.
func (m Mutex) Lock() { m.semaphore.Acquire() }

// TryLock is Lock, except that it returns false after timeout.
func (m Mutex) TryLock(timeout time.Duration) bool { return m.semaphore.TryAcquire(timeout) }

// Unlock releases the mutex.
func (m Mutex) Unlock() { m.semaphore.Release() }

// TaskGroup runs a bounded number of tasks at a time. Only its owner calls its methods.
type TaskGroup struct {
	runtime Runtime
	permits *Semaphore
	limit   int
}

// NewTaskGroup returns a group that runs at most limit tasks at a time.
func NewTaskGroup(runtime Runtime, limit int) *TaskGroup {
	return &TaskGroup{runtime: runtime, permits: NewSemaphore(runtime, limit), limit: limit}
}

// Go starts task, after blocking while limit tasks are running.
func (g *TaskGroup) Go(task func()) {
	g.permits.Acquire()
	g.runtime.Go(func() {
		task()
		g.permits.Release()
	})
}

// Wait blocks until every started task has returned.
func (g *TaskGroup) Wait() {
	for range g.limit {
		g.permits.Acquire()
	}
	for range g.limit {
		g.permits.Release()
	}
}
