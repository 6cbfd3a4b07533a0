package compaction

import (
	"cmp"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// rewriteJob moves the records of some segments, in key order, into sorted segments.
type rewriteJob struct {
	sources []*catalog.Segment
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
		c.catalog.Mutex.RLock()
		seal := source.GetSeal()
		if bytes += source.GetSmallBytes(); !job.skipsLarge {
			bytes += source.GetLargeBytes()
		}
		c.catalog.Mutex.RUnlock()
		if count > 0 && bytes > maxBytes {
			break
		}
		if seal != nil {
			seal()
		}
	}
	job.sources = job.sources[:count]
	c.catalog.Mutex.RLock()
	job.remaining = catalog.JoinBounds(job.sources)
	c.catalog.Mutex.RUnlock()
	if count == 1 && bytes > maxBytes {
		job.minOffset = c.findTailOffset(job, maxBytes)
	}
	return job
}

// endJob leaves the dead space of the sources to the reclaimer.
func (c *Compactor) endJob(job *rewriteJob) {
	c.catalog.UpdateInBatches(len(job.sources), func(index int) {
		if source := job.sources[index]; !source.IsDead() {
			editState(source).drain = nil
		}
		if !job.isCompaction {
			c.movedCopies = nil
		}
	})
	c.signals.Reclaim.Notify()
}

// scanJob calls visit for each entry that job has yet to move, in key order, until it returns false.
func (c *Compactor) scanJob(job *rewriteJob, visit func(*segment.Entry) bool) {
	byID := func(a, b *catalog.Segment) int { return cmp.Compare(a.ID, b.ID) }
	firstID := slices.MinFunc(job.sources, byID).ID
	isSource := make([]bool, slices.MaxFunc(job.sources, byID).ID-firstID+1)
	for _, source := range job.sources {
		isSource[source.ID-firstID] = true
	}
	c.catalog.ScanIndex(job.remaining, func(entry *segment.Entry) bool {
		index := int(entry.Segment - firstID)
		isSkipped := index >= len(isSource) || !isSource[index] || entry.IsDamaged() || entry.Offset < job.minOffset || job.skipsLarge && entry.IsLarge()
		return isSkipped || visit(entry)
	})
}

// findTailOffset returns the offset from which the only source of job holds about maxBytes to move.
func (c *Compactor) findTailOffset(job *rewriteJob, maxBytes int64) uint32 {
	var entries []segment.Entry
	c.scanJob(job, func(entry *segment.Entry) bool {
		entries = append(entries, *entry)
		return true
	})
	if len(entries) == 0 {
		return 0
	}
	segment.SortByOffset(entries)
	slices.Reverse(entries)
	return entries[countWithLeastPadding(entries[:countWithinBudget(entries, maxBytes)])-1].Offset
}

// countWithLeastPadding returns the length of the prefix of entries, at least half of them, whose segment has the least padding.
// The padding of a small output could otherwise exceed the dead bytes that it frees.
func countWithLeastPadding(entries []segment.Entry) (bestCount int) {
	dataBytes, leastBytes := int64(0), int64(math.MaxInt64)
	for index, entry := range entries {
		dataBytes += entry.GetExtent().GetLength()
		count := int64(index + 1)
		paddingBytes := segment.ComputeSealedBytes(dataBytes, count) - dataBytes - count*segment.FooterItemSize
		if 2*(index+1) > len(entries) && paddingBytes <= leastBytes {
			bestCount, leastBytes = index+1, paddingBytes
		}
	}
	return bestCount
}

// selectEntries returns the entries of the next output of job, and whether the job ends with them.
// An output ends with its region, unless both are so small that another file would be a notable overhead.
// A compaction of small records ignores regions, because pruning waits for the three fsyncs of each file.
func (c *Compactor) selectEntries(job *rewriteJob) (entries []segment.Entry, isFinished bool) {
	var bytes int64
	var current region
	isFinished = true
	c.scanJob(job, func(entry *segment.Entry) bool {
		isNewRegion := len(entries) == 0 || entry.Key.Compare(current.keys.Last) > 0
		isWorthFile := bytes >= c.options.getMinSortBytes()/2 || current.getBytes() >= c.options.getSeekBytes()
		if bytes >= job.outputBytes || isNewRegion && isWorthFile && !job.skipsLarge {
			job.remaining.First, isFinished = entry.Key, false
			return false
		}
		if isNewRegion {
			current = job.layout.regions[job.layout.findRegion(entry.Key)]
		}
		entries, bytes = append(entries, *entry), bytes+segment.GetStoredBytes(int(entry.GetSize()))
		return true
	})
	return entries, isFinished
}

// countWithinBudget returns the length of the shortest prefix of entries that reaches budget bytes, or of all.
func countWithinBudget(entries []segment.Entry, budget int64) (count int) {
	for ; count < len(entries) && budget > 0; count++ {
		budget -= segment.GetStoredBytes(int(entries[count].GetSize()))
	}
	return count
}
