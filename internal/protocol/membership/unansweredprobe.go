package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// runProbes pushes the node's record to the unanswered members next to it in the order of identities, which then fetch the snapshot.
// Their old tables may have every founder of the generation as left, so they would dial none, and restart the earlier generation.
func (p answerPoll) runProbes() {
	s := p.service
	for contacts := p.listContacts(); len(contacts) > 0; contacts = p.listContacts() {
		view := s.GetStanding().View
		adjacent := slices.DeleteFunc(contacts, func(contact *identity.Member) bool {
			return !slices.Contains(view.listNeighbors(contact.Position(), 1), view.Self)
		})
		s.pushMembers(drawSample(s.runtime, adjacent, gossipFanout), []*identity.Member{view.Self})
		sched.Sleep(s.runtime, sched.AddJitter(s.runtime, getHeartbeatInterval(s.network)))
	}
}

// listContacts returns the unanswered members for which the snapshot has addresses.
func (p answerPoll) listContacts() (members []*identity.Member) {
	s := p.service
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, contact := range s.recovery.contacts {
		_, isUnanswered := slices.BinarySearchFunc(s.recovery.unanswered, contact.Position, placement.Position.Compare)
		if isUnanswered && s.recovery.generation == p.generation {
			certificate := identity.Certificate{PublicKey: contact.PublicKey, Position: contact.Position}
			members = append(members, &identity.Member{Certificate: certificate, Addresses: contact.Addresses})
		}
	}
	return members
}
