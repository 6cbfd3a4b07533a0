// Package stripe moves one large record in parts, to or from several peers at once.
//
// One TCP connection carries a small share of a distant, lossy link, and restarts slowly after an idle period.
// So each peer gets a few parts at a time, and more as it finishes them. See journal/decisions/large-records.md.
//
// The package verifies nothing: its caller checks the hash of what it assembles.
package stripe

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// pollInterval is the longest time between two checks for late peers.
	pollInterval = 20 * time.Millisecond
	// A transfer uses one more peer after each minWidenInterval, or this share of a round trip if that is longer.
	// A read with one peer needs a second as soon as a part is overdue: TCP repeats a lost last segment only after about 4 round trips.
	minWidenInterval                                 = 100 * time.Millisecond
	widenRoundTripPercent, readWidenRoundTripPercent = 400, 100 + hedgeMarginPercent
	// A part on a connection of its own takes one round trip per hop, and is overdue this share of a round trip later at the earliest.
	hedgeMarginPercent = 75
	// Up to maxShortRoundTrip, TCP repairs a loss faster than a hedge, so a peer that makes progress keeps its parts.
	maxShortRoundTrip = 30 * time.Millisecond
)

// Outcome is the meaning of a reply to a Transfer.
type Outcome int

// The outcomes.
const (
	PartDone Outcome = iota
	// PartRefused leaves the peer in use for other parts.
	PartRefused
	PeerFailed
	TransferFailed
)

// Transfer is one request for each part of a record, to whichever peer can take it.
type Transfer struct {
	Runtime  sched.Runtime
	Client   *rpc.Client
	Class    transport.Class
	Deadline sched.Instant
	// Peers has at most 64 members, best first.
	Peers     []*identity.Member
	PartCount int
	// Width is the number of peers in use at the start, and Window the most pending requests of each. Both are positive.
	Width, Window int
	// ExtraConnectionCount is the number of further connections to open to each peer.
	ExtraConnectionCount int
	// PartInterval, unless zero, is the mean time between two requests.
	PartInterval time.Duration
	// Link and Congestion delay repeated requests. Congestion gets the latency of each part.
	Link       *flow.Link
	Congestion *CongestionMonitor
	// IsRelayed states that a peer replies only after a second hop.
	IsRelayed bool

	// Run's task calls the functions below.
	BuildRequest func(partIndex int) transport.Message
	// HandleReply must not retain the slices of reply.
	HandleReply func(partIndex int, reply rpc.Reply) Outcome
	// TakeReplies, if not nil, returns the queue for the reply to a request that was sent before the transfer, or nil.
	TakeReplies func(peer *identity.Member, partIndex int) *sched.Queue[rpc.Reply]
	// IsPartDone, if not nil, reports the parts that have arrived in another way.
	IsPartDone func(partIndex int) bool
	// OnSlowPeer, if not nil, is called after a success with each peer that was late, has been overtaken and has answered no request.
	OnSlowPeer func(peer *identity.Member)
	// ShouldStop, if not nil, ends the transfer like its deadline.
	ShouldStop func() bool
}

// Run returns true once every part is done. It returns false at the deadline, or once no peer makes progress.
func (t *Transfer) Run() bool {
	type result struct {
		request
		reply rpc.Reply
	}
	plan, results := newSchedule(t.PartCount, len(t.Peers), t.Width, t.Window), sched.NewQueue[result](t.Runtime)
	plan.hedgesOnlySilence = t.Client.GetBaseRoundTrip() <= maxShortRoundTrip
	hopCount := time.Duration(1)
	if t.IsRelayed {
		hopCount, plan.minAbandonDelay = 2, relayAbandonDelay
	}
	if t.ExtraConnectionCount > 1 {
		plan.useConnections(t.ExtraConnectionCount, (hopCount*100+hedgeMarginPercent)*t.Client.GetBaseRoundTrip()/100)
	}
	if plan.partInterval = t.PartInterval; t.Class == transport.ClassRead && !plan.hedgesOnlySilence {
		plan.useReadHedging()
		plan.followsSlowStart, plan.reorderMargin = plan.connectionCount == 1, t.Client.GetBaseRoundTrip()/2
		for index, peer := range t.Peers {
			plan.peers[index].needsHandshake = !t.Client.IsConnected(peer)
		}
	}
	startedAt, widenInterval := t.Runtime.Now(), max(minWidenInterval, widenRoundTripPercent*t.Client.GetBaseRoundTrip()/100)
	if t.Class == transport.ClassRead { // A repeated part of an upload would cross a whole group's links.
		if plan.connectionCount > 1 { // On one connection, a window of parts takes several round trips without a loss.
			widenInterval = max(minWidenInterval, readWidenRoundTripPercent*t.Client.GetBaseRoundTrip()/100)
		}
		plan.firstHedgeDelay = widenInterval
	}
	for {
		now := t.Runtime.Now()
		// The latencies of the parts show a queue that may have been this transfer's own, and is gone once most of its relays are idle.
		plan.queueDelay = t.Link.GetState().BacklogDelay
		if plan.queueDelay > 0 || !t.IsRelayed || !plan.areMostPeersIdle() {
			plan.queueDelay = max(plan.queueDelay, hopCount*t.Congestion.GetQueueDelay(now))
		}
		if t.observeProgress(plan, now); plan.remainingCount == 0 || now >= t.Deadline || t.ShouldStop != nil && t.ShouldStop() {
			t.reportSlowPeers(plan)
			return plan.remainingCount == 0
		}
		for _, next := range plan.assignParts(now, t.Width+int(now.Sub(startedAt)/widenInterval)) {
			t.sendRequest(next, func(reply rpc.Reply) { results.Push(result{next, reply}) })
		}
		next, ok := results.Pop(0)
		if plan.schedulingDelay = 0; !ok {
			timeout := pollInterval
			if now < plan.nextSendAt {
				timeout = plan.nextSendAt.Sub(now) + t.PartInterval
			} else if !plan.canProgress() {
				return false
			}
			next, ok = results.Pop(timeout)
			plan.schedulingDelay = max(t.Runtime.Now().Sub(now)-timeout, 0)
		}
		for ; ok; next, ok = results.Pop(0) {
			outcome := t.HandleReply(next.partIndex, next.reply)
			if next.reply.Release != nil {
				next.reply.Release()
			}
			if outcome == TransferFailed {
				return false
			}
			if outcome == PartDone {
				t.Congestion.AddSample(t.Runtime.Now(), (next.reply.Elapsed-next.reply.DialTime)/hopCount, t.Client.GetBaseRoundTrip())
			}
			plan.finishRequest(t.Runtime.Now(), next.request, outcome)
		}
	}
}

func (t *Transfer) reportSlowPeers(plan *schedule) {
	for index, peer := range plan.peers {
		if t.OnSlowPeer != nil && plan.remainingCount == 0 && peer.isLate && peer.overtakenAfter > 0 && peer.replyCount == 0 {
			t.OnSlowPeer(t.Peers[index])
		}
	}
}

func (t *Transfer) sendRequest(next request, done func(rpc.Reply)) {
	peer := t.Peers[next.peerIndex]
	if t.TakeReplies != nil {
		if replies := t.TakeReplies(peer, next.partIndex); replies != nil {
			t.Runtime.Go(func() {
				reply, _ := replies.Pop(sched.Forever)
				done(reply)
			})
			return
		}
	}
	message := t.BuildRequest(next.partIndex)
	message.ExtraConnectionCount = t.ExtraConnectionCount
	t.Client.Send(peer, t.Class, message, t.Deadline.Sub(next.sentAt), done)
}

func (t *Transfer) observeProgress(plan *schedule, now sched.Instant) {
	for index, peer := range plan.peers {
		var waitingSince sched.Instant
		if len(peer.requests) > 0 {
			waitingSince = peer.progressAt
		}
		plan.observeHealth(now, index, t.Client.CheckHealth(t.Peers[index], t.Class, waitingSince))
	}
	for index, part := range plan.parts {
		if !part.isDone && t.IsPartDone != nil && t.IsPartDone(index) {
			plan.markDone(index)
		}
	}
}
