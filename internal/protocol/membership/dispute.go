package membership

import (
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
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

// disputeResolver verifies the votes of evictions, and polls the panel about those that do not verify.
type disputeResolver struct {
	*nodeContext
	directory *memberDirectory
	publisher *localStatePublisher
	merger    *recordMerger
	own       *ownRecordWriter
	leases    *leaseHolder

	// mutex protects the fields below.

	queue disputeQueue
	// disputed has the members with an eviction that did not verify in this view.
	disputed []placement.Position
}

// disputeEviction starts a poll about evicted, which reporter has returned and whose votes do not verify in this view. It never blocks.
func (r *disputeResolver) disputeEviction(evicted, reporter *identity.Member) {
	reporter = r.directory.FindSender(reporter.Certificate.PublicKey)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if known := r.directory.table.FindMember(evicted.Position()); reporter == nil || known == nil || !known.IsPresent() {
		return
	}
	queue := &r.queue
	queue.evicted, queue.reporters = memberview.ReplaceMember(queue.evicted, evicted), memberview.ReplaceMember(queue.reporters, reporter)
	queue.reporters = queue.reporters[max(len(queue.reporters)-quorum.Intersecting, 0):]
	if !queue.isPolling {
		queue.isPolling = true
		r.runtime.Go(r.pollDisputes)
	}
}

// takeDisputes returns the next page of evictions, the latest reporters, and the members to ask. An empty page ends the polling.
func (r *disputeResolver) takeDisputes() (evicted, reporters, peers []*identity.Member) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := &r.queue
	evicted = slices.Clone(queue.evicted[:min(len(queue.evicted), membertable.TombstonePageSize)])
	queue.evicted, queue.isPolling = queue.evicted[len(evicted):], len(evicted) > 0
	peers = slices.Clone(queue.reporters)
	for _, member := range r.publisher.GetLocalState().ListPanel(r.position) {
		peers = memberview.ReplaceMember(peers, member)
	}
	return evicted, slices.Clone(queue.reporters), peers
}

func (r *disputeResolver) pollDisputes() {
	for evicted, reporters, peers := r.takeDisputes(); len(evicted) > 0; evicted, reporters, peers = r.takeDisputes() {
		var confirmed []*identity.Member
		tallies, agreeing := r.pollAgreement(peers, evicted)
		keys := signerKeys{}
		for index, member := range evicted {
			if tallies[index].NeedsSigners() {
				signers := r.listSigners(member, keys, reporters)
				tallies[index].SignerCount = len(signers)
				tallies[index].NonSignerCount = r.countNonSigners(evicted, slices.Concat(signers, agreeing[index], []placement.Position{member.Position()}))
			}
			if member.Position() == r.position && tallies[index].AgreeingCount > 0 && !tallies[index].IsConfirmed() {
				r.leases.noteUndecidedDispute(member.Incarnation)
			}
			if tallies[index].IsConfirmed() {
				confirmed = append(confirmed, member)
			} else if subject := r.publisher.GetLocalState().GetMember(member.Position()); subject != nil && tallies[index].IsContested() {
				notice := wire.Encode(wire.MethodEvict, &wire.Evict{Position: member.Position(), Incarnation: member.Incarnation})
				r.client.NewFanout(transport.ClassControl, controlTimeout).Send(subject, notice)
			}
		}
		r.merger.storeMembers(confirmed, originPulled)
	}
}

// supersedeEviction raises the node's incarnation if some tables have an eviction of it although it holds a lease. The signers have been
// revoked since or do not exist, or the lease rests on members that were evicted too. So it assumes the eviction if enough of its panel have it.
func (r *disputeResolver) supersedeEviction(incarnation uint64) {
	isApplicable := func() bool {
		return r.directory.getSelf().Incarnation == incarnation && r.directory.getSelf().State != identity.StateJoining && r.publisher.hasLease()
	}
	r.mutex.Lock()
	localState, isAllowed := r.publisher.GetLocalState(), isApplicable() && r.leases.holder.TryRaise(r.runtime.Now())
	if r.mutex.Unlock(); !isAllowed {
		return
	}
	tallies, _ := r.pollEvictions(localState.ListPanel(r.position), []*identity.Member{localState.Self})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isApplicable() {
		return
	}
	if tallies[0].IsCredible() {
		r.publisher.changeLedger(r.leases.addUnknownSuccessors)
	}
	r.own.raiseIncarnation()
}

// pollEvictions returns the tallies of pollAgreement for evicted, which is not empty, and the number of replies.
func (r *disputeResolver) pollEvictions(peers, evicted []*identity.Member) (tallies []lease.DisputeTally, replyCount int) {
	tallies, _ = r.pollAgreement(peers, evicted)
	return tallies, len(peers) - tallies[0].SilentCount
}

// pollAgreement asks peers for their records of the subjects of evicted, and returns for each a tally and the peers that agree.
func (r *disputeResolver) pollAgreement(peers, evicted []*identity.Member) (tallies []lease.DisputeTally, agreeing [][]placement.Position) {
	var request wire.CompareTombstones
	for _, member := range evicted {
		request.Positions = append(request.Positions, member.Position())
	}
	tallies, fanout := make([]lease.DisputeTally, len(evicted)), r.client.NewFanout(transport.ClassControl, controlTimeout)
	agreeing, silentCount := make([][]placement.Position, len(evicted)), len(peers)
	r.client.SendToAll(fanout, peers, wire.Encode(wire.MethodCompareTombstones, &request))
	for message, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; message, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		reply, _ := rpc.Decode[wire.CompareTombstonesReply](message)
		if reply == nil || len(reply.Versions) != len(evicted) {
			continue
		}
		silentCount--
		for index, version := range reply.Versions {
			if version == membertable.ComputeTombstoneVersion(evicted[index]) {
				agreeing[index] = append(agreeing[index], message.Peer.Position())
			} else if version != 0 {
				if tallies[index].ObjectingCount++; reply.HasSupport {
					tallies[index].SupportedCount++
				}
			}
		}
	}
	for index := range tallies {
		tallies[index].AgreeingCount, tallies[index].SilentCount = len(agreeing[index]), silentCount
	}
	return tallies, agreeing
}

// checkEviction returns an error unless the votes of evicted, which supersedes known, are acceptable.
func (r *disputeResolver) checkEviction(evicted, known *identity.Member) error {
	localState := r.publisher.GetLocalState()
	signers, voteCount := localState.ListPossibleSigners(evicted.Position()), 0
	message := evicted.BuildEvictionMessage(r.network.Authority)
	size := localState.CountPanel(evicted.Position())
	for _, vote := range evicted.Evictions {
		index := slices.Index(signers, vote.Signer)
		if index >= 0 && localState.GetSignerKey(vote.Signer).Verify(message, vote.Signature) {
			signers, voteCount = slices.Delete(signers, index, index+1), voteCount+1
		}
		if memberview.IsEvictionQuorum(voteCount, size) {
			return nil
		}
	}
	// The panel may have changed since the votes. Members that accepted the eviction vote again when this node asks them.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if known != nil && known.IsPresent() && evicted.Position() != r.position && len(r.disputed) < maxDisputedCount && !slices.Contains(r.disputed, evicted.Position()) {
		r.disputed = append(r.disputed, evicted.Position())
	}
	return fmt.Errorf("eviction of %s has %d valid votes from a panel of %d", evicted.Position(), voteCount, size)
}

// takeDisputed returns and clears disputed. The caller holds mutex.
func (r *disputeResolver) takeDisputed() (disputed []placement.Position) {
	disputed, r.disputed = r.disputed, nil
	return disputed
}
