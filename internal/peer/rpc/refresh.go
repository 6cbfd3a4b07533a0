package rpc

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// staleFailureAge exceeds the timeout of a ping, so a peer that is in use and stays down is never refreshed.
	staleFailureAge = 3 * time.Second
	refreshTimeout  = 2 * time.Second
	// DownTimeout is how long after its first timeout a peer without a reply may still be slow and not down.
	DownTimeout = 30 * time.Second
)

// RefreshStalled pings those of peers that count as stalled without a recent failure, and waits for the results.
// A peer stays stalled until it replies, however long ago it was last asked.
func (c *Client) RefreshStalled(peers []*identity.Member) {
	fanout, now := c.NewFanout(transport.ClassControl, refreshTimeout), c.runtime.Now()
	for _, peer := range peers {
		c.mutex.Lock()
		health := c.getHealth(peer)
		isStale := health.unansweredSince == 1 && now.Sub(health.failedAt) > staleFailureAge
		c.mutex.Unlock()
		if isStale {
			fanout.Send(peer, wire.MethodPing.NewRequest())
		}
	}
	for fanout.CountPending() > 0 {
		fanout.Receive(refreshTimeout)
	}
}

// IsDown reports whether, since its last reply, peer was unreachable or a request timed out at least DownTimeout ago. It sends nothing.
func (c *Client) IsDown(peer *identity.Member) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	health := c.peers[peer.Certificate.PublicKey]
	return health != nil && health.downAt != 0 && c.runtime.Now() >= health.downAt
}

// WaitForRecovery waits for each stalled one of peers until it answers a ping, or has left requests unanswered for maxSilence.
// A peer that stays silent therefore costs that wait once, and not once per call.
func (c *Client) WaitForRecovery(peers []*identity.Member, maxSilence time.Duration) {
	replies, pendingCount := sched.NewQueue[Reply](c.runtime), 0
	for _, peer := range peers {
		c.mutex.Lock()
		health, now := c.getHealth(peer), c.runtime.Now()
		isOverdue, timeout := c.isOverdue(health, now), health.waitingSince.Add(maxSilence).Sub(now)
		c.mutex.Unlock()
		if isOverdue && timeout > 0 {
			c.Send(peer, transport.ClassControl, wire.MethodPing.NewRequest(), timeout, replies.Push)
			pendingCount++
		}
	}
	for range pendingCount {
		replies.Pop(sched.Forever)
	}
}

// PeekHealth reports whether peer has stalled, and whether a message of it has arrived since the latest failure or overdue ping. It sends nothing.
func (c *Client) PeekHealth(peer *identity.Member) (isStalled, isHeard bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	health := c.peers[peer.Certificate.PublicKey]
	if health == nil {
		return false, false
	}
	lastMessageAt := max(health.lastReplyAt, health.lastRequestAt)
	return c.isOverdue(health, c.runtime.Now()), lastMessageAt > max(health.failedAt, health.unansweredSince)
}
