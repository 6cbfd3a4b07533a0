package store

import (
	"errors"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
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
	minStallDuration = maxRetryDelay
	// A step that has not been repeated for stallLifetime has no work left.
	stallLifetime = 4 * maxRetryDelay
)

// failureStreak is the consecutive failures of one step.
type failureStreak struct {
	firstAt, lastAt sched.Instant
	err             error
}

func (f failureStreak) isCurrent(now sched.Instant) bool {
	return f.err != nil && now.Sub(f.lastAt) < stallLifetime
}

func (s *Store) recordReclaimResult(step reclaimStep, err error) {
	now := s.runtime.Now()
	s.mutex.Lock()
	streak := &s.reclaimFailures[step]
	if !streak.isCurrent(now) {
		streak.firstAt = now
	}
	streak.lastAt, streak.err = now, err
	isPersistent := now.Sub(streak.firstAt) >= removalSpaceTimeout // A step can fail just before the holes of the previous one.
	s.mutex.Unlock()
	// While there is space to reclaim, a removal waits for the other steps.
	if errors.Is(err, quota.ErrFull) && isPersistent && (step != stepRemoval || s.GetStats().UnreclaimedBytes == 0) {
		s.replaceExhaustedReserve()
	}
}

// CheckReclamation returns the cause while the store keeps failing to remove records or to free their space. It never blocks.
func (s *Store) CheckReclamation() error {
	now := s.runtime.Now()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, streak := range s.reclaimFailures {
		if streak.isCurrent(now) && streak.lastAt.Sub(streak.firstAt) >= minStallDuration {
			return streak.err
		}
	}
	return nil
}
