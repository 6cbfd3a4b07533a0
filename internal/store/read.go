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
	s.ReadChunks(keys, func(indexes []int, contents [][]byte) {
		for position, index := range indexes {
			visit(index, contents[position])
		}
	})
}

// ReadChunks is ReadBatch with one call of visit for each buffer of records. contents is parallel to indexes.
func (s *Store) ReadChunks(keys []record.Key, visit func(indexes []int, contents [][]byte)) {
	var items []batchItem
	var next cursor
	var owner *segment
	runInBatches(s.mutex.RLocker(), len(keys), func(index int) {
		entry := s.index.findNext(&next, &keys[index])
		if entry == nil || entry.isDamaged() {
			return
		}
		if items == nil {
			items = make([]batchItem, 0, len(keys)-index)
		}
		if owner == nil || owner.id != entry.segment {
			owner = s.getSegment(entry.segment)
		}
		items = append(items, batchItem{entry.location, uint32(index), owner})
	})
	slices.SortFunc(items, func(a, b batchItem) int { return cmp.Compare(a.getDiskOrder(), b.getDiskOrder()) })
	var current chunk
	for len(items) > 0 {
		var byteCount int64
		for current.spans = current.spans[:0]; len(items) > 0; {
			next := takeSpan(items, bufferSize-byteCount)
			if byteCount > 0 && byteCount+next.getLength() > bufferSize {
				break
			}
			current.spans, items, byteCount = append(current.spans, next), items[len(next.items):], byteCount+next.getLength()
		}
		useBuffer(byteCount, func(buffer []byte) {
			s.readChunk(keys, &current, buffer)
			visit(current.indexes, current.contents)
		})
	}
}

// span is the items that one read covers.
type span struct {
	extent
	items []batchItem
}

// chunk is the spans that share a buffer, and their intact records.
type chunk struct {
	spans    []span
	indexes  []int
	contents [][]byte
}

// takeSpan returns the first of items, and those after it that lie close together within maxBytes.
func takeSpan(items []batchItem, maxBytes int64) span {
	count, covered := 1, items[0].getExtent()
	for ; count < len(items) && items[count].owner == items[0].owner; count++ {
		next := items[count].getExtent()
		if int64(next.start)-int64(covered.end) > maxReadGap || int64(next.end-covered.start) > maxBytes {
			break
		}
		covered.end = next.end
	}
	return span{covered, items[:count]}
}

// readChunk reads the spans of current into buffer, and lists their intact records.
func (s *Store) readChunk(keys []record.Key, current *chunk, buffer []byte) {
	current.indexes, current.contents = current.indexes[:0], current.contents[:0]
	for _, covered := range current.spans {
		readErr := s.readAt(covered.items[0].owner, buffer[:covered.getLength()], covered.start)
		for _, item := range covered.items {
			key, end := keys[item.keyIndex], item.getExtent().end-covered.start
			encoded := buffer[item.offset-covered.start : end : end]
			data, err := encoded[entryHeaderSize:], readErr
			if err != nil || !item.owner.salt.isIntactEntry(encoded, indexEntry{key, item.location}) {
				data, err = s.Get(key) // Get follows a moved record and flags a damaged one.
			}
			if err == nil {
				current.indexes, current.contents = append(current.indexes, int(item.keyIndex)), append(current.contents, data)
			}
		}
		buffer = buffer[covered.getLength():]
	}
}
