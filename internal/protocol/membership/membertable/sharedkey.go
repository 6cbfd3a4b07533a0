package membertable

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// An authority that has lost part of its ledger can issue a second position to one key. Requests are addressed by key and counted by position,
// so that node takes no lease while another position of its key is present. It answers a request only if it has the sender's group,
// and so knows of both positions wherever both would count.

// appendKeyMembers appends the records with publicKey to the empty members, in ascending order of position.
func (t *Table) appendKeyMembers(members []*identity.Member, publicKey identity.PublicKey) []*identity.Member {
	for slot := range t.GetBase().WalkKeySlots(publicKey) {
		if t.isInBase(slot) {
			members = append(members, t.records.base.getMember(slot))
		}
	}
	for _, position := range t.positionsByKey[publicKey] {
		members = append(members, t.entries[position].Member)
	}
	slices.SortFunc(members, ComparePositions)
	return members
}

// usualPositionCount bounds the records of a key that a query lists without an allocation.
const usualPositionCount = 2

// FindOtherPosition returns a present record that has publicKey, which has the position own too, or nil.
func (t *Table) FindOtherPosition(publicKey identity.PublicKey, own placement.Position) *identity.Member {
	members := t.appendKeyMembers(make([]*identity.Member, 0, usualPositionCount), publicKey)
	for _, member := range members {
		if len(members) > 1 && member.Position() != own && member.IsPresent() {
			return member
		}
	}
	return nil
}

// ListRevocations returns the revocation of each position of publicKey that has one.
func (t *Table) ListRevocations(publicKey identity.PublicKey) (revocations []*identity.Member) {
	for _, member := range t.appendKeyMembers(make([]*identity.Member, 0, usualPositionCount), publicKey) {
		if member.State == identity.StateRevoked {
			revocations = append(revocations, member)
		}
	}
	return revocations
}

// FindSender returns a record of the member with publicKey, preferably a present one. It returns nil if there is none, or any is revoked.
func (t *Table) FindSender(publicKey identity.PublicKey) (sender *identity.Member) {
	for _, member := range t.appendKeyMembers(make([]*identity.Member, 0, usualPositionCount), publicKey) {
		if member.State == identity.StateRevoked {
			return nil
		} else if sender == nil || member.IsPresent() && !sender.IsPresent() {
			sender = member
		}
	}
	return sender
}
