package rpc

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// sharedQueue tells a silent peer from a queue that delays all requests, such as that of this node's link or of a shared CPU.
// As in TCP's loss detection, a request is late only once one that was sent no earlier has been answered.
// Otherwise a sudden queue makes every peer look stalled, and the abandoned requests are repeated behind themselves.
type sharedQueue struct {
	// drainedUntil is the latest time at which a request was sent that has left any such queue.
	drainedUntil sched.Instant
	// references has the two peers that replied last, the latest first. Either may be nil.
	references [2]*identity.Member
	replyCount int
	isPinging  bool
}

// addReply takes the reply of peer to a request that was sent at sentAt.
func (q *sharedQueue) addReply(peer *identity.Member, sentAt sched.Instant) {
	q.drainedUntil, q.replyCount = max(q.drainedUntil, sentAt), q.replyCount+1
	q.references = [...]*identity.Member{peer, q.findReference(peer)}
}

// findReference returns the latest reference other than excluded, or nil.
func (q *sharedQueue) findReference(excluded *identity.Member) *identity.Member {
	if latest := q.references[0]; latest != nil && latest.Certificate.PublicKey != excluded.Certificate.PublicKey {
		return latest
	}
	return q.references[1]
}

// startReferencePing is startProbe for the one ping, of reference, that stands for those of all silent peers.
func (c *Client) startReferencePing(reference *identity.Member) func() {
	queue := &c.sharedQueue
	if queue.isPinging {
		return nil
	}
	queue.isPinging = true
	health, sentAt, replyCount := c.getHealth(reference), c.runtime.Now(), queue.replyCount
	return func() {
		c.sendPing(reference, health, func() {
			queue.isPinging = false
			if queue.replyCount == replyCount { // A queue would have delivered some reply meanwhile.
				queue.drainedUntil = max(queue.drainedUntil, sentAt)
				clear(queue.references[:])
			}
		})
	}
}
