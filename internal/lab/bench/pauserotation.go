package bench

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// pauseRotation keeps a number of nodes paused: another's pause starts when one ends.
type pauseRotation struct {
	stopRequested chan struct{}
	result        chan error
	// periods is complete once stop has returned.
	periods []pausePeriod
}

// pausePeriod is a time in which the same members were paused.
type pausePeriod struct {
	paused             []placement.Position
	startedAt, endedAt time.Time
}

func startPauseRotation(c *cluster, candidates []*node, sizes PausedDeposit, random *rand.Rand) *pauseRotation {
	r := &pauseRotation{stopRequested: make(chan struct{}), result: make(chan error, 1)}
	go func() { r.result <- r.rotatePauses(c, candidates, sizes, random) }()
	return r
}

// stop resumes the paused nodes.
func (r *pauseRotation) stop() error {
	close(r.stopRequested)
	return <-r.result
}

func (r *pauseRotation) rotatePauses(c *cluster, candidates []*node, sizes PausedDeposit, random *rand.Rand) (err error) {
	resumeTimes := map[*node]time.Time{}
	defer func() { err = errors.Join(err, c.resumeNodes(slices.Collect(maps.Keys(resumeTimes))...)) }()
	for resumed := (*node)(nil); ; {
		for len(resumeTimes) < sizes.PausedCount {
			next, duration := candidates[random.IntN(len(candidates))], sizes.MinPause+time.Duration(random.Int64N(int64(sizes.MaxPause-sizes.MinPause)+1))
			if _, isPaused := resumeTimes[next]; isPaused || next == resumed {
				continue
			} else if resumed == nil { // The first pauses are under way at the start.
				duration = time.Duration(random.Float64() * float64(duration))
			}
			resumeTimes[next] = time.Now().Add(duration)
			if err := c.pauseNodes(next); err != nil {
				return err
			}
		}
		period, paused := pausePeriod{startedAt: time.Now()}, slices.Collect(maps.Keys(resumeTimes))
		for _, current := range paused {
			period.paused = append(period.paused, current.position)
		}
		resumed = slices.MinFunc(paused, func(a, b *node) int { return resumeTimes[a].Compare(resumeTimes[b]) })
		isStopped := false
		select {
		case <-time.After(time.Until(resumeTimes[resumed])):
		case <-r.stopRequested:
			isStopped = true
		}
		period.endedAt = time.Now()
		if r.periods = append(r.periods, period); isStopped {
			return nil
		}
		delete(resumeTimes, resumed)
		if err := c.resumeNodes(resumed); err != nil {
			return err
		}
	}
}

// findLongestStall returns the longest time between startedAt and endedAt for which one group of ring had too many paused members for a write.
func (r *pauseRotation) findLongestStall(ring *placement.Ring, startedAt, endedAt time.Time) (longest time.Duration) {
	for keys, hasKeys := record.FullRange, true; hasKeys; {
		cell := ring.FindCell(keys)
		var stall time.Duration
		for _, period := range r.periods {
			if running := slices.DeleteFunc(slices.Clone(cell.Group), func(position placement.Position) bool { return slices.Contains(period.paused, position) }); len(running) >= quorum.Write {
				stall = 0
				continue
			}
			stall += max(0, min(period.endedAt.Sub(startedAt), endedAt.Sub(startedAt))-max(period.startedAt.Sub(startedAt), 0))
			longest = max(longest, stall)
		}
		keys, hasKeys = keys.After(cell.Range.Last)
	}
	return longest
}
