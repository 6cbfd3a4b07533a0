package store

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// idleTimeout is the pause in bursts after which sorting and merging start.
	idleTimeout = 2 * time.Second
	// maxBurstDuration is the longest that sorting and merging wait for such a pause.
	maxBurstDuration = 30 * time.Minute
	// outgoingTimeout is how long they wait for the next removal while the store has records that are surplus or about to be.
	outgoingTimeout = 15 * time.Second
)

// activity tracks the bursts of work that sorting and merging give way to. The catalog's mutex protects it.
type activity struct {
	// lastTransferAt is the latest removal, hand-off batch, proof or large batch read.
	lastTransferAt sched.Instant
	// Transfers or heavy uploads have followed each other without a pause from burstStartedAt to lastBurstAt.
	burstStartedAt, lastBurstAt sched.Instant
	// uploadedBytes counts from intervalStartedAt, for at most idleTimeout.
	uploadedBytes     int64
	intervalStartedAt sched.Instant
}

func (a *activity) extendBurst(now sched.Instant) {
	if now.Sub(a.lastBurstAt) >= idleTimeout {
		a.burstStartedAt = now
	}
	a.lastBurstAt = now
}

func (a *activity) recordTransfer(now sched.Instant) {
	a.lastTransferAt = now
	a.extendBurst(now)
}

// recordUpload counts bytes of uploads, which are a burst from burstBytes per idleTimeout.
func (a *activity) recordUpload(now sched.Instant, bytes, burstBytes int64) {
	if now.Sub(a.intervalStartedAt) >= idleTimeout {
		a.uploadedBytes, a.intervalStartedAt = 0, now
	}
	if a.uploadedBytes += bytes; a.uploadedBytes >= burstBytes {
		a.uploadedBytes, a.intervalStartedAt = 0, now
		a.extendBurst(now)
	}
}

// recordTransfer makes sorting and merging wait for a pause.
func (c *Compactor) recordTransfer() {
	now := c.runtime.Now()
	c.catalog.mutex.Lock()
	defer c.catalog.mutex.Unlock()
	c.activity.recordTransfer(now)
}

// recordBatchRead counts a read of totalBytes as a transfer if it is large.
func (c *Compactor) recordBatchRead(totalBytes int64) {
	if totalBytes >= c.options.getMinSortBytes()/2 {
		c.recordTransfer()
	}
}

// recordAppend precedes Extend for an append to target, and reports whether that follows a pause. The caller holds the mutex.
func (c *Compactor) recordAppend(target *segment, now sched.Instant) (followsPause bool) {
	state := c.editState(target)
	followsPause = target.dataEnd == 0 || now.Sub(state.lastWriteAt) >= idleTimeout/2
	state.lastWriteAt = now
	return followsPause
}

// recordWrite follows the indexing of storedBytes in a segment of kind. followsPause is the result of RecordAppend. The caller holds the mutex.
func (c *Compactor) recordWrite(kind segmentKind, storedBytes int64, now sched.Instant, followsPause bool) {
	c.rewriteCreditBytes += int64(rewritesPerWrite * float64(storedBytes))
	if followsPause {
		c.signals.Rewrite.Notify()
	}
	if kind == kindBulk {
		c.activity.recordTransfer(now)
	} else {
		c.activity.recordUpload(now, storedBytes, c.options.getBurstBytes())
	}
}

// recordRequest follows each read and upload of a client, to which a sort or merge then leaves half of the disk's time.
func (c *Compactor) recordRequest() {
	if !c.hasServedRequest.Load() { // A write would make concurrent readers contend for the cache line.
		c.hasServedRequest.Store(true)
	}
}

// yieldDisk follows a step of a sort or merge that began at startedAt. If clients have used the disk meanwhile, it leaves the disk
// to them for as long again. It returns true if a transfer is under way, for which the job must pause.
func (c *Compactor) yieldDisk(startedAt sched.Instant) bool {
	if c.hasServedRequest.Swap(false) && c.getTransferPause() <= 0 {
		sched.Sleep(c.runtime, min(c.runtime.Now().Sub(startedAt), idleTimeout/2))
	}
	return c.getTransferPause() > 0
}

// getTransferPause returns the time until transfers have paused for idleTimeout.
func (c *Compactor) getTransferPause() time.Duration {
	now := c.runtime.Now()
	c.catalog.mutex.RLock()
	defer c.catalog.mutex.RUnlock()
	return c.activity.lastTransferAt.Add(idleTimeout).Sub(now)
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
	return w.progressedAt.Add(outgoingTimeout).Sub(now)
}
