package replication

import (
	"maps"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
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
	deadlines map[record.Range]announcedDeadline
}

type announcedDeadline struct{ repairAt, expiresAt sched.Instant }

// exchangeDeadline remembers for lifetime that a member defers keys for delay from now, and returns the least delay that is known for any of keys. That is positive.
func (t *deadlineTable) exchangeDeadline(keys record.Range, now sched.Instant, delay, lifetime time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.deadlines, func(_ record.Range, known announcedDeadline) bool { return now >= known.expiresAt })
	repairAt := now.Add(delay)
	for knownKeys, known := range t.deadlines {
		if _, overlaps := knownKeys.Intersect(keys); overlaps {
			repairAt = min(repairAt, known.repairAt)
		}
	}
	if t.deadlines == nil {
		t.deadlines = map[record.Range]announcedDeadline{}
	}
	if _, isKnown := t.deadlines[keys]; isKnown || len(t.deadlines) < maxDeadlineCount {
		t.deadlines[keys] = announcedDeadline{repairAt: repairAt, expiresAt: now.Add(lifetime)}
	}
	return max(repairAt.Sub(now), 1)
}
