package compaction

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	// A segment is compacted once its removals pause, or have gone on for maxPauseCount times that pause.
	RemovalPause  = 200 * time.Millisecond
	maxPauseCount = 25
	// MaxJoinWait is the longest that a compaction waits for the further removals of a join.
	MaxJoinWait = 10 * time.Minute
	// maxTinySegmentCount is the number of sealed unsorted segments, each too small to sort, that are sorted together.
	maxTinySegmentCount = 8
)

// getRemovalPause returns the time without removals after which g is compacted. It is one second for each SegmentBytes
// of large records to copy, because the next step of a take-over may remove them. The caller holds the mutex, as for every function below.
func (c *Compactor) getRemovalPause(g *catalog.Segment) time.Duration {
	return max(RemovalPause, time.Duration((c.getMovableBytes(g)-g.GetSmallBytes())/c.options.SegmentBytes)*time.Second)
}

// mayHoldRecords reports whether any of keys is indexed and within the bounds of g.
func (c *Compactor) mayHoldRecords(g *catalog.Segment, keys record.RangeSet) bool {
	return slices.ContainsFunc(keys.Intersect(record.RangeSet{g.GetBounds()}), func(shared record.Range) (isFound bool) {
		c.catalog.GetIndex().VisitRange(shared, func(*segment.Entry) bool {
			isFound = true
			return false
		})
		return isFound
	})
}

// planCompaction returns segments whose removals have paused and that hold none of awaitedKeys, or else the time until there may be some.
// Arrival segments are compacted together, because that also sorts them.
func (c *Compactor) planCompaction(now sched.Instant, awaitedKeys record.RangeSet) (sources []*catalog.Segment, timeout time.Duration) {
	timeout = sched.Forever
	for _, current := range c.catalog.GetSegments() {
		if !c.needsCompaction(current) {
			continue
		}
		pause := c.getRemovalPause(current)
		remaining := min(getState(current).lastRemovalAt.Add(pause), getState(current).firstRemovalAt.Add(maxPauseCount*pause)).Sub(now)
		if getState(current).lastRemovalAt <= c.removalsEndedAt {
			remaining = 0
		}
		if c.mayHoldRecords(current, awaitedKeys) {
			remaining = max(remaining, getState(current).firstHoleAt.Add(MaxJoinWait).Sub(now))
		}
		if remaining > 0 {
			timeout = min(timeout, remaining)
		} else {
			sources = append(sources, current)
		}
	}
	// The segment with the least to copy goes first, because it frees its space soonest on a full disk.
	slices.SortStableFunc(sources, func(a, b *catalog.Segment) int { return cmp.Compare(c.getMovableBytes(a), c.getMovableBytes(b)) })
	if len(sources) > 0 && sources[0].Kind != segment.KindArrival {
		return sources[:1], timeout
	}
	return slices.DeleteFunc(sources, func(source *catalog.Segment) bool { return source.Kind != segment.KindArrival }), timeout
}

// backlog sums the unsorted segments of one kind.
type backlog struct {
	segments, tinySegments         []*catalog.Segment
	bytes, smallBytes, recordCount int64
	lastWriteAt                    sched.Instant
}

func (c *Compactor) measureBacklog(kind segment.Kind) (b backlog) {
	for _, current := range c.catalog.GetSegments() {
		if current.Kind != kind || current.GetLiveCount() == 0 || !c.canRewrite(current) {
			continue
		}
		b.segments, b.lastWriteAt = append(b.segments, current), max(b.lastWriteAt, getState(current).lastWriteAt)
		b.bytes, b.smallBytes, b.recordCount = b.bytes+current.GetLiveBytes(), b.smallBytes+current.GetSmallBytes(), b.recordCount+current.GetLiveCount()
		if current.GetState() == catalog.StateSealed && current.GetLiveBytes() < c.options.getMinSortBytes() {
			b.tinySegments = append(b.tinySegments, current)
		}
	}
	return b
}

// hasTooManyUnsorted reports whether the records of uploads, at one seek each, exceed their share of the seeks.
func (c *Compactor) hasTooManyUnsorted(uploads backlog) bool {
	seeksPerByte := max(unsortedSeekShare/float64(c.options.getSeekBytes()), minUnsortedSeekCount/float64(c.getWindowBytes()))
	return float64(uploads.recordCount) > seeksPerByte*float64(c.catalog.GetIndex().GetBytes())
}

// computeBacklogCredit returns the write budget that the unsorted records have earned.
func (c *Compactor) computeBacklogCredit() int64 {
	return int64(rewritesPerWrite * float64(c.measureBacklog(segment.KindArrival).bytes+c.measureBacklog(segment.KindBulk).bytes))
}

// sortPlan is the unsorted segments that are due.
type sortPlan struct {
	sources []*catalog.Segment
	// isOverdue marks a sort that does not wait for a pause, because a larger one could not gather its small records from the page cache.
	isOverdue bool
	// timeout is the time until more may be due. A write notifies the rewriter only after a pause.
	timeout time.Duration
}

func (c *Compactor) planSort(now sched.Instant) sortPlan {
	plan := sortPlan{timeout: sched.Forever}
	for _, kind := range []segment.Kind{segment.KindBulk, segment.KindArrival} {
		unsorted := c.measureBacklog(kind)
		isDue := unsorted.bytes >= c.options.getMinSortBytes() && (kind == segment.KindBulk || c.hasTooManyUnsorted(unsorted))
		if untilIdle := unsorted.lastWriteAt.Add(IdleTimeout).Sub(now); untilIdle > 0 {
			isDue, plan.timeout = isDue && unsorted.bytes >= c.options.SegmentBytes, min(plan.timeout, untilIdle)
		}
		if isDue {
			// If only some fit the free space, neighbors in key order give the longest extents.
			slices.SortStableFunc(unsorted.segments, func(a, b *catalog.Segment) int { return a.GetBounds().First.Compare(b.GetBounds().First) })
			plan.sources = append(plan.sources, unsorted.segments...)
			plan.isOverdue = kind == segment.KindArrival && unsorted.smallBytes >= max(c.options.getMaxUnsortedBytes(), unsorted.bytes/2)
		} else if len(unsorted.tinySegments) >= maxTinySegmentCount {
			plan.sources = append(plan.sources, unsorted.tinySegments...)
		}
	}
	return plan
}

// planMerge returns the smallest merge that is due, of at most maxBytes, and the bytes of all that are.
func (c *Compactor) planMerge(current *layout, maxBytes int64) (sources []*catalog.Segment, dueBytes int64) {
	for index, costs := range current.listCosts(c.catalog.GetSegments(), c.canRewrite) {
		if len(costs) < 2 {
			continue
		}
		candidates := current.chooseMerge(current.regions[index], costs, c.rewriteCreditBytes, maxBytes)
		if dueBytes += sumLiveBytes(candidates); sources == nil || candidates != nil && sumLiveBytes(candidates) < sumLiveBytes(sources) {
			sources = candidates
		}
	}
	return sources, dueBytes
}
