package rpc

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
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
