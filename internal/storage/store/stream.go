package store

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	// streamBufferCount lets a large batch fill one buffer while it visits another.
	streamBufferCount = 2
	// directQueueDepth is the number of direct reads of large batches in progress. With a second one the disk's queue never runs
	// empty, so the head stays on its track. See journal/decisions/direct-reads.md.
	directQueueDepth = 2
	// A direct read has to reach the disk before the next one, which could otherwise overtake it and cost two seeks.
	// It gets 1/submissionDivisor of the time that the latest one took, within these bounds.
	minSubmissionDelay, maxSubmissionDelay = time.Millisecond, 15 * time.Millisecond
	submissionDivisor                      = 3
	// A disk on which a slot takes minSeekingWait to come free gives way to uploads, for up to maxWritePause at a time.
	minSeekingWait = 5 * time.Millisecond
	maxWritePause  = 100 * time.Millisecond
)

// streamAll is visitAll with buffers of StreamBufferSize, which another task fills ahead.
func (r *batchReader) streamAll(visit func(indexes []int, contents [][]byte) bool) {
	if r.level < segment.CheckDevice {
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
	var lastBlock []byte
	for shouldContinue := true; ; {
		current, _ := started.Pop(sched.Forever)
		if len(current.spans) == 0 {
			return
		}
		if current.direct != nil {
			lastBlock = current.direct.finish(current.spans, lastBlock)
		}
		shouldContinue = shouldContinue && r.visitChunk(current, visit)
		current.release()
		requests.Push(shouldContinue)
	}
}

// startChunk returns the next chunk once its last read has begun. No other large batch starts a read meanwhile.
func (r *batchReader) startChunk() chunk {
	r.streamMutex.Lock()
	defer r.streamMutex.Unlock()
	next := r.planChunk(segment.StreamBufferSize)
	if r.level < segment.CheckDevice {
		r.readSpans(next.spans)
		return next
	}
	next.direct = planDirectReads(next.spans, r.lastSpan)
	next.direct.tasks, r.lastSpan = sched.NewTaskGroup(r.runtime, len(next.direct.reads)), next.spans[len(next.spans)-1]
	for remaining := next.direct.reads; len(remaining) > 0; {
		reads, finished := takeLeadingSpans(remaining, prefetchSpanBytes/2), r.runtime.NewSignal()
		remaining = remaining[len(reads):]
		r.acquireDirectSlot()
		next.direct.tasks.Go(func() {
			startedAt := r.runtime.Now()
			r.readSpans(reads)
			r.directReadTime.Store(int64(r.runtime.Now().Sub(startedAt)))
			r.directSlots.Release()
			finished.Notify()
		})
		finished.Wait(min(max(time.Duration(r.directReadTime.Load())/submissionDivisor, minSubmissionDelay), maxSubmissionDelay))
	}
	return next
}

// acquireDirectSlot also lets the running uploads finish on a slow disk, in at most half of the time. An fsync is several requests
// in a row, each of which would otherwise wait for the stream. Fetched records do wait, and so share their fsyncs: those of a return
// would take the whole half. The caller holds streamMutex.
func (s *Store) acquireDirectSlot() {
	startedAt := s.runtime.Now()
	s.directSlots.Acquire()
	if now := s.runtime.Now(); now.Sub(startedAt) >= minSeekingWait && s.uploads.waitUntilIdle(s.runtime, min(now.Sub(s.streamResumedAt), maxWritePause)) {
		s.streamResumedAt = s.runtime.Now()
	}
}

// takeLeadingSpans returns the shortest prefix of spans that has minBytes, or all.
func takeLeadingSpans(spans []span, minBytes int64) []span {
	count := 0
	for ; count < len(spans) && minBytes > 0; count++ {
		minBytes -= spans[count].GetLength()
	}
	return spans[:count]
}

// directReads fills the spans of a chunk. No two reads of a batch share a block, for which the head would have to return.
type directReads struct {
	// reads are parts of the spans that start at a block. spanIndexes is parallel to reads.
	reads       []span
	spanIndexes []int
	// sharesFirstBlock reports that no read covers the first block, because it is the last one of the previous chunk.
	sharesFirstBlock bool
	tasks            *sched.TaskGroup
}

// planDirectReads divides spans, which follow previous, into reads of at most prefetchSpanBytes.
func planDirectReads(spans []span, previous span) *directReads {
	isSameFile := len(previous.items) > 0 && previous.items[0].Owner == spans[0].items[0].Owner
	plan := &directReads{sharesFirstBlock: isSameFile && previous.GetEnclosingBlocks().End == spans[0].GetEnclosingBlocks().Start+vfs.BlockSize}
	for index, whole := range spans {
		unread, buffer := segment.Extent{Start: whole.GetEnclosingBlocks().Start, End: whole.End}, whole.content
		if index == 0 && plan.sharesFirstBlock {
			unread.Start, buffer = unread.Start+vfs.BlockSize, buffer[vfs.BlockSize:]
		}
		for unread.GetLength() > 0 {
			length := min(unread.GetLength(), prefetchSpanBytes)
			read := span{Extent: segment.Extent{Start: unread.Start, End: unread.Start + uint32(length)}, items: whole.items, content: buffer}
			plan.reads, plan.spanIndexes = append(plan.reads, read), append(plan.spanIndexes, index)
			unread.Start, buffer = read.End, buffer[length:]
		}
	}
	return plan
}

// finish waits for the reads, and sets the content and isRead of spans. previousBlock is its result for the previous chunk:
// a copy of the last block, which is empty if that is unreadable.
func (d *directReads) finish(spans []span, previousBlock []byte) (lastBlock []byte) {
	d.tasks.Wait()
	for index := range spans {
		spans[index].isRead = true
	}
	if d.sharesFirstBlock {
		spans[0].isRead = copy(spans[0].content, previousBlock) == vfs.BlockSize
	}
	for position, index := range d.spanIndexes {
		spans[index].isRead = spans[index].isRead && d.reads[position].isRead
	}
	if last := spans[len(spans)-1]; last.isRead {
		lastBlock = append(previousBlock[:0], last.content[len(last.content)-vfs.BlockSize:]...)
	}
	for index, whole := range spans {
		spans[index].content = whole.content[whole.Start%vfs.BlockSize:][:whole.GetLength()]
	}
	return lastBlock
}
