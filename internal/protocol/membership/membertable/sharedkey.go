package membertable

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// An authority that has lost part of its ledger can issue a second position to one key. Requests are addressed by key and counted by position,
// so that node takes no lease while another position of its key is present. It answers a request only if it has the sender's group,
// and so knows of both positions wherever both would count.

// indexKey makes positions name the record of key that is revoked, or else present, after the record at position has changed or was removed.
func (t *Table) indexKey(key identity.PublicKey, position placement.Position) {
	candidates := append(t.sharedKeys[key], position)
	if indexed, found := t.positions[key]; found {
		candidates = append(candidates, indexed)
	}
	slices.SortFunc(candidates, placement.Position.Compare)
	candidates = slices.DeleteFunc(slices.Compact(candidates), func(candidate placement.Position) bool {
		member := t.FindMember(candidate)
		return member == nil || member.Certificate.PublicKey != key
	})
	delete(t.positions, key)
	if delete(t.sharedKeys, key); len(candidates) > 1 {
		t.sharedKeys[key] = candidates
	}
	for _, isPreferred := range []func(*identity.Member) bool{
		func(member *identity.Member) bool { return member.State == identity.StateRevoked },
		(*identity.Member).IsPresent,
		func(*identity.Member) bool { return true },
	} {
		if index := slices.IndexFunc(candidates, func(candidate placement.Position) bool { return isPreferred(t.FindMember(candidate)) }); index >= 0 {
			t.positions[key] = candidates[index]
			return
		}
	}
}

// FindOtherPosition returns a present record that has publicKey and another position than own, or nil.
func (t *Table) FindOtherPosition(publicKey identity.PublicKey, own placement.Position) *identity.Member {
	for _, position := range t.sharedKeys[publicKey] {
		if member := t.FindMember(position); position != own && member.IsPresent() {
			return member
		}
	}
	return nil
}

// ListRevocations returns the revocation of each position of publicKey that has one.
func (t *Table) ListRevocations(publicKey identity.PublicKey) (revocations []*identity.Member) {
	positions := t.sharedKeys[publicKey]
	if position, found := t.positions[publicKey]; found && positions == nil {
		positions = []placement.Position{position}
	}
	for _, position := range positions {
		if member := t.FindMember(position); member.State == identity.StateRevoked {
			revocations = append(revocations, member)
		}
	}
	return revocations
}

// FindSender returns the record, in any state but revoked, of the member with publicKey, or nil.
func (t *Table) FindSender(publicKey identity.PublicKey) *identity.Member {
	if position, found := t.positions[publicKey]; found && t.entries[position].Member.State != identity.StateRevoked {
		return t.entries[position].Member
	}
	return nil
}
