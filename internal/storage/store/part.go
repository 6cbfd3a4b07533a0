package store

import (
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// partBlockSize aligns the disk reads of ReadPart within a record, so that adjacent parts share one seek.
const partBlockSize = 256 << 10

// ReadPart fills part with the bytes of key from offset on. The checksum covers only a whole record,
// so the caller must verify what it assembles. The errors are those of Get.
func (s *Store) ReadPart(key record.Key, offset int, part []byte) error {
	s.compactor.RecordRequest()
	s.catalog.Mutex.RLock()
	entry, owner := s.catalog.FindCopy(key)
	s.catalog.Mutex.RUnlock()
	if owner == nil {
		return ErrNotFound
	}
	if !entry.IsDamaged() && offset+len(part) <= int(entry.GetSize()) && s.readPartOfCopy(owner, entry, offset, part) {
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
func (s *Store) readPartOfCopy(owner *catalog.Segment, entry segment.Entry, offset int, part []byte) bool {
	start := offset / partBlockSize * partBlockSize
	end := min((offset+len(part)+partBlockSize-1)/partBlockSize*partBlockSize, int(entry.GetSize()))
	var err error
	readBlocks := func(blocks []byte) {
		err = s.files.UseFile(&owner.File, func(file vfs.File) error {
			fileOffset := entry.Offset + segment.EntryHeaderSize + uint32(start)
			if end < int(entry.GetSize()) { // Further parts are about to be requested, and can share this seek.
				file.Prefetch(int64(fileOffset), int64(entry.GetExtent().End-fileOffset))
			}
			return s.disk.Read(file, blocks, fileOffset)
		})
	}
	if end-start == len(part) {
		readBlocks(part)
	} else {
		segment.UseBuffer(int64(end-start), func(blocks []byte) {
			readBlocks(blocks)
			copy(part, blocks[offset-start:])
		})
	}
	s.catalog.Mutex.RLock()
	defer s.catalog.Mutex.RUnlock()
	return err == nil && s.catalog.IsIndexed(entry)
}
