package store

import (
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	// A large batch requests up to prefetchSpanBytes at a time, and one such span beyond the one that it is reading.
	// The disk's queue then never runs empty, and a client's read waits for at most 40 ms of a hard disk.
	prefetchSpanBytes = 3 << 20
	// minPrefetchLimit is the kernel's default readahead. It cuts a prefetch to that or to the device's largest request, whichever is more.
	minPrefetchLimit = 128 << 10
)

// readahead replaces that of the kernel for one batch. It ends where the batch ends, and continues from one file to the next.
type readahead struct {
	unrequested []catalog.Copy // ascending by disk order
	// lastSpanOrder is the disk order of the first item of the latest requested span.
	lastSpanOrder uint64
}

// prefetchBeyond requests spans until one of them starts after next, which is about to be read.
func (r *batchReader) prefetchBeyond(next span) {
	for ahead := &r.ahead; len(ahead.unrequested) > 0 && ahead.lastSpanOrder <= next.items[len(next.items)-1].GetDiskOrder(); {
		requested := takeSpan(ahead.unrequested, prefetchSpanBytes)
		ahead.unrequested, ahead.lastSpanOrder = ahead.unrequested[len(requested.items):], requested.items[0].GetDiskOrder()
		_ = r.files.UseFile(&requested.items[0].Owner.File, func(file vfs.File) error { // The read reports a file that does not open.
			prefetchExtent(file, requested.Extent)
			return nil
		})
	}
}

// prefetchExtent requests all of target in ascending order, in requests as large as the kernel allows. The kernel skips what an earlier call has covered.
func prefetchExtent(file vfs.File, target segment.Extent) {
	start := vfs.RoundDown(int64(target.Start))
	length := int64(target.End) - start
	file.Prefetch(start, length)
	for offset := int64(minPrefetchLimit); offset < length; offset += minPrefetchLimit {
		file.Prefetch(start+offset, min(length-offset, segment.BufferSize-offset%segment.BufferSize))
	}
}
