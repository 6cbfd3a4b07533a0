package comparison

import (
	"maps"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// A deferred member tells its group its deadline with each poll. If it is evicted in turn, its successor learns that deadline from them.

const (
	// deadlineTimeoutCount departure timeouts cover the time from a member's last poll to the first one of its successor.
	deadlineTimeoutCount = 3
	// maxDeadlineCount is several times the cells of a node on 32 rings.
	maxDeadlineCount = 2048
)

// deadlineTable has the deadlines that other members have recently announced. The zero value is empty.
type deadlineTable struct {
	mutex     sync.Mutex // protects deadlines
	deadlines map[memberRange]announcedDeadline
}

// memberRange is the keys that the member at position has deferred.
type memberRange struct {
	position placement.Position
	keys     record.Range
}

type announcedDeadline struct{ repairAt, expiresAt sched.Instant }

// exchangeDeadline remembers for lifetime that deferred waits for delay from now, and returns the least delay that it inherits. That is positive.
// A member for which isActive holds passes no deadline on: it keeps it itself, or its deferral has ended.
func (t *deadlineTable) exchangeDeadline(deferred memberRange, now sched.Instant, delay, lifetime time.Duration, isActive func(placement.Position) bool) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.deadlines, func(_ memberRange, known announcedDeadline) bool { return now >= known.expiresAt })
	repairAt := now.Add(delay)
	for other, known := range t.deadlines {
		if _, overlaps := other.keys.Intersect(deferred.keys); overlaps && !isActive(other.position) {
			repairAt = min(repairAt, known.repairAt)
		}
	}
	if t.deadlines == nil {
		t.deadlines = map[memberRange]announcedDeadline{}
	}
	if _, isKnown := t.deadlines[deferred]; isKnown || len(t.deadlines) < maxDeadlineCount {
		t.deadlines[deferred] = announcedDeadline{repairAt: repairAt, expiresAt: now.Add(lifetime)}
	}
	return max(repairAt.Sub(now), 1)
}
