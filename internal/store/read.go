package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/vfs"
)

// maxReadGap is the most unneeded bytes between two entries that one read covers. Copying them costs about one system call.
const maxReadGap = 16 << 10

var errChecksum = errors.New("checksum mismatch")

// checkLevel is what a read verifies. Each level includes those before it.
type checkLevel int

const (
	checkCRC checkLevel = iota
	// checkPath fails the store if a restart would not find the file. The read itself still succeeds.
	checkPath
	checkHash
)

// Get returns the checksum-verified bytes of key, which the caller owns, or an error wrapping ErrNotFound or ErrDamaged.
// It reads a copy that is flagged as damaged again, and clears the flag if its SHA-256 is right.
func (s *Store) Get(key record.Key) ([]byte, error) { return s.readRecord(key, checkCRC) }

func (s *Store) readRecord(key record.Key, level checkLevel) ([]byte, error) {
	// Nothing pins a copy while it is read. If it is freed meanwhile, the read fails and the index tells what became of it.
	for {
		s.mutex.RLock()
		entry, owner := s.findCopy(key)
		s.mutex.RUnlock()
		if owner == nil {
			return nil, ErrNotFound
		}
		if entry.isDamaged() {
			level = checkHash
		}
		data, err := s.readCopy(owner, entry, level)
		switch {
		case err == nil:
			if entry.isDamaged() {
				s.setDamaged(entry, false)
			}
			return data, nil
		case diskhealth.IsResourceShortage(err):
			return nil, fmt.Errorf("read record %s: %w", key, err)
		case s.setDamaged(entry, true):
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
				s.disk.fs.Fail(fmt.Errorf("%s is missing or truncated: %w", owner.name, err))
			}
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

func (s *Store) readAt(owner *segment, buffer []byte, offset uint32, level checkLevel) error {
	return s.files.useFile(owner, func(file vfs.File) error {
		err := s.disk.read(file, buffer, offset)
		if level >= checkPath {
			_ = s.disk.fs.VerifyPath(owner.name) // The error is sticky.
		}
		return err
	})
}

func (s *Store) readCopy(owner *segment, entry indexEntry, level checkLevel) ([]byte, error) {
	encoded := make([]byte, entry.getExtent().getLength())
	if err := s.readAt(owner, encoded, entry.offset, level); err != nil {
		return nil, err
	}
	data := encoded[entryHeaderSize:]
	if !owner.salt.isIntactEntry(encoded, entry) || level >= checkHash && record.ComputeKey(data) != entry.key {
		return nil, errChecksum
	}
	return data, nil
}

// setDamaged sets or clears the flag of the copy entry, and returns false if the index no longer refers to it.
func (s *Store) setDamaged(entry indexEntry, isDamaged bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isIndexed(entry) {
		return false
	}
	if entry.sizeAndFlags |= damagedFlag; !isDamaged {
		entry.sizeAndFlags &^= damagedFlag
		s.rewriteSignal.Notify() // No rewrite has moved the copy while it was flagged.
	}
	s.indexCopy(entry)
	return true
}

type batchItem struct {
	location
	keyIndex uint32
	owner    *segment
}

// ReadBatch calls visit, in disk order, with the index in keys and the checksum-verified bytes of each intact record.
// It skips absent and damaged records, and fails the store if a restart would not find a file that it has read.
// data is valid only during visit, which may block and may call the store.
func (s *Store) ReadBatch(keys []record.Key, visit func(index int, data []byte)) {
	s.ReadChunks(keys, func(indexes []int, contents [][]byte) bool {
		for position, index := range indexes {
			visit(index, contents[position])
		}
		return true
	})
}

// ReadChunks is ReadBatch with one call of visit for each buffer of records, until visit returns false. contents is parallel to indexes.
func (s *Store) ReadChunks(keys []record.Key, visit func(indexes []int, contents [][]byte) bool) {
	var items []batchItem
	var next cursor
	var owner *segment
	runInBatches(s.mutex.RLocker(), len(keys), func(index int) {
		entry := s.index.findNext(&next, &keys[index])
		if entry == nil {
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
	for shouldContinue := true; shouldContinue && len(items) > 0; {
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
			shouldContinue = visit(current.indexes, current.contents)
		})
	}
}

// span is the items that one read covers.
type span struct {
	extent
	items   []batchItem
	content []byte
	isRead  bool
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
	return span{extent: covered, items: items[:count]}
}

// readChunk reads the spans of current into buffer, and lists their intact records.
func (s *Store) readChunk(keys []record.Key, current *chunk, buffer []byte) {
	for index := range current.spans {
		covered := &current.spans[index]
		covered.content, buffer = buffer[:covered.getLength()], buffer[covered.getLength():]
	}
	for spans := current.spans; len(spans) > 0; {
		spans = spans[s.readFirstSegment(spans):]
	}
	current.indexes, current.contents = current.indexes[:0], current.contents[:0]
	for _, covered := range current.spans {
		for _, item := range covered.items {
			key, end := keys[item.keyIndex], item.getExtent().end-covered.start
			encoded := covered.content[item.offset-covered.start : end : end]
			data, err := encoded[entryHeaderSize:], error(nil)
			if !covered.isRead || item.isDamaged() || !item.owner.salt.isIntactEntry(encoded, indexEntry{key, item.location}) {
				data, err = s.readRecord(key, checkPath) // It follows a moved record, and updates the damage flag.
			}
			if err == nil {
				current.indexes, current.contents = append(current.indexes, int(item.keyIndex)), append(current.contents, data)
			}
		}
	}
}

// readFirstSegment reads those of spans that share the segment of the first, verifies its path, and returns their number.
func (s *Store) readFirstSegment(spans []span) (count int) {
	owner := spans[0].items[0].owner
	for count < len(spans) && spans[count].items[0].owner == owner {
		count++
	}
	// After an error, the records of a span are read one by one. A lost path is a sticky failure.
	_ = s.files.useFile(owner, func(file vfs.File) error {
		for index := range spans[:count] {
			spans[index].isRead = s.disk.read(file, spans[index].content, spans[index].start) == nil
		}
		return s.disk.fs.VerifyPath(owner.name)
	})
	return count
}
