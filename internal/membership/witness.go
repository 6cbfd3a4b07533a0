package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
)

// maxGranteeCount bounds the grantees that are kept after their eviction. A node is on about 16 panels.
const maxGranteeCount = 4 * quorum.PanelSize

// grantee is a member that has sent this node a heartbeat, and on whose panel this node has been since.
type grantee struct {
	_        struct{} `cbor:",toarray"`
	Position placement.Position
	// ProgressMark is from the member's latest heartbeat that had one.
	ProgressMark uint64
}

// findGrantee returns an index in grantees, or -1. The caller holds mutex.
func (s *Service) findGrantee(position placement.Position) int {
	return slices.IndexFunc(s.grantees, func(known grantee) bool { return known.Position == position })
}

// recordHeartbeat stores progressMark unless it is zero, and returns the previous mark of the member at position. The caller holds mutex.
func (s *Service) recordHeartbeat(position placement.Position, progressMark uint64) (previousMark uint64) {
	index := s.findGrantee(position)
	if index < 0 {
		if !s.GetStanding().isOnPanel(position) {
			return 0
		}
		index, s.grantees = len(s.grantees), append(s.grantees, grantee{Position: position})
		s.changeCount++
	}
	known := &s.grantees[index]
	if previousMark = known.ProgressMark; progressMark != 0 && progressMark != previousMark {
		known.ProgressMark = progressMark
		s.changeCount++
	}
	return previousMark
}

// dropFormerGrantees forgets the members that have left, and those whose panel this node has left. An evicted member may
// return with a restored disk, so its mark stays while there is room. The caller holds mutex.
func (s *Service) dropFormerGrantees() {
	view, excessCount := s.GetStanding().View, len(s.grantees)-maxGranteeCount
	s.grantees = slices.DeleteFunc(s.grantees, func(known grantee) bool {
		switch stored := s.entries[known.Position]; {
		case stored != nil && stored.member.IsPresent():
			return !view.isOnPanel(known.Position)
		case stored != nil && len(stored.member.Evictions) > 0 && excessCount <= 0:
			return false
		}
		excessCount--
		return true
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
