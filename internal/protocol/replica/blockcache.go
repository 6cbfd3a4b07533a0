package replica

import (
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// blockSize is what the store reads for any part, so that a stripe costs one seek.
	blockSize           = MaxPartSize
	maxCachedBlockCount = 64
	blockLifetime       = time.Second
)

type blockID struct {
	// entry includes the size, which may differ between a damaged copy and its replacement.
	entry  record.Entry
	offset int
}

type cachedBlock struct {
	lock *sched.Semaphore // protects the fields below, and is held during the read
	data []byte
	err  error
}

// blockCache lets the small parts of a stripe share one read of their block. Like the store's parts, its bytes are unverified.
type blockCache struct {
	runtime   sched.Runtime
	readStore func(key record.Key, offset int, part []byte) error

	mutex  sync.Mutex // protects blocks
	blocks map[blockID]*cachedBlock
}

// readPart fills part from offset of the record, within which it must lie.
func (c *blockCache) readPart(entry record.Entry, offset int, part []byte) error {
	for len(part) > 0 {
		id := blockID{entry, offset / blockSize * blockSize}
		block := c.findBlock(id)
		if block == nil {
			return c.readStore(entry.Key, offset, part)
		}
		if c.loadBlock(id, block); block.err != nil {
			return block.err
		}
		copiedBytes := copy(part, block.data[offset-id.offset:])
		offset, part = offset+copiedBytes, part[copiedBytes:]
	}
	return nil
}

// prefetchFirstBlock passes the read of the first block of entry to runRead in a new task, unless the cache is full. It never blocks.
func (c *blockCache) prefetchFirstBlock(entry record.Entry, runRead func(load func())) {
	id := blockID{entry: entry}
	if block := c.findBlock(id); block != nil {
		c.runtime.Go(func() { runRead(func() { c.loadBlock(id, block) }) })
	}
}

// loadBlock returns once the data and the error of block are set.
func (c *blockCache) loadBlock(id blockID, block *cachedBlock) {
	block.lock.Acquire()
	defer block.lock.Release()
	if block.data == nil {
		block.data = make([]byte, min(blockSize, int(id.entry.Size)-id.offset))
		block.err = c.readStore(id.entry.Key, id.offset, block.data)
	}
}

// findBlock adds an unread block for a new id. It returns nil if the cache is full.
func (c *blockCache) findBlock(id blockID) *cachedBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.blocks[id] == nil && len(c.blocks) < maxCachedBlockCount {
		c.blocks[id] = &cachedBlock{lock: sched.NewSemaphore(c.runtime, 1)}
		c.runtime.Go(func() {
			sched.Sleep(c.runtime, blockLifetime)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			delete(c.blocks, id)
		})
	}
	return c.blocks[id]
}
