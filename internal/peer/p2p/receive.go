package p2p

import (
	"fmt"
	"io"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// progressStepSize is the payload of one TLS record.
const progressStepSize = 16 << 10

// assembly is a message whose chunks are arriving.
type assembly struct {
	header frameHeader
	// buffer is nil for a message that is being discarded.
	buffer         []byte
	isPooled       bool
	remainingBytes int
	startedAt      instant
	// deadline is when the caller of a request has stopped waiting.
	deadline instant
}

func (a *assembly) isAdmittedRequest() bool {
	return a.buffer != nil && a.header.frameType == frameRequest
}

// receiver is the state of the goroutine that reads a connection.
type receiver struct {
	*connection
	encodedHeader [frameHeaderSize]byte
	// assemblies holds the incomplete message of each lane.
	assemblies [messageLaneCount]*assembly
	// progressReportedAt is when the last frameProgress was queued.
	progressReportedAt instant
	delays             delayEstimator
}

// runReader processes frames until the connection fails.
func (c *connection) runReader() {
	r := receiver{connection: c}
	var err error
	for err == nil {
		err = r.readFrame()
	}
	c.closeWithCause(err)
	for index := range r.assemblies {
		r.abortAssembly(lane(index))
	}
}

func (r *receiver) readFrame() error {
	if _, err := io.ReadFull(r.secured, r.encodedHeader[:]); err != nil {
		return err
	}
	header, err := parseFrameHeader(&r.encodedHeader)
	if err != nil {
		return err
	}
	now := readClock()
	r.lastReceivedAt.Store(int64(now))
	switch header.frameType {
	case frameRequest, frameReply:
		return r.startMessage(header, now)
	case frameContinuation:
		return r.continueMessage(header)
	case frameAbort:
		r.abortAssembly(header.lane)
	case frameRefusal:
		r.receiveRefusal(header)
	case framePing:
		r.sendSignal(frameHeader{frameType: framePong})
	case frameProgress:
		r.remote.progressAt.Store(int64(now))
	case frameCheckpoint:
		r.receiveCheckpoint(header, now)
	case frameAcknowledgement:
		r.receiveAcknowledgement(header, now)
	case frameHandlerRunning, frameHandlerReturned:
		r.receiveHandlerReport(header)
	case frameDialRequest:
		r.receiveDialRequest()
	case frameAddressRequest:
		r.receiveAddressRequest()
	case frameAddressReply:
		r.receiveAddressReply(header)
	case frameNoOtherRelay:
		r.remote.hasNoOtherRelay.Store(true)
	case frameGoAway:
		r.receiveGoAway()
	case frameTunnel:
		return r.receiveTunnelFrame(int(header.payloadSize))
	}
	return nil
}

func (r *receiver) startMessage(header frameHeader, now instant) error {
	if r.assemblies[header.lane] != nil {
		return fmt.Errorf("%w: message starts in lane %d, which has an incomplete message", errMalformedFrame, header.lane)
	}
	message := assembly{header: header, remainingBytes: header.getMessageSize(), startedAt: now}
	message.deadline = now - r.delays.estimateDelay(header.sentAtMillis, now) + time.Duration(header.timeoutMillis)*time.Millisecond
	if isDropped, _ := r.transport.applyFilter(r.remote.key); !isDropped && r.admitMessage(header, now) {
		message.isPooled = header.bodySize > maxChunkSize && (header.frameType == frameReply || message.remainingBytes <= maxMediumSize)
		if message.isPooled {
			message.buffer = pool.Get(message.remainingBytes)
		} else {
			message.buffer = make([]byte, message.remainingBytes)
		}
	}
	if int(header.payloadSize) < message.remainingBytes {
		incomplete := message
		r.setAssembly(header.lane, &incomplete)
		return r.readChunk(&incomplete, int(header.payloadSize))
	}
	if err := r.readChunk(&message, int(header.payloadSize)); err != nil {
		r.discardMessage(&message)
		return err
	}
	r.deliverMessage(&message)
	return nil
}

func (r *receiver) continueMessage(header frameHeader) error {
	message := r.assemblies[header.lane]
	if message == nil || int(header.payloadSize) > message.remainingBytes {
		return fmt.Errorf("%w: continuation of %d bytes exceeds the message in lane %d", errMalformedFrame, header.payloadSize, header.lane)
	}
	err := r.readChunk(message, int(header.payloadSize))
	if err == nil && message.remainingBytes == 0 {
		r.setAssembly(header.lane, nil)
		r.deliverMessage(message)
	}
	return err
}

func (r *receiver) readChunk(message *assembly, size int) (err error) {
	for size > 0 && err == nil {
		stepSize := min(size, progressStepSize)
		if message.buffer == nil {
			_, err = io.CopyN(io.Discard, r.secured, int64(stepSize))
		} else {
			_, err = io.ReadFull(r.secured, message.buffer[len(message.buffer)-message.remainingBytes:][:stepSize])
		}
		size, message.remainingBytes = size-stepSize, message.remainingBytes-stepSize
		if err == nil && message.header.getMessageSize() > progressStepSize {
			r.noteProgress(message)
		}
	}
	return err
}

// noteProgress tells both ends that a large message is advancing, so that neither takes a late reply to a ping for a stall.
func (r *receiver) noteProgress(message *assembly) {
	now := readClock()
	if r.remote.progressAt.Store(int64(now)); now-max(message.startedAt, r.progressReportedAt) > transport.ProgressInterval {
		r.progressReportedAt = now
		r.sendSignal(frameHeader{frameType: frameProgress})
	}
}

func (r *receiver) setAssembly(l lane, message *assembly) {
	r.assemblies[l] = message
	var oldest instant
	for _, message := range r.assemblies {
		if message != nil && message.isAdmittedRequest() && (oldest == 0 || message.startedAt < oldest) {
			oldest = message.startedAt
		}
	}
	r.incompleteSince.Store(int64(oldest))
}

func (r *receiver) abortAssembly(l lane) {
	if message := r.assemblies[l]; message != nil {
		r.setAssembly(l, nil)
		r.discardMessage(message)
	}
}

func (r *receiver) discardMessage(message *assembly) {
	if message.isAdmittedRequest() {
		r.remote.mutex.Lock()
		r.releaseRequestLocked(message.header)
		r.remote.mutex.Unlock()
	}
}

// admitMessage reports whether to buffer the message that header starts. It refuses a request that exceeds a limit.
func (r *receiver) admitMessage(header frameHeader, now instant) bool {
	if header.frameType == frameRequest {
		r.transport.checkMembership(r.remote)
	}
	r.remote.mutex.Lock()
	defer r.remote.mutex.Unlock()
	r.lastUsedAt = now
	r.transport.noteTraffic(header.lane.getClass())
	if header.lane.getClass() == transport.ClassRepair {
		r.repairedAt = now
	}
	if header.frameType == frameReply {
		return r.findCallLocked(header.callID) != nil
	}
	switch {
	case r.transport.handler.Load() == nil:
		r.refuseLocked(header.callID, refusalNotServing)
	case !r.reserveLocked(header.lane.getClass(), 1, header.getMessageSize()):
		r.refuseLocked(header.callID, refusalOverloaded)
	default:
		return true
	}
	return false
}

// reserveLocked charges a request (requestCount 1) or a reply (requestCount 0) to the peer's and to the total budget.
func (c *connection) reserveLocked(class transport.Class, requestCount, size int) bool {
	usage := &c.remote.inbound[class]
	if !usage.hasRoom(size) {
		return false
	}
	if !c.transport.reserveOutsiderLocked(c.remote, class, size) {
		c.transport.startOutsiderReclaim()
		return false
	}
	if !c.transport.budget.reserve(class, requestCount, size) {
		c.transport.releaseOutsiderLocked(c.remote, size)
		c.transport.startReclaim()
		return false
	}
	usage.add(size)
	c.requestCount++
	return true
}

// releaseLocked undoes reserveLocked.
func (c *connection) releaseLocked(class transport.Class, requestCount, size int) {
	c.remote.inbound[class].remove(size)
	c.transport.releaseOutsiderLocked(c.remote, size)
	c.transport.budget.release(class, requestCount, size)
	c.requestCount--
}

func (c *connection) releaseRequestLocked(header frameHeader) {
	c.releaseLocked(header.lane.getClass(), 1, header.getMessageSize())
}

func (c *connection) refuseLocked(callID uint32, reason uint8) {
	if _, isDropped := c.transport.applyFilter(c.remote.key); !isDropped {
		c.queueSignalLocked(frameHeader{frameType: frameRefusal, kind: reason, callID: callID})
	}
}

func (r *receiver) receiveRefusal(header frameHeader) {
	if isDropped, _ := r.transport.applyFilter(r.remote.key); isDropped {
		return
	}
	err := fmt.Errorf("%w: refused by peer %s", transport.ErrOverloaded, r.remote.key)
	switch header.kind {
	case refusalNotServing:
		err = fmt.Errorf("%w: peer %s is still starting", transport.ErrUnreachable, r.remote.key)
	case refusalExpired:
		err = fmt.Errorf("%w: peer %s", transport.ErrTimeout, r.remote.key)
		r.remote.mutex.Lock()
		// If the call has not expired, this machine was suspended and its clock stopped. A new connection has a new estimate of delays.
		if call := r.findCallLocked(header.callID); call != nil && call.deadline > readClock() {
			r.retireLocked()
		}
		r.remote.mutex.Unlock()
	}
	r.completeCall(header.callID, transport.Message{}, err)
}

func (r *receiver) deliverMessage(assembled *assembly) {
	if assembled.buffer == nil {
		return
	}
	header := assembled.header
	message := transport.Message{Kind: header.kind}
	if header.headerSize > 0 {
		message.Header = assembled.buffer[:header.headerSize:header.headerSize]
	}
	if header.bodySize > 0 {
		message.Body = assembled.buffer[header.headerSize:]
	}
	if assembled.isPooled {
		buffer := assembled.buffer
		message.Release = func() { pool.Put(buffer) }
	}
	if header.frameType == frameReply {
		r.completeCall(header.callID, message, nil)
		return
	}
	c, deadline := r.connection, assembled.deadline
	sched.System{}.Go(func() { c.handleRequest(header, message, deadline) })
}

// handleRequest runs the handler, unless nobody waits for the reply. Otherwise an overload would sustain itself.
func (c *connection) handleRequest(header frameHeader, request transport.Message, deadline instant) {
	if readClock() > deadline {
		c.remote.mutex.Lock()
		defer c.remote.mutex.Unlock()
		c.releaseRequestLocked(header)
		c.refuseLocked(header.callID, refusalExpired)
		return
	}
	request.Timeout = max(deadline-readClock(), 1)
	reply := c.runHandler(header, request)
	if isWriter, isBusy := c.queueReply(header, reply, deadline); isWriter {
		c.runWriter(isBusy)
	}
}

// queueReply ends the request that header started. Its reply is dropped if it is still queued at deadline.
// If isWriter, the caller must run the connection's writer, which saves a goroutine and the wake-up of a thread.
func (c *connection) queueReply(header frameHeader, reply transport.Message, deadline instant) (isWriter, isBusy bool) {
	_, isDropped := c.transport.applyFilter(c.remote.key)
	if err := checkMessageSize(reply); err != nil {
		c.transport.logger.Error("reply dropped", "request_kind", header.kind, "error", err)
		isDropped = true
	}
	class, now, size := header.lane.getClass(), readClock(), getMessageSize(reply)
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	c.releaseRequestLocked(header)
	isWriter = c.claimWriterLocked()
	switch {
	case isDropped || c.closeCause != nil:
	case !c.reserveLocked(class, 0, size):
		c.refuseLocked(header.callID, refusalOverloaded)
	default:
		c.replyCount++
		c.queueLocked(&outgoing{frameType: frameReply, lane: selectLane(class, size), callID: header.callID, deadline: deadline, message: reply}, now)
	}
	return isWriter, c.isBusyLocked()
}
