package compaction

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	// minOutputBytes is the smallest step of a compaction. Any small record fits it.
	minOutputBytes = 128 << 10
	// DiskBudgetLifetime is how long a lack of space that the filesystem did not announce limits the size of jobs.
	DiskBudgetLifetime = time.Minute
)

// rewriter is the state of the task that compacts, sorts and merges segments, one output segment at a time.
type rewriter struct {
	*Compactor
	// compaction runs to its end. reordering is a sort or merge, which yields to compactions between outputs, and ends an output early for a transfer.
	compaction, reordering *rewriteJob
	// caughtUpAt is when nothing was last left to reorder, and caughtUpVersion the layoutVersion at that time.
	caughtUpAt      sched.Instant
	caughtUpVersion uint64
	outgoing        outgoingWait
	// diskBudget is the most bytes that a job may write, until diskBudgetEndsAt.
	diskBudget       int64
	diskBudgetEndsAt sched.Instant
}

// RunRewriter compacts, sorts and merges segments until the disk is closed or has failed.
func (c *Compactor) RunRewriter() {
	r := &rewriter{Compactor: c}
	c.disk.RunTask(c.signals.Rewrite, r.runPass)
}

func (r *rewriter) runPass() (time.Duration, error) {
	if r.disk.IsStopping() {
		return sched.Forever, nil
	}
	if r.isSpaceRequested.Swap(false) {
		r.abortReordering()
	}
	if err := r.recovery.DropObsoleteFooters(); err != nil {
		return sched.Forever, err
	}
	timeout, err := r.runCompaction()
	if timeout == 0 || err != nil {
		return timeout, err
	}
	r.signals.Reclaim.Notify() // Small holes wait for a compaction, which later writes to the segment may have made unnecessary.
	if r.options.ArrivalOrder {
		return timeout, nil
	}
	reorderingTimeout, err := r.runReordering()
	return min(timeout, reorderingTimeout), err
}

// runCompaction writes one output of a compaction and returns 0, or returns the time until one may be due.
func (r *rewriter) runCompaction() (time.Duration, error) {
	var err error
	if r.compaction == nil {
		awaitedKeys, now := r.listAwaitedKeys(), r.runtime.Now()
		r.catalog.Mutex.RLock()
		sources, timeout := r.planCompaction(now, awaitedKeys)
		r.catalog.Mutex.RUnlock()
		if len(sources) == 0 {
			if timeout == sched.Forever {
				timeout = r.regainStateReserve(now)
			}
			return timeout, nil
		}
		r.compaction, err = r.startCompaction(sources)
	}
	if err == nil {
		r.compaction, err = r.advanceJob(r.compaction)
	}
	r.catalog.Mutex.Lock()
	r.isCompactionBlocked = err != nil
	r.catalog.Mutex.Unlock()
	r.recordReclaimResult(stepCompaction, err)
	if r.signals.Reclaim.Notify(); err == nil {
		return 0, nil
	}
	r.abortReordering()
	r.pendingRewriteBytes.Store(0) // Nothing is sorted until the compaction succeeds.
	return sched.Forever, err
}

// regainStateReserve requests an early compaction if the node's state is short of space and removals have paused, or returns the time until then.
func (r *rewriter) regainStateReserve(now sched.Instant) time.Duration {
	if !r.account.IsStateShort() {
		return sched.Forever
	}
	var delay time.Duration
	r.catalog.Mutex.RLock()
	for _, current := range r.catalog.GetSegments() {
		delay = max(delay, getState(current).lastRemovalAt.Add(removalSpaceTimeout).Sub(now))
	}
	r.catalog.Mutex.RUnlock()
	if delay > 0 {
		return delay
	}
	r.RequestEarlyCompaction(r.account.MeasureSpare())
	return sched.Forever
}

// computeStepBytes returns the size of a compaction's step that may use the ballast.
// Each output wastes about a block, which a step of minOutputBytes may not regain.
func (c *Compactor) computeStepBytes(spare quota.Spare) int64 {
	return max(minOutputBytes, min(c.account.GetReclaimStepBytes(), spare.TotalBytes/2))
}

// abortReordering frees the space of the copies that a running sort or merge has moved.
func (r *rewriter) abortReordering() {
	if r.reordering != nil {
		r.endJob(r.reordering)
		r.reordering = nil
	}
}

// listAwaitedKeys returns the keys whose removal compactions wait for. Without holes, each step of a join would otherwise
// copy the same segments again. Nothing waits once the unreclaimed bytes reach half of the space that uploads have left.
func (r *rewriter) listAwaitedKeys() record.RangeSet {
	r.catalog.Mutex.RLock()
	getOutgoingKeys, isPunchUnsupported := r.getOutgoingKeys, r.isPunchUnsupported
	r.catalog.Mutex.RUnlock()
	if !isPunchUnsupported || getOutgoingKeys == nil {
		return nil
	}
	if bytes := r.measureUnreclaimedBytes(); bytes == 0 || bytes >= r.measureSpareBytes(r.account.GetAvailableBytes(quota.PriorityClient)) {
		return nil
	}
	return getOutgoingKeys()
}

func (r *rewriter) startCompaction(sources []*catalog.Segment) (*rewriteJob, error) {
	if err := r.truncateDeadTail(sources[0]); err != nil {
		return nil, err
	}
	stepBytes := r.computeStepBytes(r.account.MeasureSpare())
	if r.runtime.Now() < r.diskBudgetEndsAt {
		stepBytes = min(stepBytes, r.diskBudget)
	}
	maxBytes := max(stepBytes, r.measureSpareBytes(r.account.GetAvailableBytes(quota.PriorityReclaim)))
	job := &rewriteJob{sources: sources, isCompaction: true, mayUseBallast: maxBytes == stepBytes}
	r.catalog.Mutex.RLock()
	job.layout, job.skipsLarge = r.buildLayout(), !r.isPunchUnsupported
	r.catalog.Mutex.RUnlock()
	job.outputBytes = job.layout.segmentBytes
	return r.startJob(job, maxBytes), nil
}

// measureHalfOfFreeBytes returns half of what both the filesystem and quotaBytes have room for.
func (c *Compactor) measureHalfOfFreeBytes(quotaBytes int64) int64 {
	if freeBytes, err := c.disk.FS.GetFreeBytes(); err == nil { // Otherwise a failed write sets diskBudget.
		quotaBytes = min(quotaBytes, freeBytes)
	}
	return quotaBytes / 2
}

// measureSpareBytes returns the most that a job may write: measureHalfOfFreeBytes, within diskBudget.
func (r *rewriter) measureSpareBytes(quotaBytes int64) int64 {
	spareBytes := r.measureHalfOfFreeBytes(quotaBytes)
	if r.runtime.Now() < r.diskBudgetEndsAt {
		return min(spareBytes, r.diskBudget)
	}
	return spareBytes
}

// runReordering writes one output of a sort or merge and returns 0, or returns the time until one may run.
func (r *rewriter) runReordering() (timeout time.Duration, err error) {
	if r.reordering == nil {
		return r.planReordering()
	}
	r.catalog.Mutex.RLock()
	r.reordering.isOverdue = r.reordering.isOverdue || r.isBurstTooLong()
	awaitsHoles := slices.ContainsFunc(r.reordering.sources, func(source *catalog.Segment) bool { return !source.IsDead() && r.needsHoles(source) })
	r.catalog.Mutex.RUnlock()
	if r.reordering.shouldYield() {
		if delay := max(r.getTransferPause(), r.computeOutgoingDelay()); delay > 0 {
			return delay, nil
		} else if awaitsHoles { // The source can then drain.
			return IdleTimeout, nil
		}
	}
	r.catalog.Mutex.Lock()
	r.startDraining(r.reordering.sources)
	r.catalog.Mutex.Unlock()
	if r.reordering, err = r.advanceJob(r.reordering); err != nil {
		return sched.Forever, err
	}
	return 0, nil
}

// computeOutgoingDelay returns how long reordering waits for removals, which is at most MaxBurstDuration in all.
func (r *rewriter) computeOutgoingDelay() time.Duration {
	r.catalog.Mutex.RLock()
	getOutgoingKeys := r.getOutgoingKeys
	r.catalog.Mutex.RUnlock()
	if getOutgoingKeys == nil {
		return 0
	}
	keys, recordCount, now := getOutgoingKeys(), int64(0), r.runtime.Now()
	for _, bounds := range keys.Intersect(record.RangeSet{r.reordering.remaining}) {
		count, _ := r.catalog.CountRange(bounds)
		recordCount += count
	}
	return min(r.outgoing.computeDelay(now, keys, recordCount), r.reordering.startedAt.Add(MaxBurstDuration).Sub(now))
}

// isBurstTooLong reports whether the latest burst has delayed reordering for MaxBurstDuration. The caller holds the mutex.
func (r *rewriter) isBurstTooLong() bool {
	return r.activity.lastBurstAt.Sub(max(r.activity.burstStartedAt, r.caughtUpAt)) >= MaxBurstDuration
}

// planReordering starts the sort or merge that is due, if bursts have paused, and updates pendingRewriteBytes.
func (r *rewriter) planReordering() (time.Duration, error) {
	now := r.runtime.Now()
	r.catalog.Mutex.RLock()
	sorting, version := r.planSort(now), r.layoutVersion
	untilPause, isOverdue := r.activity.lastBurstAt.Add(IdleTimeout).Sub(now), sorting.isOverdue || r.isBurstTooLong()
	r.pendingRewriteBytes.Store(max(r.pendingRewriteBytes.Load(), sumLiveBytes(sorting.sources)))
	awaitsReclaimer := slices.ContainsFunc(r.catalog.GetSegments(), func(current *catalog.Segment) bool { return current.IsDead() || r.needsHoles(current) })
	r.catalog.Mutex.RUnlock()
	switch {
	case version == r.caughtUpVersion && r.pendingRewriteBytes.Load() == 0:
		r.caughtUpAt = now
		return sorting.timeout, nil
	case awaitsReclaimer: // The next job can use that space. A write that makes a dead segment live again sends no notification.
		return IdleTimeout, nil
	case untilPause > 0 && !isOverdue:
		return untilPause, nil
	}

	maxBytes := r.measureSpareBytes(r.account.GetScratchBytes())
	hasRoom := maxBytes >= r.options.getSeekBytes()
	job := &rewriteJob{sources: sorting.sources, startedAt: now, isOverdue: isOverdue}
	r.catalog.Mutex.RLock()
	dueBytes := sumLiveBytes(job.sources)
	if job.layout = r.buildLayout(); hasRoom && dueBytes == 0 {
		job.sources, dueBytes = r.planMerge(job.layout, maxBytes)
	}
	r.catalog.Mutex.RUnlock()
	if hasRoom && dueBytes > 0 {
		r.pendingRewriteBytes.Store(dueBytes)
		job.outputBytes = job.layout.getOutputBytes(maxBytes)
		r.reordering = r.startJob(job, maxBytes)
		return 0, nil
	}
	if now < r.diskBudgetEndsAt {
		r.pendingRewriteBytes.Store(0)
		return r.diskBudgetEndsAt.Sub(now), nil
	}
	r.catalog.Mutex.Lock()
	r.rewriteCreditBytes = min(r.rewriteCreditBytes, r.computeBacklogCredit()+r.catalog.GetIndex().GetBytes()/savedCreditDivisor)
	r.catalog.Mutex.Unlock()
	err := r.recovery.CacheFooters(maxBytes)
	r.caughtUpAt, r.caughtUpVersion = now, version
	r.pendingRewriteBytes.Store(0)
	return sorting.timeout, err
}

// advanceJob writes the next output segment of job. It returns nil if the job has ended or failed, and otherwise job.
func (r *rewriter) advanceJob(job *rewriteJob) (*rewriteJob, error) {
	var err error
	entries, isFinished := r.selectEntries(job)
	if len(entries) > 0 {
		var unmoved []segment.Entry
		if unmoved, err = r.moveEntries(entries, job); len(unmoved) > 0 {
			job.remaining.First, isFinished = unmoved[0].Key, false
		}
	}
	if err == nil && !isFinished {
		return job, nil
	}
	r.endJob(job)
	if err == nil {
		r.diskBudget = 2 * min(r.diskBudget, math.MaxInt64/4)
		return nil, nil
	}
	if errors.Is(err, quota.ErrFull) {
		r.diskBudget, r.diskBudgetEndsAt = minOutputBytes, r.runtime.Now().Add(DiskBudgetLifetime)
	}
	return nil, fmt.Errorf("rewrite %d records from %s: %w", len(entries), job.sources[0].Name, err)
}
