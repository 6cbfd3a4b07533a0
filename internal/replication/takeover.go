package replication

import (
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/record"
)

// takeOver publishes state and reach for a joining node. The membership service then has the old groups confirm the keys that it gains.
func (s *Service) takeOver(standing *membership.Standing, _ record.RangeSet, state identity.State, reach record.RangeSet) {
	s.Membership.ChangeState(standing.Self, state, reach)
}

func (s *Service) isUnconfirmed(key record.Key) bool {
	return s.Membership.GetStanding().Unconfirmed.Contains(key)
}
