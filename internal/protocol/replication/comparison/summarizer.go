package comparison

import (
	"crypto/sha256"
	"iter"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
)

const (
	// splitCount is the number of parts into which a range that differs is divided.
	splitCount = 32
	// scanPageSize bounds how long a scan holds the index lock.
	scanPageSize = 512
	// maxCachedSummaryCount is several times the cells of a node on 32 rings.
	maxCachedSummaryCount = 2048
)

var emptyFingerprint = wire.Fingerprint(sha256.Sum256(nil))

var scanPagePool = sync.Pool{New: func() any { return new([scanPageSize]record.Entry) }}

// summarizer computes the summaries and key lists of a store.
type summarizer struct {
	store *replica.GatedStore

	mutex           sync.Mutex // protects cachedSummaries
	cachedSummaries map[record.Range]cachedSummary
}

func newSummarizer(store *replica.GatedStore) *summarizer {
	return &summarizer{store: store, cachedSummaries: map[record.Range]cachedSummary{}}
}

// scanEntries yields the stored entries in keys.
func (s *summarizer) scanEntries(keys record.Range) iter.Seq[record.Entry] {
	return func(yield func(record.Entry) bool) {
		buffer := scanPagePool.Get().(*[scanPageSize]record.Entry)
		defer scanPagePool.Put(buffer)
		page := buffer[:0]
		for ok := true; ok; keys, ok = keys.After(page[len(page)-1].Key) {
			page = s.store.AppendEntries(page[:0], keys, scanPageSize)
			for _, entry := range page {
				if !yield(entry) {
					return
				}
			}
			if len(page) < scanPageSize {
				return
			}
		}
	}
}

// summarize divides keys into at most partCount consecutive ranges with about equal numbers of stored records.
// A partCount of zero gives the totals alone, without a scan.
func (s *summarizer) summarize(keys record.Range, partCount int) (parts []wire.Summary) {
	totalCount, totalBytes := s.store.CountRange(keys)
	if partCount == 0 {
		return []wire.Summary{{Last: keys.Last, Count: totalCount, Bytes: totalBytes}}
	}
	hash, part, partSize := sha256.New(), wire.Summary{}, totalCount/int64(partCount)+1
	buffer := make([]byte, 0, 64*record.KeySize) // Hashing one key at a time takes twice as long.
	finishPart := func(last record.Key) {
		hash.Write(buffer)
		part.Last, part.Fingerprint = last, wire.Fingerprint(hash.Sum(nil))
		parts, part, buffer = append(parts, part), wire.Summary{}, buffer[:0]
		hash.Reset()
	}
	for entry := range s.scanEntries(keys) {
		if part.Count == partSize && len(parts) < partCount-1 {
			finishPart(part.Last)
		}
		if buffer = append(buffer, entry.Key[:]...); len(buffer) == cap(buffer) {
			hash.Write(buffer)
			buffer = buffer[:0]
		}
		part.Last, part.Count, part.Bytes = entry.Key, part.Count+1, part.Bytes+int64(entry.Size)
	}
	finishPart(keys.Last)
	return parts
}

// cachedSummary is the summary of a cell at a version of the store.
type cachedSummary struct {
	version uint32
	summary wire.Summary
}

// summarizeCell is summarize for one part. It scans the index only if a record may have been stored or removed there since the last call.
func (s *summarizer) summarizeCell(keys record.Range) wire.Summary {
	version := s.store.GetVersion(keys)
	count, _ := s.store.CountRange(keys)
	if count == 0 {
		return wire.Summary{Last: keys.Last, Fingerprint: emptyFingerprint}
	} else if count <= listThreshold {
		return s.summarize(keys, 1)[0]
	}
	s.mutex.Lock()
	cached := s.cachedSummaries[keys]
	s.mutex.Unlock()
	if cached.version == version && cached.summary.Count == count {
		return cached.summary
	}
	cached = cachedSummary{version, s.summarize(keys, 1)[0]}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.cachedSummaries) >= maxCachedSummaryCount {
		clear(s.cachedSummaries)
	}
	s.cachedSummaries[keys] = cached
	return cached.summary
}

func (s *summarizer) summarizeParts(query *wire.SummaryQuery) []wire.Summary {
	if query.PartCount == 1 {
		return []wire.Summary{s.summarizeCell(query.Range)}
	}
	return s.summarize(query.Range, query.PartCount)
}

func (s *summarizer) listEntries(keys record.RangeSet) (entries wire.EntryList) {
	for _, part := range keys {
		if len(entries) < wire.MaxListCount {
			entries = append(entries, s.store.AppendEntries(nil, part, wire.MaxListCount-len(entries))...)
		}
	}
	return entries
}
