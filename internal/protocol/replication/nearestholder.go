package replication

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// FindNearestHolder returns the member of the group of key that a read or a forwarded write would try first, or nil.
func (s *Service) FindNearestHolder(key record.Key) *identity.Member {
	view := s.Membership.GetStanding().View
	if members, _ := s.rankMembers(view.GetMembers(view.Ring.FindGroup(key))); len(members) > 0 {
		return members[0]
	}
	return nil
}
