package catalog

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// The ends file has a catalog entry for the open segment of each lane. It tells the loss of an entry after the cataloged end from a torn write.
//
// Invariants:
//   - An end is written only after the entries before it are durable, so it never makes a torn write a loss.
//   - The end of a copy is durable before a receipt or a proof covers that copy.
const EndsName = disk.DirectoryName + "/ends"

// endLog is the state of the ends file.
type endLog struct {
	// file may be nil. It is constant after Open.
	file vfs.File
	// recordedCount counts the calls of RecordEnd, the first durableCount of which are durable.
	recordedCount, durableCount atomic.Uint64
	// needsCatalog reports that file lacks an end, so that only the catalog can make it durable.
	needsCatalog atomic.Bool
	// mutex is held while durableCount advances.
	mutex sched.Mutex
}

// openEnds advances the ends of the unsealed segments in entries. Without room or with a damaged inode, the store has no ends file.
func (c *Catalog) openEnds(entries map[segment.Salt]Entry) {
	file, info, err := c.disk.OpenExisting(EndsName)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = c.disk.Create(EndsName)
	}
	if err != nil {
		return
	}
	parser := segment.Parser{File: file}
	block := parser.Read(segment.Extent{Start: 0, End: vfs.BlockSize})
	for owner, entry := range parseLog(block, nil).catalog {
		if cataloged := entries[owner]; cataloged.IsListed && !cataloged.IsSealed {
			entries[owner] = cataloged.Merge(entry)
		}
	}
	c.account.Release(info.AllocatedBytes - vfs.BlockSize)
	if info.Size < vfs.BlockSize || parser.HasReadError { // A write of a whole block needs no read.
		_ = c.disk.Write(file, block, 0) // An I/O error is sticky.
	}
	c.ends.file = file
}

// RecordEnd writes the end of the open segment owner into the slot of its lane. It follows Extend, and precedes the indexing of the new entries.
func (c *Catalog) RecordEnd(slot int, owner segment.Salt, dataEnd uint32) {
	encoded := appendCatalogEntry(nil, owner, Entry{IsListed: true, DataEnd: dataEnd})
	if c.ends.file == nil || c.disk.Write(c.ends.file, encoded, int64(slot)*TombstoneSize) != nil {
		c.ends.needsCatalog.Store(true)
	}
	c.ends.recordedCount.Add(1)
}

// SyncEnds returns once the next Open would report the loss of any copy that is indexed now. Concurrent calls share an fsync.
func (c *Catalog) SyncEnds() error {
	ends := &c.ends
	requiredCount := ends.recordedCount.Load()
	if ends.durableCount.Load() >= requiredCount || !c.options.SyncEnds {
		return nil
	}
	ends.mutex.Lock()
	defer ends.mutex.Unlock()
	if ends.durableCount.Load() >= requiredCount {
		return nil
	}
	coveredCount := ends.recordedCount.Load()
	if ends.needsCatalog.Swap(false) {
		if err := c.FlushCatalog(); err != nil {
			ends.needsCatalog.Store(true)
			return err
		}
	}
	if ends.file != nil {
		if err := c.disk.Sync(ends.file); err != nil {
			return err
		}
	}
	ends.durableCount.Store(coveredCount)
	return nil
}
