package population

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

// handleRequest returns the reply of the member at position, which has every cell complete and no record.
//
// Every member behaves as the node does, so the node receives as many requests of each method as it sends. The replier therefore sends
// the request back. It does so after relayDelay, by when the node's table differs from the request as a peer's would.
func (p *Population) handleRequest(position placement.Position, class transport.Class, request transport.Message) transport.Message {
	replier := p.table.FindMember(position)
	if replier == nil {
		return wire.StatusUnknownPeer.NewReply()
	}
	reply, isMirrored := p.answerRequest(replier, request)
	p.hosts.requestCount.Add(1)
	p.hosts.replyBytes.Add(int64(len(reply.Header)))
	if isMirrored && wire.Status(reply.Kind) == wire.StatusOK {
		mirrored := transport.Message{Kind: request.Kind, Header: slices.Clone(request.Header)}
		time.AfterFunc(relayDelay, func() { p.hosts.sendToNode(position, class, mirrored, nil) })
	}
	return reply
}

// answerRequest returns false for heartbeats and pushed records, which runHeartbeats and runRelay send.
func (p *Population) answerRequest(replier *identity.Member, request transport.Message) (reply transport.Message, isMirrored bool) {
	switch wire.Method(request.Kind) {
	case wire.MethodHeartbeat:
		return wire.Handle(request, func(heartbeat *wire.Heartbeat) transport.Message {
			if !p.storeNodeRecord(&heartbeat.Sender) {
				return wire.StatusRefused.NewReply()
			}
			p.hosts.lastHeartbeat.Store(heartbeat)
			return p.table.HandleRequest(replier, request)
		}), false
	case wire.MethodGossip:
		if gossip, err := wire.Decode[wire.Gossip](request); err == nil && len(gossip.Members)+len(gossip.Changes) > 0 {
			if len(gossip.Members) > 0 && gossip.Members[0].Position() == p.NodeCertificate.Position {
				p.storeNodeRecord(&gossip.Members[0])
			}
			return p.table.HandleRequest(replier, request), false
		}
	case wire.MethodSummarize:
		return wire.Handle(request, p.handleSummarize), true
	case wire.MethodList:
		return wire.Encode(wire.StatusOK, &wire.ListReply{DiskEpoch: 1}), true
	case wire.MethodVerifyCheckpoints:
		return wire.Handle(request, func(header *wire.VerifyCheckpoints) transport.Message {
			return wire.Encode(wire.StatusOK, &wire.VerifiedCheckpoints{Summary: summarizeEmpty(header.Range), DiskEpoch: 1})
		}), true
	case wire.MethodProbe:
		held := health.NewSpans(p.vicinity.getRing().FindResponsibility(replier.Position())).Pack()
		return wire.Encode(wire.StatusOK, &wire.Report{
			Position: replier.Position(), Health: api.HealthOK, Held: held, CapacityBytes: CapacityBytes, MaxFeatureLevel: identity.MaxFeatureLevel,
		}), true
	}
	return p.table.HandleRequest(replier, request), true
}

// storeNodeRecord returns false if the record is retired.
func (p *Population) storeNodeRecord(member *identity.Member) bool {
	if known := p.table.FindMember(member.Position()); known != nil && identity.CompareMembers(member, known) <= 0 {
		return true
	}
	defer p.vicinity.noteChange(member.Position())
	return p.table.AdmitSender(member)
}

func summarizeEmpty(keys record.Range) wire.Summary {
	return wire.Summary{Last: keys.Last, Fingerprint: sha256.Sum256(nil)}
}

// handleSummarize disagrees wherever the node's view lags behind the table, which makes the node start an exchange.
func (p *Population) handleSummarize(request *wire.Summarize) transport.Message {
	ring, answers := p.vicinity.getRing(), make([]wire.SummaryAnswer, len(request.Queries))
	for index, query := range request.Queries {
		cell := ring.FindCell(query.Range)
		answers[index] = wire.SummaryAnswer{
			Agrees: cell.Range == query.Range && cell.Group.ComputeID() == query.Group, Report: cellreport.Report{Disk: cellreport.DiskComplete, HasHistory: true},
			DiskEpoch: 1, MayVote: true, IsCaughtUp: true, IntactDuration: time.Hour, Parts: []wire.Summary{summarizeEmpty(query.Range)},
		}
	}
	return wire.Encode(wire.StatusOK, &wire.SummarizeReply{Answers: answers})
}
