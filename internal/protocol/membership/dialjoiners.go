package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// runJoinerDials connects the node to the joining members that may need its confirmation, and have made no progress for a heartbeat interval.
// A member that accepts no connections keeps its lease on outgoing ones, so it is never evicted, and they would wait for it for ever.
func (s *Service) runJoinerDials() {
	var previous []*identity.Member
	for {
		sched.Sleep(s.runtime, getHeartbeatInterval(s.network))
		joiners := s.GetStanding().listAffectingJoiners()
		waiting := slices.DeleteFunc(slices.Clone(joiners), func(member *identity.Member) bool {
			return !slices.Contains(previous, member) || s.client.IsConnected(member)
		})
		s.sendToAll(s.client.NewFanout(transport.ClassControl, controlTimeout), waiting, wire.MethodPing.NewRequest())
		previous = joiners
	}
}

// listAffectingJoiners returns the joining members that would enter the local node's panel, or are near enough to displace it from another.
func (v *View) listAffectingJoiners() (joiners []*identity.Member) {
	if v.JoiningCount == 0 || v.ActiveCount <= quorum.PanelSize || !v.Self.IsPresent() {
		return nil
	}
	addIfJoining := func(member *identity.Member) (isActive bool) {
		if member.State == identity.StateJoining && member != v.Self {
			joiners = appendDistinct(joiners, member)
		}
		return member.State == identity.StateActive
	}
	selectPanel(v.presentRing, v.Self.Position(), 1, func(position placement.Position) bool { return addIfJoining(v.GetMember(position)) })
	ownIndex, _ := searchMembers(v.members, v.Self.Position())
	for _, step := range []int{1, len(v.members) - 1} {
		for index, activeCount := ownIndex, 0; activeCount <= quorum.PanelSize; {
			if index = (index + step) % len(v.members); addIfJoining(v.members[index]) {
				activeCount++
			}
		}
	}
	return joiners
}
