package sched

import (
	"sync/atomic"
	"time"
)

// maxOffsetAge is how far the wall clock may advance before offsetClock reads the suspend-aware clock again. No suspend is that short.
const maxOffsetAge = 10 * time.Millisecond

// offsetClock derives the suspend-aware clock, which takes a system call, from Go's monotonic clock, which does not.
// The two differ by an offset that grows only in a suspend, and a suspend advances the wall clock by as much. See journal/decisions/request-cost.md.
type offsetClock struct {
	// offset is a lower bound that never decreases. measuredAt is the wall time of its last measurement, in nanoseconds.
	offset, measuredAt atomic.Int64
}

// getInstant returns the current time. readGoClocks returns the monotonic and the wall clock.
func (c *offsetClock) getInstant(readGoClocks func() (monotonic, wall int64), readSuspendAwareClock func() int64) Instant {
	monotonic, wall := readGoClocks()
	if age := wall - c.measuredAt.Load(); age >= 0 && age < int64(maxOffsetAge) {
		return Instant(monotonic + c.offset.Load())
	}
	reading := readSuspendAwareClock()
	monotonic, _ = readGoClocks()
	for known := c.offset.Load(); reading-monotonic > known && !c.offset.CompareAndSwap(known, reading-monotonic); {
		known = c.offset.Load()
	}
	// wall precedes the measurement, so one that was delayed, and is too low by more than maxOffsetAge, has expired already.
	c.measuredAt.Store(wall)
	return Instant(monotonic + c.offset.Load())
}
