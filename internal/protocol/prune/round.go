package prune

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// minMargin is added to the round-trip time to give the delay from which a round reacts to a late member.
	// Shorter delays are noise of the scheduler, and reacting to them wastes reads.
	minMargin = 200 * time.Millisecond
	// minCheckInterval is the least time after which a round without an event looks for stalled and overdue members.
	minCheckInterval = 100 * time.Millisecond
	// retryDelay times the number of a member's refusals is the time until it may be challenged again.
	retryDelay = 25 * time.Millisecond
	// confirmationDelay lets a challenge arrive before the query that asks whether it was accepted.
	confirmationDelay = 5 * time.Millisecond
	// A member that is busy or has another view is challenged at most maxFailureCount times in a round.
	maxFailureCount = 3

	reasonIncomplete = api.ReasonIncomplete
)

// round is one challenge of a group with one nonce. Proofs of different rounds are never combined. One task owns it.
type round struct {
	service   *Service
	challenge proof.Challenge
	query     wire.QueryProver
	provers   []*prover // parallel to challenge.Group
	// The round keeps challengedCount members challenged, until every key has a quorum.
	challengedCount int
	// events has the results of other tasks, which the owner applies.
	events *sched.Queue[func()]

	startedAt, deadline sched.Instant
	margin              time.Duration
	// lastActiveAt is the last time at which a responsive member was still working on the challenge.
	lastActiveAt sched.Instant
	// An unsteered round asks for no estimates. From hedgeAt, unless it is zero, it takes its last member for late.
	hedgeAt sched.Instant

	// digests and verifier are nil until the pruner has read its own copies.
	digests                             []proof.Digest
	verifier                            *proof.Verifier
	isLocalCopyDamaged, hasInvalidProof bool
	isUnsurveyed, isUnsteered           bool
}

// newRound prepares the challenge of keys, which must be ascending, have byteCount bytes, and belong to the group of surveyed.
func (s *Service) newRound(surveyed *survey, nonce proof.Nonce, keys []record.Key, byteCount int, timeout time.Duration) *round {
	now, margin := s.Runtime.Now(), minMargin+surveyed.roundTrip
	r := &round{
		service:         s,
		challenge:       proof.Challenge{Network: s.Network.Authority, Pruner: surveyed.self, Group: surveyed.group, Nonce: nonce, Keys: keys},
		query:           wire.QueryProver{Group: surveyed.group.ComputeID(), Range: record.Span(keys...), Bytes: uint32(byteCount), Nonce: nonce},
		challengedCount: quorum.Proof, events: sched.NewQueue[func()](s.Runtime), isUnsurveyed: surveyed.isSkipped, isUnsteered: surveyed.isUnsteered,
		startedAt: now, deadline: now.Add(timeout), margin: margin, lastActiveAt: now,
	}
	for _, known := range surveyed.provers {
		added := &prover{member: known.member, reason: known.reason, isIncomplete: known.isIncomplete, rank: known.rank}
		if known.status != nil {
			added.status = &wire.ProverStatus{Delay: known.status.Delay, RemainingBytes: uint32(byteCount), BytesPerSecond: known.status.BytesPerSecond}
		}
		r.provers = append(r.provers, added)
	}
	return r
}

// collectProofs returns once every key has a quorum of verified proofs, or no more can be expected. It withdraws the remaining challenges.
func (r *round) collectProofs() {
	for {
		now := r.service.Runtime.Now()
		for _, current := range r.provers {
			if current.state == stateSpare || current.state == stateChallenged {
				current.isStalled = r.checkStall(current, now)
			}
		}
		if r.isProved() || r.isLocalCopyDamaged || now >= r.deadline {
			break
		}
		r.hedgeLastChallenge(now)
		if r.applyActions(now); !r.canImproveResult(now) {
			break
		}
		timeout := min(r.queryLateProvers(now), r.findNextCheck(now)).Sub(now)
		for apply, ok := r.events.Pop(timeout); ok; apply, ok = r.events.Pop(0) {
			apply()
		}
	}
	r.withdrawChallenges()
}

// checkStall reports whether target has stalled. An unsteered round sends no query that would show that, so it pings the members
// that are silent while others have answered. It does so only after getBatchTime, because a false stall voids the others' proofs.
func (r *round) checkStall(target *prover, now sched.Instant) bool {
	if !r.isUnsteered || target.state != stateChallenged || now.Sub(r.startedAt) < r.service.getBatchTime() || !slices.ContainsFunc(r.provers, (*prover).hasAnswered) {
		return r.service.isStalled(target.member)
	}
	return r.service.Client.CheckHealth(target.member, transport.ClassAudit, target.challengedAt).IsStalled
}

// hedgeLastChallenge adds the spare member once the last proof of a quorum takes far longer than the others.
func (r *round) hedgeLastChallenge(now sched.Instant) {
	replyCount := countProvers(r.provers, func(p *prover) bool { return p.state == stateReplied })
	switch {
	case !r.isUnsteered || replyCount < quorum.Proof-1:
	case r.hedgeAt == 0:
		r.hedgeAt = now.Add(now.Sub(r.startedAt)/2 + r.margin)
	case now >= r.hedgeAt && replyCount < quorum.Proof:
		r.challengedCount = quorum.GroupSize
	}
}

// findNextCheck returns the time at which the round may have to act although it has had no event.
func (r *round) findNextCheck(now sched.Instant) sched.Instant {
	checkAt := min(now.Add(max(minCheckInterval, now.Sub(r.startedAt)/8)), r.deadline)
	if r.hedgeAt > now {
		checkAt = min(checkAt, r.hedgeAt)
	}
	for _, current := range r.provers {
		if current.retryAt > now {
			checkAt = min(checkAt, current.retryAt)
		}
	}
	return checkAt
}

func (r *round) withdrawChallenges() {
	now := r.service.Runtime.Now()
	for _, current := range r.provers {
		isLate := current.state == stateChallenged && max(now, current.finishAt) >= r.deadline
		if current.reason == "" && current.state != stateReplied && (isLate || current.isStalled) {
			current.reason = wire.StatusNoReply.String()
		}
		if current.state == stateChallenged && !current.hasInvalidProof { // After an invalid proof, the member must still find its bad copy.
			r.cancelChallenge(current)
		}
	}
}

// listProofs returns the verified proofs.
func (r *round) listProofs() (proofs []proof.Proof) {
	for _, current := range r.provers {
		if current.isVerified {
			proofs = append(proofs, current.getProof())
		}
	}
	return proofs
}

func (p *prover) getProof() proof.Proof {
	return proof.Proof{Prover: p.member.Position(), Held: p.reply.Held, Signature: p.reply.Signature, Checkpoints: p.reply.Checkpoints}
}

func (r *round) isProved() bool {
	keyCount, proofs := len(r.challenge.Keys), r.listProofs()
	return len(proofs) >= quorum.Proof && proof.FindProvedKeys(keyCount, proofs).Count() == keyCount
}

// canImproveResult reports whether the result of the round may still improve in reasonable time.
func (r *round) canImproveResult(now sched.Instant) bool {
	possibleCount := countProvers(r.provers, func(p *prover) bool { return p.state != stateFailed && (p.state != stateSpare || !p.isStalled) })
	if possibleCount < quorum.Proof {
		return false
	}
	hasResult := countProvers(r.provers, func(p *prover) bool { return p.state == stateReplied }) >= quorum.Proof
	if hasResult && r.digests == nil || slices.ContainsFunc(r.provers, func(p *prover) bool {
		isInTime := p.finishAt.Sub(now) < 2*r.deadline.Sub(now) && (!hasResult || now < p.dueAt)
		return !p.isStalled && (p.state == stateChallenged && isInTime || p.state == stateSpare && !hasResult)
	}) {
		r.lastActiveAt = now
		return true
	}
	// A brief stall of one member does not void what the others have read.
	return !hasResult && now.Sub(r.lastActiveAt) < now.Sub(r.startedAt)/4 && slices.ContainsFunc(r.provers, func(p *prover) bool { return p.state == stateChallenged })
}

func (r *round) applyActions(now sched.Instant) {
	for {
		switch next := chooseAction(r.provers, r.challengedCount, now, r.margin); next.kind {
		case actionChallenge:
			r.sendChallenge(next.target, next.maxDelay)
		case actionCancel:
			r.cancelChallenge(next.target)
		case actionWait:
			return
		}
	}
}

// expectReply returns the function that has the owner call handleReply with a reply of target.
func (r *round) expectReply(target *prover, handleReply func(reply rpc.Reply, isCurrent bool)) func(rpc.Reply) {
	attempt := target.attempt
	return func(reply rpc.Reply) {
		r.events.Push(func() { handleReply(reply, attempt == target.attempt) })
	}
}

func (r *round) sendChallenge(target *prover, maxDelay time.Duration) {
	now := r.service.Runtime.Now()
	estimate := now.Sub(r.startedAt)
	if target.status != nil {
		estimate = target.getEstimate()
	}
	target.state, target.status, target.hasConfirmed, target.attempt = stateChallenged, nil, false, target.attempt+1
	target.challengedAt, target.finishAt, target.dueAt, target.movableUntil = now, now.Add(estimate), now.Add(2*(estimate+r.margin)), 0
	target.queryAt, target.maxFinishAt, target.maxIdleAt, target.awaitedStart = 0, 0, 0, 0
	switch {
	case r.isUnsteered: // Its reads take less than a query.
	case maxDelay > 0:
		target.queryAt = now.Add(confirmationDelay)
	default:
		target.queryAt = now.Add(r.margin + r.service.Client.GetRetryDelay() + r.service.Client.GetPollDelay())
	}
	request := wire.Challenge{
		Group: r.query.Group, Nonce: r.challenge.Nonce, Keys: r.challenge.Keys, VerifyHashes: target.hasInvalidProof,
		MaxDelay: maxDelay, IsUnsurveyed: r.isUnsurveyed, Timeout: r.deadline.Sub(now), Checkpoints: r.listOfferedCheckpoints(),
	}
	deliver := r.expectReply(target, func(message rpc.Reply, isCurrent bool) {
		switch reply, status := rpc.Decode[wire.ChallengeReply](message); {
		case target.state == stateReplied || target.state == stateFailed:
		case reply != nil: // It may have crossed a cancellation.
			target.state, target.reply, target.reason = stateReplied, reply, ""
			r.verifyReply(target)
		case isCurrent && status == wire.StatusBusy && maxDelay > 0:
			target.state = stateSpare
		case isCurrent:
			r.recordRefusal(target, message, status)
		}
	})
	r.service.sendChallenge(target.member, request, int(r.query.Bytes), deliver)
}

func (r *round) recordRefusal(target *prover, message rpc.Reply, status wire.Status) {
	target.state, target.reason, target.failureCount = stateFailed, status.String(), target.failureCount+1
	// A member with another view has probably not seen the latest change yet. The other members' work need not be repeated.
	hasOtherView := r.service.Membership.SyncTableOnMismatch(message) != nil
	isTransient, delay := status == wire.StatusBusy || hasOtherView && r.isGroupCurrent(), retryDelay
	if status == wire.StatusBusy && r.isUnsurveyed { // No survey has seen a short queue, so the member needs time to work it off.
		delay = 2 * r.margin
	}
	if isTransient && target.failureCount < maxFailureCount {
		target.state, target.retryAt = stateSpare, r.service.Runtime.Now().Add(time.Duration(target.failureCount)*delay)
	}
}

func (r *round) isGroupCurrent() bool {
	_, isSameGroup := r.service.Membership.GetLocalState().MatchGroup(r.query.Range, r.query.Group)
	return isSameGroup
}

// setDigests verifies the replies so far, and all later ones, against digests.
func (r *round) setDigests(digests []proof.Digest) {
	r.digests, r.verifier = digests, proof.NewVerifier(r.challenge, digests)
	for _, current := range r.provers {
		if current.state == stateReplied {
			r.verifyReply(current)
		}
	}
}

func (r *round) verifyReply(target *prover) {
	if target.isIncomplete = target.reply.Held.Count() < len(r.challenge.Keys); target.isIncomplete {
		target.reason = reasonIncomplete
	}
	if r.verifier == nil {
		return
	}
	if target.isVerified = r.verifier.Verify(target.getProof(), target.member.Certificate.PublicKey) == nil; target.isVerified {
		return
	}
	target.state, target.reason, target.isIncomplete, r.hasInvalidProof = stateFailed, "gave an invalid proof", true, true
	if !target.hasInvalidProof { // Either side may have a copy with a wrong hash.
		target.hasInvalidProof = true
		r.sendChallenge(target, 0)
	}
}

func (r *round) cancelChallenge(target *prover) {
	request := r.query
	request.Cancel = true
	target.state, target.status, target.wasCanceled, target.attempt = stateSpare, nil, true, target.attempt+1
	if r.service.Runtime.Now() < r.deadline { // From then on the member drops the challenge by itself.
		r.service.sendQuery(target.member, request, r.deadline.Sub(r.startedAt), func(rpc.Reply) {})
	}
}

// queryLateProvers asks each challenged member whose queryAt has passed for its estimate. One that has given an
// estimate holds the query until it has a worse one. queryLateProvers returns the time of the next query.
func (r *round) queryLateProvers(now sched.Instant) sched.Instant {
	nextQueryAt := r.deadline
	pending := selectProvers(r.provers, func(p *prover) bool { return p.state == stateChallenged && !p.isStalled })
	for _, target := range pending {
		if target.queryAt > now {
			nextQueryAt = min(nextQueryAt, target.queryAt)
		} else if target.queryAt != 0 {
			query := r.query
			target.queryAt, query.HoldTime, query.MaxBacklog = 0, max(target.maxFinishAt.Sub(now), 0), target.maxIdleAt.Sub(now)
			query.MinBacklog = target.idleAt.Sub(now)*3/4 - r.margin
			r.queryProver(target, query)
		}
	}
	for _, spare := range r.provers {
		if !r.isUnsteered && spare.state == stateSpare && !spare.isStalled && now >= spare.queryAt {
			r.awaitSpare(spare, pending, now)
		}
	}
	return nextQueryAt
}

// awaitSpare asks spare to reply once it would be worth replacing one of pending, unless it holds such a query.
func (r *round) awaitSpare(spare *prover, pending []*prover, now sched.Instant) {
	query := r.query
	for _, slow := range pending {
		query.AwaitedStart = max(query.AwaitedStart, computeMaxDelay(slow, spare, now, r.margin))
	}
	if query.AwaitedStart > spare.awaitedStart*5/4 {
		query.HoldTime = query.AwaitedStart / replacementPercent * 100
		spare.awaitedStart, spare.queryAt = query.AwaitedStart, now.Add(r.margin)
		r.queryProver(spare, query)
	}
}

func (r *round) queryProver(target *prover, query wire.QueryProver) {
	deliver := r.expectReply(target, func(message rpc.Reply, isCurrent bool) {
		if status, _ := rpc.Decode[wire.ProverStatus](message); status != nil && isCurrent {
			r.applyStatus(target, status)
		}
	})
	r.service.sendQuery(target.member, query, r.deadline.Sub(r.startedAt), deliver)
}

// applyStatus also schedules the next query of a challenged member, which it holds until its estimate has grown.
func (r *round) applyStatus(target *prover, status *wire.ProverStatus) {
	now, reported := r.service.Runtime.Now(), prover{status: status}
	switch {
	case target.state == stateSpare:
		target.status, target.awaitedStart = status, 0
		return
	case target.state != stateChallenged || !status.HasChallenge && target.hasConfirmed: // In that case the reads have ended.
		return
	case !status.HasChallenge: // The query may have overtaken the challenge.
		target.queryAt = now.Add(max(r.margin, now.Sub(target.challengedAt)))
		return
	}
	estimate := reported.getEstimate()
	target.queryAt = now.Add(r.margin)
	slack := r.margin + now.Sub(target.challengedAt)/4
	target.maxFinishAt, target.maxIdleAt = now.Add(estimate*9/8+slack), now.Add(min(max(status.Backlog, estimate), maxEstimate)*5/4+slack)
	if reported.getDelay() <= r.margin { // It is too late to move a challenge that ends as announced.
		target.queryAt = target.queryAt.Add(estimate)
	}
	target.movableUntil, target.idleAt = now.Add(reported.getDelay()-r.margin), now.Add(min(max(status.Backlog, 0), maxEstimate))
	if target.finishAt = now.Add(estimate); !target.hasConfirmed {
		target.hasConfirmed, target.dueAt = true, now.Add(2*(estimate+r.margin))
	}
}
