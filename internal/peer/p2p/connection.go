package p2p

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// minProbeTimeout is the shortest time that a connection gets to answer a ping.
const minProbeTimeout = 200 * time.Millisecond

var (
	errRetired = errors.New("connection was retired")
	errClosed  = errors.New("connection was closed locally")
	errStalled = errors.New("peer stalled while it held buffers that other peers need")
)

// connection carries requests and replies in both directions over one TLS session.
//
// A connection is retired before it is closed: it takes no new calls, each side sends frameGoAway once
// its own calls have ended, and the side that has both sent and received one closes the socket.
type connection struct {
	transport *Transport
	remote    *remote
	secured   io.ReadWriter
	socket    *socket
	isServer  bool
	// isNear reports a round trip below minParallelRoundTrip.
	isNear       bool
	probeTimeout time.Duration
	createdAt    instant
	// retryTimer restarts the writer after the upload limiter has held it back.
	retryTimer           *time.Timer
	closed, tunnelOpened chan struct{}

	// These are instants. incompleteSince is 0 unless a request is partly received, and silentAt is when a ping was sent that a relay missed.
	lastReceivedAt, incompleteSince, silentAt atomic.Int64
	isRetired                                 atomic.Bool
	// isHidden is set once the swarm has accepted a bulk or parallel connection. Its listener would close one that appeared closed before.
	isHidden atomic.Bool
	// streamCount counts the open yamux streams.
	streamCount atomic.Int32
	// addressReplies is nil unless a frameAddressReply is expected, for which it has room.
	addressReplies atomic.Pointer[chan frameHeader]

	// remote.mutex protects the fields below.
	queue  sendQueue
	window sendWindow
	// rateCheckAt is when isSlowLocked next reads the socket's state. The connection counts as slow before slowUntil.
	rateCheckAt, slowUntil instant
	// uncheckedBytes have been offered to isSlowLocked since its last read.
	uncheckedBytes int
	signals        []byte
	isWriting      bool
	// writeStartedAt is 0 unless a batch is being written.
	writeStartedAt instant
	batchSize      int
	wasBatchFull   bool
	// callCount counts the local calls in flight. requestCount counts the peer's, of which replyCount have a queued reply.
	callCount, requestCount, replyCount int
	lastUsedAt                          instant
	// repairedAt is when a message of transport.ClassRepair last arrived, or 0.
	repairedAt instant
	// pingedAt is when retireStalledLocked last pinged a circuit.
	pingedAt instant
	// isAdopted is set once the swarm has accepted the connection, which can then carry calls.
	isAdopted, isRelayed bool
	// isWatched is set while runRelayChecks runs.
	isWatched                        bool
	kind                             connectionKind
	address                          multiaddr.Multiaddr
	hasSentGoAway, hasReceivedGoAway bool
	tunnel                           *tunnel
	closeCause                       error
}

// startConnection registers an authenticated connection and starts reading from it. The caller holds remote.mutex.
func (t *Transport) startConnection(remote *remote, secured io.ReadWriter, socket *socket, isServer bool, handshakeTime time.Duration) *connection {
	socket.startBuffering()
	t.handshakeCount.Add(1)
	c := &connection{
		transport: t, remote: remote, secured: secured, socket: socket, isServer: isServer,
		probeTimeout: max(minProbeTimeout, 2*handshakeTime), closed: make(chan struct{}), tunnelOpened: make(chan struct{}),
		batchSize: minBatchSize, createdAt: readClock(), window: sendWindow{size: initialSendWindow},
	}
	state, isKnown := t.getTCPState(socket)
	c.lastUsedAt, c.isNear = c.createdAt, isKnown && state.minRoundTrip < minParallelRoundTrip
	c.retryTimer = time.AfterFunc(time.Hour, func() {
		remote.mutex.Lock()
		defer remote.mutex.Unlock()
		c.startWriterLocked()
	})
	c.retryTimer.Stop()
	remote.connections = append(remote.connections, c)
	go c.runReader()
	return c
}

func (c *connection) sendSignal(header frameHeader) {
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	c.queueSignalLocked(header)
}

// probeLocked retires the connection unless the peer answers a ping in time.
func (c *connection) probeLocked() {
	sentAt := readClock()
	c.queueSignalLocked(frameHeader{frameType: framePing})
	time.AfterFunc(c.probeTimeout, func() {
		if instant(c.lastReceivedAt.Load()) < sentAt {
			c.retire()
		}
	})
}

func (c *connection) retire() {
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	c.retireLocked()
}

func (c *connection) retireLocked() {
	if !c.isRetired.Swap(true) {
		c.lastUsedAt = readClock()
		c.remote.selectConnectionLocked()
	}
	c.sendGoAwayIfDrainedLocked()
}

func (c *connection) sendGoAwayIfDrainedLocked() {
	if c.callCount == 0 && !c.hasSentGoAway && c.isRetired.Load() {
		c.hasSentGoAway = true
		c.queueSignalLocked(frameHeader{frameType: frameGoAway})
	}
}

func (c *connection) receiveGoAway() {
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	c.hasReceivedGoAway = true
	c.retireLocked()
	c.startWriterLocked() // The writer closes a drained connection.
}

func (c *connection) assignCallLocked(call *call, now instant) {
	call.connection = c
	c.callCount++
	c.queueLocked(&call.outgoing, now)
}

func (c *connection) findCallLocked(callID uint32) *call {
	if call := c.remote.calls[callID]; call != nil && call.connection == c {
		return call
	}
	return nil
}

func (c *connection) completeCall(callID uint32, reply transport.Message, err error) {
	c.remote.mutex.Lock()
	call := c.findCallLocked(callID)
	if call != nil {
		c.remote.removeCallLocked(call)
	}
	c.remote.mutex.Unlock()
	if call != nil {
		reply.DialTime = call.dialTime
		call.done(reply, err)
	}
}

// closeWithCause closes the socket at once and fails the calls in flight. Only the first cause counts.
func (c *connection) closeWithCause(cause error) {
	remote := c.remote
	remote.mutex.Lock()
	if c.closeCause != nil {
		remote.mutex.Unlock()
		return
	}
	c.closeCause = cause
	c.isRetired.Store(true)
	c.retryTimer.Stop()
	remote.connections = slices.DeleteFunc(remote.connections, func(other *connection) bool { return other == c })
	remote.selectConnectionLocked()
	failed := remote.removeCallsLocked(func(call *call) bool { return call.connection == c })
	for item := c.queue.peek(0); item != nil; item = c.queue.peek(0) {
		c.dequeueLocked(item)
	}
	c.signals = nil
	tunnel := c.tunnel
	remote.mutex.Unlock()

	failCalls(failed, fmt.Errorf("%w: connection to %s: %w", transport.ErrUnreachable, remote.key, cause))
	close(c.closed)
	_ = c.socket.Close()
	if tunnel != nil {
		_ = tunnel.Close()
	}
	if errors.Is(cause, errMalformedFrame) || errors.Is(cause, errStalled) {
		c.transport.logger.Debug("connection closed", "peer", remote.key, "error", cause)
	}
	c.transport.removeIfUnused(remote)
}
