// Package contacts remembers the outcomes of a node's heartbeats that its rounds do not evaluate: late replies, and refused handshakes.
// They explain a missing lease, and keep a slow member from counting as silent. They never grant or extend a lease.
// Every type is safe for concurrent use, and its zero value is empty.
package contacts

import (
	"errors"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// History has the latest heartbeat or ping with each outcome.
type History struct {
	// repliedAt is a sched.Instant, or zero.
	repliedAt atomic.Int64
	refusal   atomic.Pointer[handshakeRefusal]
}

// handshakeRefusal is a transport.IncompatibleError.
type handshakeRefusal struct {
	reason     string
	receivedAt sched.Instant
}

// AddReply notes reply, which has arrived at now.
func (c *History) AddReply(reply rpc.Reply, now sched.Instant) {
	if reply.Err == nil {
		c.repliedAt.Store(int64(now))
	} else if incompatibility, found := errors.AsType[*transport.IncompatibleError](reply.Err); found {
		c.refusal.Store(&handshakeRefusal{incompatibility.Reason, now})
	}
}

// HasReplyAfter reports whether any peer has answered after since.
func (c *History) HasReplyAfter(since sched.Instant) bool {
	repliedAt := sched.Instant(c.repliedAt.Load())
	return repliedAt != 0 && repliedAt > since
}

// FindRefusalAfter returns the reason of the latest refused handshake if that was after since, and otherwise "".
func (c *History) FindRefusalAfter(since sched.Instant) string {
	if refusal := c.refusal.Load(); refusal != nil && refusal.receivedAt > since {
		return refusal.reason
	}
	return ""
}
