package coordinator

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/stripe"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
)

const (
	// A member fetches its missing parts once none has arrived for minGatherDelay, for half a round trip,
	// and for one gatherDelayDivisor-th of the time that the scatter has taken.
	minGatherDelay     = 20 * time.Millisecond
	gatherDelayDivisor = 16
	gatherPollInterval = 2 * time.Millisecond
	gatherWindow       = 2
	// A congested node expects a missing part to be in a relay's queue for queuedPartFactor times its own queueing delay, and at most maxQueuedPartDelay.
	queuedPartFactor   = 4
	maxQueuedPartDelay = 8 * time.Second
)

// handleScatteredWrite is HandleWrite for a record that was sent in parts.
func (s *Relay) handleScatteredWrite(sender *identity.Member, header wire.Write) transport.Message {
	if !replica.IsValidScatter(header.Scatter) || header.Mode == wire.WriteForward || header.Mode > wire.WriteCopy {
		return wire.StatusMalformed.NewReply()
	}
	if !s.Membership.GetLocalState().Accepts(record.Span(header.Key)) {
		return wire.StatusViewMismatch.NewReply() // The parts stay for the retry.
	}
	id := uploadID{header.Key, header.Scatter}
	defer s.uploads.finish(id)
	if s.Store.Has(header.Key) {
		return s.Replica.RunRequest(diskhealth.ReadWhole, RequestTimeout, func() transport.Message { return s.writeAssembled(sender, header, id) })
	}
	return s.writeAssembled(sender, header, id)
}

// writeAssembled is HandleWrite for the stored copy of id, or else for its parts.
func (s *Relay) writeAssembled(sender *identity.Member, header wire.Write, id uploadID) transport.Message {
	data, err := s.Store.Get(header.Key)
	if err != nil {
		assembly, age := s.uploads.open(id)
		if assembly == nil {
			return wire.StatusBusy.NewReply()
		}
		gatherDelay := max(minGatherDelay, s.Client.GetBaseRoundTrip()/2, age/gatherDelayDivisor)
		if header.Mode == wire.WriteCopy {
			gatherDelay = stragglerTimeout // Nobody waits for a joining member, and its downlink is full.
		}
		if !s.completeAssembly(id, assembly, gatherDelay) {
			return wire.StatusIncomplete.NewReply()
		}
		data = assembly.GetData()
	}
	header.Scatter = wire.Scatter{}
	reply := s.Replica.HandleWrite(sender, &header, data)
	if wire.Status(reply.Kind) == wire.StatusMalformed {
		return wire.StatusIncomplete.NewReply() // A relay has changed a part.
	}
	return reply
}

// getQueuedPartDelay returns how long a missing part is more likely queued than lost. It is zero without congestion.
func (s *Relay) getQueuedPartDelay() time.Duration {
	return min(queuedPartFactor*s.writeCongestion.GetQueueDelay(s.Runtime.Now()), maxQueuedPartDelay)
}

// completeAssembly waits for the missing parts, and gathers them after gatherDelay without one. It repeats that while congested members defer it.
func (s *Relay) completeAssembly(id uploadID, assembly *stripe.Assembly, gatherDelay time.Duration) bool {
	for startedAt := s.Runtime.Now(); !s.waitForParts(assembly, gatherDelay); {
		elapsed := s.Runtime.Now().Sub(startedAt)
		if elapsed >= s.getQueuedPartDelay() {
			if isComplete, isDeferred := s.gatherParts(id, assembly, elapsed); isComplete || !isDeferred || elapsed >= maxQueuedPartDelay {
				return isComplete
			}
		}
		gatherDelay = max(gatherDelay, elapsed/4)
	}
	return true
}

// waitForParts returns true once assembly is complete, and false once no part has arrived for timeout.
func (s *Relay) waitForParts(assembly *stripe.Assembly, timeout time.Duration) bool {
	for missingCount, progressAt := assembly.CountMissing(), s.Runtime.Now(); missingCount > 0; {
		silence := s.Runtime.Now().Sub(progressAt)
		if silence >= timeout {
			return false
		}
		sched.Sleep(s.Runtime, max(gatherPollInterval, silence/8))
		if count := assembly.CountMissing(); count < missingCount {
			missingCount, progressAt = count, s.Runtime.Now()
		}
	}
	return true
}

// gatherParts fetches the parts that assembly lacks from the other members of the group, after a wait of elapsed.
func (s *Relay) gatherParts(id uploadID, assembly *stripe.Assembly, elapsed time.Duration) (isComplete, isDeferred bool) {
	view := s.Membership.GetLocalState().View
	peers, _ := s.RankMembers(listOtherMembers(view, view.Ring.FindGroup(id.key)))
	plan := s.planParts(view)
	transfer := stripe.Transfer{
		Runtime: s.Runtime, Client: s.Client, Class: transport.ClassWrite, Deadline: s.Runtime.Now().Add(RequestTimeout),
		Peers: peers, PartCount: assembly.CountParts(), Width: quorum.GroupSize, Link: s.uplink, Congestion: &s.writeCongestion,
		Window: gatherWindow * plan.windowFactor, ExtraConnectionCount: plan.extraConnectionCount, PartInterval: plan.partInterval,
		BuildRequest: func(partIndex int) transport.Message {
			return wire.Encode(wire.MethodGatherPart, &wire.GatherPart{ID: wire.PartID{Key: id.key, Scatter: id.scatter, Index: uint32(partIndex)}, Elapsed: elapsed})
		},
		HandleReply: func(partIndex int, reply rpc.Reply) stripe.Outcome {
			switch {
			case reply.GetStatus() == wire.StatusOK && assembly.AddPart(partIndex, reply.Body):
				return stripe.PartDone
			case reply.GetStatus() == wire.StatusNotHeld:
				return stripe.PartRefused
			}
			isDeferred = isDeferred || reply.GetStatus() == wire.StatusBusy
			return stripe.PeerFailed
		},
		IsPartDone: func(partIndex int) bool { return assembly.GetPart(partIndex) != nil },
	}
	isComplete = transfer.Run()
	return isComplete, isDeferred
}

// HandleGatherPart answers wire.MethodGatherPart. A congested node answers wire.StatusBusy while the part would probably be a duplicate.
func (s *Relay) HandleGatherPart(request *wire.GatherPart, timeout time.Duration) transport.Message {
	id, layout := request.ID, replica.GetLayout(request.ID.Scatter)
	if !replica.IsValidScatter(id.Scatter) || int(id.Index) >= layout.CountParts() {
		return wire.StatusMalformed.NewReply()
	}
	switch part := s.uploads.getPart(id); {
	case request.Elapsed < s.getQueuedPartDelay() && (part != nil || s.Store.Has(id.Key)):
		return wire.StatusBusy.NewReply()
	case part != nil:
		return transport.Message{Kind: uint8(wire.StatusOK), Body: part}
	}
	start, end := layout.GetBounds(int(id.Index))
	return s.Replica.HandleReadPart(&wire.ReadPart{Key: id.Key, Size: id.Scatter.Size, Offset: uint32(start), Length: uint32(end - start), LastResort: true}, timeout)
}
