package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// An exchange of tables delivers only the tombstones that supersede a record of the receiver. Each node pulls the others in the
// background, so that they outlast the members that saw those departures.

// tombstonePageSize keeps a page of evictions, with their votes, near 100 kB.
const tombstonePageSize = 64

func (s *Service) getTombstoneDigest() wire.Version {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.tombstones.digest
}

// mayPullTombstones is false during a catch-up. The node cannot tell whether it has completed its keys since an eviction that it
// learns of, so it must count that member as a former holder, and after a start of the whole network nobody could resolve that.
func (s *Service) mayPullTombstones() bool {
	return s.hasLease() && s.GetStanding().Ledger.IsHistoryCurrent()
}

// startTombstonePull pulls from a random one of peers, whose digests differ from the node's, unless a pull is running or recent. It never blocks.
func (s *Service) startTombstonePull(peers []*identity.Member) {
	if len(peers) == 0 || !s.mayPullTombstones() || !s.isPullingTombstones.CompareAndSwap(false, true) {
		return
	}
	peer := peers[sched.DrawInt(s.runtime, len(peers))]
	s.runtime.Go(func() {
		s.pullTombstones(peer, 0, 0, s.runtime.Now().Add(s.network.LeaseDuration()))
		sched.Sleep(s.runtime, s.getExchangeInterval())
		s.isPullingTombstones.Store(false)
	})
}

// pullTombstones fetches those tombstones of peer that the node lacks and whose versions begin with depth digits of prefix.
// It returns false if the pull must end. The deadline keeps a dishonest peer from prolonging it.
func (s *Service) pullTombstones(peer *identity.Member, prefix wire.Version, depth uint8, deadline sched.Instant) bool {
	request := wire.Encode(wire.MethodCompareTombstones, &wire.CompareTombstones{Prefix: prefix, Depth: depth})
	reply, _ := rpc.Decode[wire.CompareTombstonesReply](s.client.Call(peer, transport.ClassControl, request, controlTimeout))
	if reply == nil || len(reply.Versions) > tombstonePageSize || len(reply.Digests) > digitCount || depth == maxPrefixDepth || s.runtime.Now() > deadline {
		return false
	}
	s.mutex.RLock()
	missing, ownDigests := slices.DeleteFunc(reply.Versions, s.table.tombstones.hasVersion), s.table.tombstones.computeChildDigests(prefix, depth)
	s.mutex.RUnlock()
	if len(reply.Digests) == 0 {
		return len(missing) == 0 || s.fetchTombstones(peer, missing)
	}
	for digit, digest := range reply.Digests {
		if digest == 0 || digest == ownDigests[digit] {
			continue
		}
		if !s.pullTombstones(peer, getChildPrefix(prefix, depth, digit), depth+1, deadline) {
			return false
		}
	}
	return true
}

// fetchTombstones returns false if the pull must end.
func (s *Service) fetchTombstones(peer *identity.Member, versions []wire.Version) bool {
	reply, _ := rpc.Decode[wire.Gossip](s.client.Call(peer, transport.ClassControl, wire.Encode(wire.MethodGossip, &wire.Gossip{Requested: versions}), controlTimeout))
	if reply == nil || len(reply.Members) > len(versions) || !s.mayPullTombstones() {
		return false
	}
	var unverified []*identity.Member
	if _, err := s.merge(reply.Members, originHistory, peer); err != nil {
		for index := range reply.Members {
			member := &reply.Members[index]
			known := s.findRecord(member.Position())
			if len(member.Evictions) > 0 && member.Position() != s.position && (known == nil || !known.IsPresent() && identity.CompareMembers(member, known) > 0) &&
				member.VerifyUpdate(s.network.Authority, known) == nil {
				unverified = append(unverified, member)
			}
		}
	}
	if len(unverified) > 0 {
		s.storeMembers(s.selectConfirmedEvictions(unverified), originHistory)
	}
	return true
}

// tombstoneTally counts a panel's answers about an old eviction of a member that is not present in the asker's table.
type tombstoneTally struct {
	panelSize, replyCount int
	// agreeingCount members have that eviction, and objectingCount another record of its member.
	agreeingCount, objectingCount int
}

// isConfirmed reports whether the eviction may be stored although its votes do not verify, because its signers have left or are on other panels by now.
func (t tombstoneTally) isConfirmed() bool {
	return t.replyCount >= quorum.Majority(t.panelSize) && lease.DisputeTally{AgreeingCount: t.agreeingCount, ObjectingCount: t.objectingCount}.IsConfirmed()
}

// selectConfirmedEvictions returns those of evicted that the node's panel confirms.
func (s *Service) selectConfirmedEvictions(evicted []*identity.Member) (confirmed []*identity.Member) {
	panel := s.GetStanding().findPanel(s.position, 1)
	answers, replyCount := s.pollEvictions(panel, evicted)
	for index, member := range evicted {
		tally := tombstoneTally{panelSize: len(panel), replyCount: replyCount, agreeingCount: answers[index].AgreeingCount, objectingCount: answers[index].ObjectingCount}
		if known := s.FindMember(member.Position()); tally.isConfirmed() && (known == nil || !known.IsPresent()) && s.mayPullTombstones() {
			confirmed = append(confirmed, member)
		}
	}
	return confirmed
}

// handleCompareTombstones answers wire.MethodCompareTombstones.
func (s *Service) handleCompareTombstones(request *wire.CompareTombstones) transport.Message {
	if request.Depth >= maxPrefixDepth || len(request.Positions) > tombstonePageSize {
		return wire.StatusMalformed.NewReply()
	}
	var reply wire.CompareTombstonesReply
	if len(request.Positions) > 0 {
		for _, position := range request.Positions {
			reply.Versions = append(reply.Versions, computeVersion(s.findRecord(position)))
		}
		return wire.Encode(wire.StatusOK, &reply)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return wire.Encode(wire.StatusOK, new(s.table.compareTombstones(request.Prefix, request.Depth)))
}
