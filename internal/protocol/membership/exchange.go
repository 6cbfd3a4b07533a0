package membership

import (
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// listEntries returns the entries of buckets, which have no tombstones.
func (s *Service) listEntries(buckets []uint8) (entries []*entry) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for bucket := range uint8(wire.BucketCount) {
		if slices.Contains(buckets, bucket) {
			entries = append(entries, s.table.buckets[bucket]...)
		}
	}
	return entries
}

func (s *Service) getDigests() [wire.BucketCount]wire.Version {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.digests
}

func (s *Service) computeTableDigest() wire.Version {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.computeDigest()
}

// handleCompareMembers answers wire.MethodCompareMembers.
func (s *Service) handleCompareMembers(request *wire.CompareMembers) transport.Message {
	s.mutex.RLock()
	reply := s.table.compareMembers(request)
	s.mutex.RUnlock()
	return wire.Encode(wire.StatusOK, &reply)
}

// SyncTable exchanges member records with peer in both directions, or joins an exchange that is in progress.
// The returned signal is notified when the exchange has ended. SyncTable never blocks.
func (s *Service) SyncTable(peer *identity.Member) sched.Signal {
	g, done, publicKey := s.gossip, s.runtime.NewSignal(), peer.Certificate.PublicKey
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.exchanges[publicKey] = append(g.exchanges[publicKey], done); len(g.exchanges[publicKey]) == 1 {
		s.runtime.Go(func() {
			s.exchangeTables(peer)
			s.refreshView()
			g.mutex.Lock()
			defer g.mutex.Unlock()
			for _, waiter := range g.exchanges[publicKey] {
				waiter.Notify()
			}
			delete(g.exchanges, publicKey)
		})
	}
	return done
}

// SyncTableOnMismatch calls SyncTable if reply shows that the peer's table differs, and returns nil otherwise.
func (s *Service) SyncTableOnMismatch(reply rpc.Reply) sched.Signal {
	if status := reply.GetStatus(); status != wire.StatusViewMismatch && status != wire.StatusUnknownPeer {
		return nil
	}
	return s.SyncTable(reply.Peer)
}

// exchangeTables reports whether peer has answered every request.
func (s *Service) exchangeTables(peer *identity.Member) bool {
	_, isComplete := s.exchangeRecords(peer)
	return isComplete
}

// exchangeRecords is exchangeTables, and also returns the evictions from peer whose members are still present in the table.
func (s *Service) exchangeRecords(peer *identity.Member) (disputed []*identity.Member, isComplete bool) {
	request := wire.Encode(wire.MethodCompareMembers, &wire.CompareMembers{Digests: s.getDigests()})
	difference, _ := rpc.Decode[wire.CompareMembersReply](s.client.Call(peer, transport.ClassControl, request, controlTimeout))
	if difference == nil || len(difference.Buckets) > wire.BucketCount {
		return nil, false
	}
	unmatched := make(map[wire.Version]bool, len(difference.Versions))
	for _, version := range difference.Versions {
		unmatched[version] = true
	}
	var offered []identity.Member
	for _, known := range s.listEntries(difference.Buckets) {
		if !unmatched[known.version] {
			offered = append(offered, *known.member)
		}
		delete(unmatched, known.version)
	}
	// A peer that does not have this node as a member accepts no other record before the node's own.
	if index := slices.IndexFunc(offered, func(member identity.Member) bool { return member.Position() == s.position }); index > 0 {
		offered[0], offered[index] = offered[index], offered[0]
	}
	requested := slices.Sorted(maps.Keys(unmatched))
	if len(requested) > gossipPageSize {
		newer, isDownloaded := s.downloader.downloadRecords(peer, requested)
		if !isDownloaded {
			return nil, false
		}
		isSuperseded := func(member identity.Member) bool { return s.findByVersion(computeRecordID(&member)) == nil }
		offered, requested = append(slices.DeleteFunc(offered, isSuperseded), newer...), nil
	}
	// The second pass sends the tombstones that supersede records received in the first.
	for range 2 {
		var corrections []identity.Member
		for len(offered)+len(requested) > 0 {
			page := wire.Gossip{Members: offered[:min(len(offered), gossipPageSize)], Requested: requested[:min(len(requested), gossipPageSize)]}
			offered, requested = offered[len(page.Members):], requested[len(page.Requested):]
			reply, _ := rpc.Decode[wire.Gossip](s.client.Call(peer, transport.ClassControl, wire.Encode(wire.MethodGossip, &page), controlTimeout))
			if reply == nil {
				return nil, false
			}
			newer, _ := s.merge(reply.Members, originPulled, peer)
			corrections = append(corrections, newer...)
			for index := range reply.Members {
				if member := &reply.Members[index]; s.isPendingEviction(member) {
					disputed = replaceMember(disputed, member)
				}
			}
		}
		offered = corrections
	}
	return disputed, true
}

// isPendingEviction reports whether member is an eviction that would supersede a present member of the table.
func (s *Service) isPendingEviction(member *identity.Member) bool {
	if len(member.Evictions) == 0 {
		return false
	}
	known := s.FindMember(member.Position())
	return known != nil && known.IsPresent() && identity.CompareMembers(member, known) > 0
}

// runEvictedProbes offers the table to the evicted members between this node and the next present one, so that each has one such node.
// Every member that they know may have left while they were cut off, and they could then never find the network again.
// It also runs the other jobs that are due once per lease duration.
func (s *Service) runEvictedProbes() {
	for {
		sched.Sleep(s.runtime, sched.AddJitter(s.runtime, s.network.LeaseDuration()))
		for evicted, count := s.listEvictedSuccessors(), 0; len(evicted) > 0 && count < gossipFanout; count++ {
			index := sched.DrawInt(s.runtime, len(evicted))
			s.SyncTable(evicted[index])
			evicted = slices.Delete(evicted, index, index+1)
		}
		s.probeRevoked()
		s.probeBootstrapPeers()
	}
}

func (s *Service) listEvictedSuccessors() (evicted []*identity.Member) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	ownIndex, _ := searchMembers(s.table.members, s.position)
	for offset := 1; offset < len(s.table.members); offset++ {
		member := s.table.members[(ownIndex+offset)%len(s.table.members)]
		if member.IsPresent() {
			break
		} else if len(member.Evictions) > 0 {
			evicted = append(evicted, member)
		}
	}
	return evicted
}
