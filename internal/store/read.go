package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/vfs"
)

// maxReadGap is the most unneeded bytes between two entries that one read covers. Copying them costs about one system call.
const maxReadGap = 16 << 10

var errChecksum = errors.New("checksum mismatch")

// Get returns the checksum-verified bytes of key, which the caller owns, or an error wrapping ErrNotFound or ErrDamaged.
func (s *Store) Get(key record.Key) ([]byte, error) {
	// Nothing pins a copy while it is read. If it is freed meanwhile, the read fails and the index tells what became of it.
	for {
		s.mutex.RLock()
		entry, owner := s.findCopy(key)
		s.mutex.RUnlock()
		if owner == nil {
			return nil, ErrNotFound
		}
		if entry.isDamaged() {
			return nil, fmt.Errorf("%w: key %s in %s at offset %d", ErrDamaged, key, owner.name, entry.offset)
		}
		data, err := s.readCopy(owner, entry)
		if err == nil {
			return data, nil
		}
		if isResourceShortage(err) {
			return nil, fmt.Errorf("read record %s: %w", key, err)
		}
		if s.markDamaged(entry) {
			return nil, fmt.Errorf("%w: key %s in %s at offset %d: %w", ErrDamaged, key, owner.name, entry.offset, err)
		}
	}
}

// findCopy returns the entry of key and its segment, which is nil if key is not indexed. The caller holds the mutex.
func (s *Store) findCopy(key record.Key) (indexEntry, *segment) {
	if entry := s.index.find(key); entry != nil {
		return *entry, s.getSegment(entry.segment)
	}
	return indexEntry{}, nil
}

// isIndexed reports whether the index still refers to the copy entry. The caller holds the mutex.
func (s *Store) isIndexed(entry indexEntry) bool {
	current := s.index.find(entry.key)
	return current != nil && current.getDiskOrder() == entry.getDiskOrder()
}

func (s *Store) readAt(owner *segment, buffer []byte, offset uint32) error {
	return s.files.useFile(owner, func(file vfs.File) error {
		_, err := file.ReadAt(buffer, int64(offset))
		return err
	})
}

func (s *Store) readCopy(owner *segment, entry indexEntry) ([]byte, error) {
	encoded := make([]byte, entry.getExtent().getLength())
	if err := s.readAt(owner, encoded, entry.offset); err != nil {
		return nil, err
	}
	if !owner.salt.isIntactEntry(encoded, entry) {
		return nil, errChecksum
	}
	return encoded[entryHeaderSize:], nil
}

// markDamaged flags the copy entry, and returns false if the index no longer refers to it.
func (s *Store) markDamaged(entry indexEntry) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isIndexed(entry) {
		return false
	}
	entry.sizeAndFlags |= damagedFlag
	s.indexCopy(entry)
	return true
}

type batchItem struct {
	location
	keyIndex uint32
	owner    *segment
}

// ReadBatch calls visit, in disk order, with the index in keys and the checksum-verified bytes of each intact record.
// It skips absent and damaged records. data is valid only during visit, which may block and may call the store.
func (s *Store) ReadBatch(keys []record.Key, visit func(index int, data []byte)) {
	var items []batchItem
	runInBatches(s.mutex.RLocker(), len(keys), func(index int) {
		if entry, owner := s.findCopy(keys[index]); owner != nil && !entry.isDamaged() {
			if items == nil {
				items = make([]batchItem, 0, len(keys)-index)
			}
			items = append(items, batchItem{entry.location, uint32(index), owner})
		}
	})
	slices.SortFunc(items, func(a, b batchItem) int { return cmp.Compare(a.getDiskOrder(), b.getDiskOrder()) })
	for len(items) > 0 {
		count, span := 1, items[0].getExtent()
		for ; count < len(items) && items[count].owner == items[0].owner; count++ {
			next := items[count].getExtent()
			if int64(next.start)-int64(span.end) > maxReadGap || next.end-span.start > bufferSize {
				break
			}
			span.end = next.end
		}
		useBuffer(span.getLength(), func(buffer []byte) { s.readSpan(keys, items[:count], span, buffer, visit) })
		items = items[count:]
	}
}

// readSpan visits items, which lie in span of one segment, with one read into buffer.
func (s *Store) readSpan(keys []record.Key, items []batchItem, span extent, buffer []byte, visit func(index int, data []byte)) {
	readErr := s.readAt(items[0].owner, buffer, span.start)
	for _, item := range items {
		key, end := keys[item.keyIndex], item.getExtent().end-span.start
		if encoded := buffer[item.offset-span.start : end : end]; readErr == nil && item.owner.salt.isIntactEntry(encoded, indexEntry{key, item.location}) {
			visit(int(item.keyIndex), encoded[entryHeaderSize:])
		} else if data, err := s.Get(key); err == nil { // Get follows a moved record and flags a damaged one.
			visit(int(item.keyIndex), data)
		}
	}
}
