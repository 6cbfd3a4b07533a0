package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/stripe"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

const (
	// scatterWindow exceeds downloadWindow because a relay replies only after its own transfers.
	scatterWindow = 6
	// A record of more than minExtraRelayPartCount parts also has up to maxExtraRelayCount relays outside its group.
	minExtraRelayPartCount = 2 * quorum.GroupSize
	maxExtraRelayCount     = quorum.GroupSize
	// relayLoadPercent is the share of parallelRate that the copies of one upload may take of a relay's uplink.
	relayLoadPercent = 60
	// maxRelayTargetCount covers a group and as many joining members.
	maxRelayTargetCount = 2 * quorum.GroupSize
)

// scatterRecord sends each part of item to one relay, which passes it to the group and to the joining members.
// That only moves bytes: a receipt still takes a wire.Write from this node, whose reply also tells who lacks a part.
// It returns a zero scatter if each member needs a whole copy, because the members reach each other too slowly or not at all.
// The member at silent, unless that is nil, gets the parts but relays none.
func (s *Writer) scatterRecord(item record.Record, deadline sched.Instant, ticket *flow.Ticket, silent *placement.Position) (scatter wire.Scatter, isDelivered bool) {
	view := s.Membership.GetLocalState().View
	group := view.Ring.FindGroup(item.Key)
	relays, _ := s.RankMembers(listOtherMembers(view, group))
	plan := s.planParts(view)
	partSize, scaledSize := limitPartSize(plan.partSize, s.uplink), plan.scaledSize
	// A short record is spread over more relays, down to parts that fit in a connection's initial congestion window.
	layout := stripe.Layout{Size: len(item.Data), PartSize: min(partSize, max(scaledSize/3, len(item.Data)/max(len(relays), 1)+1))}
	scatter = wire.Scatter{Nonce: uint64(sched.DrawInt(s.Runtime, math.MaxInt)), Size: uint32(layout.Size), PartSize: uint32(layout.PartSize)}
	header := wire.WritePart{ID: wire.PartID{Key: item.Key, Scatter: scatter}}
	for _, relay := range relays {
		// A member that only looks stalled fetches the parts when it is asked for its receipt.
		if !s.Client.GetHealth(relay).IsStalled {
			header.Targets = append(header.Targets, relay.Position())
		}
	}
	// The relay, and this node if it is in the group, complete the quorum.
	header.AwaitedCount = uint8(max(0, len(relays)-quorum.MaxMissing-1))
	header.Targets = append(header.Targets, listJoiners(view, group, item.Key)...)
	relays = slices.DeleteFunc(relays, func(relay *identity.Member) bool { return silent != nil && relay.Position() == *silent })
	if len(item.Data) > minExtraRelayPartCount*scaledSize {
		// The connections limit a long transfer, so the group's neighbors add theirs. They keep no part.
		neighbors, _ := s.RankMembers(slices.DeleteFunc(view.ListNearby(item.Key, group), func(member *identity.Member) bool {
			return group.Contains(member.Position()) || member.Position() == view.Self.Position() || member.State != identity.StateActive
		}))
		relays = append(relays, neighbors[:min(len(neighbors), maxExtraRelayCount)]...)
		// A joining member's downlink is full.
		if others := slices.DeleteFunc(slices.Clone(relays), func(relay *identity.Member) bool { return relay.State == identity.StateJoining }); len(others) >= quorum.GroupSize {
			relays = others
		}
	}
	relays = s.omitLateRelays(relays)
	if s.uplink.GetState().BacklogDelay > minBalancedBacklog {
		s.sortByPendingParts(relays)
	}
	relayInterval := plan.partInterval * time.Duration(100*len(header.Targets)) / time.Duration(relayLoadPercent*max(len(relays), 1))
	isDone, hops := make([]bool, layout.CountParts()), &hopMeter{runtime: s.Runtime, startedAt: s.Runtime.Now(), totalBytes: layout.Size}
	var isolatedRelays []*identity.Member
	relayedCount := s.relayedCount.Load()
	transfer := stripe.Transfer{
		Runtime: s.Runtime, Client: s.Client, Class: transport.ClassWrite, Deadline: deadline, Link: s.uplink, Congestion: &s.writeCongestion, IsRelayed: true,
		Peers: relays, PartCount: layout.CountParts(), Width: quorum.GroupSize + maxExtraRelayCount,
		Window: max(scatterWindow, downloadWindow*plan.windowFactor), ExtraConnectionCount: plan.extraConnectionCount, PartInterval: max(plan.partInterval, relayInterval),
		BuildRequest: func(partIndex int) transport.Message {
			header.ID.Index = uint32(partIndex)
			request := wire.Encode(wire.MethodWritePart, &header)
			start, end := layout.GetBounds(partIndex)
			request.Body, request.OnSlowHandler = item.Data[start:end], hops.newArrivalObserver(end-start)
			return request
		},
		HandleReply: func(partIndex int, reply rpc.Reply) stripe.Outcome {
			if reply.GetStatus() == wire.StatusIncomplete && !slices.Contains(isolatedRelays, reply.Peer) {
				isolatedRelays = append(isolatedRelays, reply.Peer)
			}
			if reply.GetStatus() != wire.StatusOK {
				return stripe.PeerFailed
			}
			if start, end := layout.GetBounds(partIndex); !isDone[partIndex] {
				isDone[partIndex] = true
				ticket.AddPart(end-start, reply.Elapsed/2)
				hops.relayedBytes += end - start
			}
			return stripe.PartDone
		},
		OnSlowPeer: s.markUnlessStalled,
		// The first hop was measured earlier. It is slower if the uplink has carried the parts of other nodes since.
		ShouldStop: func() bool {
			return s.relayedCount.Load() == relayedCount && hops.areWholeCopiesFaster(getAdmissionDeadline(deadline))
		},
	}
	if transfer.Run() {
		return scatter, true
	}
	if len(isolatedRelays) > quorum.MaxMissing || transfer.ShouldStop() {
		return wire.Scatter{}, true
	}
	return scatter, false
}

// omitLateRelays removes up to quorum.MaxMissing relays that were recently late. Each part would add several copies to the queue of a slow uplink.
func (s *Writer) omitLateRelays(relays []*identity.Member) []*identity.Member {
	remainingCount := min(quorum.MaxMissing, len(relays)-quorum.MaxMissing-1)
	return slices.DeleteFunc(relays, func(relay *identity.Member) bool {
		isOmitted := remainingCount > 0 && s.Client.GetHealth(relay).IsLate
		if isOmitted {
			remainingCount--
		}
		return isOmitted
	})
}

// listOtherMembers returns the members of view at positions, except this node.
func listOtherMembers(view *membership.View, positions []placement.Position) []*identity.Member {
	return slices.DeleteFunc(view.GetMembers(positions), func(member *identity.Member) bool { return member.Position() == view.Self.Position() })
}
