package probe

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

// Members that are revoked behind a partition acknowledge writes until they learn of it, and every peer that they know may have left
// or moved by the heal. A revocation has no addresses, so each node keeps the last record that it superseded, and dials that.

// probeRevoked sends their revocations to the revoked members between this node and the next present one.
func (p *Prober) probeRevoked() {
	if !p.node.GetView().Self.IsPresent() {
		return
	}
	p.fetchRevokedRecords()
	for _, revoked := range memberrpc.DrawSample(p.client.Runtime, p.listRevokedSuccessors(), memberrpc.SampleSize) {
		p.client.PushMembers([]*identity.Member{revoked}, []*identity.Member{p.node.GetView().Self, p.table.FindMember(revoked.Position())})
	}
}

func (p *Prober) listRevokedSuccessors() (revoked []*identity.Member) {
	for _, member := range p.table.ListAbsentSuccessors() {
		if last := p.table.FindRevokedRecord(member.Position()); last != nil {
			revoked = append(revoked, last)
		}
	}
	return revoked
}

// fetchRevokedRecords asks members of the panel for the last records of the members that this node knows only as revoked,
// or only from the network file.
func (p *Prober) fetchRevokedRecords() {
	var missing []wire.Version
	for _, position := range p.node.ListRevokedPositions() {
		if revocation, last := p.table.FindMember(position), p.table.FindRevokedRecord(position); revocation != nil && (last == nil || last.IsFounderRecord()) {
			missing = append(missing, ^membertable.ComputeRecordID(revocation))
		}
	}
	if len(missing) == 0 {
		return
	}
	missing = memberrpc.DrawSample(p.client.Runtime, missing, memberrpc.PageSize)
	fanout := p.client.NewFanout(transport.ClassControl, memberrpc.Timeout)
	p.client.SendToAll(fanout, p.client.DrawResponsive(p.node.GetView().ListPanel(p.client.Position), memberrpc.SampleSize), wire.Encode(wire.MethodGossip, &wire.Gossip{Requested: missing}))
	for message, ok := fanout.ReceiveUnlessStalled(memberrpc.Timeout); ok; message, ok = fanout.ReceiveUnlessStalled(memberrpc.Timeout) {
		if reply, _ := rpc.Decode[wire.Gossip](message); reply != nil && len(reply.Members) <= len(missing) {
			for index := range reply.Members {
				p.storeRevokedRecord(&reply.Members[index])
			}
		}
	}
}

func (p *Prober) storeRevokedRecord(member *identity.Member) {
	if known := p.table.FindMember(member.Position()); known == nil || known.State != identity.StateRevoked || member.VerifyUpdate(p.client.Network.Authority, known) != nil {
		return
	}
	p.table.KeepRevokedRecord(member)
}
