package compaction

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/recovery"
)

// needsSalvage reports whether the lost gaps of g keep its file from being unlinked or compacted. Until then they stay
// in the segment, where a resumed copy can complete them. The caller holds the mutex.
func (c *Compactor) needsSalvage(g *catalog.Segment) bool {
	return g.HasUnsalvagedData() && len(g.GetUnreadable()) == 0 &&
		(g.GetDead().Bytes+g.GetGaps().Lost.GetLength() == int64(g.GetDataEnd()) || c.isPunchUnsupported && c.getExcessWaste(g) > 0)
}

// salvageSegments salvages the segments that need it, and returns the time until the next retry.
func (c *Compactor) salvageSegments() time.Duration {
	var due []*catalog.Segment
	c.catalog.Mutex.RLock()
	for _, current := range c.catalog.GetSegments() {
		if c.needsSalvage(current) {
			due = append(due, current)
		}
	}
	c.catalog.Mutex.RUnlock()
	timeout := sched.Forever
	for _, current := range due {
		if retryAt := c.attemptSalvage(current); !current.IsSalvaged() {
			timeout = min(timeout, max(0, retryAt.Sub(c.runtime.Now())))
		}
	}
	return timeout
}

// attemptSalvage salvages source unless its retry is not due, and returns the time of that retry. A read error or a lack of room schedules another.
func (c *Compactor) attemptSalvage(source *catalog.Segment) (retryAt sched.Instant) {
	c.catalog.Mutex.RLock()
	retryAt = getState(source).salvageRetryAt
	c.catalog.Mutex.RUnlock()
	if c.runtime.Now() < retryAt || c.recovery.SalvageSegment(source, c.measureMaxSalvageBytes) == nil {
		return retryAt
	}
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	state := editState(source)
	state.salvageBackoff.First, state.salvageBackoff.Max = time.Second, recovery.MaxReloadDelay
	state.salvageRetryAt = c.runtime.Now().Add(state.salvageBackoff.NextDelay())
	return state.salvageRetryAt
}

func (c *Compactor) measureMaxSalvageBytes() int64 {
	return max(minOutputBytes, c.measureHalfOfFreeBytes(c.account.GetAvailableBytes(quota.PriorityReserve)))
}
