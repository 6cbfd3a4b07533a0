package voting

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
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

// GetDeadline returns the deadline of key, or zero unless it is deferred.
func (l *Ledger) GetDeadline(key record.Key) sched.Instant {
	return l.spans[l.spans.findIndex(key)].repairAt
}

// EndDeferral moves the deadline of those of keys that are deferred to now, unless it is earlier.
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

// ComputeRepairDelay returns the unscaled delay for a network whose standard node stores storedBytes: an hour for each delayBytes.
func ComputeRepairDelay(storedBytes, delayBytes int64) time.Duration {
	return time.Duration(min(float64(time.Hour)*float64(storedBytes)/float64(delayBytes), float64(MaxRepairDelay)))
}

// cheapCopyDivisor is the inverse of the largest share of a cell whose copy is not worth deferring.
const cheapCopyDivisor = 16

// IsCopyCheap reports whether a member that stores storedBytes of a cell with cellBytes copies the rest at once.
func IsCopyCheap(storedBytes, cellBytes int64) bool {
	return cellBytes-storedBytes <= cellBytes/cheapCopyDivisor
}

// Poll is the state of a deferred cell. Package repairpolicy judges the number of its holders.
type Poll struct {
	// CellBytes is the most that any member of the group stores in the cell, and OwnBytes what this node does.
	CellBytes, OwnBytes int64
	// IsHolderAway reports that a former holder is evicted, or joining and silent.
	IsHolderAway bool
	// IsNewcomerDue reports that a joining member which is no former holder will displace this node, and is not blocked.
	IsNewcomerDue bool
	// HasMissedWrite is the result of Deficit.AddPoll.
	HasMissedWrite bool
	// ReturnerBytes is the most that a former holder which is joining again stores in the cell.
	ReturnerBytes int64
}

// FindRepairReason returns why the node must copy the cell before its deadline, or "".
func (p *Poll) FindRepairReason() string {
	switch {
	case p.HasMissedWrite:
		return "this node has missed a write that no hint has named"
	case IsCopyCheap(p.OwnBytes, p.CellBytes):
		return "little is left to copy"
	case !p.IsHolderAway && !p.IsNewcomerDue && p.ReturnerBytes < p.CellBytes/2:
		return "no member can return with the records"
	}
	return ""
}
