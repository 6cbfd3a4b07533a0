package store

import (
	"cmp"
	"slices"
	"sort"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// extent is the bytes of a segment file from start up to, but excluding, end.
type extent struct{ start, end uint32 }

func (e extent) getLength() int64 { return int64(e.end) - int64(e.start) }

// getWholeBlocks returns the largest block-aligned part of e, whose length is not positive if there is none.
func (e extent) getWholeBlocks() extent {
	return extent{uint32(vfs.RoundUp(int64(e.start))), uint32(vfs.RoundDown(int64(e.end)))}
}

// getEnclosingBlocks returns the smallest block-aligned extent that contains e.
func (e extent) getEnclosingBlocks() extent {
	return extent{uint32(vfs.RoundDown(int64(e.start))), uint32(vfs.RoundUp(int64(e.end)))}
}

// extentSet is ascending, non-empty extents that neither overlap nor touch. Only append modifies its receiver.
type extentSet []extent

// append adds next, which must not start before the last extent does.
func (s extentSet) append(next extent) extentSet {
	switch last := len(s) - 1; {
	case next.getLength() <= 0:
	case last >= 0 && next.start <= s[last].end:
		s[last].end = max(s[last].end, next.end)
	default:
		return append(s, next)
	}
	return s
}

// add returns the union of s and extents, which may be in any order.
func (s extentSet) add(extents ...extent) extentSet {
	sorted := slices.Concat(s, extentSet(extents))
	slices.SortFunc(sorted, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	var union extentSet
	for _, current := range sorted {
		union = union.append(current)
	}
	return union
}

// subtract returns the bytes of s that are not in other.
func (s extentSet) subtract(other extentSet) extentSet {
	var difference extentSet
	for _, current := range s {
		for _, cut := range other[other.search(current.start):] {
			if cut.start >= current.end {
				break
			}
			difference = difference.append(extent{current.start, cut.start})
			current.start = cut.end
		}
		difference = difference.append(current)
	}
	return difference
}

// intersect returns the bytes of s that are in other.
func (s extentSet) intersect(other extentSet) extentSet { return s.subtract(s.subtract(other)) }

// search returns the index of the first extent that ends after offset.
func (s extentSet) search(offset uint32) int {
	return sort.Search(len(s), func(index int) bool { return s[index].end > offset })
}

func (s extentSet) covers(e extent) bool {
	index := s.search(e.start)
	return index < len(s) && s[index].start <= e.start && e.end <= s[index].end
}

func (s extentSet) overlaps(e extent) bool {
	index := s.search(e.start)
	return index < len(s) && s[index].start < e.end
}

func (s extentSet) getLength() (length int64) {
	for _, current := range s {
		length += current.getLength()
	}
	return length
}
