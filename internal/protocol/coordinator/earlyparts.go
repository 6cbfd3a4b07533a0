package coordinator

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/stripe"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
)

// maxEarlyReadCount bounds the reads that have early requests pending, and so their messages and the memory that nothing has admitted yet.
const maxEarlyReadCount = 16

// Up to 1/congestedRoundTripDivisor of the round trip, a congestion does not explain the distance. A longer route looks like a small one for a while.
const congestedRoundTripDivisor = 8

// earlyParts are requests for the first part of each stripe. They leave together with the request for the record's size,
// which saves a large read one round trip. See journal/decisions/read-connections.md.
type earlyParts struct {
	// peers has the holder of each stripe. The first is asked for the size instead.
	peers []*identity.Member
	// A record of minSize bytes or more is read from the whole group.
	partSize, minSize int
	// replies is parallel to peers. An entry is nil once it has been taken.
	replies [quorum.GroupSize]*sched.Queue[rpc.Reply]
}

// requestEarlyParts returns nil unless the whole group is distant, connected and responsive. During a congestion near holders seem distant too,
// and 6 more requests for each small read would sustain it.
func (s *Reader) requestEarlyParts(key record.Key, view *membership.View, group []*identity.Member) *earlyParts {
	plan := s.planReadParts(view)
	isDistant := plan.scaledSize <= minPartSize && s.Client.GetCongestion() <= s.Client.GetBaseRoundTrip()/congestedRoundTripDivisor
	if !isDistant || len(group) < quorum.GroupSize || slices.ContainsFunc(group, func(member *identity.Member) bool {
		health := s.Client.GetHealth(member)
		return member.Position() == view.Self.Position() || health.IsStalled || health.IsSuspect || !s.Client.IsConnected(member)
	}) {
		return nil
	}
	const requestCount = quorum.GroupSize - 1
	if s.earlyRequestCount.Add(requestCount) > maxEarlyReadCount*requestCount {
		s.earlyRequestCount.Add(-requestCount)
		return nil
	}
	early := &earlyParts{peers: slices.Clone(group), partSize: plan.partSize, minSize: (quorum.GroupSize-1)*minStripePartCount*plan.scaledSize + 1}
	for stripeIndex := 1; stripeIndex < len(group); stripeIndex++ {
		replies := sched.NewQueue[rpc.Reply](s.Runtime)
		early.replies[stripeIndex] = replies
		request := wire.Encode(wire.MethodReadFirstPart, &wire.ReadFirstPart{Key: key, PartSize: uint32(early.partSize), MinSize: uint32(early.minSize), StripeIndex: uint8(stripeIndex)})
		s.Client.Send(group[stripeIndex], transport.ClassRead, request, RequestTimeout, func(reply rpc.Reply) {
			s.earlyRequestCount.Add(-1)
			replies.Push(reply)
		})
	}
	return early
}

// takeReplies returns the queue that gets the reply of peer for a part, once, or nil if that part was not requested early.
func (e *earlyParts) takeReplies(layout stripe.Layout, peer *identity.Member, partIndex int) (replies *sched.Queue[rpc.Reply]) {
	if e == nil || e.partSize != layout.PartSize || !slices.Contains(e.peers, peer) {
		return nil
	}
	stripeIndex := slices.Index(e.peers, peer)
	if earlyIndex, found := replica.FindEarlyPart(layout, e.minSize, stripeIndex); found && earlyIndex == partIndex {
		replies, e.replies[stripeIndex] = e.replies[stripeIndex], nil
	}
	return replies
}
