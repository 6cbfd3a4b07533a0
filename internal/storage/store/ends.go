package store

import (
	"errors"
	"io/fs"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// The ends file has a catalog entry for the open segment of each lane. Without Options.SyncEnds it is not synced, so it is current
// after the end of a process, and may be as old as the catalog after a power loss.
//
// Invariant: an end is written only after the entries before it are durable, so it never makes a torn write a loss.
const endsName = directoryName + "/ends"

// openEnds advances the ends of the unsealed segments in catalog. Without room or with a damaged inode, the store has no ends file.
func (s *Store) openEnds(catalog map[salt]catalogEntry) {
	file, info, err := s.disk.openExisting(endsName)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = s.disk.create(endsName)
	}
	if err != nil {
		return
	}
	parser := segmentParser{file: file}
	block := parser.read(extent{0, vfs.BlockSize})
	for owner, entry := range parseLog(block, nil).catalog {
		if cataloged := catalog[owner]; cataloged.isListed && !cataloged.isSealed {
			catalog[owner] = cataloged.merge(entry)
		}
	}
	s.account.Release(info.AllocatedBytes - vfs.BlockSize)
	if info.Size < vfs.BlockSize || parser.hasReadError { // A write of a whole block needs no read.
		_ = s.disk.write(file, block, 0) // An I/O error is sticky.
	}
	s.endsFile = file
}

// recordEnd follows the fsync of the lane's entries, and precedes their acknowledgment.
func (l *lane) recordEnd() {
	if file := l.store.endsFile; file != nil {
		encoded := appendCatalogEntry(nil, l.writer.segment.salt, catalogEntry{isListed: true, dataEnd: l.writer.getEnd()})
		_ = l.store.disk.write(file, encoded, int64(l.id)*tombstoneSize) // The catalog follows within catalogInterval.
		if l.store.options.SyncEnds {
			_ = l.store.disk.sync(file) // An I/O error is sticky.
		}
	}
}
