package p2p

import "time"

const (
	// stallCheckInterval separates the checks of a peer's connections while it has calls in flight.
	stallCheckInterval = 250 * time.Millisecond
	// After maxRetransmissionCount lost retransmissions in a row, TCP waits at least 1.6 s for the next, which is longer than a dial waits.
	maxRetransmissionCount = 3
	// acknowledgedCheckInterval follows a check that finds no bytes in flight, as to a paused peer. Those retransmissions take at least 1.4 s.
	acknowledgedCheckInterval = 1250 * time.Millisecond
)

// retireStalledLocked retires the connections with calls whose path has failed, so that later calls dial a new one.
// The calls in flight stay, and complete if the path recovers. It returns the time until the next check.
func (r *remote) retireStalledLocked(now instant) time.Duration {
	acknowledgedCount := 0
	for _, c := range r.connections {
		receivedAt := instant(c.lastReceivedAt.Load())
		switch {
		case c.callCount == 0 || c.isRetired.Load() || now-receivedAt < stallCheckInterval:
		case !c.isRelayed:
			// A paused peer's kernel still acknowledges. A new connection would end the circuits and the reservation on this one.
			state, _ := c.transport.getTCPState(c.socket)
			if state.isAcknowledged {
				acknowledgedCount++
			} else if state.retransmissionCount >= maxRetransmissionCount && c.streamCount.Load() == 0 && !r.isPinned {
				c.retireLocked()
			}
		case c.pingedAt <= receivedAt:
			c.pingedAt = now
			c.queueSignalLocked(frameHeader{frameType: framePing})
		case now-c.pingedAt > acknowledgementTimeout:
			c.retireLocked() // The peer is paused, or the relay answers pings and drops the circuit's bytes.
		}
	}
	// The checks of a loaded peer also find its delayed heartbeats.
	if acknowledgedCount == len(r.connections) && !r.isLoaded(now) {
		return acknowledgedCheckInterval
	}
	return stallCheckInterval
}
