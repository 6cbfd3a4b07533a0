package memfs

import "slices"

// CloneDurable returns an independent copy of only the synced files and directory entries, without an interceptor.
func (m *FS) CloneDurable() *FS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := New(0)
	clone.lastInode = m.lastInode
	for name, target := range m.durableEntries {
		synced := &inode{number: target.number, isDirectory: target.isDirectory, current: target.durable.clone(), durable: target.durable}
		for _, stored := range synced.current.blocks {
			if stored != nil {
				synced.allocatedBytes += int64(len(stored))
			}
		}
		clone.entries[name], clone.durableEntries[name] = synced, synced
	}
	clone.closeFiles()
	return clone
}

// HasSameFiles reports whether m and other have the same files among those for which isCompared is true, with no write to them in between.
// Both must be clones of one filesystem, and nothing may change them during the call.
func (m *FS) HasSameFiles(other *FS, isCompared func(name string) bool) bool {
	for name, own := range m.entries {
		if found := other.entries[name]; isCompared(name) && (found == nil || found.number != own.number ||
			found.current.size != own.current.size || !slices.Equal(found.current.blocks, own.current.blocks)) {
			return false
		}
	}
	for name := range other.entries {
		if isCompared(name) && m.entries[name] == nil {
			return false
		}
	}
	return true
}
