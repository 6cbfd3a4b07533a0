package qos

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
	// Retries are retrySpacingFactor times the load apart, up to maxRetrySpacing.
	retrySpacingFactor = 8
	maxRetrySpacing    = 20 * time.Second
)

// retryBucket is the token bucket that all calls share which a node makes because something has failed. One cause, such as an overload,
// fails hundreds of tasks at once, and their separate backoffs would add up to more than the load that caused it.
type retryBucket struct {
	mutex sync.Mutex // protects the fields below
	// refilledAt is when the bucket is full again.
	refilledAt, chargedAt sched.Instant
}

// countTokens is negative while the bucket is overdrawn. The caller holds the mutex.
func (b *retryBucket) countTokens(now sched.Instant) int {
	return retryBurstCount - int((max(b.refilledAt.Sub(now), 0)+retryInterval-1)/retryInterval)
}

// GetRetryDelay returns the time until a retry may start, or zero.
func (s *Scheduler) GetRetryDelay() time.Duration {
	b, now, spacing := &s.retries, s.runtime.Now(), min(retrySpacingFactor*s.GetLoad(), maxRetrySpacing)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(time.Duration(1-b.countTokens(now))*retryInterval, b.chargedAt.Add(spacing).Sub(now), 0)
}

// CountOptionalCalls returns how many calls may be made now for which no work waits. An overload allows none.
func (s *Scheduler) CountOptionalCalls() int {
	if s.IsOverloaded() {
		return 0
	}
	s.retries.mutex.Lock()
	defer s.retries.mutex.Unlock()
	return max(s.retries.countTokens(s.runtime.Now())-reservedCount, 0)
}

// ChargeRetries takes callCount tokens for retries or optional calls, even if that overdraws the bucket.
func (s *Scheduler) ChargeRetries(callCount int) {
	b, now := &s.retries, s.runtime.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.chargedAt = now
	b.refilledAt = max(b.refilledAt, now).Add(time.Duration(callCount) * retryInterval)
	b.refilledAt = min(b.refilledAt, now.Add((retryBurstCount+maxOverdraftCount)*retryInterval))
}

// RefundRetries returns callCount tokens after a success, so that the rate of retries grows with every round once their cause is gone.
func (s *Scheduler) RefundRetries(callCount int) {
	s.retries.mutex.Lock()
	defer s.retries.mutex.Unlock()
	s.retries.refilledAt = s.retries.refilledAt.Add(-time.Duration(callCount) * retryInterval)
}
