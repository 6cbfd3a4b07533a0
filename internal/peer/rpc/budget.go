package rpc

import (
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// Beyond a burst of retryBurstCount, a node repeats one call per retryInterval.
	retryBurstCount = 512
	retryInterval   = 200 * time.Millisecond
	// Optional calls leave reservedCount of the burst to the others.
	reservedCount = retryBurstCount / 4
	// maxOverdraftCount bounds the wait for the next retry, however many tasks fail together.
	maxOverdraftCount = 12
)

// RetryBudget is the token bucket that all calls share which a node makes because something has failed. One cause, such as an overload,
// fails hundreds of tasks at once, and their separate backoffs would add up to more than the load that caused it.
// It is safe for concurrent use.
type RetryBudget struct {
	// getSpacing is Client.getRetrySpacing. During an overload, retries are that far apart, and optional calls are left out.
	getSpacing func() time.Duration

	mutex sync.Mutex // protects the fields below
	// refilledAt is when the bucket is full again.
	refilledAt, chargedAt sched.Instant
}

// countTokens is negative while the bucket is overdrawn. The caller holds the mutex.
func (b *RetryBudget) countTokens(now sched.Instant) int {
	return retryBurstCount - int((max(b.refilledAt.Sub(now), 0)+retryInterval-1)/retryInterval)
}

// GetDelay returns the time from now until a retry may start, or zero.
func (b *RetryBudget) GetDelay(now sched.Instant) time.Duration {
	spacing := b.getSpacing()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(time.Duration(1-b.countTokens(now))*retryInterval, b.chargedAt.Add(spacing).Sub(now), 0)
}

// CountOptionalCalls returns how many calls may be made at now for which no work waits.
func (b *RetryBudget) CountOptionalCalls(now sched.Instant) int {
	if b.getSpacing() > 0 {
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(b.countTokens(now)-reservedCount, 0)
}

// ChargeCalls takes callCount tokens, even if that overdraws the bucket.
func (b *RetryBudget) ChargeCalls(now sched.Instant, callCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.chargedAt = now
	b.refilledAt = max(b.refilledAt, now).Add(time.Duration(callCount) * retryInterval)
	b.refilledAt = min(b.refilledAt, now.Add((retryBurstCount+maxOverdraftCount)*retryInterval))
}

// RefundCalls returns callCount tokens after a success, so that the rate of retries grows with every round once their cause is gone.
func (b *RetryBudget) RefundCalls(callCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refilledAt = b.refilledAt.Add(-time.Duration(callCount) * retryInterval)
}
