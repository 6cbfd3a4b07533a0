package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
)

// Activate follows MayActivate, and is ApplyEvent for lifecycle.EventActivate.
// MayActivate counts no revoked member, so the new record states whether those may have a quorum that is unaware of the node.
func (s *Service) Activate(expected *identity.Member) error {
	isHidden := s.newPingRound(s.GetStanding().View).hasUnawareQuorum()
	return s.changeSelf(expected, lifecycle.EventActivate, nil, func(next *identity.Member) { next.SetHiddenFromRevoked(isHidden) })
}

// hasUnawareQuorum pings the members that have shared a group in the node's range with pending revocations, and applies
// revocation.OldGroup.HasUnawareQuorum.
func (r *pingRound) hasUnawareQuorum() bool {
	groups := r.view.Revocations.ListOldGroups(r.view.Self)
	for _, group := range groups {
		r.pingMembers(group.Active)
	}
	return slices.ContainsFunc(groups, func(group revocation.OldGroup) bool {
		return !r.receiveUntil(controlTimeout, func() bool { return !group.HasUnawareQuorum(len(r.listSilent(group.Active))) })
	})
}
