package memfs

import (
	"slices"
	"syscall"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// device is the state of the medium below the page cache.
type device struct {
	isFailed bool
	// readErrorRate is the probability that a read call fails, if it needs a block that is not cached.
	readErrorRate float64
	errorCount    int
	// isUnreadable has the blocks on bad sectors. A write replaces its block, which repairs it.
	isUnreadable map[*block]bool
}

// SetDeviceFailed makes every access to the device fail with EIO, or work again. Whatever the kernel can do from memory still succeeds:
// reads of cached blocks, writes, operations on directory entries, and a sync that has nothing to write. Durable data is unchanged.
func (m *FS) SetDeviceFailed(isFailed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.device.isFailed = isFailed
}

// IsDeviceFailed returns the last value given to SetDeviceFailed.
func (m *FS) IsDeviceFailed() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.device.isFailed
}

// SetReadErrorRate makes the fraction rate of the reads that miss the page cache fail with EIO. A retry can succeed.
func (m *FS) SetReadErrorRate(rate float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.device.readErrorRate = rate
}

// SetBlockUnreadable makes the device fail, or serve again, every read of the synced block at offset of name. The page cache keeps its copy.
func (m *FS) SetBlockUnreadable(name string, offset int64, isUnreadable bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.device.isUnreadable == nil {
		m.device.isUnreadable = map[*block]bool{}
	}
	if found := m.entries[name].durable.getBlock(offset / vfs.BlockSize); found != nil {
		m.device.isUnreadable[found] = isUnreadable
	}
}

// GetDeviceErrorCount returns the number of operations that the device has failed.
func (m *FS) GetDeviceErrorCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.device.errorCount
}

// DropPageCache evicts the synced blocks of every linked file.
func (m *FS) DropPageCache() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, target := range m.entries {
		target.isCached = nil
	}
}

// writeDevice returns the outcome of writing unsynced changes back. The caller holds mutex.
func (m *FS) writeDevice() error {
	if !m.device.isFailed {
		return nil
	}
	m.device.errorCount++
	return syscall.EIO
}

// loadBlocks brings the blocks of target from firstIndex up to endIndex into the page cache, or without usesCache past it. It returns the index of the first
// block that is not available, with EIO unless that is endIndex. The caller holds mutex.
func (m *FS) loadBlocks(target *inode, firstIndex, endIndex int64, usesCache bool) (int64, error) {
	index := firstIndex
	for index < endIndex && target.isInMemory(index, usesCache) {
		index++
	}
	if index < endIndex && (m.device.isFailed || m.device.readErrorRate > 0 && m.random.Float64() < m.device.readErrorRate) {
		m.device.errorCount++
		return index, syscall.EIO
	}
	for ; index < endIndex; index++ {
		if m.device.isUnreadable[target.current.getBlock(index)] && !target.isInMemory(index, usesCache) {
			m.device.errorCount++
			return index, syscall.EIO
		}
		if usesCache {
			target.markCached(index)
		}
	}
	return endIndex, nil
}

// isInMemory reports whether the block at index is a hole, unsynced or, with usesCache, cached.
func (n *inode) isInMemory(index int64, usesCache bool) bool {
	current := n.current.getBlock(index)
	return current == nil || current != n.durable.getBlock(index) || usesCache && index < int64(len(n.isCached)) && n.isCached[index]
}

func (n *inode) markCached(index int64) {
	for int64(len(n.isCached)) <= index {
		n.isCached = append(n.isCached, false)
	}
	n.isCached[index] = true
}

func (n *inode) hasUnsyncedChanges() bool {
	return n.current.size != n.durable.size || !slices.Equal(n.current.blocks, n.durable.blocks)
}
