package store

import "github.com/fenwick-commons/fenwick/internal/platform/vfs"

// deadSpace is a segment's dead extents with the values derived from them. It is immutable.
type deadSpace struct {
	extents extentSet
	bytes   int64
	// holes is the blocks, of data and of the footer, that hold nothing live.
	holes     extentSet
	holeBytes int64
	// remainderBytes is the dead data that shares a block with something else.
	remainderBytes int64
	// isTailPending reports that the last, partial block of data held nothing live, but could still be appended to.
	isTailPending bool
}

func computeDeadSpace(extents extentSet, dataEnd uint32, footerSpans []extent, isAppending bool) deadSpace {
	dead := deadSpace{extents: extents, bytes: extents.getLength()}
	for _, current := range extents {
		dead.holes = dead.holes.append(current.getWholeBlocks())
	}
	dead.remainderBytes = dead.bytes - dead.holes.getLength()
	offset := uint32(vfs.RoundUp(int64(dataEnd)))
	if tail := (extent{uint32(vfs.RoundDown(int64(dataEnd))), dataEnd}); tail.getLength() > 0 && extents.covers(tail) {
		if dead.isTailPending = isAppending; !isAppending {
			dead.holes, dead.remainderBytes = dead.holes.append(extent{tail.start, offset}), dead.remainderBytes-tail.getLength()
		}
	}
	for _, span := range footerSpans[:max(0, len(footerSpans)-1)] { // The last block locates the footer, so it stays.
		if span.getLength() == 0 || extents.covers(span) {
			dead.holes = dead.holes.append(extent{offset, offset + vfs.BlockSize})
		}
		offset += vfs.BlockSize
	}
	dead.holeBytes = dead.holes.getLength()
	return dead
}
