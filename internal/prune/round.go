package prune

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/proof"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	// minStragglerTimeout is the least that a round waits for a further proof when it already has a usable result.
	minStragglerTimeout = 50 * time.Millisecond
	// A member with another view is challenged again after a multiple of resendDelay, at most maxResendCount times per round.
	resendDelay    = 2 * time.Millisecond
	maxResendCount = 2 * quorum.GroupSize
)

// round is one challenge of a group with one nonce. Proofs of different rounds are never combined.
type round struct {
	service   *Service
	challenge proof.Challenge
	request   transport.Message
	fanout    *rpc.Fanout
	startedAt sched.Instant
	deadline  sched.Instant
	members   []*identity.Member // parallel to challenge.Group
	unasked   []*identity.Member

	proofs []proof.Proof
	// reasons is parallel to members. It is empty for a member that proved every key.
	reasons []string
	// fetching has the provers that are still reconciling the range.
	fetching []placement.Position
	// invalidProvers has the members whose digests differed from the local ones. Either side may have a bad copy.
	invalidProvers []*identity.Member
	// receiptGivers has the provers whose copies count towards the write quorum.
	receiptGivers []placement.Position
	// hasUnfinishedWork reports that a prover was busy or did not finish in time.
	hasUnfinishedWork bool
	resendCount       int
}

// newRound prepares the challenge of keys, which must be ascending and all have group in view.
func (s *Service) newRound(view *membership.View, group placement.Group, nonce proof.Nonce, keys []record.Key, timeout time.Duration) *round {
	now := s.Runtime.Now()
	r := &round{
		service:   s,
		challenge: proof.Challenge{Network: s.Network.Authority, Pruner: view.Self.Position(), Group: group, Nonce: nonce, Keys: keys},
		request:   wire.Encode(wire.MethodChallenge, &wire.Challenge{Group: group.ComputeID(), Nonce: nonce, Keys: keys}),
		fanout:    s.Client.NewFanout(transport.ClassAudit, timeout), startedAt: now, deadline: now.Add(timeout),
		members: view.GetMembers(group), reasons: slices.Repeat([]string{wire.StatusNoReply.String()}, len(group)),
	}
	r.unasked = slices.Clone(r.members)
	return r
}

// send challenges count more members, responsive ones first.
func (r *round) send(count int) {
	if count < len(r.unasked) {
		rotation := sched.DrawInt(r.service.Runtime, len(r.unasked))
		r.unasked = slices.Concat(r.unasked[rotation:], r.unasked[:rotation])
	}
	var stalled []*identity.Member
	for len(r.unasked) > 0 && count > 0 {
		member := r.unasked[0]
		if r.unasked = r.unasked[1:]; r.service.Client.GetHealth(member).IsStalled && !r.service.Options.SerialAudits {
			stalled = append(stalled, member) // It would prove the batch long after the round has ended.
			continue
		}
		r.fanout.Send(member, r.request)
		count--
	}
	r.unasked = append(r.unasked, stalled...)
}

// collect verifies replies against digests until every key has quorum proofs, or no more can be expected.
func (r *round) collect(digests []proof.Digest, requiredCount int) {
	s, verifier := r.service, proof.NewVerifier(r.challenge, digests)
	for !r.isProved(requiredCount) {
		now := s.Runtime.Now()
		timeout := r.deadline.Sub(now)
		if requiredCount == quorum.Proof && (len(r.proofs) >= requiredCount || len(r.unasked) > 0 && len(r.proofs) == requiredCount-1) {
			timeout = min(timeout, now.Sub(r.startedAt)+minStragglerTimeout)
		}
		receive := r.fanout.ReceiveUnlessStalled
		if s.Options.SerialAudits {
			receive, timeout = r.fanout.Receive, r.deadline.Sub(now)
		}
		reply, ok := receive(timeout)
		if ok && r.accept(verifier, reply) {
			continue
		}
		pendingCount := r.fanout.CountPending()
		r.send(len(r.unasked))
		switch isHedged := r.fanout.CountPending() > pendingCount; {
		case s.Runtime.Now() >= r.deadline:
			r.hasUnfinishedWork = true
			return
		case len(r.proofs)+r.fanout.CountPending() < quorum.Proof && requiredCount == quorum.Proof:
			return
		case !ok && !isHedged && (len(r.proofs) >= quorum.Proof || s.Runtime.Now().Sub(now) < timeout):
			return
		}
	}
}

// isProved reports whether at least quorum members have answered, and every key has ProofQuorum proofs.
func (r *round) isProved(requiredCount int) bool {
	keyCount := len(r.challenge.Keys)
	return len(r.proofs) >= requiredCount && proof.FindProvedKeys(keyCount, r.proofs).Count() == keyCount
}

// accept records a reply, and returns true if it is a valid proof of every key.
func (r *round) accept(verifier *proof.Verifier, message rpc.Reply) bool {
	s, member := r.service, message.Peer
	reason := &r.reasons[slices.Index(r.members, member)]
	reply, status := rpc.Decode[wire.ChallengeReply](message)
	*reason = status.String()
	if status == wire.StatusBusy {
		delay := busyRetryDelay
		if busy, err := wire.Decode[wire.Busy](message.Message); err == nil {
			delay = min(max(busy.RetryAfter, delay), 10*delay)
		}
		r.hasUnfinishedWork = true
		r.fanout.SendAfter(delay, member, r.request)
		return false
	}
	if s.Membership.SyncTableOnMismatch(message) != nil && r.resendCount < maxResendCount && r.isGroupCurrent() {
		// The member has probably not seen the latest change yet. The other members' work need not be repeated.
		r.resendCount++
		r.fanout.SendAfter(time.Duration(r.resendCount)*resendDelay, member, r.request)
	}
	if reply == nil {
		return false
	}
	received := proof.Proof{Prover: member.Position(), Held: reply.Held, Signature: reply.Signature}
	if err := verifier.Verify(received, member.Certificate.PublicKey); err != nil {
		*reason = "gave an invalid proof"
		if !slices.Contains(r.invalidProvers, member) {
			r.invalidProvers = append(r.invalidProvers, member)
			r.fanout.Send(member, wire.Encode(wire.MethodChallenge, &wire.Challenge{
				Group: r.challenge.Group.ComputeID(), Nonce: r.challenge.Nonce, Keys: r.challenge.Keys, VerifyHashes: true,
			}))
		}
		return false
	}
	r.proofs = append(r.proofs, received)
	if reply.MayGiveReceipt {
		r.receiptGivers = append(r.receiptGivers, member.Position())
	}
	if reply.Fetching {
		r.fetching = append(r.fetching, member.Position())
	}
	if *reason = ""; reply.Held.Count() < len(r.challenge.Keys) {
		*reason = "lacks some of the records"
	}
	return *reason == ""
}

func (r *round) isGroupCurrent() bool {
	_, isSameGroup := r.service.Membership.GetStanding().MatchGroup(record.Span(r.challenge.Keys...), r.challenge.Group.ComputeID())
	return isSameGroup
}

func (r *round) listBlockers() (blockers []api.BlockingMember) {
	for index, reason := range r.reasons {
		if reason != "" {
			blockers = append(blockers, api.BlockingMember{Position: r.challenge.Group[index], Reason: reason})
		}
	}
	return blockers
}
