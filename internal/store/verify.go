package store

import (
	"hash/crc32"

	"github.com/fenwick-commons/fenwick/internal/record"
)

// VerifyBatch reads every byte of keys, and flags the damaged copies. It reads a record that exceeds bufferSize in parts, to keep an idle node small.
func (s *Store) VerifyBatch(keys []record.Key) {
	var remaining []record.Key
	for _, key := range keys {
		s.mutex.RLock()
		entry, owner := s.findCopy(key)
		s.mutex.RUnlock()
		// ReadBatch tells a damaged copy from one that was moved or removed during the read.
		if owner != nil && (entry.getExtent().getLength() <= bufferSize || !s.isIntactInParts(owner, entry)) {
			remaining = append(remaining, key)
		}
	}
	s.ReadBatch(remaining, func(int, []byte) {})
}

func (s *Store) isIntactInParts(owner *segment, entry indexEntry) (isIntact bool) {
	useBuffer(bufferSize, func(buffer []byte) {
		var header [entryHeaderSize]byte
		var checksum uint32
		err := s.readAt(owner, header[:], entry.offset)
		for offset, end := entry.offset+entryHeaderSize, entry.getExtent().end; offset < end && err == nil; offset += bufferSize {
			part := buffer[:min(end-offset, bufferSize)]
			err = s.readAt(owner, part, offset)
			checksum = crc32.Update(checksum, crc32cTable, part)
		}
		isIntact = err == nil && owner.salt.isMatchingHeader(header[:], entry, checksum)
	})
	return isIntact
}
