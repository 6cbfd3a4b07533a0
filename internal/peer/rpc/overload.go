package rpc

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// A reply that needs at most one sync is slow from slowReplyDelay beyond the round trip.
	slowReplyDelay = 500 * time.Millisecond
	// slowReplyLifetime ends an overload of which the node, having postponed its requests, gets no further sample.
	slowReplyLifetime = 10 * time.Second
	// While most replies are slow, background requests wait overloadProbeDelay longer for a ping.
	overloadProbeDelay = 4 * time.Second
)

// slowReplyMeter notices an overload that pings miss. Their handlers sync nothing, and a kernel runs a process
// that has just woken up first, so they stay prompt while the syncs of a saturated machine take seconds.
type slowReplyMeter struct {
	// slowPermille is the smoothed share of slow replies.
	slowPermille int
	sampledAt    sched.Instant
	// latestPeer keeps the replies of one peer, which arrive together after its pause, from counting more than once.
	latestPeer *peerHealth
}

func (m *slowReplyMeter) addSample(peer *peerHealth, isSlow bool, now sched.Instant) {
	if peer == m.latestPeer {
		return
	}
	sample := 0
	if isSlow {
		sample = 1000
	}
	m.slowPermille, m.sampledAt, m.latestPeer = m.slowPermille+(sample-m.slowPermille)/8, now, peer
}

func (m *slowReplyMeter) areMostSlow(now sched.Instant) bool {
	return m.slowPermille > 500 && now.Sub(m.sampledAt) < slowReplyLifetime
}

// getPeerDelay returns the congestion, and at least slowReplyDelay while most peers are slow to answer small writes and queries.
func (c *Client) getPeerDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slowReplies.areMostSlow(c.runtime.Now()) {
		return max(c.computeCongestion(), slowReplyDelay)
	}
	return c.computeCongestion()
}
