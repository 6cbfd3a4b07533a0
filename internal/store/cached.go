package store

import (
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/vfs"
)

// GetCached is Get for an intact record of at most maxSize bytes that is in the page cache and in an open file.
// It never blocks. It returns false in every other case, which Get then resolves.
func (s *Store) GetCached(key record.Key, maxSize int) ([]byte, bool) {
	s.mutex.RLock()
	entry, owner := s.findCopy(key)
	s.mutex.RUnlock()
	if owner == nil || entry.isDamaged() || entry.getExtent().getLength() > entryHeaderSize+int64(maxSize) {
		return nil, false
	}
	handle := s.files.acquireOpen(owner)
	if handle == nil {
		return nil, false
	}
	defer func() {
		if !s.files.releaseShared(handle) {
			s.runtime.Go(func() { s.files.release(handle) }) // Closing an unlinked file frees its blocks, which needs the disk.
		}
	}()
	reader, isSupported := handle.File.(vfs.CachedReader)
	if !isSupported {
		return nil, false
	}
	encoded := make([]byte, entry.getExtent().getLength())
	if !reader.ReadCachedAt(encoded, int64(entry.offset)) || !owner.salt.isIntactEntry(encoded, entry) {
		return nil, false
	}
	return encoded[entryHeaderSize:], true
}

// acquireOpen is like acquire, but returns nil instead of opening the file.
func (c *fileCache) acquireOpen(owner *segment) *fileHandle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if owner.handle != nil {
		owner.handle.referenceCount++
		c.segments.MoveToFront(owner.handle.element)
	}
	return owner.handle
}

// releaseShared releases handle and returns true, unless that would close it.
func (c *fileCache) releaseShared(handle *fileHandle) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isShared := handle.referenceCount > 1
	if isShared {
		handle.referenceCount--
	}
	return isShared
}
