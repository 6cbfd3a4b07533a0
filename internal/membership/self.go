package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/lease"
	"github.com/fenwick-commons/fenwick/internal/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/record"
)

// getSelf returns the node's record. The caller holds mutex.
func (s *Service) getSelf() *identity.Member { return s.table.findMember(s.position) }

// SetAddresses publishes the node's addresses if they have changed.
func (s *Service) SetAddresses(addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addresses = addresses
	if s.getSelf().IsPresent() && s.repairSelf() {
		s.publishView()
	}
}

// ApplyEvent publishes the node's record after event, and returns true, if that record is still expected and allows event.
func (s *Service) ApplyEvent(expected *identity.Member, event lifecycle.Event) bool {
	return s.changeSelf(expected, event, nil, nil)
}

// TakeOver is ApplyEvent for lifecycle.EventTakeOver. The node has not copied the keys in stale, and votes there only after a comparison.
func (s *Service) TakeOver(expected *identity.Member, reach, stale record.RangeSet) bool {
	return s.changeSelf(expected, lifecycle.EventTakeOver, reach, stale)
}

func (s *Service) changeSelf(expected *identity.Member, event lifecycle.Event, reach, stale record.RangeSet) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next, isAllowed := lifecycle.ApplyEvent(*expected, event)
	if s.getSelf() != expected || !isAllowed {
		return false
	}
	if next.Reach = reach; next.State != expected.State {
		s.logger.Info("changed state", "from", expected.State, "to", next.State)
	}
	s.signSelf(next)
	s.publishViewWith(stale)
	return true
}

// signSelf stores and announces next as the node's record. The caller holds mutex and then calls publishView.
func (s *Service) signSelf(next identity.Member) {
	next.Incarnation, next.Sequence, next.Addresses = max(next.Incarnation, 1), next.Sequence+1, s.addresses
	signed := next.Sign(s.network.Authority, s.key)
	s.storeMember(&signed)
	s.gossip.announce(&signed)
	s.state.requestSave()
}

// repairSelf supersedes a record of the running node that says it has departed, or that has other addresses.
// The caller holds mutex, and calls publishView if the result is true.
func (s *Service) repairSelf() bool {
	next, isReturning := lifecycle.ApplyEvent(*s.getSelf(), lifecycle.EventReturn)
	if isReturning {
		s.logger.Info("returning after a departure", "incarnation", s.getSelf().Incarnation)
		s.leases.holder.Basis = lease.Basis{}
	} else if next.State == identity.StateRevoked || slices.Equal(next.Addresses, s.addresses) || s.leases.isDuplicated {
		return false
	}
	s.signSelf(next)
	return true
}
