package membership

import (
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// An authority that has lost part of its ledger can issue a second position to one key. Requests are addressed by key and counted by position,
// so that node takes no lease while another position of its key is present. It answers a request only if it has the sender's group,
// and so knows of both positions wherever both would count.

// indexKey makes positions name the record of key that is revoked, or else present, after the record at position has changed or was removed.
func (t *table) indexKey(key identity.PublicKey, position placement.Position) {
	candidates := append(t.sharedKeys[key], position)
	if indexed, found := t.positions[key]; found {
		candidates = append(candidates, indexed)
	}
	slices.SortFunc(candidates, placement.Position.Compare)
	candidates = slices.DeleteFunc(slices.Compact(candidates), func(candidate placement.Position) bool {
		member := t.findMember(candidate)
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
		if index := slices.IndexFunc(candidates, func(candidate placement.Position) bool { return isPreferred(t.findMember(candidate)) }); index >= 0 {
			t.positions[key] = candidates[index]
			return
		}
	}
}

// findOtherPosition returns a present record that has the node's key and another position, or nil. The caller holds mutex.
func (s *Service) findOtherPosition() *identity.Member {
	for _, position := range s.table.sharedKeys[s.key.Public()] {
		if member := s.table.findMember(position); position != s.position && member.IsPresent() {
			return member
		}
	}
	return nil
}

func describeSharedKey(other placement.Position) string {
	return fmt.Sprintf("this node's key also has position %s, so the node does not vote until that is evicted; "+
		"\"fenwick admit --gateway\" returns a key's existing certificate", other)
}
