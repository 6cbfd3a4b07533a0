package compaction

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	// IdleTimeout is the pause in bursts after which sorting and merging start.
	IdleTimeout = 2 * time.Second
	// MaxBurstDuration is the longest that sorting and merging wait for such a pause.
	MaxBurstDuration = 30 * time.Minute
	// OutgoingTimeout is how long they wait for the next removal while the store has records that are surplus or about to be.
	OutgoingTimeout = 15 * time.Second
)

// activity tracks the bursts of work that sorting and merging give way to. The catalog's mutex protects it.
type activity struct {
	// lastTransferAt is the latest removal, hand-off batch, proof or large batch read.
	lastTransferAt sched.Instant
	// Transfers or heavy uploads have followed each other without a pause from burstStartedAt to lastBurstAt.
	burstStartedAt, lastBurstAt sched.Instant
	// uploadedBytes counts from intervalStartedAt, for at most IdleTimeout.
	uploadedBytes     int64
	intervalStartedAt sched.Instant
}

func (a *activity) extendBurst(now sched.Instant) {
	if now.Sub(a.lastBurstAt) >= IdleTimeout {
		a.burstStartedAt = now
	}
	a.lastBurstAt = now
}

func (a *activity) recordTransfer(now sched.Instant) {
	a.lastTransferAt = now
	a.extendBurst(now)
}

// recordUpload counts bytes of uploads, which are a burst from burstBytes per IdleTimeout.
func (a *activity) recordUpload(now sched.Instant, bytes, burstBytes int64) {
	if now.Sub(a.intervalStartedAt) >= IdleTimeout {
		a.uploadedBytes, a.intervalStartedAt = 0, now
	}
	if a.uploadedBytes += bytes; a.uploadedBytes >= burstBytes {
		a.uploadedBytes, a.intervalStartedAt = 0, now
		a.extendBurst(now)
	}
}

// RecordTransfer makes sorting and merging wait for a pause.
func (c *Compactor) RecordTransfer() {
	now := c.runtime.Now()
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	c.activity.recordTransfer(now)
}

// RecordBatchRead counts a read of totalBytes as a transfer if it is large.
func (c *Compactor) RecordBatchRead(totalBytes int64) {
	if totalBytes >= c.options.getMinSortBytes()/2 {
		c.RecordTransfer()
	}
}

// RecordAppend precedes Extend for an append to target, and reports whether that follows a pause. The caller holds the mutex.
func (c *Compactor) RecordAppend(target *catalog.Segment, now sched.Instant) (followsPause bool) {
	state := editState(target)
	followsPause = target.GetDataEnd() == 0 || now.Sub(state.lastWriteAt) >= IdleTimeout/2
	state.lastWriteAt = now
	return followsPause
}

// RecordWrite follows the indexing of storedBytes in a segment of kind. followsPause is the result of RecordAppend. The caller holds the mutex.
func (c *Compactor) RecordWrite(kind segment.Kind, storedBytes int64, now sched.Instant, followsPause bool) {
	c.rewriteCreditBytes += int64(rewritesPerWrite * float64(storedBytes))
	if followsPause {
		c.signals.Rewrite.Notify()
	}
	if kind == segment.KindBulk {
		c.activity.recordTransfer(now)
	} else {
		c.activity.recordUpload(now, storedBytes, c.options.getBurstBytes())
	}
}

// RecordRequest follows each read and upload of a client, to which a sort or merge then leaves half of the disk's time.
func (c *Compactor) RecordRequest() {
	if !c.hasServedRequest.Load() { // A write would make concurrent readers contend for the cache line.
		c.hasServedRequest.Store(true)
	}
}

// yieldDisk follows a step of a sort or merge that began at startedAt. If clients have used the disk meanwhile, it leaves the disk
// to them for as long again. It returns true if a transfer is under way, for which the job must pause.
func (c *Compactor) yieldDisk(startedAt sched.Instant) bool {
	if c.hasServedRequest.Swap(false) && c.getTransferPause() <= 0 {
		sched.Sleep(c.runtime, min(c.runtime.Now().Sub(startedAt), IdleTimeout/2))
	}
	return c.getTransferPause() > 0
}

// getTransferPause returns the time until transfers have paused for IdleTimeout.
func (c *Compactor) getTransferPause() time.Duration {
	now := c.runtime.Now()
	c.catalog.Mutex.RLock()
	defer c.catalog.Mutex.RUnlock()
	return c.activity.lastTransferAt.Add(IdleTimeout).Sub(now)
}

// outgoingWait delays sorting and merging while records are about to be removed, because their copies would be wasted.
type outgoingWait struct {
	keys        record.RangeSet
	recordCount int64
	// progressedAt is the latest change of keys or fall of recordCount.
	progressedAt sched.Instant
}

// computeDelay returns how much longer to wait for the removal of the recordCount records in keys.
func (w *outgoingWait) computeDelay(now sched.Instant, keys record.RangeSet, recordCount int64) time.Duration {
	if recordCount < w.recordCount || !slices.Equal(keys, w.keys) {
		w.progressedAt = now
	}
	if w.keys, w.recordCount = keys, recordCount; recordCount == 0 {
		return 0
	}
	return w.progressedAt.Add(OutgoingTimeout).Sub(now)
}
