package p2p

import (
	"cmp"
	"slices"
	"time"
)

// A parallel connection carries the parts of reads and writes. TCP restarts an idle connection with a window of 10 segments,
// so the number of connections decides how much a transfer moves in its first round trips. A handshake takes about as long as
// such a transfer, so both ends use the connection, and it outlasts the transfer. See journal/decisions/parallel-connections.md.

const (
	// maxParallelDialCount is the number of parallel connections above Config.MaxConnections that a node may dial between two sweeps.
	maxParallelDialCount = 128
	// initialWindow is TCP's congestion window for a new connection, in segments.
	initialWindow = 10
	// A peer below minParallelRoundTrip only seems distant because processors are overloaded, which handshakes would make worse.
	minParallelRoundTrip = 5 * time.Millisecond
)

// chooseParallelLocked returns the least busy parallel connection, and dials up to parallelCount.
// It considers r.current only while half of them are missing, because pings and small requests would wait behind its parts.
func (t *Transport) chooseParallelLocked(r *remote, parallelCount int, now instant) *connection {
	if r.current.isNear {
		return r.current
	}
	chosen, missingCount := r.current, parallelCount
	for _, c := range r.connections {
		if c.kind == kindParallel && !c.isRetired.Load() {
			if missingCount--; chosen == r.current || c.callCount <= chosen.callCount {
				chosen = c
			}
		}
	}
	if t.startDialsLocked(r, kindParallel, missingCount, now); 2*missingCount >= parallelCount && r.current.callCount < chosen.callCount {
		return r.current
	}
	return chosen
}

// retireSlowParallel retires the idle parallel connections whose congestion window losses have left below that of a new one.
// TCP raises a window only while it is in use, so each later part would take several round trips.
func (t *Transport) retireSlowParallel() {
	for _, c := range t.listConnections(func(c *connection) bool { return c.kind == kindParallel && !c.isRetired.Load() && c.isIdleLocked() }) {
		if state, isKnown := t.getTCPState(c.socket); isKnown && state.congestionWindow < initialWindow {
			c.retire()
		}
	}
}

func (t *Transport) hasDialedParallel() bool {
	return t.resources.extraSockets[kindParallel].used.Load() > 0
}

// evictParallel retires the idle parallel connections that this node has dialed, beyond the Config.MaxConnections
// most recently used. It retires all once the node has no reads or writes.
func (t *Transport) evictParallel() {
	if !t.hasDialedParallel() {
		return
	}
	lastUsedAt, keptCount := map[*connection]instant{}, t.config.MaxConnections
	if t.idleSweepCount.Load() >= maxIdleSweepCount {
		keptCount = 0
	}
	idle := t.listConnections(func(c *connection) bool {
		isIdle := c.kind == kindParallel && !c.isServer && !c.isRetired.Load() && c.isIdleLocked()
		if isIdle {
			lastUsedAt[c] = c.lastUsedAt
		}
		return isIdle
	})
	slices.SortFunc(idle, func(a, b *connection) int { return cmp.Compare(lastUsedAt[b], lastUsedAt[a]) })
	for _, c := range idle[min(keptCount, len(idle)):] {
		c.retire()
	}
}
