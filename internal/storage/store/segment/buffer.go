package segment

import (
	"sync"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// BufferSize is the most bytes in one coalesced read or write. A smaller one has too few records for 16 hash lanes,
	// and a larger one exceeds the second-level cache.
	BufferSize = 1 << 20
	// StreamBufferSize is what a large batch reads in one turn at the disk. A hard disk transfers it in the time of 8 seeks.
	StreamBufferSize = 8 << 20
)

type bufferPool struct {
	sync.Pool // of *[]byte
	size      int64
}

// bufferPools ascend by size. The smallest keeps a lightly loaded store's memory low.
var bufferPools = [...]bufferPool{{size: 32 << 10}, {size: BufferSize}, {size: maxEntrySize + EdgeBytes}, {size: StreamBufferSize}}

func findPool(size int64) *bufferPool {
	index := 0
	for bufferPools[index].size < size {
		index++
	}
	return &bufferPools[index]
}

// acquireBuffer returns an aligned buffer of at least size bytes, at most StreamBufferSize, whose content is arbitrary.
func acquireBuffer(size int64) *[]byte {
	pool := findPool(size)
	if buffer, isReused := pool.Get().(*[]byte); isReused {
		return buffer
	}
	return new(vfs.NewAlignedBuffer(pool.size))
}

func releaseBuffer(buffer *[]byte) { findPool(int64(len(*buffer))).Put(buffer) }

// UseBuffer calls use with a pooled buffer of size bytes.
func UseBuffer(size int64, use func(buffer []byte)) {
	buffer := acquireBuffer(size)
	use((*buffer)[:size:size])
	releaseBuffer(buffer)
}

// minHugeBufferBytes is the smallest read for which a huge page is faster.
const minHugeBufferBytes = 64 << 10

// AcquireChunkBuffer is acquireBuffer, with huge pages if those are allowed and worth their memory.
func AcquireChunkBuffer(size int64, mayUseHugePages bool) (buffer []byte, release func()) {
	if mayUseHugePages && size >= minHugeBufferBytes && size <= vfs.HugeBufferBytes {
		buffer, release = vfs.AcquireHugeBuffer()
	}
	if buffer != nil {
		return buffer, release
	}
	pooled := acquireBuffer(size)
	return *pooled, func() { releaseBuffer(pooled) }
}
