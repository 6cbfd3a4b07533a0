package store

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// needsSalvage reports whether the lost gaps of g keep its file from being unlinked or compacted. Until then they stay
// in the segment, where a resumed copy can complete them. The caller holds the mutex.
func (s *Store) needsSalvage(g *segment) bool {
	return g.hasUnsalvagedData() && len(g.unreadable) == 0 &&
		(g.dead.bytes+g.gaps.lost.getLength() == int64(g.dataEnd) || s.isPunchUnsupported && s.getExcessWaste(g) > 0)
}

// salvageSegments salvages the segments that need it, and returns the time until the next retry.
func (s *Store) salvageSegments() time.Duration {
	var due []*segment
	s.mutex.RLock()
	for _, current := range s.segments {
		if s.needsSalvage(current) {
			due = append(due, current)
		}
	}
	s.mutex.RUnlock()
	timeout := sched.Forever
	for _, current := range due {
		if s.runtime.Now() >= current.salvage.retryAt {
			s.salvageSegment(current)
		}
		if !current.salvage.isComplete {
			timeout = min(timeout, max(0, current.salvage.retryAt.Sub(s.runtime.Now())))
		}
	}
	return timeout
}
