package p2p

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// A heartbeat cannot overtake the bytes in a socket buffer, or in the yamux sessions of a circuit, which hold several MiB.
// So on circuits, on the connections that carry them and on slow ones, the sender limits the bytes that the other end has not acknowledged.
// The backlog then stays in its sendQueue, which has priorities.

const (
	// A window shrinks above a one-way queueing delay. For a direct connection that is targetSocketDelay more than TCP measures on the path,
	// so it keeps its share of a router's queue. targetCircuitDelay allows for two such sockets, and two usual queues.
	targetSocketDelay  = 100 * time.Millisecond
	targetCircuitDelay = 500 * time.Millisecond
	usualQueueDelay    = 150 * time.Millisecond
	// These are in bytes. A window that has been unused for windowIdleTimeout is at most initialSendWindow.
	minSendWindow, initialSendWindow, maxSendWindow = 8 << 10, 64 << 10, 2 * maxTunnelWindow
	windowIdleTimeout                               = 2 * time.Second
	// minCheckpointBytes is the least that one frameCheckpoint covers. It is below minSendWindow, so a full window awaits an acknowledgement.
	minCheckpointBytes = minSendWindow / 2
	// A connection is slow for slowDuration after TCP's window needed over slowDrainTime for maxUnsentBytes.
	slowDrainTime, slowDuration = 500 * time.Millisecond, 10 * time.Second
	rateCheckInterval           = 100 * time.Millisecond
)

// sendWindow bounds the unacknowledged bytes of one connection. It performs no I/O.
type sendWindow struct {
	size int
	// uncoveredBytes is the part of unacknowledgedBytes that no checkpoint covers yet.
	unacknowledgedBytes, uncoveredBytes int
	// fullSince is 0 unless a chunk has been held back since the last acknowledgement.
	fullSince instant
	// lastSentAt is when a chunk was last charged, and lastFullAt when one was last held back.
	lastSentAt, lastFullAt instant
}

// isWindowedLocked reports whether a chunk of l with size bytes counts against c.window. Small control messages never wait for it.
func (c *connection) isWindowedLocked(l lane, size int, now instant) bool {
	return c.kind == kindMain && l != tunnelLane && l != selectLane(transport.ClassControl, 0) &&
		(c.isRelayed || c.streamCount.Load() > 0 || c.isSlowLocked(size, now))
}

// isSlowLocked precedes a chunk of size bytes. Less than any window needs no system call, and most connections send only that for minutes.
func (c *connection) isSlowLocked(size int, now instant) bool {
	if c.uncheckedBytes += size; now >= c.rateCheckAt && c.uncheckedBytes >= minCheckpointBytes {
		c.rateCheckAt, c.uncheckedBytes = now+rateCheckInterval, 0
		state, _ := c.transport.getTCPState(c.socket)
		if tcpWindow := state.congestionWindow * state.segmentSize; maxUnsentBytes*state.roundTrip > slowDrainTime*time.Duration(tcpWindow) {
			// The first acknowledgements of a larger window would take seconds. TCP needs a backlog to enlarge its own.
			c.slowUntil, c.window.size = now+slowDuration, min(c.window.size, max(tcpWindow+minCheckpointBytes, minSendWindow))
		}
	}
	return now < c.slowUntil
}

// limitChunk returns how many of size bytes may be sent at now.
func (w *sendWindow) limitChunk(size int, now instant) (allowedSize int, isAllowed bool) {
	if now-max(w.lastSentAt, w.lastFullAt) > windowIdleTimeout {
		w.size = min(w.size, initialSendWindow)
	}
	if w.unacknowledgedBytes < w.size {
		return min(size, max(w.size-w.unacknowledgedBytes, minCheckpointBytes)), true
	}
	if w.lastFullAt = now; w.fullSince == 0 {
		w.fullSince = now
	}
	return 0, false
}

func (w *sendWindow) charge(size int, now instant) {
	w.unacknowledgedBytes += size
	w.uncoveredBytes += size
	w.lastSentAt = now
}

// takeCheckpoint returns the number of bytes that a frameCheckpoint must cover now, or 0 if none is due.
func (w *sendWindow) takeCheckpoint() (coveredBytes int) {
	if w.uncoveredBytes >= minCheckpointBytes {
		coveredBytes, w.uncoveredBytes = w.uncoveredBytes, 0
	}
	return coveredBytes
}

// acknowledge frees size bytes, which were sent at sentAt and waited for delay on their way. Per round trip, the window at most doubles,
// and only if it has been full, or shrinks in the ratio of target to delay.
func (w *sendWindow) acknowledge(size int, sentAt instant, delay, target time.Duration) {
	size = min(size, w.unacknowledgedBytes-w.uncoveredBytes)
	if delay > target || w.lastFullAt >= sentAt {
		change := float64(size) * float64(target-delay) / float64(max(delay, target))
		w.size = min(max(w.size+int(change), minSendWindow), maxSendWindow)
	}
	if w.unacknowledgedBytes -= size; size > 0 {
		w.fullSince = 0
	}
}

// subtractRouterDelay reduces the delay of a circuit by the queueing beyond usualQueueDelay that TCP measures between this node and the relay.
// Other traffic may keep a router's queue full, and a smaller window would then only give up the circuit's share. The caller holds no mutex.
func (c *connection) subtractRouterDelay(delay time.Duration) time.Duration {
	if delay <= usualQueueDelay {
		return delay
	}
	c.remote.mutex.Lock()
	isRelayed, address := c.isRelayed, c.address
	c.remote.mutex.Unlock()
	if !isRelayed {
		return delay
	}
	relayKey, _ := extractRelayKey(address)
	relay := c.transport.findRemote(relayKey)
	if relay == nil {
		return delay
	}
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	var routerDelay time.Duration
	for _, carrier := range relay.connections {
		if carrier.streamCount.Load() > 0 {
			state, _ := c.transport.getTCPState(carrier.socket)
			routerDelay = max(routerDelay, state.roundTrip-state.minRoundTrip-usualQueueDelay)
		}
	}
	return max(delay-routerDelay, usualQueueDelay)
}

func (r *receiver) receiveCheckpoint(header frameHeader, now instant) {
	delay := r.subtractRouterDelay(r.delays.estimateDelay(header.sentAtMillis, now))
	header.frameType, header.timeoutMillis = frameAcknowledgement, uint32(delay.Milliseconds())
	r.sendSignal(header)
}

func (c *connection) receiveAcknowledgement(header frameHeader, now instant) {
	// The peer's estimate is too high after this machine was suspended. The round trip bounds it.
	roundTrip := time.Duration(uint32(now.Milliseconds())-header.sentAtMillis) * time.Millisecond
	delay := c.subtractRouterDelay(min(time.Duration(header.timeoutMillis)*time.Millisecond, roundTrip))
	target := targetCircuitDelay
	if state, isKnown := c.transport.getTCPState(c.socket); isKnown {
		target = targetSocketDelay + max(state.roundTrip-state.minRoundTrip, 0)
	}
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	sentAt := now.Truncate(time.Millisecond) - roundTrip
	c.window.acknowledge(int(header.bodySize), sentAt, delay, target)
	if c.queue.backlogged != 0 {
		c.startWriterLocked()
	}
}
