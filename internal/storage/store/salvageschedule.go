package store

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// needsSalvage reports whether the lost gaps of g keep its file from being unlinked or compacted. Until then they stay
// in the segment, where a resumed copy can complete them. The caller holds the mutex.
func (c *Compactor) needsSalvage(g *segment) bool {
	return g.hasUnsalvagedData() && len(g.unreadable) == 0 &&
		(g.dead.bytes+g.gaps.lost.getLength() == int64(g.dataEnd) || c.isPunchUnsupported && c.getExcessWaste(g) > 0)
}

// salvageSegments salvages the segments that need it, and returns the time until the next retry.
func (c *Compactor) salvageSegments() time.Duration {
	var due []*segment
	c.catalog.mutex.RLock()
	for _, current := range c.catalog.segments {
		if c.needsSalvage(current) {
			due = append(due, current)
		}
	}
	c.catalog.mutex.RUnlock()
	timeout := sched.Forever
	for _, current := range due {
		if retryAt := c.attemptSalvage(current); !current.isSalvaged {
			timeout = min(timeout, max(0, retryAt.Sub(c.runtime.Now())))
		}
	}
	return timeout
}

// attemptSalvage salvages source unless its retry is not due, and returns the time of that retry. A read error or a lack of room schedules another.
func (c *Compactor) attemptSalvage(source *segment) (retryAt sched.Instant) {
	c.catalog.mutex.RLock()
	retryAt = c.getState(source).salvageRetryAt
	c.catalog.mutex.RUnlock()
	if c.runtime.Now() < retryAt || c.recovery.salvageSegment(source, c.measureMaxSalvageBytes) == nil {
		return retryAt
	}
	c.catalog.mutex.Lock()
	defer c.catalog.mutex.Unlock()
	state := c.editState(source)
	state.salvageBackoff.First, state.salvageBackoff.Max = time.Second, maxReloadDelay
	state.salvageRetryAt = c.runtime.Now().Add(state.salvageBackoff.NextDelay())
	return state.salvageRetryAt
}

func (c *Compactor) measureMaxSalvageBytes() int64 {
	return max(minOutputBytes, c.measureHalfOfFreeBytes(c.account.GetAvailableBytes(quota.PriorityReserve)))
}
