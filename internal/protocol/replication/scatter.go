package replication

import (
	"math"
	"slices"
	"sync/atomic"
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
func (s *Service) scatterRecord(item record.Record, deadline sched.Instant, ticket *flow.Ticket) (scatter wire.Scatter, isDelivered bool) {
	view := s.Membership.GetStanding().View
	group := view.Ring.FindGroup(item.Key)
	relays, _ := s.rankMembers(listOtherMembers(view, group))
	plan := s.planParts(view, len(item.Data))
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
	if len(item.Data) > minExtraRelayPartCount*scaledSize {
		// The connections limit a long transfer, so the group's neighbors add theirs. They keep no part.
		neighbors, _ := s.rankMembers(slices.DeleteFunc(view.ListNearby(item.Key, group), func(member *identity.Member) bool {
			return group.Contains(member.Position()) || member.Position() == view.Self.Position() || member.State != identity.StateActive
		}))
		relays = append(relays, neighbors[:min(len(neighbors), maxExtraRelayCount)]...)
		// A joining member's downlink is full.
		if others := slices.DeleteFunc(slices.Clone(relays), func(relay *identity.Member) bool { return relay.State == identity.StateJoining }); len(others) >= quorum.GroupSize {
			relays = others
		}
	}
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

// HandleWritePart answers wire.MethodWritePart. The late reply of a relay keeps the entry node from outrunning the relay's link.
func (s *Service) HandleWritePart(header *wire.WritePart, request transport.Message) transport.Message {
	if !isValidScatter(header.ID.Scatter) || len(request.Body) > maxPartSize || len(header.Targets) > maxRelayTargetCount {
		return wire.StatusMalformed.NewReply()
	}
	view := s.Membership.GetStanding().View
	s.downloader.YieldDownlink(len(request.Body))
	isTarget := len(header.Targets) == 0 || slices.Contains(header.Targets, view.Self.Position())
	if entry, isStored := s.findEntry(header.ID.Key); isTarget && (!isStored || entry.Damaged) {
		s.uploads.addPart(header.ID, request.Body)
	}
	if targets := listOtherMembers(view, header.Targets); len(targets) > 0 {
		if !s.relayPart(view, header, request, targets) {
			return wire.StatusIncomplete.NewReply()
		}
	} else if request.Release != nil {
		request.Release()
	}
	return wire.StatusOK.NewReply()
}

// relayPart sends the body of request to targets, and returns once header.AwaitedCount have it, or no more are expected to.
// A congested node also waits for the others. It returns false if no target has the part, although one was awaited.
func (s *Service) relayPart(view *membership.View, header *wire.WritePart, request transport.Message, targets []*identity.Member) bool {
	relayed := wire.Encode(wire.MethodWritePart, &wire.WritePart{ID: header.ID})
	relayed.Body, relayed.ExtraConnectionCount = request.Body, s.planParts(view, int(header.ID.Scatter.Size)).extraConnectionCount
	if request.Release != nil {
		// The transport releases each copy once it has been written. After a failed call the buffer is left to the garbage collector.
		var writtenCount atomic.Int32
		relayed.Release = func() {
			if int(writtenCount.Add(1)) == len(targets) {
				request.Release()
			}
		}
	}
	s.Stage.YieldUplink(len(targets) * len(request.Body))
	s.relayedCount.Add(1)
	fanout := s.Client.NewFanout(transport.ClassWrite, requestTimeout)
	fanout.Quorum = min(int(header.AwaitedCount), len(targets))
	fanout.Observe = func(reply rpc.Reply) {
		if reply.GetStatus() == wire.StatusOK {
			s.writeCongestion.AddSample(s.Runtime.Now(), reply.Elapsed, s.Client.GetBaseRoundTrip())
		}
	}
	for _, target := range targets {
		fanout.Send(target, relayed)
	}
	// A target that fails at once says nothing about this node's link.
	for deliveredCount := 0; deliveredCount < fanout.Quorum; {
		reply, ok := fanout.ReceiveUnlessStalled(requestTimeout)
		if !ok {
			return deliveredCount > 0
		}
		if reply.GetStatus() == wire.StatusOK {
			deliveredCount++
		}
	}
	// On a congested uplink, nothing else bounds the queues to the remaining targets.
	for deadline := s.Runtime.Now().Add(s.getQueuedPartDelay()); s.Runtime.Now() < deadline; {
		if _, ok := fanout.ReceiveUnlessStalled(fanout.LimitOptionalWait(deadline.Sub(s.Runtime.Now()))); !ok {
			break
		}
	}
	return true
}

// listOtherMembers returns the members of view at positions, except this node.
func listOtherMembers(view *membership.View, positions []placement.Position) []*identity.Member {
	return slices.DeleteFunc(view.GetMembers(positions), func(member *identity.Member) bool { return member.Position() == view.Self.Position() })
}
