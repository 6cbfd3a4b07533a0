package rpc

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// toleratedQueueDelay covers jitter, and the queue that a bulk transfer keeps on a home link.
	toleratedQueueDelay = 60 * time.Millisecond
	// A peer's idle round trip rises by 1/idleDriftDivisor of the time that passes, so that it follows a change of route: 100 ms in 100 s.
	idleDriftDivisor = 1000
	// GetRetryDelay is retryDelayFactor times the congestion, and at most maxRetryDelay.
	retryDelayFactor = 8
	maxRetryDelay    = 20 * time.Second
	// A call waits for a processor about wakeUpCount times, at both ends.
	wakeUpCount = 4
	// A delay is short up to toleratedQueueDelay, or 1/shortDelayDivisor of the smoothed one. After minStreakCount short ones in a row,
	// and no other for minStreakDuration, the smoothed delay falls to the longest of them.
	shortDelayDivisor = 4
	minStreakCount    = 6
	minStreakDuration = time.Second
	// minSilenceDuration is the time without any reply, ping or heartbeat from which a failed request shows a partition instead of a queue.
	minSilenceDuration = 5 * time.Second
)

// idleRoundTrip is the shortest recent round trip to a peer. Unlike the base round trip, it outlasts a congestion of minutes.
type idleRoundTrip struct {
	duration  time.Duration
	sampledAt sched.Instant
}

// canMeasureDelay is false for a slow first sample, which may as well be from a distant peer as from a queue.
func (r *idleRoundTrip) canMeasureDelay(sample time.Duration) bool {
	return r.sampledAt != 0 || sample <= toleratedQueueDelay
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

// GetIdleRoundTrip returns the round-trip time to peer without any queue, or zero if it has answered no ping or heartbeat.
func (c *Client) GetIdleRoundTrip(peer *identity.Member) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getHealth(peer).idleRoundTrip.duration
}

// sampleQueueDelay takes the time to the reply of a request that needs no work. It limits each sample, so that a few slow peers
// do not count as congestion. The caller holds the mutex.
func (c *Client) sampleQueueDelay(health *peerHealth, sample time.Duration, now sched.Instant) {
	canMeasure := health.idleRoundTrip.canMeasureDelay(sample)
	if delay := health.idleRoundTrip.addSample(sample, now); canMeasure {
		c.queueDelay += (min(delay, 2*c.queueDelay+toleratedQueueDelay) - c.queueDelay) / 16
	}
}

// shortDelayStreak is the latest sequence of requests whose results showed a short queue or none.
type shortDelayStreak struct {
	count     int
	longest   time.Duration
	startedAt sched.Instant
}

// addResult takes the queueing delay of a request that ended at now, which is short up to limit. If that completes the streak, it returns the longest delay in it.
func (s *shortDelayStreak) addResult(delay, limit time.Duration, now sched.Instant) (longest time.Duration, isComplete bool) {
	if delay > limit {
		*s = shortDelayStreak{startedAt: now}
		return 0, false
	}
	s.count, s.longest = s.count+1, max(s.longest, delay)
	longest, isComplete = s.longest, s.count >= minStreakCount && now.Sub(s.startedAt) >= minStreakDuration
	if isComplete && longest > toleratedQueueDelay {
		*s = shortDelayStreak{startedAt: now}
	}
	return longest, isComplete
}

// observeQueueing takes the queueing delay of a request of any method, because an idle node sends too few pings and heartbeats for
// the smoothed delay to fall in time. Single fast replies change nothing: an overloaded network has those too. The caller holds the mutex.
func (c *Client) observeQueueing(delay time.Duration, now sched.Instant) {
	if longest, isComplete := c.shortDelays.addResult(delay, max(c.queueDelay/shortDelayDivisor, toleratedQueueDelay), now); isComplete {
		c.queueDelay = min(c.queueDelay, max(longest, toleratedQueueDelay))
	}
}

// observeReplyDelay is observeQueueing for a reply. Timeouts alone cannot tell a queue from a one-way cut, so the next reply decides:
// one without a delay takes back what they have added. The delay of a request that needs work may be that work, and decides nothing.
// The caller holds the mutex.
func (c *Client) observeReplyDelay(delay time.Duration, isControl bool, now sched.Instant) {
	if delay <= toleratedQueueDelay {
		c.queueDelay, c.unconfirmedDelay, c.promptReplyAt = max(c.queueDelay-c.unconfirmedDelay, 0), 0, now
	} else if isControl {
		c.unconfirmedDelay, c.promptReplyAt = 0, 0
	}
	c.observeQueueing(delay, now)
}

// isControlMethod reports whether a request of method needs no work, so that the time to its reply is that of the queues.
func isControlMethod(method wire.Method) bool {
	return method == wire.MethodPing || method == wire.MethodHeartbeat
}

func (c *Client) observeRequest(sender identity.PublicKey, method wire.Method) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	health := c.peers[sender]
	if health == nil {
		return
	}
	if health.unansweredSince == 1 {
		health.probeSentAt = 0 // The peer runs, so its next ping needs no backoff.
	}
	if isControlMethod(method) {
		c.noteArrival(c.runtime.Now())
		health.lastRequestAt = c.lastArrivalAt
	}
}

// HasReachedPeer reports whether any reply, ping or heartbeat of a peer has arrived.
func (c *Client) HasReachedPeer() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastArrivalAt != 0
}

// noteArrival requires the mutex.
func (c *Client) noteArrival(now sched.Instant) {
	if now.Sub(c.lastArrivalAt) >= minSilenceDuration {
		c.silenceEndedAt = now
	}
	c.lastArrivalAt = now
}

// sampleTimeout takes the timeout of such a request for a late reply, if a request of the peer has arrived meanwhile: that one is neither down nor cut off.
// A queue that exceeds the timeouts gives no other sample. A request from before the end of a silence may have been lost in a partition, and is none.
// Neither is one that a prompt reply has overtaken, because only the link to its own peer can have held it. The caller holds the mutex.
func (c *Client) sampleTimeout(health *peerHealth, sentAt, now sched.Instant) {
	if health.lastRequestAt > sentAt && sentAt >= c.silenceEndedAt && c.promptReplyAt <= sentAt {
		change := (min(now.Sub(sentAt), 2*c.queueDelay+toleratedQueueDelay) - c.queueDelay) / 16
		c.queueDelay, c.unconfirmedDelay = c.queueDelay+change, max(c.unconfirmedDelay+change, 0)
		c.observeQueueing(sched.Forever, now)
	}
}

// observeFailure takes a request without a reply. A queue delays messages but still delivers them, so a node at which
// nothing has arrived for minSilenceDuration is cut off. The caller holds the mutex.
func (c *Client) observeFailure(now sched.Instant) {
	if now.Sub(c.lastArrivalAt) >= minSilenceDuration {
		c.observeQueueing(0, now)
	}
}

// GetCongestion returns by how much pings and heartbeats wait longer than toleratedQueueDelay, for the CPU or the link of this node or of most peers.
// It is zero in a healthy network. Work that can wait slows down with it, so that leases do not lapse. See journal/decisions/congestion.md.
func (c *Client) GetCongestion() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.computeCongestion()
}

// computeCongestion requires the mutex.
func (c *Client) computeCongestion() time.Duration { return max(c.queueDelay-toleratedQueueDelay, 0) }

// GetRetryDelay returns how much longer than usual to wait for a reply before a further ping or heartbeat. At their usual rate, those of an overloaded network
// keep it overloaded. A partition delays no reply, and so no retry.
func (c *Client) GetRetryDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.computeRetryDelay()
}

// computeRetryDelay requires the mutex.
func (c *Client) computeRetryDelay() time.Duration {
	return min(retryDelayFactor*max(c.estimateQueueDelay()-toleratedQueueDelay, 0), maxRetryDelay)
}

// estimateQueueDelay returns the smoothed delay of pings and heartbeats, or what this node's own wait for a processor adds to one if that is more.
// The former misses an overload that began before the first sample of each peer, as at a start. The caller holds the mutex.
func (c *Client) estimateQueueDelay() time.Duration {
	return max(c.queueDelay, wakeUpCount*c.Scheduler.GetSchedulingDelay())
}
