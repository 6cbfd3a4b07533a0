package rpc

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// A client's request that meets silence asks further members, and then all of them again. In a queue that delays every call, that multiplies
// the load by 10 to 100, and so outlasts its cause. A node therefore sheds those calls while its backlog is long. See journal/decisions/load-shedding.md.

const (
	// The longest backlog is 1/backlogDivisor of a lease, within these bounds. The lower one is well above the queue of a usual router.
	backlogDivisor                   = 16
	minBacklogLimit, maxBacklogLimit = 600 * time.Millisecond, 4 * time.Second
	// Up to maxSilentPeerCount peers may have stalled by themselves.
	maxSilentPeerCount = 7
	maxUnansweredCount = 128
	// A few calls add nothing to a backlog, which may be that of another program. Beyond a burst of exemptBurstCount, one per exemptInterval is sent.
	exemptBurstCount = 32
	exemptInterval   = time.Second
	// minSheddingPingInterval bounds the pings that notice the end of a backlog.
	minSheddingPingInterval = 250 * time.Millisecond
)

// errShed is the error of a call that was not sent.
var errShed = fmt.Errorf("%w: not sent, because this node's earlier requests are still queued", transport.ErrOverloaded)

// EnableShedding sets the limit of the backlog from leaseDuration. It must precede every request.
func (c *Client) EnableShedding(leaseDuration time.Duration) {
	c.backlogLimit = min(max(leaseDuration/backlogDivisor, minBacklogLimit), maxBacklogLimit)
}

// IsSaturated reports a congestion at which the node sheds the calls for its clients. Work that frees no CPU time and ends no lapse must then stop:
// shedding holds the congestion near that limit, so any such work takes the place of clients, catch-ups and evictions.
func (c *Client) IsSaturated() bool { return c.backlogLimit > 0 && c.GetCongestion() > c.backlogLimit }

// isSheddable reports whether a call of method starts work for a client. The parts of an admitted transfer do not.
// The caller of wire.MethodRead decides for each call: see Fanout.SendOrShed.
func isSheddable(method wire.Method) bool {
	switch method {
	case wire.MethodReadFirstPart, wire.MethodReadBatch, wire.MethodCollectMisses, wire.MethodSignMiss,
		wire.MethodWrite, wire.MethodWriteBatch, wire.MethodHintRepair:
		return true
	}
	return false
}

// unansweredCalls has a sample of the calls that no later one has overtaken, oldest first. Nearby entries have distinct peers. The zero value has none.
type unansweredCalls []unansweredCall

type unansweredCall struct {
	peer   *peerHealth
	sentAt sched.Instant
}

func (u *unansweredCalls) addCall(peer *peerHealth, sentAt sched.Instant) {
	latest := (*u)[max(len(*u)-maxSilentPeerCount, 0):]
	if len(*u) < maxUnansweredCount && !slices.ContainsFunc(latest, func(call unansweredCall) bool { return call.peer == peer }) {
		*u = append(*u, unansweredCall{peer, sentAt})
	}
}

// addReply takes the reply to a call that was sent at sentAt.
func (u *unansweredCalls) addReply(sentAt sched.Instant) {
	*u = slices.Delete(*u, 0, sort.Search(len(*u), func(index int) bool { return (*u)[index].sentAt > sentAt }))
}

// getAge returns for how long over maxSilentPeerCount peers have not answered, and no other has either.
// Unlike the congestion, it needs no reply, and so also measures a queue that exceeds every timeout.
func (u unansweredCalls) getAge(now sched.Instant) time.Duration {
	if len(u) <= maxSilentPeerCount {
		return 0
	}
	return now.Sub(u[maxSilentPeerCount].sentAt)
}

// SendOrShed is Send for a request that is shed during a backlog, whatever its method.
func (f *Fanout) SendOrShed(peer *identity.Member, request transport.Message) {
	if c := f.client; peer.Certificate.PublicKey == c.self || !c.tryShedCall(peer, c.runtime.Now()) {
		f.Send(peer, request)
		return
	}
	f.pending = append(f.pending, peer)
	f.deliver(Reply{Peer: peer, Message: wire.StatusNoReply.NewReply(), Err: errShed})
}

// tryShed reports whether a call of method to peer must not be sent.
func (c *Client) tryShed(peer *identity.Member, method wire.Method, now sched.Instant) (isShed bool) {
	return isSheddable(method) && c.tryShedCall(peer, now)
}

// tryShedCall reports whether a sheddable call to peer must not be sent. It pings peer instead, at a bounded rate.
func (c *Client) tryShedCall(peer *identity.Member, now sched.Instant) (isShed bool) {
	if c.backlogLimit == 0 {
		return false
	}
	c.mutex.Lock()
	health, congestion := c.getHealth(peer), c.computeCongestion()
	isShed = max(congestion, c.unanswered.getAge(now)-c.baseRoundTrip) > c.backlogLimit
	if isShed && c.exemptRefilledAt.Sub(now) < exemptBurstCount*exemptInterval {
		isShed, c.exemptRefilledAt = false, max(c.exemptRefilledAt, now).Add(exemptInterval)
	}
	isPingDue := isShed && now.Sub(c.sheddingPingAt) >= max(minSheddingPingInterval, min(congestion, maxBacklogLimit))
	if isPingDue {
		c.sheddingPingAt = now
	}
	c.mutex.Unlock()
	if isPingDue {
		c.sendPing(peer, health, func() {})
	}
	return isShed
}
