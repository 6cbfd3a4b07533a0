package membership

import (
	"errors"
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

// ErrStaleEvent means that the node's record has changed, or does not allow the event.
var ErrStaleEvent = errors.New("the event does not apply to the node's record")

// ApplyEvent publishes the node's record after event, if that record is still expected and allows event.
func (s *Service) ApplyEvent(expected *identity.Member, event lifecycle.Event) error {
	return s.changeSelf(expected, event, nil, nil)
}

// TakeOver reports whether it has applied lifecycle.EventTakeOver. The node has not copied the keys in stale, and votes there only after a comparison.
func (s *Service) TakeOver(expected *identity.Member, reach, stale record.RangeSet) bool {
	return s.changeSelf(expected, lifecycle.EventTakeOver, reach, stale) == nil
}

func (s *Service) changeSelf(expected *identity.Member, event lifecycle.Event, reach, stale record.RangeSet) error {
	next, isAllowed := lifecycle.ApplyEvent(*expected, event)
	if !isAllowed || s.FindMember(s.position) != expected {
		return ErrStaleEvent
	}
	next.Reach = reach
	signed := s.signSuccessor(next)
	publish := func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.getSelf() != expected {
			return ErrStaleEvent
		}
		if signed.State != expected.State {
			s.logger.Info("changed state", "from", expected.State, "to", signed.State)
		}
		s.storeSelf(signed)
		s.publishViewWith(stale)
		return nil
	}
	if event.IsExit() {
		return s.state.saveBefore(savedMember{Member: signed, StoredAtUnix: s.runtime.WallTime().Unix()}, publish)
	}
	return publish()
}

// signSuccessor signs next with the following sequence number.
func (s *Service) signSuccessor(next identity.Member) *identity.Member {
	next.Incarnation, next.Sequence = max(next.Incarnation, 1), next.Sequence+1
	return new(next.Sign(s.network.Authority, s.key))
}

// signSelf is storeSelf for next with the current addresses.
func (s *Service) signSelf(next identity.Member) {
	next.Addresses = s.addresses
	s.storeSelf(s.signSuccessor(next))
}

// storeSelf stores and announces the node's record. The caller holds mutex and then calls publishView.
func (s *Service) storeSelf(signed *identity.Member) {
	s.storeMember(signed)
	s.gossip.announce(signed)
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
