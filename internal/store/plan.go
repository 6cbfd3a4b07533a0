package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
)

const (
	// A segment is compacted once its removals pause for removalPause, or have gone on for maxCompactionDelay.
	removalPause       = 200 * time.Millisecond
	maxCompactionDelay = 5 * time.Second
	// mergeWidth is the number of overlapping segments of one tier that are merged, and the density ratio between tiers.
	mergeWidth = 8
	// overdueMergeWidth is the overlap at which a merge no longer waits for a pause.
	overdueMergeWidth = 3 * mergeWidth
)

// rewriteJob moves the movable records of some segments into new ones.
type rewriteJob struct {
	sources []*segment
	// remaining holds the keys that are yet to be moved.
	remaining record.Range
	// isCompaction marks a job that frees space. It may use the reserve.
	isCompaction bool
	// isOverdue marks a job that does not wait for a pause in bulk writes and removals.
	isOverdue bool
}

// newRewriteJob returns nil if there are no sources. The caller holds the mutex, as for every function below.
func newRewriteJob(sources []*segment, isCompaction, isOverdue bool) *rewriteJob {
	if len(sources) == 0 {
		return nil
	}
	var union segment
	for _, source := range sources {
		union.includeKey(source.bounds.First)
		union.includeKey(source.bounds.Last)
	}
	return &rewriteJob{sources: sources, remaining: union.bounds, isCompaction: isCompaction, isOverdue: isOverdue}
}

func (s *Store) sumMovableBytes(segments []*segment) (bytes int64) {
	for _, current := range segments {
		bytes += s.getMovableBytes(current)
	}
	return bytes
}

// planCompaction returns a job for segments whose removals have paused, or else the time until there may be one.
// Arrival segments are compacted together, because that also sorts them.
func (s *Store) planCompaction(now sched.Instant) (*rewriteJob, time.Duration) {
	var sources []*segment
	timeout := sched.Forever
	for _, current := range s.segments {
		if !s.needsCompaction(current) {
			continue
		}
		if remaining := min(current.lastRemovalAt.Add(removalPause), current.firstRemovalAt.Add(maxCompactionDelay)).Sub(now); remaining > 0 && current.lastRemovalAt > s.removalsEndedAt {
			timeout = min(timeout, remaining)
			continue
		}
		sources = append(sources, current)
	}
	// The segment with the least to copy goes first, because it frees its space soonest on a full disk.
	slices.SortStableFunc(sources, func(a, b *segment) int { return cmp.Compare(s.getMovableBytes(a), s.getMovableBytes(b)) })
	if len(sources) > 0 && (sources[0].kind != kindArrival || s.options.ArrivalOrder) {
		sources = sources[:1]
	} else {
		sources = slices.DeleteFunc(sources, func(source *segment) bool { return source.kind != kindArrival })
	}
	return newRewriteJob(sources, true, true), timeout
}

// findUnsorted returns the sealed arrival segments that hold small records, if there are enough to sort.
func (s *Store) findUnsorted() (sources []*segment, bytes int64) {
	for _, current := range s.segments {
		if current.kind == kindArrival && current.state == stateSealed && current.smallBytes > 0 {
			sources, bytes = append(sources, current), bytes+current.smallBytes
		}
	}
	if s.options.ArrivalOrder || bytes < s.options.getMinSortBytes() && len(sources) < mergeWidth {
		return nil, 0
	}
	return sources, bytes
}

func (s *Store) planSort() *rewriteJob {
	sources, bytes := s.findUnsorted()
	return newRewriteJob(sources, false, bytes >= s.options.getMaxUnsortedBytes())
}

// computeTier returns the logarithm of the density of g in key space. Merging mergeWidth segments of one tier
// over one key range gives a higher tier, so a record is merged a logarithmic number of times.
func computeTier(g *segment) int {
	span := float64(getPrefix(&g.bounds.Last)-getPrefix(&g.bounds.First)) + 1
	return int(math.Floor(math.Log(float64(g.smallBytes+1)/span) / math.Log(mergeWidth)))
}

// planMerge returns a job for a chain of overlapping sorted segments of one tier, in which mergeWidth share a key.
func (s *Store) planMerge() *rewriteJob {
	var sorted []*segment
	for _, current := range s.segments {
		if current.kind == kindSorted && current.smallBytes > 0 && !s.options.ArrivalOrder {
			sorted = append(sorted, current)
		}
	}
	slices.SortStableFunc(sorted, func(a, b *segment) int {
		return cmp.Or(cmp.Compare(a.tier, b.tier), a.bounds.First.Compare(b.bounds.First))
	})
	var overlapping []*segment
	chainStart, chainEnd, width := 0, 0, 0
	for index, current := range sorted {
		overlapping = slices.DeleteFunc(overlapping, func(other *segment) bool {
			return other.tier != current.tier || other.bounds.Last.Compare(current.bounds.First) < 0
		})
		if len(overlapping) == 0 {
			if width >= mergeWidth {
				break
			}
			chainStart = index
		}
		overlapping = append(overlapping, current)
		chainEnd, width = index+1, max(width, len(overlapping))
	}
	if width < mergeWidth {
		return nil
	}
	return newRewriteJob(sorted[chainStart:chainEnd], false, width >= overdueMergeWidth)
}
