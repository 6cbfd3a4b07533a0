package simsched

import (
	"container/heap"
	"time"
)

// Timer is a pending callback.
type Timer struct {
	scheduler *Scheduler
	callback  func()
	deadline  time.Duration
	sequence  uint64
	heapIndex int // -1 unless the timer is pending
}

// After calls callback after delay, outside any process. callback must not block.
func (s *Scheduler) After(delay time.Duration, callback func()) *Timer {
	timer := &Timer{scheduler: s, callback: callback}
	timer.start(delay)
	return timer
}

func (t *Timer) start(delay time.Duration) {
	t.scheduler.timerCount++
	t.deadline, t.sequence = t.scheduler.computeDeadline(delay), t.scheduler.timerCount
	heap.Push(&t.scheduler.timers, t)
}

// Stop cancels the timer unless it has fired.
func (t *Timer) Stop() {
	if t.heapIndex >= 0 {
		heap.Remove(&t.scheduler.timers, t.heapIndex)
	}
}

// timerHeap implements heap.Interface, ordered by deadline and then by start.
type timerHeap []*Timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(a, b int) bool {
	return h[a].deadline < h[b].deadline || h[a].deadline == h[b].deadline && h[a].sequence < h[b].sequence
}

func (h timerHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapIndex, h[b].heapIndex = a, b
}

func (h *timerHeap) Push(value any) {
	timer := value.(*Timer)
	timer.heapIndex = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	timer := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	timer.heapIndex = -1
	return timer
}
