package sched

import "time"

// Backoff is a sequence of retry delays that starts at First and doubles up to Max.
type Backoff struct {
	First, Max time.Duration
	previous   time.Duration
}

// NextDelay returns the delay before the next retry.
func (b *Backoff) NextDelay() time.Duration {
	b.previous = min(max(2*b.previous, b.First), b.Max)
	return b.previous
}

// Reset makes the next delay First again.
func (b *Backoff) Reset() { b.previous = 0 }
