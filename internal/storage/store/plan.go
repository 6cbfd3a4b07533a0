package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// A segment is compacted once its removals pause, or have gone on for maxPauseCount times that pause.
	removalPause  = 200 * time.Millisecond
	maxPauseCount = 25
	// maxJoinWait is the longest that a compaction waits for the further removals of a join.
	maxJoinWait = 10 * time.Minute
	// maxTinySegmentCount is the number of sealed unsorted segments, each too small to sort, that are sorted together.
	maxTinySegmentCount = 8
)

// getRemovalPause returns the time without removals after which g is compacted. It is one second for each SegmentBytes
// of large records to copy, because the next step of a take-over may remove them. The caller holds the mutex, as for every function below.
func (s *Store) getRemovalPause(g *segment) time.Duration {
	return max(removalPause, time.Duration((s.getMovableBytes(g)-g.smallBytes)/s.options.SegmentBytes)*time.Second)
}

// mayHoldRecords reports whether any of keys is indexed and within the bounds of g.
func (s *Store) mayHoldRecords(g *segment, keys record.RangeSet) bool {
	return slices.ContainsFunc(keys.Intersect(record.RangeSet{g.bounds}), func(shared record.Range) (isFound bool) {
		s.index.visitRange(shared, func(*indexEntry) bool {
			isFound = true
			return false
		})
		return isFound
	})
}

// planCompaction returns segments whose removals have paused and that hold none of awaitedKeys, or else the time until there may be some.
// Arrival segments are compacted together, because that also sorts them.
func (s *Store) planCompaction(now sched.Instant, awaitedKeys record.RangeSet) (sources []*segment, timeout time.Duration) {
	timeout = sched.Forever
	for _, current := range s.segments {
		if !s.needsCompaction(current) {
			continue
		}
		pause := s.getRemovalPause(current)
		remaining := min(current.lastRemovalAt.Add(pause), current.firstRemovalAt.Add(maxPauseCount*pause)).Sub(now)
		if current.lastRemovalAt <= s.removalsEndedAt {
			remaining = 0
		}
		if s.mayHoldRecords(current, awaitedKeys) {
			remaining = max(remaining, current.firstHoleAt.Add(maxJoinWait).Sub(now))
		}
		if remaining > 0 {
			timeout = min(timeout, remaining)
		} else {
			sources = append(sources, current)
		}
	}
	// The segment with the least to copy goes first, because it frees its space soonest on a full disk.
	slices.SortStableFunc(sources, func(a, b *segment) int { return cmp.Compare(s.getMovableBytes(a), s.getMovableBytes(b)) })
	if len(sources) > 0 && sources[0].kind != kindArrival {
		return sources[:1], timeout
	}
	return slices.DeleteFunc(sources, func(source *segment) bool { return source.kind != kindArrival }), timeout
}

// backlog sums the unsorted segments of one kind.
type backlog struct {
	segments, tinySegments         []*segment
	bytes, smallBytes, recordCount int64
	lastWriteAt                    sched.Instant
}

func (s *Store) measureBacklog(kind segmentKind) (b backlog) {
	for _, current := range s.segments {
		if current.kind != kind || current.liveCount == 0 || !s.canRewrite(current) {
			continue
		}
		b.segments, b.lastWriteAt = append(b.segments, current), max(b.lastWriteAt, current.lastWriteAt)
		b.bytes, b.smallBytes, b.recordCount = b.bytes+current.getLiveBytes(), b.smallBytes+current.smallBytes, b.recordCount+current.liveCount
		if current.state == stateSealed && current.getLiveBytes() < s.options.getMinSortBytes() {
			b.tinySegments = append(b.tinySegments, current)
		}
	}
	return b
}

// hasTooManyUnsorted reports whether the records of uploads, at one seek each, exceed their share of the seeks.
func (s *Store) hasTooManyUnsorted(uploads backlog) bool {
	seeksPerByte := max(unsortedSeekShare/float64(s.options.getSeekBytes()), minUnsortedSeekCount/float64(s.getWindowBytes()))
	return float64(uploads.recordCount) > seeksPerByte*float64(s.index.bytes)
}

// computeBacklogCredit returns the write budget that the unsorted records have earned.
func (s *Store) computeBacklogCredit() int64 {
	return int64(rewritesPerWrite * float64(s.measureBacklog(kindArrival).bytes+s.measureBacklog(kindBulk).bytes))
}

// sortPlan is the unsorted segments that are due.
type sortPlan struct {
	sources []*segment
	// isOverdue marks a sort that does not wait for a pause, because a larger one could not gather its small records from the page cache.
	isOverdue bool
	// timeout is the time until more may be due. A write notifies the rewriter only after a pause.
	timeout time.Duration
}

func (s *Store) planSort(now sched.Instant) sortPlan {
	plan := sortPlan{timeout: sched.Forever}
	for _, kind := range []segmentKind{kindBulk, kindArrival} {
		unsorted := s.measureBacklog(kind)
		isDue := unsorted.bytes >= s.options.getMinSortBytes() && (kind == kindBulk || s.hasTooManyUnsorted(unsorted))
		if untilIdle := unsorted.lastWriteAt.Add(idleTimeout).Sub(now); untilIdle > 0 {
			isDue, plan.timeout = isDue && unsorted.bytes >= s.options.SegmentBytes, min(plan.timeout, untilIdle)
		}
		if isDue {
			// If only some fit the free space, neighbors in key order give the longest extents.
			slices.SortStableFunc(unsorted.segments, func(a, b *segment) int { return a.bounds.First.Compare(b.bounds.First) })
			plan.sources = append(plan.sources, unsorted.segments...)
			plan.isOverdue = kind == kindArrival && unsorted.smallBytes >= max(s.options.getMaxUnsortedBytes(), unsorted.bytes/2)
		} else if len(unsorted.tinySegments) >= maxTinySegmentCount {
			plan.sources = append(plan.sources, unsorted.tinySegments...)
		}
	}
	return plan
}

// planMerge returns the smallest merge that is due, of at most maxBytes, and the bytes of all that are.
func (s *Store) planMerge(current *layout, maxBytes int64) (sources []*segment, dueBytes int64) {
	for index, costs := range current.listCosts(s.segments, s.canRewrite) {
		if len(costs) < 2 {
			continue
		}
		candidates := current.chooseMerge(current.regions[index], costs, s.rewriteCreditBytes, maxBytes)
		if dueBytes += sumLiveBytes(candidates); sources == nil || candidates != nil && sumLiveBytes(candidates) < sumLiveBytes(sources) {
			sources = candidates
		}
	}
	return sources, dueBytes
}
