package membership

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// The authority cannot tell a partition from a loss. So a revoked member, unlike an evicted one, may hold a lease and give leased grants
// to every member that has not learned of the revocation.

// revocationLog has the revocations in the table, and which of them each grantee is known to have. It performs no I/O.
type revocationLog struct {
	// positions is in the order in which the table stored the revocations.
	positions []placement.Position
	digest    wire.Version
	// acknowledgedCounts has the length of positions at the last heartbeat of each grantee that carried an equal digest.
	acknowledgedCounts map[placement.Position]int
}

// addMember must be called with every record that the table stores, and the one that it supersedes, or nil.
func (l *revocationLog) addMember(member, previous *identity.Member) {
	if member.State != identity.StateRevoked {
		return
	}
	l.digest ^= computeRecordID(member)
	if previous != nil && previous.State == identity.StateRevoked {
		l.digest ^= computeRecordID(previous)
	} else {
		l.positions = append(l.positions, member.Position())
	}
}

// noteHeartbeat records that the member at position has the revocations with digest, and reports whether that is new.
func (l *revocationLog) noteHeartbeat(position placement.Position, digest wire.Version) (isChanged bool) {
	if digest != l.digest || l.acknowledgedCounts[position] == len(l.positions) {
		return false
	}
	if l.acknowledgedCounts == nil {
		l.acknowledgedCounts = map[placement.Position]int{}
	}
	l.acknowledgedCounts[position] = len(l.positions)
	return true
}

// savedAcknowledgements is the durable part of a revocationLog. The member table has the revocations, but not their order.
type savedAcknowledgements struct {
	_      struct{} `cbor:",toarray"`
	Digest wire.Version
	// Latest is the end of revocationLog.positions.
	Latest   []placement.Position
	Grantees []savedAcknowledgement
}

// savedAcknowledgement is a grantee that has all but the last MissingCount revocations.
type savedAcknowledgement struct {
	_            struct{} `cbor:",toarray"`
	Position     placement.Position
	MissingCount uint8
}

// export returns nil if there is nothing to save. It leaves out the grantees that lack more revocations than a panel has members.
func (l *revocationLog) export() *savedAcknowledgements {
	if len(l.acknowledgedCounts) == 0 {
		return nil
	}
	saved, latestCount := &savedAcknowledgements{Digest: l.digest}, 0
	for _, position := range slices.SortedFunc(maps.Keys(l.acknowledgedCounts), placement.Position.Compare) {
		if missingCount := len(l.listUnacknowledged(position)); missingCount <= quorum.PanelSize {
			saved.Grantees, latestCount = append(saved.Grantees, savedAcknowledgement{Position: position, MissingCount: uint8(missingCount)}), max(latestCount, missingCount)
		}
	}
	saved.Latest = slices.Clone(l.positions[len(l.positions)-latestCount:])
	return saved
}

// restore follows the loading of the table. If that has other revocations than at the save, no grantee is known to have any.
func (l *revocationLog) restore(saved *savedAcknowledgements) {
	if saved == nil || saved.Digest != l.digest {
		return
	}
	l.positions = append(slices.DeleteFunc(l.positions, func(position placement.Position) bool { return slices.Contains(saved.Latest, position) }), saved.Latest...)
	l.acknowledgedCounts = map[placement.Position]int{}
	for _, grantee := range saved.Grantees {
		l.acknowledgedCounts[grantee.Position] = len(l.positions) - int(grantee.MissingCount)
	}
}

// listUnacknowledged returns the revoked members that the member at position may still regard as present.
func (l *revocationLog) listUnacknowledged(position placement.Position) []placement.Position {
	return l.positions[l.acknowledgedCounts[position]:]
}

func (s *Service) getRevocationDigest() wire.Version {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.leases.revocations.digest
}

// countRevokedGrantors counts the revoked members that subject may regard as present, and that would be on its panel. The caller holds mutex.
func (s *Service) countRevokedGrantors(subject placement.Position) (count int) {
	revoked := s.leases.revocations.listUnacknowledged(subject)
	if len(revoked) == 0 {
		return 0
	}
	for _, position := range s.selectPanelWith(subject, revoked, func(member *identity.Member) bool { return member.GetState() == identity.StateActive }) {
		if slices.Contains(revoked, position) {
			count++
		}
	}
	return count
}

// isKeyRevoked reports whether any position of publicKey is revoked. An authority that has lost part of its ledger may not know the others.
// Those get no grant, and so are evicted.
func (t *table) isKeyRevoked(publicKey identity.PublicKey) bool {
	position, found := t.positions[publicKey]
	return found && t.findMember(position).State == identity.StateRevoked
}

// IsKeyRevoked reports whether the authority has revoked a certificate of publicKey.
func (s *Service) IsKeyRevoked(publicKey identity.PublicKey) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.isKeyRevoked(publicKey)
}

// checkReturn returns an error if member, which supersedes known, would bring a revoked key back at another position.
func (s *Service) checkReturn(member, known *identity.Member) error {
	if known != nil && !known.IsPresent() && member.IsPresent() && s.IsKeyRevoked(member.Certificate.PublicKey) {
		return fmt.Errorf("member %s cannot return, because its public key %s is revoked", member.Position(), member.Certificate.PublicKey)
	}
	return nil
}

// revocationDeliveryTimeout is below the limit of a call of api.Node.
const revocationDeliveryTimeout = 20 * time.Second

// ConfirmRevocations follows ApplyRevocations, and returns an error unless another present member has saved each of revocations.
// This node may be cut off, or among the revoked ones and about to be stopped.
func (s *Service) ConfirmRevocations(revocations []identity.Member) error {
	if !s.deliverRevocations(s.refreshView().findPanel(s.position, 1), revocations) {
		return errors.New("no other member has confirmed the revocations; use the gateway of a member that is connected and not revoked")
	}
	return nil
}

// deliverRevocations reports whether, for each of revocations, another present member among panel has saved it.
func (s *Service) deliverRevocations(panel []*identity.Member, revocations []identity.Member) bool {
	deadline := s.runtime.Now().Add(revocationDeliveryTimeout)
	for page := range slices.Chunk(revocations, gossipPageSize) {
		fanout := s.client.NewFanout(transport.ClassControl, controlTimeout)
		s.sendToAll(fanout, panel, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: page, IsSaveRequired: true}))
		for isSaved := false; !isSaved; {
			reply, ok := fanout.Receive(controlTimeout)
			if !ok || s.runtime.Now() > deadline {
				return false
			}
			isSaved = reply.GetStatus() == wire.StatusOK
		}
	}
	return true
}

// mayConfirm reports whether the node may confirm to the peer with senderKey that it has saved pushed.
func (s *Service) mayConfirm(senderKey identity.PublicKey, pushed []identity.Member) bool {
	if len(pushed) > 0 && pushed[0].State == identity.StateRevoked {
		return s.GetStanding().Self.IsPresent()
	}
	// A checkpoint that covers the marker of the snapshot may not list the records of an omitted tenure that enters a group later.
	sender := s.FindSender(senderKey)
	return sender != nil && (!sender.IsPresent() || !s.GetStanding().GetSnapshot().Omits(getTenure(sender)))
}
