package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// Members that are revoked behind a partition acknowledge writes until they learn of it, and every peer that they know may have left
// or moved by the heal. A revocation has no addresses, so each node keeps the last record that it superseded, and dials that.

// probeRevoked sends their revocations to the revoked members between this node and the next present one.
func (p *memberProber) probeRevoked() {
	if !p.publisher.GetLocalState().Self.IsPresent() {
		return
	}
	p.fetchRevokedRecords()
	for _, revoked := range drawSample(p.runtime, p.listRevokedSuccessors(), gossipFanout) {
		p.pushMembers([]*identity.Member{revoked}, []*identity.Member{p.publisher.GetLocalState().Self, p.directory.FindMember(revoked.Position())})
	}
}

func (p *memberProber) listRevokedSuccessors() (revoked []*identity.Member) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for _, member := range p.directory.table.ListAbsentSuccessors(p.position) {
		if last := p.directory.table.RevokedRecords[member.Position()]; last != nil {
			revoked = append(revoked, last)
		}
	}
	return revoked
}

// fetchRevokedRecords asks members of the panel for the last records of the members that this node knows only as revoked,
// or only from the network file.
func (p *memberProber) fetchRevokedRecords() {
	var missing []wire.Version
	p.mutex.RLock()
	for _, position := range p.grants.revocations.positions {
		if last := p.directory.table.RevokedRecords[position]; last == nil || last.IsFounderRecord() {
			missing = append(missing, ^p.directory.table.FindEntry(position).Version)
		}
	}
	if p.mutex.RUnlock(); len(missing) == 0 {
		return
	}
	missing = drawSample(p.runtime, missing, gossipPageSize)
	fanout := p.client.NewFanout(transport.ClassControl, controlTimeout)
	p.sendToAll(fanout, p.drawResponsive(p.publisher.GetLocalState().ListPanel(p.position), gossipFanout), wire.Encode(wire.MethodGossip, &wire.Gossip{Requested: missing}))
	for message, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; message, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		if reply, _ := rpc.Decode[wire.Gossip](message); reply != nil && len(reply.Members) <= len(missing) {
			for index := range reply.Members {
				p.storeRevokedRecord(&reply.Members[index])
			}
		}
	}
}

func (p *memberProber) storeRevokedRecord(member *identity.Member) {
	if known := p.directory.FindMember(member.Position()); known == nil || known.State != identity.StateRevoked || member.VerifyUpdate(p.network.Authority, known) != nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.directory.table.KeepRevokedRecord(member); p.directory.table.HasUnsavedRevokedRecords {
		p.state.noteChange()
	}
}
