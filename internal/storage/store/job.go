package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// rewriteJob moves the records of some segments, in key order, into sorted segments.
type rewriteJob struct {
	sources []*segment
	// remaining holds the keys that are yet to be moved.
	remaining record.Range
	// minOffset limits the job to the end of its only source, which a hole or a truncation then frees.
	minOffset uint32
	// skipsLarge leaves the large records where they are, because holes can free each of them.
	skipsLarge bool

	layout      *layout
	outputBytes int64
	startedAt   sched.Instant

	// isCompaction marks a job that frees space, and mayUseBallast one that has no other room for its output.
	isCompaction, mayUseBallast bool
	// isOverdue marks a sort or merge that does not wait for a pause in transfers.
	isOverdue bool
}

// shouldYield reports whether job gives way to transfers and requests.
func (job *rewriteJob) shouldYield() bool { return !job.isCompaction && !job.isOverdue }

// startJob completes job for the first of its sources that fit maxBytes, or for the end of the first.
// A job frees its sources only when it ends, so all of its output must fit.
func (c *Compactor) startJob(job *rewriteJob, maxBytes int64) *rewriteJob {
	count, bytes := 0, int64(0)
	for ; count < len(job.sources); count++ {
		source := job.sources[count]
		c.catalog.mutex.RLock()
		seal := source.seal
		if bytes += source.smallBytes; !job.skipsLarge {
			bytes += source.largeBytes
		}
		c.catalog.mutex.RUnlock()
		if count > 0 && bytes > maxBytes {
			break
		}
		if seal != nil {
			seal()
		}
	}
	job.sources = job.sources[:count]
	c.catalog.mutex.RLock()
	job.remaining = joinBounds(job.sources)
	c.catalog.mutex.RUnlock()
	if count == 1 && bytes > maxBytes {
		job.minOffset = c.findTailOffset(job, maxBytes)
	}
	return job
}

// endJob leaves the dead space of the sources to the reclaimer.
func (c *Compactor) endJob(job *rewriteJob) {
	c.catalog.updateInBatches(len(job.sources), func(index int) {
		if source := job.sources[index]; !source.isDead() {
			c.editState(source).drain = nil
		}
		if !job.isCompaction {
			c.movedCopies = nil
		}
	})
	c.signals.Reclaim.Notify()
}

// scanJob calls visit for each entry that job has yet to move, in key order, until it returns false.
func (c *Compactor) scanJob(job *rewriteJob, visit func(*indexEntry) bool) {
	byID := func(a, b *segment) int { return cmp.Compare(a.id, b.id) }
	firstID := slices.MinFunc(job.sources, byID).id
	isSource := make([]bool, slices.MaxFunc(job.sources, byID).id-firstID+1)
	for _, source := range job.sources {
		isSource[source.id-firstID] = true
	}
	c.catalog.scanIndex(job.remaining, func(entry *indexEntry) bool {
		index := int(entry.segment - firstID)
		isSkipped := index >= len(isSource) || !isSource[index] || entry.isDamaged() || entry.offset < job.minOffset || job.skipsLarge && entry.isLarge()
		return isSkipped || visit(entry)
	})
}

// findTailOffset returns the offset from which the only source of job holds about maxBytes to move.
func (c *Compactor) findTailOffset(job *rewriteJob, maxBytes int64) uint32 {
	var entries []indexEntry
	c.scanJob(job, func(entry *indexEntry) bool {
		entries = append(entries, *entry)
		return true
	})
	if len(entries) == 0 {
		return 0
	}
	sortByOffset(entries)
	slices.Reverse(entries)
	return entries[countWithLeastPadding(entries[:countWithinBudget(entries, maxBytes)])-1].offset
}

// countWithLeastPadding returns the length of the prefix of entries, at least half of them, whose segment has the least padding.
// The padding of a small output could otherwise exceed the dead bytes that it frees.
func countWithLeastPadding(entries []indexEntry) (bestCount int) {
	dataBytes, leastBytes := int64(0), int64(math.MaxInt64)
	for index, entry := range entries {
		dataBytes += entry.getExtent().getLength()
		count := int64(index + 1)
		paddingBytes := computeSealedBytes(dataBytes, count) - dataBytes - count*footerItemSize
		if 2*(index+1) > len(entries) && paddingBytes <= leastBytes {
			bestCount, leastBytes = index+1, paddingBytes
		}
	}
	return bestCount
}

// selectEntries returns the entries of the next output of job, and whether the job ends with them.
// An output ends with its region, unless both are so small that another file would be a notable overhead.
// A compaction of small records ignores regions, because pruning waits for the three fsyncs of each file.
func (c *Compactor) selectEntries(job *rewriteJob) (entries []indexEntry, isFinished bool) {
	var bytes int64
	var current region
	isFinished = true
	c.scanJob(job, func(entry *indexEntry) bool {
		isNewRegion := len(entries) == 0 || entry.key.Compare(current.keys.Last) > 0
		isWorthFile := bytes >= c.options.getMinSortBytes()/2 || current.getBytes() >= c.options.getSeekBytes()
		if bytes >= job.outputBytes || isNewRegion && isWorthFile && !job.skipsLarge {
			job.remaining.First, isFinished = entry.key, false
			return false
		}
		if isNewRegion {
			current = job.layout.regions[job.layout.findRegion(entry.key)]
		}
		entries, bytes = append(entries, *entry), bytes+getStoredBytes(int(entry.getSize()))
		return true
	})
	return entries, isFinished
}

// countWithinBudget returns the length of the shortest prefix of entries that reaches budget bytes, or of all.
func countWithinBudget(entries []indexEntry, budget int64) (count int) {
	for ; count < len(entries) && budget > 0; count++ {
		budget -= getStoredBytes(int(entries[count].getSize()))
	}
	return count
}
