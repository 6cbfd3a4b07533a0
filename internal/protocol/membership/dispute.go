package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// A table may be too old, or too new, to identify the panel that has signed an eviction. The node then asks its own panel.

// disputeQueue has the reported evictions of present members whose votes do not verify.
type disputeQueue struct {
	evicted []*identity.Member
	// reporters has the latest quorum.Intersecting members that have reported any. In an old table, few of the panel may be running.
	reporters []*identity.Member
	isPolling bool
}

// disputeEviction starts a poll about evicted, which reporter has returned and whose votes do not verify in this view. It never blocks.
func (s *Service) disputeEviction(evicted, reporter *identity.Member) {
	reporter = s.FindSender(reporter.Certificate.PublicKey)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.table.findMember(evicted.Position()); reporter == nil || known == nil || !known.IsPresent() {
		return
	}
	queue := &s.leases.disputes
	queue.evicted, queue.reporters = replaceMember(queue.evicted, evicted), replaceMember(queue.reporters, reporter)
	queue.reporters = queue.reporters[max(len(queue.reporters)-quorum.Intersecting, 0):]
	if !queue.isPolling {
		queue.isPolling = true
		s.runtime.Go(s.pollDisputes)
	}
}

// replaceMember appends latest to members, in place of any record with its position.
func replaceMember(members []*identity.Member, latest *identity.Member) []*identity.Member {
	return append(slices.DeleteFunc(members, func(member *identity.Member) bool { return member.Position() == latest.Position() }), latest)
}

// takeDisputes returns the next page of evictions, the latest reporters, and the members to ask. An empty page ends the polling.
func (s *Service) takeDisputes() (evicted, reporters, peers []*identity.Member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := &s.leases.disputes
	evicted = slices.Clone(queue.evicted[:min(len(queue.evicted), tombstonePageSize)])
	queue.evicted, queue.isPolling = queue.evicted[len(evicted):], len(evicted) > 0
	peers = slices.Clone(queue.reporters)
	for _, member := range s.GetStanding().findPanel(s.position, 1) {
		peers = replaceMember(peers, member)
	}
	return evicted, slices.Clone(queue.reporters), peers
}

func (s *Service) pollDisputes() {
	for evicted, reporters, peers := s.takeDisputes(); len(evicted) > 0; evicted, reporters, peers = s.takeDisputes() {
		var confirmed []*identity.Member
		tallies, agreeing := s.pollAgreement(peers, evicted)
		keys := signerKeys{}
		for index, member := range evicted {
			if tallies[index].NeedsSigners() {
				signers := s.listSigners(member, keys, reporters)
				tallies[index].SignerCount = len(signers)
				tallies[index].NonSignerCount = s.countNonSigners(evicted, slices.Concat(signers, agreeing[index], []placement.Position{member.Position()}))
			}
			if member.Position() == s.position && tallies[index].AgreeingCount > 0 && !tallies[index].IsConfirmed() {
				s.noteUndecidedDispute(member.Incarnation)
			}
			if tallies[index].IsConfirmed() {
				confirmed = append(confirmed, member)
			} else if subject := s.GetStanding().GetMember(member.Position()); subject != nil && tallies[index].IsContested() {
				notice := wire.Encode(wire.MethodEvict, &wire.Evict{Position: member.Position(), Incarnation: member.Incarnation})
				s.client.NewFanout(transport.ClassControl, controlTimeout).Send(subject, notice)
			}
		}
		s.storeMembers(confirmed, originPulled)
	}
}

func (s *Service) noteUndecidedDispute(incarnation uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tableState.AllowsLeases() {
		s.leases.holder.NoteUndecidedDispute(incarnation, s.runtime.Now())
	}
}

// supersedeEviction raises the node's incarnation if some tables have an eviction of it although it holds a lease. The signers have been
// revoked since or do not exist, or the lease rests on members that were evicted too. So it assumes the eviction if enough of its panel have it.
func (s *Service) supersedeEviction(incarnation uint64) {
	isApplicable := func() bool {
		return s.getSelf().Incarnation == incarnation && s.getSelf().State != identity.StateJoining && s.hasLease()
	}
	s.mutex.Lock()
	standing, isAllowed := s.GetStanding(), isApplicable() && s.leases.holder.TryRaise(s.runtime.Now())
	if s.mutex.Unlock(); !isAllowed {
		return
	}
	tallies, _ := s.pollEvictions(standing.findPanel(s.position, 1), []*identity.Member{standing.Self})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isApplicable() {
		return
	}
	if tallies[0].IsCredible() {
		s.changeLedger(s.addUnknownSuccessors)
	}
	s.raiseIncarnation()
}

// pollEvictions returns the tallies of pollAgreement for evicted, which is not empty, and the number of replies.
func (s *Service) pollEvictions(peers, evicted []*identity.Member) (tallies []lease.DisputeTally, replyCount int) {
	tallies, _ = s.pollAgreement(peers, evicted)
	return tallies, len(peers) - tallies[0].SilentCount
}

// pollAgreement asks peers for their records of the subjects of evicted, and returns for each a tally and the peers that agree.
func (s *Service) pollAgreement(peers, evicted []*identity.Member) (tallies []lease.DisputeTally, agreeing [][]placement.Position) {
	var request wire.CompareTombstones
	for _, member := range evicted {
		request.Positions = append(request.Positions, member.Position())
	}
	tallies, fanout := make([]lease.DisputeTally, len(evicted)), s.client.NewFanout(transport.ClassControl, controlTimeout)
	agreeing, silentCount := make([][]placement.Position, len(evicted)), len(peers)
	s.sendToAll(fanout, peers, wire.Encode(wire.MethodCompareTombstones, &request))
	for message, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; message, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		reply, _ := rpc.Decode[wire.CompareTombstonesReply](message)
		if reply == nil || len(reply.Versions) != len(evicted) {
			continue
		}
		silentCount--
		for index, version := range reply.Versions {
			if version == computeTombstoneVersion(evicted[index]) {
				agreeing[index] = append(agreeing[index], message.Peer.Position())
			} else if version != 0 {
				tallies[index].ObjectingCount++
			}
		}
	}
	for index := range tallies {
		tallies[index].AgreeingCount, tallies[index].SilentCount = len(agreeing[index]), silentCount
	}
	return tallies, agreeing
}
