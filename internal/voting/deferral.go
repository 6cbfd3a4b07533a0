package voting

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
)

// MaxRepairDelay bounds a deferral. It scales with the hour.
const MaxRepairDelay = 4 * time.Hour

func (l *Ledger) deferKeys(keys record.RangeSet, repairAt sched.Instant) {
	l.spans = l.spans.update(keys, func(status keyStatus) keyStatus {
		status.repairAt = repairAt
		return status.apply(EventDefer, l.epoch)
	})
}

// ListDeferredKeys returns the keys whose older records the node has yet to copy after an eviction.
func (l *Ledger) ListDeferredKeys() record.RangeSet { return l.ListKeys(StateDeferred, StateSuspended) }

// EndDeferral moves the deadline of those of keys that are deferred to now.
func (l *Ledger) EndDeferral(keys record.RangeSet, now sched.Instant) {
	l.spans = l.spans.update(keys, func(status keyStatus) keyStatus {
		status.repairAt = min(status.repairAt, now)
		return status
	})
}

// ListDueKeys returns the keys that are not complete, apart from those that are deferred beyond now.
func (l *Ledger) ListDueKeys(now sched.Instant) record.RangeSet {
	return l.spans.selectKeys(func(status keyStatus) bool {
		return status.state != StateOutside && status.state != StateComplete && status.repairAt <= now
	})
}

// FindNextDeadline returns the first deadline after now, and false if there is none.
func (l *Ledger) FindNextDeadline(now sched.Instant) (deadline sched.Instant, found bool) {
	for _, current := range l.spans {
		if current.repairAt > now && (!found || current.repairAt < deadline) {
			deadline, found = current.repairAt, true
		}
	}
	return deadline, found
}
