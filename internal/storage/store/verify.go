package store

import (
	"crypto/sha256"
	"hash/crc32"

	"github.com/fenwick-commons/fenwick/internal/core/batchhash"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// VerifyBatch compares the SHA-256 of each stored copy of keys, as the device has it, with its key, and sets or clears its damage flag. It also checks
// the paths of the node's open files. It reads a record that exceeds BufferSize in parts, to keep an idle node small.
func (s *Store) VerifyBatch(keys []record.Key) {
	var small, suspects []record.Key
	for _, key := range keys {
		s.catalog.Mutex.RLock()
		entry, owner := s.catalog.FindCopy(key)
		s.catalog.Mutex.RUnlock()
		switch {
		case owner == nil:
		case entry.GetExtent().GetLength() <= segment.BufferSize:
			small = append(small, key)
		case entry.IsDamaged() || !s.isIntactInParts(owner, entry):
			suspects = append(suspects, key)
		}
	}
	hasher := batchhash.NewSHA256()
	s.newBatchReader(small, segment.CheckDevice).visitAll(func(indexes []int, contents [][]byte) bool {
		for position, sum := range hasher.ComputeSums(contents) {
			if key := small[indexes[position]]; record.Key(sum) != key {
				suspects = append(suspects, key)
			}
		}
		return true
	})
	for _, key := range suspects {
		_, _ = s.readRecord(key, segment.CheckHash) // It tells a damaged copy from one that was moved or removed, and flags it.
	}
	_ = s.disk.FS.VerifyOpenFiles() // The error is sticky.
}

func (s *Store) isIntactInParts(owner *catalog.Segment, entry segment.Entry) (isIntact bool) {
	segment.UseBuffer(segment.BufferSize, func(buffer []byte) {
		var header [segment.EntryHeaderSize]byte
		var checksum uint32
		hash := sha256.New()
		for unread := entry.GetExtent(); unread.GetLength() > 0; {
			end := min(int64(unread.End), vfs.RoundDown(int64(unread.Start))+segment.BufferSize)
			part, err := s.files.ReadAt(&owner.File, buffer, segment.Extent{Start: unread.Start, End: uint32(end)}, segment.CheckDevice)
			if err != nil {
				return
			}
			if unread.Start == entry.Offset {
				part = part[copy(header[:], part):]
			}
			checksum, unread.Start = crc32.Update(checksum, segment.CRC32CTable, part), uint32(end)
			hash.Write(part)
		}
		isIntact = owner.Salt.IsMatchingHeader(header[:], entry, checksum) && record.Key(hash.Sum(nil)) == entry.Key
	})
	return isIntact
}
