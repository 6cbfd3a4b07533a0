package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// minOutputBytes is the smallest step of a compaction. Any small record fits it.
	minOutputBytes = 128 << 10
	// diskBudgetLifetime is how long a lack of space that the filesystem did not announce limits the size of jobs.
	diskBudgetLifetime = time.Minute
)

// rewriter is the state of the task that compacts, sorts and merges segments, one output segment at a time.
type rewriter struct {
	*Store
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

func (s *Store) runRewriter() {
	r := &rewriter{Store: s}
	s.runTask(s.rewriteSignal, r.runPass)
}

func (r *rewriter) runPass() (time.Duration, error) {
	if r.isStopping.Load() {
		return sched.Forever, nil
	}
	if r.isSpaceRequested.Swap(false) {
		r.abortReordering()
	}
	if err := r.dropObsoleteFooters(); err != nil {
		return sched.Forever, err
	}
	timeout, err := r.runCompaction()
	if timeout == 0 || err != nil {
		return timeout, err
	}
	r.reclaimSignal.Notify() // Small holes wait for a compaction, which later writes to the segment may have made unnecessary.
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
		r.mutex.RLock()
		sources, timeout := r.planCompaction(now, awaitedKeys)
		r.mutex.RUnlock()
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
	r.mutex.Lock()
	r.isCompactionBlocked = err != nil
	r.mutex.Unlock()
	r.recordReclaimResult(stepCompaction, err)
	if r.reclaimSignal.Notify(); err == nil {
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
	r.mutex.RLock()
	for _, current := range r.segments {
		delay = max(delay, current.lastRemovalAt.Add(removalSpaceTimeout).Sub(now))
	}
	r.mutex.RUnlock()
	if delay > 0 {
		return delay
	}
	r.requestEarlyCompaction(r.account.MeasureSpare())
	return sched.Forever
}

// computeStepBytes returns the size of a compaction's step that may use the ballast.
// Each output wastes about a block, which a step of minOutputBytes may not regain.
func (s *Store) computeStepBytes(spare quota.Spare) int64 {
	return max(minOutputBytes, min(s.account.GetReclaimStepBytes(), spare.TotalBytes/2))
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
	r.mutex.RLock()
	getOutgoingKeys, isPunchUnsupported := r.getOutgoingKeys, r.isPunchUnsupported
	r.mutex.RUnlock()
	if !isPunchUnsupported || getOutgoingKeys == nil {
		return nil
	}
	if bytes := r.GetStats().UnreclaimedBytes; bytes == 0 || bytes >= r.measureSpareBytes(r.account.GetAvailableBytes(quota.PriorityClient)) {
		return nil
	}
	return getOutgoingKeys()
}

func (r *rewriter) startCompaction(sources []*segment) (*rewriteJob, error) {
	if err := r.truncateDeadTail(sources[0]); err != nil {
		return nil, err
	}
	stepBytes := r.computeStepBytes(r.account.MeasureSpare())
	if r.runtime.Now() < r.diskBudgetEndsAt {
		stepBytes = min(stepBytes, r.diskBudget)
	}
	maxBytes := max(stepBytes, r.measureSpareBytes(r.account.GetAvailableBytes(quota.PriorityReclaim)))
	job := &rewriteJob{sources: sources, isCompaction: true, mayUseBallast: maxBytes == stepBytes}
	r.mutex.RLock()
	job.layout, job.skipsLarge = r.buildLayout(), !r.isPunchUnsupported
	r.mutex.RUnlock()
	job.outputBytes = job.layout.segmentBytes
	return r.startJob(job, maxBytes), nil
}

// measureSpareBytes returns the most that a job may write: half of what both the filesystem and quotaBytes have room for.
func (r *rewriter) measureSpareBytes(quotaBytes int64) int64 {
	if freeBytes, err := r.disk.fs.GetFreeBytes(); err == nil { // Otherwise a failed write sets diskBudget.
		quotaBytes = min(quotaBytes, freeBytes)
	}
	if r.runtime.Now() < r.diskBudgetEndsAt {
		return min(quotaBytes/2, r.diskBudget)
	}
	return quotaBytes / 2
}

// runReordering writes one output of a sort or merge and returns 0, or returns the time until one may run.
func (r *rewriter) runReordering() (timeout time.Duration, err error) {
	if r.reordering == nil {
		return r.planReordering()
	}
	r.mutex.RLock()
	r.reordering.isOverdue = r.reordering.isOverdue || r.isBurstTooLong()
	awaitsHoles := slices.ContainsFunc(r.reordering.sources, func(source *segment) bool { return !source.isDead() && r.needsHoles(source) })
	r.mutex.RUnlock()
	if r.reordering.shouldYield() {
		if delay := max(r.getTransferPause(), r.computeOutgoingDelay()); delay > 0 {
			return delay, nil
		} else if awaitsHoles { // The source can then drain.
			return idleTimeout, nil
		}
	}
	r.mutex.Lock()
	r.startDraining(r.reordering.sources)
	r.mutex.Unlock()
	if r.reordering, err = r.advanceJob(r.reordering); err != nil {
		return sched.Forever, err
	}
	return 0, nil
}

// computeOutgoingDelay returns how long reordering waits for removals, which is at most maxBurstDuration in all.
func (r *rewriter) computeOutgoingDelay() time.Duration {
	r.mutex.RLock()
	getOutgoingKeys := r.getOutgoingKeys
	r.mutex.RUnlock()
	if getOutgoingKeys == nil {
		return 0
	}
	keys, recordCount, now := getOutgoingKeys(), int64(0), r.runtime.Now()
	for _, bounds := range keys.Intersect(record.RangeSet{r.reordering.remaining}) {
		count, _ := r.CountRange(bounds)
		recordCount += count
	}
	return min(r.outgoing.computeDelay(now, keys, recordCount), r.reordering.startedAt.Add(maxBurstDuration).Sub(now))
}

// isBurstTooLong reports whether the latest burst has delayed reordering for maxBurstDuration. The caller holds the mutex.
func (r *rewriter) isBurstTooLong() bool {
	return r.activity.lastBurstAt.Sub(max(r.activity.burstStartedAt, r.caughtUpAt)) >= maxBurstDuration
}

// planReordering starts the sort or merge that is due, if bursts have paused, and updates pendingRewriteBytes.
func (r *rewriter) planReordering() (time.Duration, error) {
	now := r.runtime.Now()
	r.mutex.RLock()
	sorting, version := r.planSort(now), r.layoutVersion
	untilPause, isOverdue := r.activity.lastBurstAt.Add(idleTimeout).Sub(now), sorting.isOverdue || r.isBurstTooLong()
	r.pendingRewriteBytes.Store(max(r.pendingRewriteBytes.Load(), sumLiveBytes(sorting.sources)))
	awaitsReclaimer := slices.ContainsFunc(r.segments, func(current *segment) bool { return current.isDead() || r.needsHoles(current) })
	r.mutex.RUnlock()
	switch {
	case version == r.caughtUpVersion && r.pendingRewriteBytes.Load() == 0:
		r.caughtUpAt = now
		return sorting.timeout, nil
	case awaitsReclaimer: // The next job can use that space. A write that makes a dead segment live again sends no notification.
		return idleTimeout, nil
	case untilPause > 0 && !isOverdue:
		return untilPause, nil
	}

	maxBytes := r.measureSpareBytes(r.account.GetScratchBytes())
	hasRoom := maxBytes >= r.options.getSeekBytes()
	job := &rewriteJob{sources: sorting.sources, startedAt: now, isOverdue: isOverdue}
	r.mutex.RLock()
	dueBytes := sumLiveBytes(job.sources)
	if job.layout = r.buildLayout(); hasRoom && dueBytes == 0 {
		job.sources, dueBytes = r.planMerge(job.layout, maxBytes)
	}
	r.mutex.RUnlock()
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
	r.mutex.Lock()
	r.rewriteCreditBytes = min(r.rewriteCreditBytes, r.computeBacklogCredit()+r.index.bytes/savedCreditDivisor)
	r.mutex.Unlock()
	err := r.cacheFooters(maxBytes)
	r.caughtUpAt, r.caughtUpVersion = now, version
	r.pendingRewriteBytes.Store(0)
	return sorting.timeout, err
}

// advanceJob writes the next output segment of job. It returns nil if the job has ended or failed, and otherwise job.
func (r *rewriter) advanceJob(job *rewriteJob) (*rewriteJob, error) {
	var err error
	entries, isFinished := r.selectEntries(job)
	if len(entries) > 0 {
		var unmoved []indexEntry
		if unmoved, err = r.moveEntries(entries, job); len(unmoved) > 0 {
			job.remaining.First, isFinished = unmoved[0].key, false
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
		r.diskBudget, r.diskBudgetEndsAt = minOutputBytes, r.runtime.Now().Add(diskBudgetLifetime)
	}
	return nil, fmt.Errorf("rewrite %d records from %s: %w", len(entries), job.sources[0].name, err)
}
