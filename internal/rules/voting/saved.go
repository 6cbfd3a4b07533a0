package voting

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Saved is the durable part of a Ledger.
type Saved struct {
	// History is only in the ledgers of releases without checkpoints. It has the keys that were resolved in the saved table.
	History            record.RangeSet `cbor:"1,keyasint,omitempty"`
	FormerHolders      []SavedHolder   `cbor:"2,keyasint,omitempty"`
	Deferrals          []SavedDeferral `cbor:"3,keyasint,omitempty"`
	StoreGeneration    uint64          `cbor:"4,keyasint,omitempty"`
	PreviouslyComplete record.RangeSet `cbor:"5,keyasint,omitempty"`
}

// SavedHolder is a FormerHolder.
type SavedHolder struct {
	_      struct{} `cbor:",toarray"`
	Tenure Tenure
	Keys   record.RangeSet
}

// SavedDeferral is deferred keys and their deadline.
type SavedDeferral struct {
	_            struct{} `cbor:",toarray"`
	Keys         record.Range
	RepairAtUnix int64
}

// Clock is one moment on the monotonic clock and on the wall clock, which only carries deadlines across a restart.
type Clock struct {
	Now      sched.Instant
	WallTime time.Time
}

// Export returns what a restart must not forget about the retained keys.
func (l *Ledger) Export(retained record.RangeSet, clock Clock) Saved {
	saved := Saved{PreviouslyComplete: l.previouslyComplete.Subtract(l.overflow.keys), StoreGeneration: l.storeGeneration}
	for _, holder := range l.formerHolders {
		if keys := holder.Keys.Intersect(retained); len(keys) > 0 {
			saved.FormerHolders = append(saved.FormerHolders, SavedHolder{Tenure: holder.Tenure, Keys: keys})
		}
	}
	for _, current := range l.spans {
		if current.state.IsDeferred() {
			saved.Deferrals = append(saved.Deferrals, SavedDeferral{Keys: current.keys, RepairAtUnix: clock.WallTime.Add(current.repairAt.Sub(clock.Now)).Unix()})
		}
	}
	return saved
}

// RestoreLedger returns the ledger of a node that may have voted in an earlier run. No deadline is more than maxDelay away, whatever the wall clock says.
func RestoreLedger(saved Saved, responsibility record.RangeSet, clock Clock, maxDelay time.Duration) Ledger {
	l := Ledger{spans: newSpanList(), resolved: newSpanList(), previouslyComplete: saved.PreviouslyComplete.Add(saved.History...), storeGeneration: saved.StoreGeneration}
	l.SetResponsibility(responsibility, nil, 0)
	for _, deferral := range saved.Deferrals {
		delay := min(max(time.Unix(deferral.RepairAtUnix, 0).Sub(clock.WallTime), 0), maxDelay)
		l.deferKeys(record.RangeSet{deferral.Keys}, clock.Now.Add(delay))
	}
	for _, holder := range saved.FormerHolders {
		l.AddFormerHolder(holder.Tenure, holder.Keys, clock.Now)
	}
	l.RestartCatchUp()
	l.DistrustDisk(record.RangeSet{record.FullRange})
	l.resolved = l.resolved.update(saved.History, func(keyStatus) keyStatus { return keyStatus{state: StateComplete} })
	return l
}
