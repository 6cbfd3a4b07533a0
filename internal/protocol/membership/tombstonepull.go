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

// startTombstonePull pulls from a random one of peers, whose digests differ from the node's, unless a pull is running or recent. It never blocks.
func (s *Service) startTombstonePull(peers []*identity.Member) {
	if len(peers) == 0 || !s.hasLease() || !s.isPullingTombstones.CompareAndSwap(false, true) {
		return
	}
	pull := tombstonePull{service: s, peer: peers[sched.DrawInt(s.runtime, len(peers))], deadline: s.runtime.Now().Add(s.network.LeaseDuration())}
	s.runtime.Go(func() {
		if pull.comparePrefix(0, 0) {
			pull.fetchMissing()
		}
		s.endTombstoneWait()
		sched.Sleep(s.runtime, s.getExchangeInterval())
		s.isPullingTombstones.Store(false)
	})
}

// startFirstTombstonePull is startTombstonePull for a node that awaits tombstones and has just got its lease. Its round may last much longer.
func (s *Service) startFirstTombstonePull(peers []*identity.Member) {
	if !s.GetStanding().IsAwaitingTombstones || !s.hasLease() || s.isPullingTombstones.Load() {
		return
	}
	if s.startTombstonePull(peers); len(peers) == 0 {
		s.endTombstoneWait()
	}
}

func (s *Service) endTombstoneWait() {
	if s.GetStanding().IsAwaitingTombstones {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.flushView()
		s.updateStanding(func(standing *Standing) { standing.IsAwaitingTombstones = false })
		s.coverageSignal.Notify()
	}
}

// tombstonePull fetches the tombstones of peer that the node lacks. Its methods return false if the pull must end.
type tombstonePull struct {
	service *Service
	peer    *identity.Member
	// deadline keeps a dishonest peer from prolonging the pull.
	deadline sched.Instant
	// missing has the versions for the next page.
	missing []wire.Version
}

// comparePrefix finds the missing versions that begin with depth digits of prefix, and fetches each full page of them.
func (p *tombstonePull) comparePrefix(prefix wire.Version, depth uint8) bool {
	s, request := p.service, wire.Encode(wire.MethodCompareTombstones, &wire.CompareTombstones{Prefix: prefix, Depth: depth})
	reply, _ := rpc.Decode[wire.CompareTombstonesReply](s.client.Call(p.peer, transport.ClassControl, request, controlTimeout))
	if reply == nil || len(reply.Versions) > tombstonePageSize || len(reply.Digests) > digitCount || depth == maxPrefixDepth || s.runtime.Now() > p.deadline {
		return false
	}
	s.mutex.RLock()
	p.missing = append(p.missing, slices.DeleteFunc(reply.Versions, s.table.tombstones.hasVersion)...)
	ownDigests := s.table.tombstones.computeChildDigests(prefix, depth)
	s.mutex.RUnlock()
	if len(p.missing) >= tombstonePageSize && !p.fetchMissing() {
		return false
	}
	for digit, digest := range reply.Digests {
		if digest != 0 && digest != ownDigests[digit] && !p.comparePrefix(getChildPrefix(prefix, depth, digit), depth+1) {
			return false
		}
	}
	return true
}

// fetchMissing fetches up to a page of missing.
func (p *tombstonePull) fetchMissing() bool {
	s, page := p.service, p.missing[:min(len(p.missing), tombstonePageSize)]
	if len(page) == 0 {
		return true
	}
	p.missing = p.missing[len(page):]
	members, ok := s.requestRecords(p.peer, page)
	if !ok || !s.hasLease() {
		return false
	}
	p.storeTombstones(members)
	return true
}

// storeTombstones stores those of members that verify, and the old evictions that the panel confirms.
func (p *tombstonePull) storeTombstones(members []identity.Member) {
	s := p.service
	members = slices.DeleteFunc(members, func(member identity.Member) bool {
		return s.GetStanding().checkNotRetired(&member, s.FindMember(member.Position())) != nil
	})
	_, _ = s.merge(members, originHistory, p.peer) // The panel decides about the rejected ones.
	var unverified []*identity.Member
	for _, member := range members {
		if p.isMissingOldEviction(&member) && member.Verify(s.network.Authority) == nil {
			unverified = append(unverified, &member)
		}
	}
	if len(unverified) > 0 {
		s.storeMembers(s.selectConfirmedEvictions(unverified), originHistory)
	}
}

// isMissingOldEviction reports whether member is an eviction that the node lacks, of a member that is not present in its table.
func (p *tombstonePull) isMissingOldEviction(member *identity.Member) bool {
	if len(member.Evictions) == 0 || member.Position() == p.service.position {
		return false
	}
	known := p.service.FindMember(member.Position())
	return known == nil || !known.IsPresent() && identity.CompareMembers(member, known) > 0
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
		if known := s.FindMember(member.Position()); tally.isConfirmed() && (known == nil || !known.IsPresent()) && s.hasLease() {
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
			reply.Versions = append(reply.Versions, computeVersion(s.FindMember(position)))
		}
		return wire.Encode(wire.StatusOK, &reply)
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return wire.Encode(wire.StatusOK, new(s.table.compareTombstones(request.Prefix, request.Depth)))
}
