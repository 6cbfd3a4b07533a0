package voting

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Deficit follows how many records a deferred cell lacks. Every new write reaches the node, so that number grows only if it has missed one.
// The zero value has seen no poll.
type Deficit struct {
	// olderCount is the least upper bound so far of the records that the deferral excuses.
	olderCount int64
	hasCount   bool
	// grownAt, unless zero, is the first of the latest polls at which the number exceeded olderCount.
	grownAt sched.Instant
}

// AddPoll takes the bounds of the number of lacking records at now, which differ by the writes in progress.
// It reports whether the number has exceeded an earlier one at every poll for over hintTimeout.
func (d *Deficit) AddPoll(now sched.Instant, minCount, maxCount int64, hintTimeout time.Duration) (hasMissedWrite bool) {
	if !d.hasCount || maxCount < d.olderCount {
		d.olderCount, d.hasCount = maxCount, true
	}
	if minCount <= d.olderCount {
		d.grownAt = 0
	} else if d.grownAt == 0 {
		d.grownAt = now
	}
	return d.grownAt != 0 && now.Sub(d.grownAt) > hintTimeout
}
