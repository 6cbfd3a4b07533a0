package diskhealth

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	tickInterval = 2 * time.Second
	// maxTickGap is the most that one pause of the process adds to the age of an operation.
	maxTickGap = 4 * time.Second
)

// runClock leaves out the time in which the process does not run. Before its first tick it equals the runtime's clock.
type runClock struct {
	tickedAt       sched.Instant
	pausedDuration time.Duration
}

// getRunTime excludes a pause even if the tick after it is still to come.
func (c *runClock) getRunTime(now sched.Instant) sched.Instant {
	if c.tickedAt == 0 {
		return now
	}
	return min(now, c.tickedAt.Add(maxTickGap)).Add(-c.pausedDuration)
}

func (c *runClock) recordTick(now sched.Instant) {
	c.tickedAt, c.pausedDuration = now, now.Sub(c.getRunTime(now))
}

// StartPauseDetection keeps a stop, a suspend or a swap-out of the process from counting as a hang of the disk. Its task never ends.
func (m *Monitor) StartPauseDetection() {
	m.runtime.Go(func() {
		for {
			m.mutex.Lock()
			m.runClock.recordTick(m.runtime.Now())
			m.mutex.Unlock()
			sched.Sleep(m.runtime, tickInterval)
		}
	})
}

// getRunTime is the clock of every age and tolerance. The caller holds the mutex.
func (m *Monitor) getRunTime() sched.Instant { return m.runClock.getRunTime(m.runtime.Now()) }
