package store

import (
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// partBlockSize aligns the disk reads of ReadPart within a record, so that adjacent parts share one seek.
const partBlockSize = 256 << 10

// ReadPart fills part with the bytes of key from offset on. The checksum covers only a whole record,
// so the caller must verify what it assembles. The errors are those of Get.
func (s *Store) ReadPart(key record.Key, offset int, part []byte) error {
	s.compactor.recordRequest()
	s.catalog.mutex.RLock()
	entry, owner := s.catalog.findCopy(key)
	s.catalog.mutex.RUnlock()
	if owner == nil {
		return ErrNotFound
	}
	if !entry.isDamaged() && offset+len(part) <= int(entry.getSize()) && s.readPartOfCopy(owner, entry, offset, part) {
		return nil
	}
	data, err := s.Get(key) // Get follows a moved record and flags a damaged one.
	if err != nil {
		return err
	}
	if offset+len(part) > len(data) {
		return fmt.Errorf("read %d bytes at offset %d of record %s, which has %d bytes", len(part), offset, key, len(data))
	}
	copy(part, data[offset:])
	return nil
}

// readPartOfCopy returns false if the read fails, or if the copy entry was freed meanwhile.
func (s *Store) readPartOfCopy(owner *segment, entry indexEntry, offset int, part []byte) bool {
	start := offset / partBlockSize * partBlockSize
	end := min((offset+len(part)+partBlockSize-1)/partBlockSize*partBlockSize, int(entry.getSize()))
	var err error
	readBlocks := func(blocks []byte) {
		err = s.files.useFile(&owner.segmentFile, func(file vfs.File) error {
			fileOffset := entry.offset + entryHeaderSize + uint32(start)
			if end < int(entry.getSize()) { // Further parts are about to be requested, and can share this seek.
				file.Prefetch(int64(fileOffset), int64(entry.getExtent().end-fileOffset))
			}
			return s.disk.read(file, blocks, fileOffset)
		})
	}
	if end-start == len(part) {
		readBlocks(part)
	} else {
		useBuffer(int64(end-start), func(blocks []byte) {
			readBlocks(blocks)
			copy(part, blocks[offset-start:])
		})
	}
	s.catalog.mutex.RLock()
	defer s.catalog.mutex.RUnlock()
	return err == nil && s.catalog.isIndexed(entry)
}
