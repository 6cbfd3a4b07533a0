package capacity

import "container/heap"

// event is an action that runs at a time, unless its node has stopped or begun to run in the meantime.
type event struct {
	time   seconds
	node   *node
	epoch  int32
	action func()
}

// slotSeconds is the length of the slots of an eventQueue.
const slotSeconds = 30

// eventQueue has the events up to the end of the current slot in a heap, and later ones in a list for each slot.
// One heap of all events would not fit the processor's cache.
type eventQueue struct {
	current   eventHeap
	slotIndex int
	later     map[int][]event
}

func (q *eventQueue) isEmpty() bool { return len(q.current)+len(q.later) == 0 }

func (q *eventQueue) push(added event) {
	if index := int(added.time / slotSeconds); index > q.slotIndex {
		q.later[index] = append(q.later[index], added)
	} else {
		q.current = append(q.current, added)
		heap.Fix(&q.current, len(q.current)-1)
	}
}

// pop removes the earliest event of q, which is not empty.
func (q *eventQueue) pop() event {
	for len(q.current) == 0 {
		q.slotIndex++
		q.current = append(q.current, q.later[q.slotIndex]...)
		delete(q.later, q.slotIndex)
		heap.Init(&q.current)
	}
	first := q.current[0]
	heap.Pop(&q.current)
	return first
}

// eventHeap implements heap.Interface. Pop returns nil, which saves an allocation.
type eventHeap []event

func (h eventHeap) Len() int           { return len(h) }
func (h eventHeap) Less(i, j int) bool { return h[i].time < h[j].time }
func (h eventHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(item any)     { *h = append(*h, item.(event)) }
func (h *eventHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
