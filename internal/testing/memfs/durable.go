package memfs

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
