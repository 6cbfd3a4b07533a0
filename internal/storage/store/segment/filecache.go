package segment

import (
	"container/list"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
)

// fileHandle is an open segment file. It closes once it has left the cache and has no user.
type fileHandle struct {
	vfs.File
	referenceCount int // users, plus one while cached
	element        *list.Element
}

// FileCache keeps the most recently used segment files open.
type FileCache struct {
	disk     *disk.Disk
	capacity int

	mutex    sync.Mutex // protects the fields below, File.handle, File.isUncacheable and every fileHandle
	segments list.List  // of *File with a handle, most recently used first
	isClosed bool
}

// NewFileCache returns a cache that keeps at most capacity idle files open.
func NewFileCache(device *disk.Disk, capacity int) *FileCache {
	return &FileCache{disk: device, capacity: capacity}
}

// UseFile calls use with the open file of owner.
func (c *FileCache) UseFile(owner *File, use func(vfs.File) error) error {
	handle, err := c.acquire(owner)
	if err != nil {
		return err
	}
	defer c.release(handle)
	return use(handle.File)
}

func (c *FileCache) acquire(owner *File) (*fileHandle, error) {
	c.mutex.Lock()
	handle := owner.handle
	if handle != nil {
		handle.referenceCount++
		c.segments.MoveToFront(handle.element)
	}
	c.mutex.Unlock()
	if handle != nil {
		return handle, nil
	}
	file, err := c.disk.FS.Open(owner.Name)
	if err != nil {
		return nil, err
	}
	file.DisableReadahead() // The kernel would read megabytes beyond the end of each challenge. See journal/decisions/readahead.md.
	handle = &fileHandle{File: file, referenceCount: 1}
	if vfs.IsShortOfDescriptors() {
		return handle, nil
	}
	var evicted *fileHandle
	c.mutex.Lock()
	if owner.handle == nil && !owner.isUncacheable && !c.isClosed {
		owner.handle, handle.element = handle, c.segments.PushFront(owner)
		handle.referenceCount++
		if c.segments.Len() > c.capacity {
			evicted = c.detach(c.segments.Back().Value.(*File))
		}
	}
	c.mutex.Unlock()
	c.release(evicted)
	return handle, nil
}

// detach takes the handle of owner, if any, out of the cache. The caller holds the mutex, and later releases the handle.
func (c *FileCache) detach(owner *File) *fileHandle {
	handle := owner.handle
	if handle != nil {
		c.segments.Remove(handle.element)
		owner.handle = nil
	}
	return handle
}

func (c *FileCache) release(handle *fileHandle) {
	if handle == nil {
		return
	}
	c.mutex.Lock()
	handle.referenceCount--
	isUnused := handle.referenceCount == 0
	c.mutex.Unlock()
	if isUnused {
		_ = handle.Close() // No data is written through a cached handle.
	}
}

// Evict closes the file of owner once it has no user, and never caches it again. An unlinked file keeps its space while open.
func (c *FileCache) Evict(owner *File) {
	c.mutex.Lock()
	owner.isUncacheable = true
	handle := c.detach(owner)
	c.mutex.Unlock()
	c.release(handle)
}

func (c *FileCache) CloseAll() {
	var handles []*fileHandle
	c.mutex.Lock()
	c.isClosed = true
	for c.segments.Len() > 0 {
		handles = append(handles, c.detach(c.segments.Front().Value.(*File)))
	}
	c.mutex.Unlock()
	for _, handle := range handles {
		c.release(handle)
	}
}
