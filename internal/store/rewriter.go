package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/quota"
)

// minOutputBytes is the smallest segment that a rewrite plans for. Any small record fits it.
const minOutputBytes = 128 << 10

// rewriter is the state of the task that compacts, sorts and merges segments, one output segment at a time.
type rewriter struct {
	*Store
	// current is a compaction or sort, which runs to its end. merge yields to those between outputs.
	current, merge *rewriteJob
	// diskBudget is the largest output that the filesystem is expected to have room for.
	diskBudget int64
}

func (s *Store) runRewriter() {
	r := &rewriter{Store: s, diskBudget: maxFileSize}
	s.runTask(s.rewriteSignal, r.runPass)
}

func (r *rewriter) runPass() (time.Duration, error) {
	job, timeout := r.chooseJob()
	if job == nil {
		r.reclaimSignal.Notify() // Small holes wait for a compaction, which later writes to the segment may have made unnecessary.
		return timeout, nil
	}
	isFinished, err := r.advanceJob(job)
	if errors.Is(err, quota.ErrFull) {
		r.diskBudget = minOutputBytes
	} else if err == nil {
		r.diskBudget = min(2*r.diskBudget, maxFileSize)
	}
	if job.isCompaction {
		r.mutex.Lock()
		r.isCompactionBlocked = err != nil
		r.mutex.Unlock()
		r.reclaimSignal.Notify()
	}
	switch {
	case job == r.current && (isFinished || err != nil):
		r.current = nil
	case isFinished: // A merge resumes after an error. Planned anew, it would take its own outputs as sources.
		r.merge = nil
	}
	if err != nil {
		return timeout, err
	}
	return 0, nil
}

// chooseJob returns the most urgent job that may run now, if any, and the time until there may be another.
func (r *rewriter) chooseJob() (*rewriteJob, time.Duration) {
	now := r.runtime.Now()
	r.mutex.RLock()
	compaction, timeout := r.planCompaction(now)
	sorting, merge := r.planSort(), r.merge
	if merge == nil {
		merge = r.planMerge()
	}
	var plannedBytes int64
	for _, job := range []*rewriteJob{cmp.Or(r.current, sorting), merge} {
		if job != nil {
			plannedBytes += r.sumMovableBytes(job.sources)
		}
	}
	untilPause := r.lastBurstAt.Add(idleTimeout).Sub(now)
	r.mutex.RUnlock()
	r.mutex.Lock()
	r.plannedRewriteBytes = plannedBytes
	r.mutex.Unlock()

	canRun := func(job *rewriteJob) bool { return job != nil && (job.isOverdue || untilPause <= 0) }
	switch {
	case r.current != nil:
	case compaction != nil:
		r.current = compaction
	case canRun(sorting) && (merge == nil || !merge.isOverdue):
		r.current = sorting
	case canRun(merge):
		r.merge = merge
		return merge, timeout
	case sorting != nil || merge != nil:
		timeout = min(timeout, untilPause)
	}
	return r.current, timeout
}

// advanceJob writes the next output segment of job.
func (r *rewriter) advanceJob(job *rewriteJob) (isFinished bool, err error) {
	priority := quota.PriorityRepair
	if job.isCompaction {
		priority = quota.PriorityReserve
	}
	spareBytes := min(r.account.GetAvailableBytes(priority)/2, r.diskBudget)
	if spareBytes < minOutputBytes && !job.isCompaction {
		return false, fmt.Errorf("sort segments: %w: %d bytes are spare, %d bytes needed", quota.ErrFull, spareBytes, minOutputBytes)
	}
	budget := max(minOutputBytes, min(spareBytes, r.options.getSmallBytesLimit(kindSorted)))
	r.mutex.RLock()
	if job.sources[0].kind == kindArrival && r.sumMovableBytes(job.sources) > spareBytes {
		// Moving arrival segments in key order frees nothing until the end, and there is no room for all of them.
		job.sources = job.sources[:1]
	}
	r.mutex.RUnlock()
	r.sealSources(job)
	if job.isCompaction && len(job.sources) == 1 {
		if err := r.truncateDeadTail(job.sources[0]); err != nil {
			return false, err
		}
	}

	entries, isFinished := r.selectEntries(job, budget)
	if len(entries) == 0 {
		return true, nil
	}
	if err := r.moveEntries(entries, priority, job.isCompaction && r.diskBudget == minOutputBytes); err != nil {
		return false, fmt.Errorf("rewrite %d records from %s: %w", len(entries), job.sources[0].name, err)
	}
	return isFinished, nil
}

// sealSources seals the sources that are still open, and extends the job to the keys that they gained meanwhile.
func (r *rewriter) sealSources(job *rewriteJob) {
	for _, source := range job.sources {
		r.mutex.RLock()
		owner := source.lane
		r.mutex.RUnlock()
		if owner != nil {
			owner.seal()
			r.mutex.RLock()
			job.remaining = newRewriteJob(job.sources, false, false).remaining
			r.mutex.RUnlock()
		}
	}
}

// selectEntries returns the entries of the next output, about budget bytes, and whether the job ends with them.
// Several sources are swept in key order. A single one gives its highest offsets, so that one hole or truncation frees them.
func (r *rewriter) selectEntries(job *rewriteJob, budget int64) (entries []indexEntry, isFinished bool) {
	ids := make([]segmentID, len(job.sources))
	for index, source := range job.sources {
		ids[index] = source.id
	}
	firstID := slices.Min(ids)
	isSource := make([]bool, slices.Max(ids)-firstID+1)
	for _, id := range ids {
		isSource[id-firstID] = true
	}
	isFinished, isSweep := true, len(job.sources) > 1
	var bytes int64
	r.scanIndex(job.remaining, func(entry *indexEntry) bool {
		if index := int(entry.segment - firstID); index >= len(isSource) || !isSource[index] || entry.isDamaged() || entry.isLarge() && !r.isPunchUnsupported {
			return true
		}
		if isSweep && bytes >= budget {
			job.remaining.First, isFinished = entry.key, false
			return false
		}
		entries, bytes = append(entries, *entry), bytes+getStoredBytes(int(entry.getSize()))
		return true
	})
	if isSweep {
		return entries, isFinished
	}
	sortByOffset(entries)
	slices.Reverse(entries)
	entries = entries[:countWithinBudget(entries, budget)]
	if slices.Reverse(entries); !r.options.ArrivalOrder {
		sortByKey(entries)
	}
	return entries, true
}

// countWithinBudget returns the length of the shortest prefix of entries that reaches budget bytes, or of all.
func countWithinBudget(entries []indexEntry, budget int64) (count int) {
	for ; count < len(entries) && budget > 0; count++ {
		budget -= getStoredBytes(int(entries[count].getSize()))
	}
	return count
}
