package segment

import (
	"cmp"
	"slices"
	"sort"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// Extent is the bytes of a segment file from start up to, but excluding, end.
type Extent struct{ Start, End uint32 }

func (e Extent) GetLength() int64 { return int64(e.End) - int64(e.Start) }

// GetWholeBlocks returns the largest block-aligned part of e, whose length is not positive if there is none.
func (e Extent) GetWholeBlocks() Extent {
	return Extent{uint32(vfs.RoundUp(int64(e.Start))), uint32(vfs.RoundDown(int64(e.End)))}
}

// GetEnclosingBlocks returns the smallest block-aligned extent that contains e.
func (e Extent) GetEnclosingBlocks() Extent {
	return Extent{uint32(vfs.RoundDown(int64(e.Start))), uint32(vfs.RoundUp(int64(e.End)))}
}

// ExtentSet is ascending, non-empty extents that neither overlap nor touch. Only append modifies its receiver.
type ExtentSet []Extent

// Append adds next, which must not start before the last extent does.
func (s ExtentSet) Append(next Extent) ExtentSet {
	switch last := len(s) - 1; {
	case next.GetLength() <= 0:
	case last >= 0 && next.Start <= s[last].End:
		s[last].End = max(s[last].End, next.End)
	default:
		return append(s, next)
	}
	return s
}

// Add returns the union of s and extents, which may be in any order.
func (s ExtentSet) Add(extents ...Extent) ExtentSet {
	sorted := slices.Concat(s, ExtentSet(extents))
	slices.SortFunc(sorted, func(a, b Extent) int { return cmp.Compare(a.Start, b.Start) })
	var union ExtentSet
	for _, current := range sorted {
		union = union.Append(current)
	}
	return union
}

// Subtract returns the bytes of s that are not in other.
func (s ExtentSet) Subtract(other ExtentSet) ExtentSet {
	var difference ExtentSet
	for _, current := range s {
		for _, cut := range other[other.search(current.Start):] {
			if cut.Start >= current.End {
				break
			}
			difference = difference.Append(Extent{current.Start, cut.Start})
			current.Start = cut.End
		}
		difference = difference.Append(current)
	}
	return difference
}

// Intersect returns the bytes of s that are in other.
func (s ExtentSet) Intersect(other ExtentSet) ExtentSet { return s.Subtract(s.Subtract(other)) }

// search returns the index of the first extent that ends after offset.
func (s ExtentSet) search(offset uint32) int {
	return sort.Search(len(s), func(index int) bool { return s[index].End > offset })
}

func (s ExtentSet) Covers(e Extent) bool {
	index := s.search(e.Start)
	return index < len(s) && s[index].Start <= e.Start && e.End <= s[index].End
}

func (s ExtentSet) Overlaps(e Extent) bool {
	index := s.search(e.Start)
	return index < len(s) && s[index].Start < e.End
}

func (s ExtentSet) GetLength() (length int64) {
	for _, current := range s {
		length += current.GetLength()
	}
	return length
}
