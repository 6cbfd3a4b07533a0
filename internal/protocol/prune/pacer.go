package prune

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// Beyond a burst of retryBurstCount, the failing cells of a node together get one attempt per retryInterval.
	retryBurstCount = 32
	retryInterval   = 200 * time.Millisecond
	// A failed audit counts as failedAuditCost further attempts, because its members have read and synced in vain.
	failedAuditCost = 10
	// Each successful audit allows retryRefundCount more, so the rate grows with every round once the cause is gone.
	retryRefundCount = 4
	// During a congestion, attempts are congestionFactor times its delay apart, and at most maxPacedInterval.
	congestionFactor = 8
	maxPacedInterval = 2 * time.Second
)

// pacer spaces the attempts that cost more in messages than they free: small audits, and retries. One cause, such as an overload, fails hundreds
// of cells at once, and their separate backoffs would add up to thousands of requests a second. See journal/decisions/congestion.md. The zero value allows a burst.
type pacer struct {
	// congestion is rpc.Client.GetCongestion. The owner sets it.
	congestion  time.Duration
	attemptedAt sched.Instant
	// refilledAt is when the token bucket of the retries is full again.
	refilledAt sched.Instant
}

// getAttemptDelay returns the time from now until a small audit may start, which is not positive if it may do so at once.
func (p *pacer) getAttemptDelay(now sched.Instant) time.Duration {
	return p.attemptedAt.Add(min(congestionFactor*p.congestion, maxPacedInterval)).Sub(now)
}

// getRetryDelay is getAttemptDelay for a cell that is failing.
func (p *pacer) getRetryDelay(now sched.Instant) time.Duration {
	return max(p.getAttemptDelay(now), p.refilledAt.Sub(now)-(retryBurstCount-1)*retryInterval)
}

func (p *pacer) countAttempt(now sched.Instant) { p.attemptedAt = now }

func (p *pacer) countRetry(now sched.Instant) {
	p.attemptedAt, p.refilledAt = now, max(p.refilledAt, now).Add(retryInterval)
}

// countFailure delays the next retry by at most failedAuditCost intervals, however many audits fail together.
func (p *pacer) countFailure(now sched.Instant) {
	p.refilledAt = min(max(p.refilledAt, now).Add(failedAuditCost*retryInterval), now.Add((retryBurstCount+failedAuditCost)*retryInterval))
}

func (p *pacer) countSuccess() { p.refilledAt = p.refilledAt.Add(-retryRefundCount * retryInterval) }
