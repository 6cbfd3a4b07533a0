package p2p

import (
	"cmp"
	"slices"
)

// A parallel connection carries the parts of reads and writes. TCP restarts an idle connection with a window of 10 segments,
// so the number of connections decides how much a transfer moves in its first round trips. A handshake takes about as long as
// such a transfer, so both ends use the connection, and it outlasts the transfer. See journal/parallel-connections.md.

// maxParallelDialCount is the number of parallel connections above Config.MaxConnections that a node may dial between two sweeps.
const maxParallelDialCount = 128

// chooseParallelLocked returns the least busy of r.current and the oldest parallelCount parallel connections, and dials the missing ones.
func (t *Transport) chooseParallelLocked(r *remote, parallelCount int, now instant) *connection {
	chosen := r.current
	for _, c := range r.connections {
		if c.kind == kindParallel && !c.isRetired.Load() && parallelCount > 0 {
			if parallelCount--; c.callCount <= chosen.callCount {
				chosen = c
			}
		}
	}
	t.startDialsLocked(r, kindParallel, parallelCount, now)
	return chosen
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
