package store

import "sync"

// bufferSize is the most bytes in one coalesced read or write. A smaller one has too few records for 16 hash lanes,
// and a larger one exceeds the second-level cache.
const bufferSize = 1 << 20

// bufferPools holds *[]byte of ascending sizes. The smallest keeps a lightly loaded store's memory low.
var bufferPools = [...]struct {
	sync.Pool
	size int64
}{{size: 32 << 10}, {size: bufferSize}, {size: maxEntrySize}}

// useBuffer calls use with a pooled buffer of size bytes, at most maxEntrySize, whose content is arbitrary.
func useBuffer(size int64, use func(buffer []byte)) {
	index := 0
	for bufferPools[index].size < size {
		index++
	}
	buffer, isReused := bufferPools[index].Get().(*[]byte)
	if !isReused {
		buffer = new(make([]byte, bufferPools[index].size))
	}
	use((*buffer)[:size:size])
	bufferPools[index].Put(buffer)
}
