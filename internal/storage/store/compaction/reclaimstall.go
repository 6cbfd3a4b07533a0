package compaction

import (
	"errors"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
)

// reclaimStep is one of the steps by which surplus becomes free space.
type reclaimStep int

const (
	stepCompaction reclaimStep = iota
	stepHoles
	stepRemoval
	reclaimStepCount
)

const (
	// A step has stalled once all of its attempts within minStallDuration have failed.
	minStallDuration = disk.MaxRetryDelay
	// A step that has not been repeated for stallLifetime has no work left.
	stallLifetime = 4 * disk.MaxRetryDelay
)

// failureStreak is the consecutive failures of one step.
type failureStreak struct {
	firstAt, lastAt sched.Instant
	err             error
}

func (f failureStreak) isCurrent(now sched.Instant) bool {
	return f.err != nil && now.Sub(f.lastAt) < stallLifetime
}

func (c *Compactor) recordReclaimResult(step reclaimStep, err error) {
	now := c.runtime.Now()
	c.catalog.Mutex.Lock()
	streak := &c.reclaimFailures[step]
	if !streak.isCurrent(now) {
		streak.firstAt = now
	}
	streak.lastAt, streak.err = now, err
	isPersistent := now.Sub(streak.firstAt) >= removalSpaceTimeout // A step can fail just before the holes of the previous one.
	c.catalog.Mutex.Unlock()
	// While there is space to reclaim, a removal waits for the other steps.
	if errors.Is(err, quota.ErrFull) && isPersistent && (step != stepRemoval || c.measureUnreclaimedBytes() == 0) {
		c.replaceExhaustedReserve()
	}
}

// CheckReclamation returns the cause while the store keeps failing to remove records or to free their space. It never blocks.
func (c *Compactor) CheckReclamation() error {
	now := c.runtime.Now()
	c.catalog.Mutex.RLock()
	defer c.catalog.Mutex.RUnlock()
	for _, streak := range c.reclaimFailures {
		if streak.isCurrent(now) && streak.lastAt.Sub(streak.firstAt) >= minStallDuration {
			return streak.err
		}
	}
	return nil
}
