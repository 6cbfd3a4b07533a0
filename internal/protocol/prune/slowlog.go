package prune

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// slowLogBreaker is a circuit breaker for all audits of a node. If proofs expire while their intent is synced, those of
// every other cell would expire too, and each attempt would add 6 disk checks and 2 more syncs to the cause.
type slowLogBreaker struct {
	backoff sched.Backoff
	// nextAttemptAt is zero while the breaker is closed.
	nextAttemptAt sched.Instant
	// hasAttempted reports an attempt since the last backoff, so audits that fail together count once.
	hasAttempted bool
}

func newSlowLogBreaker(proofLifetime time.Duration) slowLogBreaker {
	return slowLogBreaker{backoff: sched.Backoff{First: proofLifetime / 2, Max: 4 * proofLifetime}}
}

// getDelay returns the time from now until an audit or its survey may start, which is not positive if it may do so at once.
func (b *slowLogBreaker) getDelay(now sched.Instant) time.Duration { return b.nextAttemptAt.Sub(now) }

func (b *slowLogBreaker) countAttempt(now sched.Instant) {
	b.hasAttempted = true
	if b.nextAttemptAt != 0 {
		b.nextAttemptAt = now.Add(b.backoff.First)
	}
}

func (b *slowLogBreaker) applyResult(runtime sched.Runtime, result auditResult) {
	switch {
	case result.deletedCount > 0:
		b.nextAttemptAt = 0
		b.backoff.Reset()
	case result.isLogTooSlow && b.hasAttempted:
		b.nextAttemptAt, b.hasAttempted = runtime.Now().Add(sched.AddJitter(runtime, b.backoff.NextDelay())), false
	}
}
