package replication

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/stripe"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	// A member fetches its missing parts once none has arrived for minGatherDelay, for half a round trip,
	// and for one gatherDelayDivisor-th of the time that the scatter has taken.
	minGatherDelay     = 20 * time.Millisecond
	gatherDelayDivisor = 16
	gatherPollInterval = 2 * time.Millisecond
	gatherWindow       = 2
)

// handleScatteredWrite is HandleWrite for a record that was sent in parts.
func (s *Service) handleScatteredWrite(sender *identity.Member, header wire.Write) transport.Message {
	if !isValidScatter(header.Scatter) || header.Mode != wire.WriteDirect && header.Mode != wire.WriteCopy {
		return wire.StatusMalformed.NewReply()
	}
	if !s.Membership.GetStanding().Accepts(record.Span(header.Key)) {
		return wire.StatusViewMismatch.NewReply() // The parts stay for the retry.
	}
	id := uploadID{header.Key, header.Scatter}
	defer s.uploads.finish(id)
	if s.Store.Has(header.Key) {
		s.wholeReads.Acquire()
		defer s.wholeReads.Release()
	}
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
		if !s.waitForParts(assembly, gatherDelay) && !s.gatherParts(id, assembly) {
			return wire.StatusIncomplete.NewReply()
		}
		data = assembly.GetData()
	}
	header.Scatter = wire.Scatter{}
	reply := s.HandleWrite(sender, &header, data)
	if wire.Status(reply.Kind) == wire.StatusMalformed {
		return wire.StatusIncomplete.NewReply() // A relay has changed a part.
	}
	return reply
}

// waitForParts returns true once assembly is complete, and false once no part has arrived for timeout.
func (s *Service) waitForParts(assembly *stripe.Assembly, timeout time.Duration) bool {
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

// gatherParts fetches the parts that assembly lacks from the other members of the group.
func (s *Service) gatherParts(id uploadID, assembly *stripe.Assembly) bool {
	view := s.Membership.GetStanding().View
	peers, _ := s.rankMembers(listOtherMembers(view, view.Ring.FindGroup(id.key)))
	transfer := stripe.Transfer{
		Runtime: s.Runtime, Client: s.Client, Class: transport.ClassWrite, Deadline: s.Runtime.Now().Add(requestTimeout),
		Peers: peers, PartCount: assembly.CountParts(), Width: quorum.GroupSize, Window: gatherWindow,
		BuildRequest: func(partIndex int) transport.Message {
			return wire.Encode(wire.MethodGatherPart, &wire.PartID{Key: id.key, Scatter: id.scatter, Index: uint32(partIndex)})
		},
		HandleReply: func(partIndex int, reply rpc.Reply) stripe.Outcome {
			switch {
			case reply.GetStatus() == wire.StatusOK && assembly.AddPart(partIndex, reply.Body):
				return stripe.PartDone
			case reply.GetStatus() == wire.StatusNotHeld:
				return stripe.PartRefused
			}
			return stripe.PeerFailed
		},
		IsPartDone: func(partIndex int) bool { return assembly.GetPart(partIndex) != nil },
	}
	return transfer.Run()
}

// HandleGatherPart answers wire.MethodGatherPart.
func (s *Service) HandleGatherPart(request *wire.PartID) transport.Message {
	layout := getLayout(request.Scatter)
	if !isValidScatter(request.Scatter) || int(request.Index) >= layout.CountParts() {
		return wire.StatusMalformed.NewReply()
	}
	if part := s.uploads.getPart(*request); part != nil {
		return transport.Message{Kind: uint8(wire.StatusOK), Body: part}
	}
	start, end := layout.GetBounds(int(request.Index))
	return s.HandleReadPart(&wire.ReadPart{Key: request.Key, Size: request.Scatter.Size, Offset: uint32(start), Length: uint32(end - start), LastResort: true})
}
