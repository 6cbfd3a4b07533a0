package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// listRevocations returns the revocation of each position of publicKey that has one.
func (s *Service) listRevocations(publicKey identity.PublicKey) (revocations []*identity.Member) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	positions := s.table.sharedKeys[publicKey]
	if position, found := s.table.positions[publicKey]; found && positions == nil {
		positions = []placement.Position{position}
	}
	for _, position := range positions {
		if member := s.table.findMember(position); member.State == identity.StateRevoked {
			revocations = append(revocations, member)
		}
	}
	return revocations
}

// IsKeyStolen reports whether the authority has revoked a certificate of publicKey as stolen.
func (s *Service) IsKeyStolen(publicKey identity.PublicKey) bool {
	return slices.ContainsFunc(s.listRevocations(publicKey), func(member *identity.Member) bool { return member.GetRevocationKind().IsStolen() })
}

// AcknowledgeRevocation signs that this node, whose key is revoked, has reached stage. It reports whether a member of view,
// a result of BuildHandOverView, has saved that, or no revocation needs it.
func (s *Service) AcknowledgeRevocation(view *View, stage identity.HandOverStage) bool {
	var acknowledged []identity.Member
	for _, revocation := range s.listRevocations(s.key.Public()) {
		if revocation.GetRevocationKind() == identity.RevocationPlain {
			acknowledged = append(acknowledged, revocation.Acknowledge(s.network.Authority, s.key, stage))
		}
	}
	if len(acknowledged) == 0 {
		return true
	}
	// A node that forgot its revocation in a power loss would vote again.
	return s.state.saveChanges() == nil && s.deliverRevocations(view.findPanel(s.position, 1), acknowledged)
}
