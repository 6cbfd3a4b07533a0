package store

import (
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	// One read covers a gap between two entries of up to minReadGap, which costs about one system call to copy,
	// or of up to the size of the second entry and maxReadGap, which passes a disk's head in a quarter of a seek.
	minReadGap = 16 << 10
	maxReadGap = 256 << 10
	// minVisitCount is the number of records that keeps 16 hash lanes busy.
	minVisitCount = 64
	// A cached read of up to maxUnstreamedBytes whose records average under minStreamedRecordSize usually needs no disk,
	// and large buffers would cost it more processor time than they save.
	minStreamedRecordSize = 16 << 10
	maxUnstreamedBytes    = 64 << 20
)

// span is the items that one read covers.
type span struct {
	segment.Extent
	items []catalog.Copy
	// content is the span's part of a buffer, and after the read the bytes of extent.
	content []byte
	isRead  bool
}

// chunk is the spans that share a buffer.
type chunk struct {
	spans []span
	// release returns the buffer.
	release func()
	// direct is set for a large batch that bypasses the page cache.
	direct *directReads
}

// batchReader reads the stored ones of keys in disk order.
type batchReader struct {
	*Store
	keys []record.Key
	// level is CheckPath or CheckDevice.
	level   segment.CheckLevel
	isProof bool
	// unread ascends by disk order.
	unread []catalog.Copy
	ahead  readahead
	// lastSpan is the end of the latest chunk of direct reads.
	lastSpan span
	// indexes and contents are the arguments of the next visit.
	indexes  []int
	contents [][]byte
}

// ReadBatch calls visit, in disk order, with the index in keys and the checksum-verified bytes of each intact record.
// It skips absent and damaged records, and fails the store if a restart would not find a file that it has read.
// data is valid only during visit, which may block and may call the store.
func (s *Store) ReadBatch(keys []record.Key, visit func(index int, data []byte)) {
	s.ReadCachedChunks(keys, visitEach(visit))
}

func visitEach(visit func(index int, data []byte)) func([]int, [][]byte) bool {
	return func(indexes []int, contents [][]byte) bool {
		for position, index := range indexes {
			visit(index, contents[position])
		}
		return true
	}
}

// ReadChunks is ReadBatch with several records in each call of visit, until visit returns false. contents is parallel to indexes.
// It is the read behind a proof, and so bypasses the page cache. It holds at most two buffers of StreamBufferSize, and fills one while it visits the other. Concurrent calls
// take turns at the disk by whole buffers, and sorting and merging wait for them.
func (s *Store) ReadChunks(keys []record.Key, visit func(indexes []int, contents [][]byte) bool) {
	s.compactor.RecordTransfer()
	s.readChunks(keys, segment.CheckDevice, visit)
}

// ConfirmChunks is ReadChunks for receipts and checks, which never pause on a busy node. Sorting and merging wait only for a large batch.
func (s *Store) ConfirmChunks(keys []record.Key, visit func(indexes []int, contents [][]byte) bool) {
	s.readChunks(keys, segment.CheckDevice, visit)
}

// ReadCachedChunks is ReadChunks through the page cache. Its bytes are no evidence that the device has them.
func (s *Store) ReadCachedChunks(keys []record.Key, visit func(indexes []int, contents [][]byte) bool) {
	s.readChunks(keys, segment.CheckPath, visit)
}

func (s *Store) readChunks(keys []record.Key, level segment.CheckLevel, visit func(indexes []int, contents [][]byte) bool) {
	reader := s.newBatchReader(keys, level)
	reader.isProof = level >= segment.CheckDevice
	var totalBytes int64
	for _, item := range reader.unread {
		totalBytes += item.GetExtent().GetLength()
	}
	s.compactor.RecordBatchRead(totalBytes)
	unstreamedBytes := int64(maxUnstreamedBytes)
	if level >= segment.CheckDevice {
		unstreamedBytes = 0
	}
	if totalBytes <= max(2*segment.BufferSize, min(int64(len(reader.unread))*minStreamedRecordSize, unstreamedBytes)) {
		reader.visitAll(visit)
	} else {
		reader.streamAll(visit)
	}
}

func (s *Store) newBatchReader(keys []record.Key, level segment.CheckLevel) *batchReader {
	return &batchReader{Store: s, keys: keys, level: level, unread: s.catalog.ListCopies(keys)}
}

// visitAll is ReadChunks with one buffer of BufferSize, or of one larger record, and without waiting for other readers.
func (r *batchReader) visitAll(visit func(indexes []int, contents [][]byte) bool) {
	for shouldContinue := true; shouldContinue && len(r.unread) > 0; {
		current := r.planChunk(segment.BufferSize)
		startedAt := r.runtime.Now()
		if r.readSpans(current.spans); r.isProof {
			r.yieldToUploads(startedAt)
		}
		shouldContinue = r.visitChunk(current, visit)
		current.release()
	}
}

// takeSpan returns the first of items, and those after it that lie close together within maxBytes.
func takeSpan(items []catalog.Copy, maxBytes int64) span {
	count, covered := 1, items[0].GetExtent()
	for ; count < len(items) && items[count].Owner == items[0].Owner; count++ {
		next := items[count].GetExtent()
		if int64(next.Start)-int64(covered.End) > min(max(next.GetLength(), minReadGap), maxReadGap) || int64(next.End-covered.Start) > maxBytes {
			break
		}
		covered.End = next.End
	}
	return span{Extent: covered, items: items[:count]}
}

// planChunk takes the next unread item, and as many more as fit maxBytes. The caller releases the chunk.
func (r *batchReader) planChunk(maxBytes int64) (planned chunk) {
	byteCount, maxSpanBytes, paddingBytes := int64(0), int64(segment.BufferSize), int64(0)
	if r.level >= segment.CheckDevice {
		maxSpanBytes, paddingBytes = maxBytes, segment.EdgeBytes
	}
	for len(r.unread) > 0 {
		next := takeSpan(r.unread, min(maxSpanBytes, maxBytes-byteCount-paddingBytes))
		readBytes := r.level.GetReadExtent(next.Extent).GetLength()
		if byteCount > 0 && byteCount+readBytes > maxBytes {
			break
		}
		planned.spans, r.unread, byteCount = append(planned.spans, next), r.unread[len(next.items):], byteCount+readBytes
		r.batchReadBytes.Add(next.GetLength())
	}
	var remaining []byte
	remaining, planned.release = segment.AcquireChunkBuffer(byteCount, r.isProof)
	for index := range planned.spans {
		covered := &planned.spans[index]
		readBytes := r.level.GetReadExtent(covered.Extent).GetLength()
		covered.content, remaining = remaining[:readBytes], remaining[readBytes:]
	}
	return planned
}

func (r *batchReader) readSpans(spans []span) {
	for len(spans) > 0 {
		spans = spans[r.readFirstSegment(spans):]
	}
}

// visitChunk visits the intact records of current, in parts that fit the second-level cache if the records are small.
func (r *batchReader) visitChunk(current chunk, visit func(indexes []int, contents [][]byte) bool) bool {
	var byteCount int64
	for index, covered := range current.spans {
		for _, item := range covered.items {
			key, end := r.keys[item.KeyIndex], item.GetExtent().End-covered.Start
			encoded := covered.content[item.Offset-covered.Start : end : end]
			data, err := encoded[segment.EntryHeaderSize:], error(nil)
			if !covered.isRead || item.IsDamaged() || !item.Owner.Salt.IsIntactEntry(encoded, segment.Entry{Key: key, Location: item.Location}) {
				data, err = r.readRecord(key, r.level) // It follows a moved record, and updates the damage flag.
			} else {
				r.catalog.SetVerified(segment.Entry{Key: key, Location: item.Location})
			}
			if err == nil {
				r.indexes, r.contents = append(r.indexes, int(item.KeyIndex)), append(r.contents, data)
			}
		}
		if byteCount += covered.GetLength(); index == len(current.spans)-1 || byteCount >= segment.BufferSize*3/4 && len(r.indexes) >= minVisitCount {
			if !visit(r.indexes, r.contents) {
				return false
			}
			r.indexes, r.contents, byteCount = r.indexes[:0], r.contents[:0], 0
		}
	}
	return true
}

// readFirstSegment reads those of spans that share the segment of the first, verifies its path, and returns their number.
func (r *batchReader) readFirstSegment(spans []span) (count int) {
	owner := spans[0].items[0].Owner
	for count < len(spans) && spans[count].items[0].Owner == owner {
		count++
	}
	// After an error, the records of a span are read one by one. A lost path is a sticky failure.
	_ = r.files.UseFile(&owner.File, func(file vfs.File) error {
		for index := range spans[:count] {
			r.prefetchBeyond(spans[index])
			content, err := r.files.ReadExtent(file, spans[index].content, spans[index].Extent, r.level)
			spans[index].content, spans[index].isRead = content, err == nil
		}
		return r.disk.FS.VerifyPath(owner.Name)
	})
	return count
}

// readRecords is ReadBatch for the store's own tasks. It uses one buffer, and is no transfer that sorting and merging wait for.
func (s *Store) readRecords(keys []record.Key, visit func(index int, data []byte)) {
	s.newBatchReader(keys, segment.CheckPath).visitAll(visitEach(visit))
}
