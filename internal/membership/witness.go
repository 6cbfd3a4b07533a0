package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
)

// grantee is a member that has sent this node a heartbeat, and on whose panel this node has been since.
type grantee struct {
	_        struct{} `cbor:",toarray"`
	Position placement.Position
	// Unused keeps the encoding of format version 2.
	Unused uint64
}

// findGrantee returns an index in grantees, or -1. The caller holds mutex.
func (s *Service) findGrantee(position placement.Position) int {
	return slices.IndexFunc(s.grantees, func(known grantee) bool { return known.Position == position })
}

// recordHeartbeat makes the member at position a grantee, if this node is on its panel. The caller holds mutex.
func (s *Service) recordHeartbeat(position placement.Position) {
	if s.findGrantee(position) < 0 && s.GetStanding().isOnPanel(position) {
		s.grantees = append(s.grantees, grantee{Position: position})
		s.changeCount++
	}
}

// dropFormerGrantees forgets the members that have departed, and those whose panel this node has left. The caller holds mutex.
func (s *Service) dropFormerGrantees() {
	view := s.GetStanding().View
	s.grantees = slices.DeleteFunc(s.grantees, func(known grantee) bool {
		stored := s.entries[known.Position]
		return stored == nil || !stored.member.IsPresent() || !view.isOnPanel(known.Position)
	})
}

// isWitness reports whether subject, on whose panel this node is, may count on this node for its lease. That is not so for a node that has
// replaced an evicted member there and has had no heartbeat: subject may still get grants from the evicted member. The caller holds mutex.
func (s *Service) isWitness(subject *identity.Member) bool {
	if s.findGrantee(subject.Position()) >= 0 || subject.State != identity.StateActive && len(subject.Reach) == 0 {
		return true
	}
	positions := []placement.Position{s.position}
	for _, member := range s.members {
		if member.State == identity.StateActive && member.Position() != s.position { // State disregards an eviction.
			positions = append(positions, member.Position())
		}
	}
	return slices.Contains(selectPanel(placement.NewRingOf(positions), subject.Position(), 1, nil), s.position)
}
