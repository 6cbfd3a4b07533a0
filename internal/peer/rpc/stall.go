package rpc

import (
	"cmp"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// probeDelay is the silence, beyond the round-trip time, after which a peer with unanswered requests is pinged.
	probeDelay = 50 * time.Millisecond
	// maxProbeDelay bounds the growth of that silence under load.
	maxProbeDelay = 4 * time.Second
	// minStallTimeout is the part of a ping's allowed time that does not depend on the round-trip time.
	minStallTimeout = 150 * time.Millisecond
	// The pings of a stalled peer are 1/silenceDivisor of its silence apart.
	silenceDivisor = 4
	minPingTimeout = 2 * time.Second
)

// getStallTimeout requires the mutex.
func (c *Client) getStallTimeout(health *peerHealth) time.Duration {
	timeout := minStallTimeout + 4*max(health.roundTrip, c.queueDelay)
	if health.lastReplyAt == 0 {
		return 2 * timeout // The first request also pays for a handshake.
	}
	return timeout
}

// isOverdue reports whether the peer is unreachable or has not answered a ping in time. The caller holds the mutex.
func (c *Client) isOverdue(health *peerHealth, now sched.Instant) bool {
	return health.unansweredSince == 1 || health.unansweredSince != 0 && now.Sub(health.unansweredSince) > c.getStallTimeout(health)
}

// getStallExtension returns how much longer a caller of class waits for a ping. A client's request goes to another member instead,
// but a background request would only be repeated, on processors that are scarce already.
func (c *Client) getStallExtension(class transport.Class) time.Duration {
	if class <= transport.ClassWrite {
		return 0
	}
	return min(4*wakeUpCount*c.Scheduler.GetSchedulingDelay(), maxRetryDelay)
}

// isTransferring reports whether a large message to or from peer has advanced within interval. A ping can wait behind its bytes.
func (c *Client) isTransferring(peer *identity.Member, interval time.Duration) bool {
	reporter, isSupported := c.transport.(transport.ProgressReporter)
	return isSupported && reporter.HasProgressed(peer.Certificate.PublicKey, interval)
}

// computeProbeDelay returns the silence after which a caller that has waited for a reply of class since waitingSince needs a ping.
//
// It grows with the usual latency, and doubles with each ping that the peer answers while the request stays pending.
// At a fixed rate, the pings for slow requests take the CPU that those need. See journal/decisions/overload-collapse.md.
func (c *Client) computeProbeDelay(health *peerHealth, class transport.Class, now, waitingSince sched.Instant) time.Duration {
	delay := probeDelay
	if waitingSince != 0 {
		delay = max(delay, health.lastReplyAt.Sub(waitingSince))
		if class >= transport.ClassWrite { // Summaries and proofs can wait for a sync too.
			delay = max(delay, 2*c.writeLatency)
		}
	}
	if health.unansweredSince != 0 {
		delay = max(delay, min(now.Sub(health.waitingSince)/silenceDivisor, minPingTimeout))
	}
	delay = min(delay, maxProbeDelay)
	switch class {
	case transport.ClassRead, transport.ClassWrite: // Otherwise every request of a congested node would be followed by a ping.
		delay += min(retryDelayFactor*c.computeCongestion(), maxRetryDelay) / 2
	case transport.ClassControl:
		delay += min(retryDelayFactor*c.queueDelay, maxRetryDelay)
	default:
		delay += min(retryDelayFactor*c.estimateQueueDelay(), maxRetryDelay)
	}
	if class > transport.ClassWrite && c.slowReplies.areMostSlow(now) {
		delay += overloadProbeDelay
	}
	if class > transport.ClassWrite {
		delay += c.GetPollDelay()
	}
	return delay + health.roundTrip
}

// startProbe returns nil, or a function that sends a ping. The caller, which has waited for a reply of class from peer
// since waitingSince, holds the mutex, and must call that function after it has released it.
func (c *Client) startProbe(peer *identity.Member, health *peerHealth, class transport.Class, now, waitingSince sched.Instant) func() {
	if health.isProbing || now.Sub(max(waitingSince, health.lastReplyAt, health.probeSentAt)) < c.computeProbeDelay(health, class, now, waitingSince) {
		return nil
	}
	reference := c.sharedQueue.findReference(peer)
	if health.unansweredSince == 0 && reference != nil && c.sharedQueue.drainedUntil < max(waitingSince, health.lastReplyAt) {
		return c.startReferencePing(reference)
	}
	health.isProbing, health.probeSentAt = true, now
	health.unansweredSince, health.waitingSince = cmp.Or(health.unansweredSince, now), cmp.Or(health.waitingSince, now)
	return func() { c.sendPing(peer, health, func() { health.isProbing = false }) }
}

// sendPing calls done with the mutex held.
func (c *Client) sendPing(peer *identity.Member, health *peerHealth, done func()) {
	timeout := minPingTimeout + c.GetRetryDelay()/2
	c.call(peer, health, transport.ClassControl, wire.MethodPing.NewRequest(), c.runtime.Now(), timeout, func(Reply) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		done()
	})
}

// Health is the client's current estimate of a peer.
type Health struct {
	// IsStalled reports that the peer is unreachable or that a ping is overdue, and that no large message is advancing.
	IsStalled bool
	// IsSuspect reports a recent call of MarkSuspect.
	IsSuspect bool
	// IsLate reports a recent call of MarkLate.
	IsLate bool
	// LastTransferAt is the time of the last reply in the class for which a large body was sent or received.
	LastTransferAt sched.Instant
	// PendingPartCount counts the unanswered requests of wire.MethodReadPart and wire.MethodWritePart.
	PendingPartCount int
	// Delay is the round-trip time, or the age of an unanswered ping if that is longer.
	Delay time.Duration
}

// GetHealth returns the health of peer. It pings a stalled peer, to notice its recovery.
func (c *Client) GetHealth(peer *identity.Member) Health {
	return c.CheckHealth(peer, transport.ClassControl, 0)
}

// CheckHealth is GetHealth for a caller that waits for a reply of class. It also pings peer if it has been silent for a while since waitingSince, unless that is zero.
func (c *Client) CheckHealth(peer *identity.Member, class transport.Class, waitingSince sched.Instant) Health {
	if peer.Certificate.PublicKey == c.self {
		return Health{}
	}
	c.mutex.Lock()
	health := c.getHealth(peer)
	var sendProbe func()
	result := Health{Delay: health.roundTrip, LastTransferAt: health.lastTransferAt[class], PendingPartCount: health.pendingPartCount}
	result.IsSuspect = health.suspectUntil != 0 && c.runtime.Now() < health.suspectUntil
	result.IsLate = health.lateUntil != 0 && c.runtime.Now() < health.lateUntil
	if waitingSince != 0 || health.unansweredSince != 0 {
		now := c.runtime.Now()
		if health.unansweredSince != 0 {
			result.Delay = max(result.Delay, now.Sub(health.unansweredSince))
			result.IsStalled = c.isOverdue(health, now.Add(-c.getStallExtension(class)))
		}
		sendProbe = c.startProbe(peer, health, class, now, waitingSince)
	}
	stallTimeout := c.getStallTimeout(health)
	c.mutex.Unlock()
	result.IsStalled = result.IsStalled && !c.isTransferring(peer, stallTimeout+transport.ProgressInterval)
	if sendProbe != nil {
		sendProbe()
	}
	return result
}

// CountResponsive counts the peers that are not stalled.
func (c *Client) CountResponsive(peers []*identity.Member) (count int) {
	for _, peer := range peers {
		if !c.GetHealth(peer).IsStalled {
			count++
		}
	}
	return count
}
