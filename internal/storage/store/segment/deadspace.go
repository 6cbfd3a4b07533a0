package segment

import "github.com/fenwick-commons/fenwick/internal/platform/vfs"

// DeadSpace is a segment's dead extents with the values derived from them. It is immutable.
type DeadSpace struct {
	Extents ExtentSet
	Bytes   int64
	// Holes is the blocks, of data and of the footer, that hold nothing live.
	Holes     ExtentSet
	HoleBytes int64
	// RemainderBytes is the dead data that shares a block with something else.
	RemainderBytes int64
	// IsTailPending reports that the last, partial block of data held nothing live, but could still be appended to.
	IsTailPending bool
}

// ComputeDeadSpace derives the holes of a segment from its dead extents.
func ComputeDeadSpace(extents ExtentSet, dataEnd uint32, footerSpans []Extent, isAppending bool) DeadSpace {
	dead := DeadSpace{Extents: extents, Bytes: extents.GetLength()}
	for _, current := range extents {
		dead.Holes = dead.Holes.Append(current.GetWholeBlocks())
	}
	dead.RemainderBytes = dead.Bytes - dead.Holes.GetLength()
	offset := uint32(vfs.RoundUp(int64(dataEnd)))
	if tail := (Extent{uint32(vfs.RoundDown(int64(dataEnd))), dataEnd}); tail.GetLength() > 0 && extents.Covers(tail) {
		if dead.IsTailPending = isAppending; !isAppending {
			dead.Holes, dead.RemainderBytes = dead.Holes.Append(Extent{tail.Start, offset}), dead.RemainderBytes-tail.GetLength()
		}
	}
	for _, span := range footerSpans[:max(0, len(footerSpans)-1)] { // The last block locates the footer, so it stays.
		if span.GetLength() == 0 || extents.Covers(span) {
			dead.Holes = dead.Holes.Append(Extent{offset, offset + vfs.BlockSize})
		}
		offset += vfs.BlockSize
	}
	dead.HoleBytes = dead.Holes.GetLength()
	return dead
}
