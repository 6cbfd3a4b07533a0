package p2p

import (
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// A batch is what one system call writes. Its size adapts so that writing takes about targetBatchTime,
	// which is how long an urgent message can wait for it.
	minBatchSize    = 16 << 10
	maxBatchSize    = 192 << 10
	targetBatchTime = 2 * time.Millisecond
	// maxCopiedSize is the largest slice that is copied next to its frame header. Larger ones are encrypted where they are.
	maxCopiedSize = 8 << 10
	// maxUncoalescedCount is the number of reads and writes in flight to and from a peer up to which a message is sent at once.
	maxUncoalescedCount = 2
	// maxSignalBytes bounds the queued frames without payload.
	maxSignalBytes = 1 << 20
)

var errPeerNotReading = errors.New("peer sends requests but does not read the replies")

// batch is a sequence of frames: copied, with the slices of references inserted at their offsets.
type batch struct {
	copied     []byte
	references []reference
	size       int
	// releases has the Release functions of the messages that end in this batch.
	releases []func()
}

type reference struct {
	offset int
	data   []byte
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) addHeader(header frameHeader) {
	b.copied = header.appendTo(b.copied)
	b.size += frameHeaderSize
}

func (b *batch) addBytes(data []byte) {
	if len(data) <= maxCopiedSize {
		b.copied = append(b.copied, data...)
	} else {
		b.references = append(b.references, reference{len(b.copied), data})
	}
	b.size += len(data)
}

// addChunk adds a frame with the next size bytes of item.
func (b *batch) addChunk(item *outgoing, size int, now instant) {
	header := frameHeader{frameType: frameContinuation, lane: item.lane, payloadSize: uint32(size)}
	first, second := item.message.Header, item.message.Body
	switch {
	case item.frameType == frameTunnel:
		header.frameType, header.lane = frameTunnel, 0
	case item.sentBytes == 0:
		header.frameType, header.kind, header.callID = item.frameType, item.message.Kind, item.callID
		header.headerSize, header.bodySize = uint32(len(first)), uint32(len(second))
		header.timeoutMillis = uint32(min((item.deadline-now).Milliseconds()+1, math.MaxUint32))
		header.sentAtMillis = uint32(now.Milliseconds())
		if item.frameType == frameRequest && item.message.OnSlowHandler != nil {
			header.flags = flagReportSlowHandler
		}
	}
	b.addHeader(header)
	start, end := item.sentBytes, item.sentBytes+size
	b.addBytes(first[min(start, len(first)):min(end, len(first))])
	b.addBytes(second[max(start-len(first), 0):max(end-len(first), 0)])
	if item.sentBytes = end; item.message.Release != nil && end == len(first)+len(second) {
		b.releases = append(b.releases, item.message.Release)
	}
}

func (b *batch) writeTo(writer io.Writer) error {
	offset := 0
	for _, reference := range b.references {
		if _, err := writer.Write(b.copied[offset:reference.offset]); err != nil {
			return err
		}
		if _, err := writer.Write(reference.data); err != nil {
			return err
		}
		offset = reference.offset
	}
	if offset == len(b.copied) {
		return nil
	}
	_, err := writer.Write(b.copied[offset:])
	return err
}

func (b *batch) recycle() {
	for _, release := range b.releases {
		release()
	}
	clear(b.references)
	*b = batch{copied: b.copied[:0], references: b.references[:0]}
	batchPool.Put(b)
}

// queueSignalLocked queues a frame without payload ahead of all messages.
func (c *connection) queueSignalLocked(header frameHeader) {
	if len(c.signals) > maxSignalBytes {
		go c.closeWithCause(errPeerNotReading)
		return
	}
	c.signals = header.appendTo(c.signals)
	c.startWriterLocked()
}

func (c *connection) queueLocked(item *outgoing, now instant) {
	c.queue.push(item)
	c.lastUsedAt = now
	c.startWriterLocked()
}

// isBusyLocked reports whether so many foreground requests are in flight that a writer is likely to find several messages.
func (c *connection) isBusyLocked() bool {
	count := 0
	for _, class := range [...]transport.Class{transport.ClassRead, transport.ClassWrite} {
		count += c.remote.outbound[class].count + c.remote.inbound[class].count
	}
	return count > maxUncoalescedCount
}

// startWriterLocked makes sure that a writer runs. An idle connection has none.
func (c *connection) startWriterLocked() {
	if c.claimWriterLocked() {
		isBusy := c.isBusyLocked()
		sched.System{}.Go(func() { c.runWriter(isBusy) })
	}
}

// claimWriterLocked reports whether the caller must call runWriter.
func (c *connection) claimWriterLocked() bool {
	if c.isWriting || c.closeCause != nil {
		return false
	}
	c.isWriting = true
	return true
}

// runWriter writes batches until nothing is ready to send. With shouldYield, it first lets other runnable goroutines add messages.
func (c *connection) runWriter(shouldYield bool) {
	if shouldYield {
		runtime.Gosched()
	}
	var writeTime time.Duration
	for now := readClock(); ; {
		c.remote.mutex.Lock()
		c.adaptBatchSizeLocked(writeTime)
		batch := batchPool.Get().(*batch)
		if c.fillBatchLocked(batch, now); batch.size == 0 {
			c.isWriting, c.writeStartedAt = false, 0
			isDrained := c.hasSentGoAway && c.hasReceivedGoAway
			c.remote.mutex.Unlock()
			batch.recycle()
			if isDrained {
				c.closeWithCause(errRetired)
			}
			return
		}
		c.writeStartedAt = now
		c.remote.mutex.Unlock()
		err := c.encryptBatch(batch)
		if err == nil {
			err = c.socket.flush()
		}
		if err != nil {
			c.closeWithCause(err)
			return
		}
		startedAt := now
		now = readClock()
		writeTime = now - startedAt
	}
}

func (c *connection) adaptBatchSizeLocked(writeTime time.Duration) {
	if writeTime > targetBatchTime {
		c.batchSize = max(c.batchSize/2, minBatchSize)
	} else if c.wasBatchFull {
		c.batchSize = min(c.batchSize+minBatchSize, maxBatchSize)
	}
}

// encryptBatch moves batch to the socket's buffer.
func (c *connection) encryptBatch(batch *batch) error {
	// TLS adds 22 bytes to each record, and starts a connection with records of about 1 KB.
	c.socket.reserve(batch.size + batch.size/32 + 128)
	defer batch.recycle()
	return batch.writeTo(c.secured)
}

// fillBatchLocked takes the next frames from the queue. If the upload limiter holds some back, it schedules another attempt.
func (c *connection) fillBatchLocked(batch *batch, now instant) {
	limiter := c.transport.limiter
	if len(c.signals) > 0 {
		size := min(len(c.signals), maxBatchSize/frameHeaderSize*frameHeaderSize)
		batch.addBytes(c.signals[:size])
		if c.signals = c.signals[size:]; len(c.signals) > 0 {
			return
		}
		c.signals = nil
	}
	var throttled, windowFull laneSet
	retryDelay := time.Duration(math.MaxInt64)
	for batch.size < c.batchSize {
		item := c.queue.peek(throttled | windowFull)
		if item == nil {
			break
		}
		if item.deadline <= now {
			if item.sentBytes > 0 {
				batch.addHeader(frameHeader{frameType: frameAbort, lane: item.lane})
			}
			c.dequeueLocked(item)
			continue
		}
		remainingBytes := getMessageSize(item.message) - item.sentBytes
		size := min(remainingBytes, maxChunkSize, max(c.batchSize, maxSmallSize))
		isWindowed := c.isWindowedLocked(item.lane, size, now)
		if isWindowed {
			var isAllowed bool
			if size, isAllowed = c.window.limitChunk(size, now); !isAllowed {
				windowFull |= 1 << item.lane
				continue
			}
		}
		if limiter != nil {
			size = min(size, limiter.chunkSize)
			if delay := limiter.acquire(now, item.lane, frameHeaderSize+size); delay > 0 {
				throttled |= 1 << item.lane
				retryDelay = min(retryDelay, delay)
				continue
			}
		}
		batch.addChunk(item, size, now)
		c.queue.charge(item.lane, frameHeaderSize+size)
		if isWindowed {
			c.window.charge(frameHeaderSize+size, now)
		}
		if size == remainingBytes {
			c.dequeueLocked(item)
		}
	}
	if coveredBytes := c.window.takeCheckpoint(); coveredBytes > 0 {
		batch.addHeader(frameHeader{frameType: frameCheckpoint, bodySize: uint32(coveredBytes), sentAtMillis: uint32(now.Milliseconds())})
	}
	c.wasBatchFull = batch.size >= c.batchSize
	if throttled != 0 {
		// The jitter gives each throttled connection the same chance to be first.
		c.retryTimer.Reset(retryDelay + rand.N(limiterBurst/2))
	}
}

// dequeueLocked removes item from the queue and releases what it held.
func (c *connection) dequeueLocked(item *outgoing) {
	c.queue.remove(item)
	switch size := getMessageSize(item.message); item.frameType {
	case frameReply:
		c.releaseLocked(item.lane.getClass(), 0, size)
		c.replyCount--
	case frameTunnel:
		c.tunnel.signalSent()
	}
	item.message.Header, item.message.Body = nil, nil
}
