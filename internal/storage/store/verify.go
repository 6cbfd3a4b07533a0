package store

import (
	"crypto/sha256"
	"hash/crc32"

	"github.com/fenwick-commons/fenwick/internal/core/batchhash"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// VerifyBatch compares the SHA-256 of each stored copy of keys, as the device has it, with its key, and sets or clears its damage flag. It also checks
// the paths of the node's open files. It reads a record that exceeds bufferSize in parts, to keep an idle node small.
func (s *Store) VerifyBatch(keys []record.Key) {
	var small, suspects []record.Key
	for _, key := range keys {
		s.catalog.mutex.RLock()
		entry, owner := s.catalog.findCopy(key)
		s.catalog.mutex.RUnlock()
		switch {
		case owner == nil:
		case entry.getExtent().getLength() <= bufferSize:
			small = append(small, key)
		case entry.isDamaged() || !s.isIntactInParts(owner, entry):
			suspects = append(suspects, key)
		}
	}
	hasher := batchhash.NewSHA256()
	s.newBatchReader(small, checkDevice).visitAll(func(indexes []int, contents [][]byte) bool {
		for position, sum := range hasher.ComputeSums(contents) {
			if key := small[indexes[position]]; record.Key(sum) != key {
				suspects = append(suspects, key)
			}
		}
		return true
	})
	for _, key := range suspects {
		_, _ = s.readRecord(key, checkHash) // It tells a damaged copy from one that was moved or removed, and flags it.
	}
	_ = s.disk.fs.VerifyOpenFiles() // The error is sticky.
}

func (s *Store) isIntactInParts(owner *segment, entry indexEntry) (isIntact bool) {
	useBuffer(bufferSize, func(buffer []byte) {
		var header [entryHeaderSize]byte
		var checksum uint32
		hash := sha256.New()
		for unread := entry.getExtent(); unread.getLength() > 0; {
			end := min(int64(unread.end), vfs.RoundDown(int64(unread.start))+bufferSize)
			part, err := s.files.readAt(&owner.segmentFile, buffer, extent{unread.start, uint32(end)}, checkDevice)
			if err != nil {
				return
			}
			if unread.start == entry.offset {
				part = part[copy(header[:], part):]
			}
			checksum, unread.start = crc32.Update(checksum, crc32cTable, part), uint32(end)
			hash.Write(part)
		}
		isIntact = owner.salt.isMatchingHeader(header[:], entry, checksum) && record.Key(hash.Sum(nil)) == entry.key
	})
	return isIntact
}
