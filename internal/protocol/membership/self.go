package membership

import (
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// getSelf returns the node's record. The caller holds mutex.
func (s *Service) getSelf() *identity.Member { return s.table.findMember(s.position) }

// SetAddresses publishes the node's addresses if they have changed. That needs no lease. An empty list keeps the published ones.
func (s *Service) SetAddresses(addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addresses = addresses
	if s.repairSelf() {
		s.publishView()
	}
}

// ErrStaleEvent means that the node's record has changed, or does not allow the event.
var ErrStaleEvent = errors.New("the event does not apply to the node's record")

// ApplyEvent publishes the node's record after event, if that record is still expected and allows event.
func (s *Service) ApplyEvent(expected *identity.Member, event lifecycle.Event) error {
	return s.changeSelf(expected, event, nil, func(*identity.Member) {})
}

// TakeOver reports whether it has applied lifecycle.EventTakeOver. The node has not copied the keys in stale, and votes there only after a comparison.
func (s *Service) TakeOver(expected *identity.Member, reach, stale record.RangeSet) bool {
	return s.changeSelf(expected, lifecycle.EventTakeOver, stale, func(next *identity.Member) { next.Reach = reach }) == nil
}

func (s *Service) changeSelf(expected *identity.Member, event lifecycle.Event, stale record.RangeSet, complete func(next *identity.Member)) error {
	next, isAllowed := lifecycle.ApplyEvent(*expected, event)
	if !isAllowed || s.FindMember(s.position) != expected {
		return ErrStaleEvent
	}
	complete(&next)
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
		if signed.State == identity.StateDeparted {
			s.intent = lifecycle.IntentStayOut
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

// signSuccessor signs next with the following state sequence number.
func (s *Service) signSuccessor(next identity.Member) *identity.Member {
	next.Sequence++
	return new(next.Sign(s.network.Authority, s.key))
}

// signSelf is storeSelf for next with the current addresses.
func (s *Service) signSelf(next identity.Member) {
	next.Addresses = s.selectAddresses(&next)
	s.storeSelf(s.signSuccessor(next))
}

// beginTenure is signSelf for next with a new incarnation, which it raises to the floor of the latest membership snapshot.
func (s *Service) beginTenure(next identity.Member) {
	next.Incarnation = max(next.Incarnation, s.table.retirement.mark.Floor)
	s.signSelf(next)
}

// storeSelf stores and announces the node's record. The caller holds mutex and then calls publishView.
func (s *Service) storeSelf(signed *identity.Member) {
	s.storeMember(signed)
	s.gossip.announce(signed)
	s.state.requestSave()
}

// selectAddresses returns the addresses for the successor of own. The caller holds mutex.
func (s *Service) selectAddresses(own *identity.Member) []string {
	if len(s.addresses) == 0 {
		return own.Addresses
	}
	return s.addresses[:min(len(s.addresses), identity.MaxAddressCount)]
}

// repairSelf supersedes a record of the running node that says it has departed, or that has other addresses. Neither puts the node
// into a group, however old its table is. The caller holds mutex, and calls publishView if the result is true.
func (s *Service) repairSelf() bool {
	own := s.getSelf()
	isDiskFailed := !own.IsPresent() && s.GetStanding() != nil && s.isUnfit() // The store is opened after the first standing.
	if next, isReturning := lifecycle.DecideReturn(*own, s.intent, isDiskFailed); isReturning {
		s.logger.Info("returning after a departure", "incarnation", own.Incarnation, "state", next.State)
		s.leases.holder.Basis = lease.Basis{}
		s.beginTenure(next)
		return true
	}
	addresses := s.selectAddresses(own)
	if !own.IsPresent() || slices.Equal(own.Addresses, addresses) || s.leases.isDuplicated {
		return false
	}
	s.storeSelf(new(own.WithAddresses(addresses).Sign(s.network.Authority, s.key)))
	return true
}

// retryReturn ends the absence of an evicted node whose disk was hung, and works again.
func (s *Service) retryReturn() {
	if s.GetStanding().Self.IsPresent() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.repairSelf() {
		s.publishView()
	}
}

// HasLeft reports whether the node has finished a leave on this disk, and stays out.
func (s *Service) HasLeft() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.intent == lifecycle.IntentStayOut
}
