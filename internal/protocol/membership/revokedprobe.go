package membership

import (
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Members that are revoked behind a partition acknowledge writes until they learn of it, and every peer that they know may have left
// or moved by the heal. A revocation has no addresses, so each node keeps the last record that it superseded, and dials that.

// keepRevokedRecord keeps member, which a revocation supersedes, unless a later such record is known.
func (t *table) keepRevokedRecord(member *identity.Member) {
	kept := *member
	kept.Evictions = nil
	known := t.revokedRecords[kept.Position()]
	if kept.State != identity.StateRevoked && (known == nil || identity.CompareMembers(&kept, known) > 0) {
		t.revokedRecords[kept.Position()], t.hasUnsavedRevokedRecords = &kept, true
	}
}

// takeRevokedRecords returns all of revokedRecords if hasEveryMember or if any has changed since the previous call.
func (t *table) takeRevokedRecords(hasEveryMember bool) []*identity.Member {
	if !hasEveryMember && !t.hasUnsavedRevokedRecords {
		return nil
	}
	t.hasUnsavedRevokedRecords = false
	return slices.SortedFunc(maps.Values(t.revokedRecords), comparePositions)
}

func comparePositions(a, b *identity.Member) int { return a.Position().Compare(b.Position()) }

// findRevokedRecord returns the element of revokedRecords with version, which is the complement of that of its revocation, or nil.
func (t *table) findRevokedRecord(version wire.Version) *identity.Member {
	if revocation := t.findVersion(^version); revocation != nil {
		return t.revokedRecords[revocation.Position()]
	}
	return nil
}

// probeRevoked sends their revocations to the revoked members between this node and the next present one.
func (s *Service) probeRevoked() {
	if !s.GetStanding().Self.IsPresent() {
		return
	}
	s.fetchRevokedRecords()
	for _, revoked := range drawSample(s.runtime, s.listRevokedSuccessors(), gossipFanout) {
		s.pushMembers([]*identity.Member{revoked}, []*identity.Member{s.GetStanding().Self, s.FindMember(revoked.Position())})
	}
}

// drawSample returns up to count random elements of candidates, which it reorders.
func drawSample[Element any](runtime sched.Runtime, candidates []Element, count int) []Element {
	if len(candidates) <= count {
		return candidates
	}
	for index := range count {
		other := index + sched.DrawInt(runtime, len(candidates)-index)
		candidates[index], candidates[other] = candidates[other], candidates[index]
	}
	return candidates[:count]
}

func (s *Service) listRevokedSuccessors() (revoked []*identity.Member) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	ownIndex, _ := searchMembers(s.table.members, s.position)
	for offset := 1; offset < len(s.table.members); offset++ {
		member := s.table.members[(ownIndex+offset)%len(s.table.members)]
		if member.IsPresent() {
			break
		} else if last := s.table.revokedRecords[member.Position()]; last != nil {
			revoked = append(revoked, last)
		}
	}
	return revoked
}

// fetchRevokedRecords asks members of the panel for the last records of the members that this node knows only as revoked,
// or only from the network file.
func (s *Service) fetchRevokedRecords() {
	var missing []wire.Version
	s.mutex.RLock()
	for _, position := range s.leases.revocations.positions {
		if last := s.table.revokedRecords[position]; last == nil || last.IsFounderRecord() {
			missing = append(missing, ^s.table.entries[position].version)
		}
	}
	if s.mutex.RUnlock(); len(missing) == 0 {
		return
	}
	missing = drawSample(s.runtime, missing, gossipPageSize)
	fanout := s.client.NewFanout(transport.ClassControl, controlTimeout)
	s.sendToAll(fanout, s.drawResponsive(s.GetStanding().findPanel(s.position, 1), gossipFanout), wire.Encode(wire.MethodGossip, &wire.Gossip{Requested: missing}))
	for message, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; message, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		if reply, _ := rpc.Decode[wire.Gossip](message); reply != nil && len(reply.Members) <= len(missing) {
			for index := range reply.Members {
				s.storeRevokedRecord(&reply.Members[index])
			}
		}
	}
}

func (s *Service) storeRevokedRecord(member *identity.Member) {
	if known := s.FindMember(member.Position()); known == nil || known.State != identity.StateRevoked || member.VerifyUpdate(s.network.Authority, known) != nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.table.keepRevokedRecord(member); s.table.hasUnsavedRevokedRecords {
		s.state.noteChange()
	}
}
