package replication

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// takeOver publishes state and reach for a joining node, which thereby enters the groups of gained.
//
// The node gives no receipt in a cell until at most 2 members of its old group are unaware of the change. Otherwise it could
// complete a write quorum with 4 of them behind a partition, and the other 3 would pass for a quorum that has every record.
func (s *Service) takeOver(standing *membership.Standing, gained record.RangeSet, state identity.State, reach record.RangeSet) {
	var cells []*placement.Cell
	for cell := range standing.Ring.SplitCells(gained) {
		cells = append(cells, &cell)
	}
	s.mutex.Lock()
	s.unconfirmed = append(s.unconfirmed, cells...)
	s.mutex.Unlock()
	s.Membership.ChangeState(standing.Self, state, reach)
	for _, cell := range cells {
		s.Runtime.Go(func() {
			for delay := firstRetryDelay; !s.isTakeOverKnown(cell); delay = min(2*delay, maxRetryDelay) {
				sched.Sleep(s.Runtime, delay)
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.unconfirmed = slices.DeleteFunc(s.unconfirmed, func(other *placement.Cell) bool { return other == cell })
		})
	}
}

// isTakeOverKnown sends the node's record to the old group of cell, and reports whether enough of its present members have stored it.
func (s *Service) isTakeOverKnown(cell *placement.Cell) bool {
	const maxUnawareCount = placement.GroupSize - placement.WriteQuorum
	standing := s.Membership.GetStanding()
	fanout := s.Client.NewFanout(transport.ClassControl, retryTimeout)
	request := wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{*standing.Self}})
	for _, member := range standing.GetMembers(cell.Group) {
		fanout.Send(member, request)
	}
	for unawareCount := fanout.CountPending(); unawareCount > maxUnawareCount; {
		message, ok := fanout.ReceiveUnlessStalled(retryTimeout)
		if !ok {
			return false
		}
		// A reply with a record means that the member has a newer one of this node, such as its eviction.
		if reply, _ := rpc.Decode[wire.Gossip](message); reply != nil && len(reply.Members) == 0 {
			unawareCount--
		}
	}
	return true
}

func (s *Service) isUnconfirmed(key record.Key) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.unconfirmed, func(cell *placement.Cell) bool { return cell.Range.Contains(key) })
}
