package memfs

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// The methods in this file model damage by the medium or by another program. Each is durable at once, bypasses the interceptor,
// syncs nothing else, and has no effect on a missing file.

// FlipBits models decay of the medium: it XORs mask into the byte at offset of name, synced or not, and syncs nothing.
// It changes the cached block too, and has no effect on a hole.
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

// LoseFile unlinks name. Open files keep its content, and can still write and sync it.
func (m *FS) LoseFile(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if target, err := m.findEntry(name, false); err == nil {
		m.relinkInode(target, nil)
	}
}

// ReplaceWithCopy links name to a copy of its file. Later changes through files that are already open do not reach the copy.
func (m *FS) ReplaceWithCopy(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if target, err := m.findEntry(name, false); err == nil {
		replacement := m.newInode(false)
		replacement.current, replacement.durable, replacement.allocatedBytes = target.current.clone(), target.durable.clone(), target.allocatedBytes
		m.allocatedBytes += replacement.allocatedBytes
		m.relinkInode(target, replacement)
	}
}

// relinkInode points every directory entry of target, synced or not, to replacement, or removes it if replacement is nil.
func (m *FS) relinkInode(target, replacement *inode) {
	m.dropReference(target)
	for _, entries := range []map[string]*inode{m.entries, m.durableEntries} {
		for name, linked := range entries {
			if linked == target && replacement == nil {
				delete(entries, name)
			} else if linked == target {
				entries[name] = replacement
			}
		}
	}
	for index, change := range m.pendingChanges {
		if change.target == target {
			m.pendingChanges[index].target = replacement
		}
	}
	m.pendingChanges = slices.DeleteFunc(m.pendingChanges, func(change entryChange) bool { return change.target == nil })
}

// LoseTail truncates name to at most size bytes. Open files see the new size.
func (m *FS) LoseTail(name string, size int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	target, err := m.findEntry(name, false)
	if err != nil {
		return
	}
	(&file{fs: m, inode: target}).resize(min(size, target.current.size))
	durable := target.durable.clone()
	durable.size = min(size, durable.size)
	durable.blocks = durable.blocks[:min(int64(len(durable.blocks)), vfs.RoundUp(durable.size)/vfs.BlockSize)]
	durable.clearTail()
	target.durable = durable
}
