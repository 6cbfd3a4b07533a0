package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/lease"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// recordGrantee stores grantee, which has sent a heartbeat, if this node is on its panel. The caller holds mutex.
func (s *Service) recordGrantee(grantee lease.Grantee) {
	grantor := &s.leases.grantor
	if (grantor.FindGrantee(grantee.Position) != nil || s.GetStanding().isOnPanel(grantee.Position)) && grantor.RecordGrantee(grantee) {
		s.state.noteChange()
	}
}

// dropFormerGrantees forgets the members that have departed, and those whose panel this node has left. The caller holds mutex.
func (s *Service) dropFormerGrantees() {
	view := s.GetStanding().View
	s.leases.grantor.Grantees = slices.DeleteFunc(s.leases.grantor.Grantees, func(known lease.Grantee) bool {
		stored := s.table.entries[known.Position]
		return stored == nil || !stored.member.IsPresent() || !view.isOnPanel(known.Position)
	})
}

// buildVote returns this node's unsigned vote against subject, on whose panel it is. It is no witness if it has replaced an evicted
// member there and has had no heartbeat: subject may still get grants from the evicted member. The caller holds mutex.
func (s *Service) buildVote(subject *identity.Member) wire.EvictReply {
	if subject.State != identity.StateActive && len(subject.Reach) == 0 { // It is in no group.
		return wire.EvictReply{IsWitness: true}
	}
	if grantee := s.leases.grantor.FindGrantee(subject.Position()); grantee != nil {
		return wire.EvictReply{IsWitness: true, KnownPanelSize: grantee.PanelSize}
	}
	positions := []placement.Position{s.position}
	for _, member := range s.table.members {
		if member.State == identity.StateActive && member.Position() != s.position { // State disregards an eviction.
			positions = append(positions, member.Position())
		}
	}
	return wire.EvictReply{IsWitness: slices.Contains(selectPanel(placement.NewRingOf(positions), subject.Position(), 1, nil), s.position)}
}
