package rpc

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/sched"
)

const (
	// toleratedQueueDelay covers jitter, and the queue that a bulk transfer keeps on a home link.
	toleratedQueueDelay = 60 * time.Millisecond
	// A peer's idle round trip rises by 1/idleDriftDivisor of the time that passes, so that it follows a change of route: 100 ms in 100 s.
	idleDriftDivisor = 1000
)

// idleRoundTrip is the shortest recent round trip to a peer. Unlike the base round trip, it outlasts a congestion of minutes.
type idleRoundTrip struct {
	duration  time.Duration
	sampledAt sched.Instant
}

// addSample returns by how much sample exceeds the idle round trip.
func (r *idleRoundTrip) addSample(sample time.Duration, now sched.Instant) time.Duration {
	idle := sample
	if r.sampledAt != 0 {
		idle = min(sample, r.duration+now.Sub(r.sampledAt)/idleDriftDivisor)
	}
	r.duration, r.sampledAt = idle, now
	return sample - idle
}

// sampleQueueDelay takes the time to the reply of a request that needs no work. It limits each sample, so that a few slow peers
// do not count as congestion. The caller holds the mutex.
func (c *Client) sampleQueueDelay(health *peerHealth, sample time.Duration, now sched.Instant) {
	c.queueDelay += (min(health.idleRoundTrip.addSample(sample, now), 2*c.queueDelay+toleratedQueueDelay) - c.queueDelay) / 16
}

// GetCongestion returns by how much pings and heartbeats wait longer than toleratedQueueDelay, for the CPU or the link of this node or of most peers.
// It is zero in a healthy network. Work that can wait slows down with it, so that leases do not lapse. See journal/congestion.md.
func (c *Client) GetCongestion() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(c.queueDelay-toleratedQueueDelay, 0)
}
