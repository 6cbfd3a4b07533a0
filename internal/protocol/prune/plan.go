package prune

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// maxEstimate bounds a member's estimates, so that arithmetic on them cannot overflow.
	maxEstimate = 24 * time.Hour
	// A spare member replaces the slowest one if it needs less than replacementPercent of that member's remaining time.
	replacementPercent = 67
)

type proverState uint8

const (
	stateSpare proverState = iota
	stateChallenged
	stateReplied
	stateFailed
)

// prover is what a pruner knows about one member during a survey or a round.
type prover struct {
	member *identity.Member
	// status is the member's latest report, or nil if it has given none since its last challenge ended.
	status *wire.ProverStatus
	// reason says why the member does not cover every key.
	reason string
	// isIncomplete marks a member that lacks some of the keys or has given an invalid proof.
	isIncomplete bool
	isStalled    bool

	// rank orders the members with equal estimates. The last one is the spare.
	rank int

	state proverState
	// attempt numbers the member's challenges. After failureCount refusals it may be challenged again at retryAt.
	attempt, failureCount int
	retryAt               sched.Instant
	challengedAt          sched.Instant
	// A challenged member expects to finish at finishAt. From dueAt, at twice its first estimate, it is no longer believed.
	finishAt, dueAt sched.Instant
	// Until movableUntil the challenge can be withdrawn before its first read. That shortens the whole queue, which ends at idleAt.
	movableUntil, idleAt sched.Instant
	// queryAt is when a challenged member is asked for its estimate, unless it is zero. A spare one is asked no earlier.
	queryAt sched.Instant
	// A challenged member reports at once if it expects to finish after maxFinishAt, or to be idle after maxIdleAt.
	maxFinishAt, maxIdleAt sched.Instant
	// awaitedStart, unless zero, is the delay that a spare member will report once it has that or less.
	awaitedStart time.Duration
	// hasConfirmed reports that the member has the challenge in its queue.
	hasConfirmed bool
	wasCanceled  bool

	reply                       *wire.ChallengeReply
	isVerified, hasInvalidProof bool
}

func computeReadTime(byteCount int, bytesPerSecond uint64) time.Duration {
	return time.Duration(min(float64(byteCount)/float64(max(bytesPerSecond, 1)), maxEstimate.Seconds()) * float64(time.Second))
}

// getDelay and getReadTime return the two parts of the member's estimate, which is the greatest possible if it has no status.
func (p *prover) getDelay() time.Duration {
	if p.status == nil {
		return 2 * maxEstimate
	}
	return min(max(p.status.Delay, 0), maxEstimate)
}

func (p *prover) getReadTime() time.Duration {
	if p.status == nil {
		return 0
	}
	return computeReadTime(int(p.status.RemainingBytes), p.status.BytesPerSecond)
}

// getSyncTime returns the time that the member's disk check will take. It must have a status.
func (p *prover) getSyncTime() time.Duration { return min(max(p.status.SyncTime, 0), maxEstimate) }

func (p *prover) getEstimate() time.Duration { return p.getDelay() + p.getReadTime() }

// computeMaxDelay returns the wait up to which spare is worth replacing slowest. margin is the time that a change takes.
func computeMaxDelay(slowest, spare *prover, now sched.Instant, margin time.Duration) time.Duration {
	return (slowest.getRemainingTime(now)-margin)/100*replacementPercent - spare.getReadTime()
}

// getRemainingTime returns the wait that a replacement of the member would shorten, or the time by which it is overdue.
func (p *prover) getRemainingTime(now sched.Instant) time.Duration {
	endAt := p.finishAt
	if now < p.movableUntil {
		endAt = max(endAt, p.idleAt)
	}
	return max(endAt.Sub(now), now.Sub(p.dueAt), 0)
}

// isCounted reports whether the member has proved every key, or is expected to.
func (p *prover) isCounted() bool {
	return !p.isIncomplete && (p.state == stateReplied || p.state == stateChallenged && !p.isStalled)
}

func (p *prover) hasAnswered() bool { return p.state == stateReplied || p.state == stateFailed }

func countProvers(provers []*prover, isSelected func(*prover) bool) int {
	return len(selectProvers(provers, isSelected))
}

func selectProvers(provers []*prover, isSelected func(*prover) bool) []*prover {
	return selectItems(provers, func(index int) bool { return isSelected(provers[index]) })
}

func listBlockers(provers []*prover) (blockers []api.BlockingMember) {
	for _, current := range provers {
		if current.reason != "" {
			blockers = append(blockers, api.BlockingMember{Position: current.member.Position(), Reason: current.reason})
		}
	}
	return blockers
}

type actionKind uint8

const (
	actionWait actionKind = iota
	actionChallenge
	actionCancel
)

// action is the next step of a round.
type action struct {
	kind   actionKind
	target *prover
	// maxDelay is set for a challenge that is only useful if the member starts within that time.
	maxDelay time.Duration
}

// chooseAction keeps a challenge with the challengedCount members that will answer soonest. margin is the time that a change takes.
//
// A member's estimate is stale as soon as another pruner acts on it too. So a replacement is a challenge that the spare member refuses
// unless it is still sooner, and the slowest member is released only once the spare one has confirmed. No member is released twice,
// so false estimates delay a round by a bounded time.
func chooseAction(provers []*prover, challengedCount int, now sched.Instant, margin time.Duration) action {
	pending := selectProvers(provers, func(p *prover) bool { return p.state == stateChallenged && p.isCounted() })
	spares := selectProvers(provers, func(p *prover) bool { return p.state == stateSpare && !p.isStalled && now >= p.retryAt })
	if complete := selectProvers(spares, func(p *prover) bool { return !p.isIncomplete }); len(complete) > 0 {
		spares = complete
	}
	slices.SortStableFunc(spares, func(a, b *prover) int {
		return cmp.Or(cmp.Compare(a.getEstimate(), b.getEstimate()), cmp.Compare(a.rank, b.rank))
	})
	slices.SortStableFunc(pending, func(a, b *prover) int { return cmp.Compare(b.getRemainingTime(now), a.getRemainingTime(now)) })
	switch excessCount := countProvers(provers, (*prover).isCounted) - challengedCount; {
	case excessCount < 0 && len(spares) > 0:
		return action{kind: actionChallenge, target: spares[0]}
	case excessCount == 0 && len(spares) > 0 && len(pending) > 0 && !spares[0].isIncomplete:
		maxDelay := computeMaxDelay(pending[0], spares[0], now, margin)
		if spares[0].getDelay() < maxDelay {
			return action{kind: actionChallenge, target: spares[0], maxDelay: maxDelay}
		}
	case excessCount > 0 && len(pending) > 0 && !pending[0].wasCanceled:
		if !slices.ContainsFunc(pending, func(p *prover) bool { return !p.hasConfirmed || now >= p.dueAt }) {
			return action{kind: actionCancel, target: pending[0]}
		}
	}
	return action{kind: actionWait}
}
