package coordinator

import (
	"slices"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/bulk"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
)

// Relay receives the parts of large uploads, passes them on, and assembles them for the local store.
type Relay struct {
	*peerClient
	*uplinkState
	downloader *bulk.Downloader
	uploads    uploadTable
}

// HandleWritePart answers wire.MethodWritePart. The late reply of a relay keeps the entry node from outrunning the relay's link.
func (s *Relay) HandleWritePart(header *wire.WritePart, request transport.Message) transport.Message {
	if !replica.IsValidScatter(header.ID.Scatter) || len(request.Body) > replica.MaxPartSize || len(header.Targets) > maxRelayTargetCount {
		return wire.StatusMalformed.NewReply()
	}
	view := s.Membership.GetLocalState().View
	s.downloader.YieldDownlink(len(request.Body))
	isTarget := len(header.Targets) == 0 || slices.Contains(header.Targets, view.Self.Position())
	if entry, isStored := s.Store.FindEntry(header.ID.Key); isTarget && (!isStored || entry.Damaged) {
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
func (s *Relay) relayPart(view *membership.View, header *wire.WritePart, request transport.Message, targets []*identity.Member) bool {
	relayed := wire.Encode(wire.MethodWritePart, &wire.WritePart{ID: header.ID})
	relayed.Body, relayed.ExtraConnectionCount = request.Body, s.planParts(view).extraConnectionCount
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
	fanout := s.Client.NewFanout(transport.ClassWrite, RequestTimeout)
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
		reply, ok := fanout.ReceiveUnlessStalled(RequestTimeout)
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
