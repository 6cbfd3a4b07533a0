package p2p

import (
	"slices"
	"time"
)

// On a full link a connection may move only a few kB/s, and nothing overtakes the bytes in its socket buffers. A heartbeat connection
// carries only heartbeats, of both ends, so that they wait for the link's queue alone. It is dialed once a heartbeat has waited too long.

const (
	// A heartbeat is delayed after this fraction of its timeout.
	heartbeatDelayDivisor = 10
	// A peer has been loaded if a large message to or from it has advanced within loadMemory.
	loadMemory = time.Minute
)

func (r *remote) isLoaded(now instant) bool {
	progressAt := instant(r.progressAt.Load())
	return progressAt != 0 && now-progressAt < loadMemory
}

func (r *remote) findHeartbeatConnectionLocked() *connection {
	for _, c := range slices.Backward(r.connections) {
		if c.kind == kindHeartbeat && !c.isRetired.Load() {
			return c
		}
	}
	return nil
}

// chooseHeartbeatLocked returns to r.current once the load has ended, which lets the heartbeat connection become idle.
func (r *remote) chooseHeartbeatLocked(now instant) *connection {
	if c := r.findHeartbeatConnectionLocked(); c != nil && r.isLoaded(now) {
		return c
	}
	return r.current
}

// dialForDelayedHeartbeatLocked does nothing for a peer without load, whose delay another connection would not shorten.
func (r *remote) dialForDelayedHeartbeatLocked(now instant) {
	isDelayed := func(call *call) bool { return call.delayedAt != 0 && now >= call.delayedAt }
	if r.current != nil && r.isLoaded(now) && r.findHeartbeatConnectionLocked() == nil && slices.ContainsFunc(r.deadlines, isDelayed) {
		r.current.transport.startDialsLocked(r, kindHeartbeat, 1, now)
	}
}
