package replication

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/stripe"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// After minPresumingCount copies have arrived, the other copies count as sent once they have had sentFactor times as long as the latest one.
	minPresumingCount = 2
	sentFactor        = 3
)

// uplinkTurn tracks which copies of a small write may still be queued on the uplink. A receipt also waits for its member's disk,
// which must not be measured as the link's rate, so an interim reply counts like one.
type uplinkTurn struct {
	link        *stripe.Reservation
	copyBytes   int
	startedAt   sched.Instant
	remoteCount int
	// sentAt, unless zero, is when all copies count as sent.
	sentAt sched.Instant
}

// addReceipt notes the receipt or the interim reply of another node, whichever is first, which took elapsed.
func (t *uplinkTurn) addReceipt(elapsed time.Duration) {
	if t.link == nil {
		return
	}
	t.link.AddProgress(t.copyBytes)
	if t.remoteCount++; t.remoteCount >= minPresumingCount {
		t.sentAt = t.startedAt.Add(sentFactor * elapsed)
	}
}

// receiveWhileSending returns a reply that arrives before the copies count as sent. Without one, it ends the turn.
func (t *uplinkTurn) receiveWhileSending(fanout *rpc.Fanout, now, deadline sched.Instant) (rpc.Reply, bool) {
	if t.sentAt == 0 {
		return rpc.Reply{}, false
	}
	reply, ok := fanout.Receive(max(0, min(t.sentAt, deadline).Sub(now)))
	if !ok && t.sentAt <= deadline {
		t.link.Complete()
		*t = uplinkTurn{}
	}
	return reply, ok
}
