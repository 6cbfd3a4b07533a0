package store

import "github.com/fenwick-commons/fenwick/internal/platform/sched"

const (
	// streamBufferCount lets a large batch fill one buffer while it visits another.
	streamBufferCount = 2
	// directQueueDepth is the number of direct reads of large batches in progress. With a second one the disk's queue never runs
	// empty, so the head stays on its track. See journal/decisions/direct-reads.md.
	directQueueDepth = 2
)

// streamAll is visitAll with buffers of streamBufferSize, which another task fills ahead.
func (r *batchReader) streamAll(visit func(indexes []int, contents [][]byte) bool) {
	if r.level < checkDevice {
		r.ahead.unrequested = r.unread
	}
	requests, started := sched.NewQueue[bool](r.runtime), sched.NewQueue[chunk](r.runtime)
	r.runtime.Go(func() {
		for len(r.unread) > 0 {
			if shouldContinue, _ := requests.Pop(sched.Forever); !shouldContinue {
				break
			}
			started.Push(r.startChunk())
		}
		started.Push(chunk{})
	})
	for range streamBufferCount {
		requests.Push(true)
	}
	for shouldContinue := true; ; {
		current, _ := started.Pop(sched.Forever)
		if current.buffer == nil {
			return
		}
		current.reads.Wait()
		shouldContinue = shouldContinue && r.visitChunk(current, visit)
		current.release()
		requests.Push(shouldContinue)
	}
}

// startChunk returns the next chunk once its last read has begun. No other large batch starts a read meanwhile.
func (r *batchReader) startChunk() chunk {
	r.streamMutex.Lock()
	defer r.streamMutex.Unlock()
	next := r.planChunk(streamBufferSize)
	next.reads = sched.NewTaskGroup(r.runtime, len(next.spans))
	if r.level < checkDevice {
		r.readSpans(next.spans)
		return next
	}
	for remaining := next.spans; len(remaining) > 0; {
		spans := takeLeadingSpans(remaining, prefetchSpanBytes/2)
		remaining = remaining[len(spans):]
		r.directSlots.Acquire()
		isRunning := r.runtime.NewSignal()
		next.reads.Go(func() {
			defer r.directSlots.Release()
			isRunning.Notify()
			r.readSpans(spans)
		})
		isRunning.Wait(sched.Forever) // The scheduler would otherwise run the later read first.
	}
	return next
}

// takeLeadingSpans returns the shortest prefix of spans that has minBytes, or all.
func takeLeadingSpans(spans []span, minBytes int64) []span {
	count := 0
	for ; count < len(spans) && minBytes > 0; count++ {
		minBytes -= spans[count].getLength()
	}
	return spans[:count]
}
