package compaction

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/index"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// The layout is judged by the seeks that reading a window takes: the consecutive keys of one challenge.
// journal/decisions/sequential-layout.md derives these values.
const (
	// RemovalsPerRange is the number of equal parts of a retained range, of which a join or a return removes one.
	RemovalsPerRange = 2 * quorum.GroupSize
	// MaxWindowRecordCount is the most records in a window.
	MaxWindowRecordCount = 8192
	// maxRegionWindowCount is the most windows in a region. It bounds a merge.
	maxRegionWindowCount = 16

	// Unsorted records and sorted segments each get a share of a window's seeks.
	unsortedSeekShare = 0.4
	sortedSeekShare   = 0.6
	// minUnsortedSeekCount is the fewest unsorted records per window that are worth one more sorted segment there.
	minUnsortedSeekCount = 8
	// A merge that would exceed the write budget waits for this many seeks per window.
	relaxedSortedSeekCount = 14
	// rewritesPerWrite is the write budget: the bytes that sorting and merging may write for each byte that Put writes.
	rewritesPerWrite = 1.85
	// A store with nothing left to reorder keeps an unused write budget of at most 1/savedCreditDivisor of its size.
	savedCreditDivisor = 32
)

// region is a key range that is merged as a unit.
type region struct {
	keys record.Range
	// startRank and endRank are the record bytes before the region and up to its end.
	startRank, endRank int64
}

func (r region) getBytes() int64 { return r.endRank - r.startRank }

// segmentCost is the seeks that reading every window takes in one sorted segment.
type segmentCost struct {
	*catalog.Segment
	startRank, endRank int64
	bytesPerSeek       float64
}

// layout derives file boundaries and merges from the index. It performs no I/O, and its methods need the store's mutex,
// except for findRegion.
type layout struct {
	options     Options
	ranks       index.ByteRanks
	windowBytes int64
	// segmentBytes is the size of a full sorted segment.
	segmentBytes int64
	// regions cover the key space, in ascending order.
	regions []region
}

// getRemovalBytes returns the expected size of a removed range. The caller holds the mutex, as for every function below.
func (c *Compactor) getRemovalBytes() int64 {
	return c.catalog.GetIndex().GetBytes() / int64(RemovalsPerRange*max(1, len(c.ranges.retained)))
}

func (c *Compactor) getWindowBytes() int64 {
	bytes := min(c.getRemovalBytes(), MaxWindowRecordCount*c.catalog.GetIndex().GetBytes()/max(1, c.catalog.GetIndex().GetCount()))
	return min(max(bytes, 2*c.options.SegmentBytes), 32*c.options.SegmentBytes)
}

func (c *Compactor) buildLayout() *layout {
	l := &layout{options: c.options, ranks: c.catalog.GetIndex().ComputeRanks(), windowBytes: c.getWindowBytes()}
	l.segmentBytes = min(max(c.getRemovalBytes()/16, 4*c.options.SegmentBytes), 16*c.options.SegmentBytes)
	for _, partition := range c.ranges.listPartitions() {
		l.addRegions(partition)
	}
	return l
}

// addRegions halves keys at aligned boundaries until each part is small enough, so that boundaries stay as the store grows.
func (l *layout) addRegions(keys record.Range) {
	added := region{keys: keys}
	added.startRank, added.endRank = l.ranks.FindRanks(keys)
	firstPrefix, lastPrefix := index.GetPrefix(&keys.First), index.GetPrefix(&keys.Last)
	if added.getBytes() <= maxRegionWindowCount*l.windowBytes || firstPrefix == lastPrefix {
		l.regions = append(l.regions, added)
		return
	}
	shift := bits.Len64(firstPrefix^lastPrefix) - 1
	lower, upper := keys, keys
	upper.First = index.MakePrefixKey(lastPrefix >> shift << shift)
	lower.Last, _ = upper.First.Previous()
	l.addRegions(lower)
	l.addRegions(upper)
}

// findRegion returns the index of the region of key.
func (l *layout) findRegion(key record.Key) int {
	return sort.Search(len(l.regions), func(index int) bool { return l.regions[index].keys.Last.Compare(key) >= 0 })
}

// countWindows returns how many windows of within are expected to overlap the records from startRank to endRank.
func (l *layout) countWindows(within region, startRank, endRank int64) float64 {
	share := float64(min(endRank, within.endRank)-max(startRank, within.startRank)) / float64(within.getBytes())
	return 1 + share*max(0, float64(within.getBytes())/float64(l.windowBytes)-1)
}

// listCosts returns, for each region, the sorted ones of segments that overlap it, with the fewest bytes per seek first.
func (l *layout) listCosts(segments []*catalog.Segment, canRewrite func(*catalog.Segment) bool) [][]*segmentCost {
	costs := make([][]*segmentCost, len(l.regions))
	for _, current := range segments {
		if current.Kind != segment.KindSorted || current.GetLiveCount() == 0 || !canRewrite(current) {
			continue
		}
		cost, seekCount := &segmentCost{Segment: current}, 0.0
		cost.startRank, cost.endRank = l.ranks.FindRanks(current.GetBounds())
		for index, last := l.findRegion(current.GetBounds().First), l.findRegion(current.GetBounds().Last); index <= last; index++ {
			if l.regions[index].getBytes() > 0 {
				costs[index], seekCount = append(costs[index], cost), seekCount+l.countWindows(l.regions[index], cost.startRank, cost.endRank)
			}
		}
		cost.bytesPerSeek = float64(current.GetLiveBytes()) / max(1, seekCount)
	}
	for _, overlapping := range costs {
		slices.SortStableFunc(overlapping, func(a, b *segmentCost) int { return cmp.Compare(a.bytesPerSeek, b.bytesPerSeek) })
	}
	return costs
}

func (l *layout) countSeeks(within region, costs []*segmentCost) (seekCount float64) {
	for _, cost := range costs {
		seekCount += l.countWindows(within, cost.startRank, cost.endRank)
	}
	return seekCount
}

// chooseMerge returns the segments to merge in within, if its windows take too many seeks and a merge saves enough of them.
// costs is the region's part of listCosts. The result holds at most maxBytes.
func (l *layout) chooseMerge(within region, costs []*segmentCost, creditBytes, maxBytes int64) []*catalog.Segment {
	seekBytes := float64(l.options.getSeekBytes())
	short := costs[:sort.Search(len(costs), func(index int) bool { return costs[index].bytesPerSeek >= 2*seekBytes })]
	limit := sortedSeekShare * float64(l.windowBytes) / seekBytes
	if sumLiveBytes(short) > creditBytes {
		limit = max(limit, relaxedSortedSeekCount)
	}
	if l.countSeeks(within, costs) <= limit*l.countWindows(within, within.startRank, within.endRank) {
		return nil
	}
	if sumLiveBytes(short) <= maxBytes {
		return l.selectIfWorthMerging(within, short, maxBytes)
	}
	// There is no room for all of them, so merge some that share a key.
	for _, pivot := range short {
		var overlapping []*segmentCost
		middleRank, remainingBytes := (pivot.startRank+pivot.endRank)/2, maxBytes
		for _, cost := range short {
			if cost.startRank <= middleRank && middleRank <= cost.endRank && cost.GetLiveBytes() <= remainingBytes {
				overlapping, remainingBytes = append(overlapping, cost), remainingBytes-cost.GetLiveBytes()
			}
		}
		if sources := l.selectIfWorthMerging(within, overlapping, maxBytes); sources != nil {
			return sources
		}
	}
	return nil
}

// selectIfWorthMerging returns the segments of costs if merging them saves at least a quarter of their seeks in within.
func (l *layout) selectIfWorthMerging(within region, costs []*segmentCost, maxBytes int64) (sources []*catalog.Segment) {
	startRank, endRank := within.endRank, within.startRank
	for _, cost := range costs {
		sources, startRank, endRank = append(sources, cost.Segment), min(startRank, cost.startRank), max(endRank, cost.endRank)
	}
	outputCount := sumLiveBytes(costs) / l.getOutputBytes(maxBytes)
	if len(costs) < 2 || l.countWindows(within, startRank, endRank)+float64(outputCount) > 0.75*l.countSeeks(within, costs) {
		return nil
	}
	return sources
}

// getOutputBytes returns the size of the segments that sorts and merges write, such that a merge of maxBytes has room for several.
func (l *layout) getOutputBytes(maxBytes int64) int64 { return min(l.segmentBytes, maxBytes/6) }

func sumLiveBytes[T interface{ GetLiveBytes() int64 }](segments []T) (bytes int64) {
	for _, current := range segments {
		bytes += current.GetLiveBytes()
	}
	return bytes
}
