package memfs

import "github.com/fenwick-commons/fenwick/internal/vfs"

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

// FlipBits models decay of the medium: it XORs mask into the byte at offset of name, synced or not, and syncs nothing.
// It has no effect on a missing file or a hole.
func (m *FS) FlipBits(name string, offset int64, mask byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	target, index := m.entries[name], offset/vfs.BlockSize
	if target == nil {
		return
	}
	target.durable = target.durable.clone() // It may be shared with a result of CloneDurable.
	for _, version := range []content{target.current, target.durable} {
		if original := version.getBlock(index); original != nil {
			version.blocks[index] = new(*original)
			version.blocks[index][offset%vfs.BlockSize] ^= mask
		}
	}
}
