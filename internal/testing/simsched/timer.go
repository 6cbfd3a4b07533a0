package simsched

import "time"

// Timer is a pending callback.
type Timer struct {
	scheduler *Scheduler
	callback  func()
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
	s := t.scheduler
	s.timerCount++
	t.sequence, s.timers = s.timerCount, append(s.timers, timerEntry{})
	s.timers.siftUp(len(s.timers)-1, timerEntry{s.computeDeadline(delay), t})
}

// Stop cancels the timer unless it has fired.
func (t *Timer) Stop() {
	if t.heapIndex < 0 {
		return
	}
	timers := t.scheduler.timers
	last := len(timers) - 1
	moved := timers[last]
	timers[last], timers = timerEntry{}, timers[:last]
	if moved.timer != t {
		timers.siftUp(timers.siftDown(t.heapIndex, moved), moved)
	}
	t.scheduler.timers, t.heapIndex = timers, -1
}

// timerEntry has the deadline inline, so that a comparison rarely loads the timer.
type timerEntry struct {
	deadline time.Duration
	timer    *Timer
}

func (e timerEntry) precedes(other timerEntry) bool {
	return e.deadline < other.deadline || e.deadline == other.deadline && e.timer.sequence < other.timer.sequence
}

// heapArity makes the children of an entry as large as a cache line.
const heapArity = 4

// timerHeap is a min-heap, ordered by deadline and then by start.
type timerHeap []timerEntry

func (h timerHeap) setEntry(index int, entry timerEntry) {
	h[index], entry.timer.heapIndex = entry, index
}

// siftUp stores entry at the vacant index or above it.
func (h timerHeap) siftUp(index int, entry timerEntry) {
	for ; index > 0 && entry.precedes(h[(index-1)/heapArity]); index = (index - 1) / heapArity {
		h.setEntry(index, h[(index-1)/heapArity])
	}
	h.setEntry(index, entry)
}

// siftDown moves the vacant index down until no child precedes entry, and returns it.
func (h timerHeap) siftDown(index int, entry timerEntry) int {
	for {
		firstIndex, first := index, entry
		for child := heapArity*index + 1; child < min(heapArity*(index+1)+1, len(h)); child++ {
			if h[child].precedes(first) {
				firstIndex, first = child, h[child]
			}
		}
		if firstIndex == index {
			return index
		}
		h.setEntry(index, first)
		index = firstIndex
	}
}
