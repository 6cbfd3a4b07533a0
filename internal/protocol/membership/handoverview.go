package membership

import (
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// The table of a revoked node need not converge to the network's: it may have evictions that the network never accepted,
// and be unable to verify those that the network has. So the groups of a hand-over come from a copy of a member's table.

// BuildHandOverView returns the view of a random member that answers, or nil. previous is an earlier result, or nil.
// A wrong view only delays the hand-over, because each receiver refuses the keys that are not its own.
func (s *Service) BuildHandOverView(previous *View) *View {
	own := s.GetStanding().View
	contactLists := [][]*identity.Member{s.bootstrap, own.members, own.evicted}
	if previous != nil {
		contactLists = append(contactLists, previous.members)
	}
	for _, contact := range []*identity.Member{s.handOverContact.Load(), s.forwardedContact.Load()} {
		if contact != nil {
			contactLists = append(contactLists, []*identity.Member{contact})
		}
	}
	fanout := s.client.NewFanout(transport.ClassControl, controlTimeout)
	for _, contacts := range contactLists {
		for _, contact := range drawSample(s.runtime, slices.DeleteFunc(slices.Clone(contacts), s.hasRevokedKey), gossipFanout) {
			fanout.Send(contact, wire.MethodPing.NewRequest())
		}
	}
	var running []*identity.Member
	for reply, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; reply, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		if reply.GetStatus() == wire.StatusOK {
			running = append(running, reply.Peer)
		}
	}
	if len(running) == 0 {
		return nil
	}
	source := drawSample(s.runtime, running, 1)[0]
	s.SyncTable(source).Wait(controlTimeout) // Either table may lack revocations.
	members := slices.DeleteFunc(s.fetchTable(source), func(member *identity.Member) bool { return !member.IsPresent() || s.hasRevokedKey(member) })
	sourceIndex := slices.IndexFunc(members, func(member *identity.Member) bool {
		return member.Certificate.PublicKey == source.Certificate.PublicKey
	})
	if sourceIndex < 0 {
		return nil
	}
	s.notifyRevokedPeers(members[sourceIndex])
	return newView(own.Self, members, own.presentRing)
}

// notifyRevokedPeers sends contact, and their revocations, to the revoked members that are connected to this node.
// It may be the only one on its side of a partition that has an address of the network.
func (s *Service) notifyRevokedPeers(contact *identity.Member) {
	s.mutex.RLock()
	revoked := slices.SortedFunc(maps.Values(s.table.revokedRecords), comparePositions)
	s.mutex.RUnlock()
	for _, peer := range revoked {
		if revocation := s.FindMember(peer.Position()); revocation != nil && s.client.IsConnected(peer) {
			s.pushMembers([]*identity.Member{peer}, []*identity.Member{contact, revocation, s.FindMember(s.position)})
		}
	}
}

func (s *Service) hasRevokedKey(member *identity.Member) bool {
	return s.IsKeyRevoked(member.Certificate.PublicKey)
}

// fetchTable returns the records of peer other than tombstones, ascending by position, or nil if a request fails or a record is invalid.
func (s *Service) fetchTable(peer *identity.Member) []*identity.Member {
	request := wire.Encode(wire.MethodCompareMembers, &wire.CompareMembers{})
	listing, _ := rpc.Decode[wire.CompareMembersReply](s.client.Call(peer, transport.ClassControl, request, controlTimeout))
	if listing == nil {
		return nil
	}
	members := map[placement.Position]*identity.Member{}
	var missing []wire.Version
	for _, version := range listing.Versions {
		if known := s.findByVersion(version); known != nil {
			members[known.Position()] = known
		} else {
			missing = append(missing, version)
		}
	}
	for page := range slices.Chunk(missing, gossipPageSize) {
		reply, _ := rpc.Decode[wire.Gossip](s.client.Call(peer, transport.ClassControl, wire.Encode(wire.MethodGossip, &wire.Gossip{Requested: page}), controlTimeout))
		if reply == nil || len(reply.Members) != len(page) {
			return nil
		}
		for _, member := range reply.Members {
			if member.Verify(s.network.Authority) != nil || member.IsPresent() && s.network.CheckRingCount(member.Certificate) != nil {
				return nil
			}
			members[member.Position()] = &member
		}
	}
	return slices.SortedFunc(maps.Values(members), comparePositions)
}

// noteHandOverContact keeps the first of pushed if this node is revoked, and that is the sender or comes from another revoked member.
// The table may have only an evicted record of it, with an old address.
func (s *Service) noteHandOverContact(senderKey identity.PublicKey, pushed []identity.Member) {
	if len(pushed) == 0 || !s.IsKeyRevoked(s.key.Public()) || s.hasRevokedKey(&pushed[0]) || pushed[0].Verify(s.network.Authority) != nil {
		return
	}
	if pushed[0].Certificate.PublicKey == senderKey {
		s.handOverContact.Store(new(pushed[0]))
	} else if s.IsKeyRevoked(senderKey) {
		s.forwardedContact.Store(new(pushed[0]))
	}
}
