package store

import (
	"maps"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// lockBatchCount is the most index lookups or updates made in one hold of the mutex.
	lockBatchCount = 128
	// scanBatchCount is the most consecutive index entries visited in one hold of the mutex.
	scanBatchCount = 4096
)

// Has reports whether key is indexed, even if damaged. It never blocks.
func (s *Store) Has(key record.Key) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.index.find(key) != nil
}

// AppendEntries appends at most limit entries of bounds to destination, in ascending order. It never blocks.
// It is not a snapshot: a key that is stored or removed during the call may or may not appear.
func (s *Store) AppendEntries(destination []record.Entry, bounds record.Range, limit int) []record.Entry {
	if limit > 0 {
		if limit > cap(destination)-len(destination)+1 {
			count, _ := s.CountRange(bounds)
			destination = slices.Grow(destination, int(min(count, int64(limit))))
		}
		s.scanIndex(bounds, func(entry *indexEntry) bool {
			destination = append(destination, record.Entry{Key: entry.key, Size: entry.getSize(), Damaged: entry.isDamaged() || entry.isUnverified()})
			limit--
			return limit > 0
		})
	}
	return destination
}

// scanIndex calls visit, with the mutex held for reading, for the entries of bounds in ascending order until it returns false.
func (s *Store) scanIndex(bounds record.Range, visit func(*indexEntry) bool) {
	for hasMore := bounds.IsValid(); hasMore; {
		hasMore = false
		visitedCount := 0
		s.mutex.RLock()
		s.index.visitRange(bounds, func(entry *indexEntry) bool {
			if visitedCount++; visitedCount > scanBatchCount {
				bounds.First, hasMore = entry.key, true
				return false
			}
			return visit(entry)
		})
		s.mutex.RUnlock()
	}
}

// CountRange returns the number and total size of the indexed records in bounds. It never blocks.
func (s *Store) CountRange(bounds record.Range) (count, bytes int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.index.countRange(bounds)
}

// ListDamaged returns the lowest keys, at most limit, whose copies the latest read has found damaged.
func (s *Store) ListDamaged(limit int) []record.Key {
	s.mutex.RLock()
	keys := slices.Collect(maps.Keys(s.damagedKeys))
	s.mutex.RUnlock()
	slices.SortFunc(keys, record.Key.Compare)
	return keys[:max(0, min(limit, len(keys)))]
}

// updateInBatches calls update for each index below count, with the mutex held, and lets readers in between batches.
func (s *Store) updateInBatches(count int, update func(index int)) {
	runInBatches(&s.mutex, count, update)
}

func runInBatches(lock sync.Locker, count int, visit func(index int)) {
	for start := 0; start < count; start += lockBatchCount {
		lock.Lock()
		for index := start; index < min(count, start+lockBatchCount); index++ {
			visit(index)
		}
		lock.Unlock()
	}
}

// indexCopy makes entry the indexed copy of its key, and returns any copy that it replaces. The caller holds the mutex.
func (s *Store) indexCopy(entry indexEntry) (replaced indexEntry, isReplacement bool) {
	if replaced, isReplacement = s.index.put(entry); isReplacement {
		s.countCopy(replaced, -1)
	}
	s.countCopy(entry, 1)
	return replaced, isReplacement
}

// countCopy updates the counters for a copy that enters the index (sign 1) or leaves it (sign -1). The caller holds the mutex.
func (s *Store) countCopy(entry indexEntry, sign int64) {
	owner := s.getSegment(entry.segment)
	switch bytes := sign * entry.getExtent().getLength(); {
	case entry.isDamaged() && sign > 0:
		owner.pinnedCount++
		owner.damagedCount++
		s.damagedKeys[entry.key] = struct{}{}
	case entry.isDamaged():
		owner.pinnedCount--
		owner.damagedCount--
		delete(s.damagedKeys, entry.key)
	case entry.isLarge():
		owner.pinnedCount += sign
		owner.liveCount, owner.largeBytes = owner.liveCount+sign, owner.largeBytes+bytes
	default:
		owner.liveCount, owner.smallBytes = owner.liveCount+sign, owner.smallBytes+bytes
	}
	if entry.isUnverified() {
		owner.unverifiedCount += sign
	}
	if sign > 0 {
		owner.includeKey(entry.key)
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

// setDamaged sets or clears the flag of the copy entry, and returns false if the index no longer refers to it.
func (s *Store) setDamaged(entry indexEntry, isDamaged bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isIndexed(entry) {
		return false
	}
	entry.sizeAndFlags = entry.getSize() | damagedFlag
	if !isDamaged {
		entry.sizeAndFlags &^= damagedFlag
		s.rewriteSignal.Notify() // No rewrite has moved the copy while it was flagged.
	}
	s.indexCopy(entry)
	return true
}

// setVerified clears the unverified flag of the copy entry, which a read has found intact.
func (s *Store) setVerified(entry indexEntry) {
	if !entry.isUnverified() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isIndexed(entry) {
		current, _ := s.findCopy(entry.key)
		current.sizeAndFlags &^= unverifiedFlag
		s.indexCopy(current)
	}
}

// discardCopy queues the tombstone of a copy that is not indexed. The caller holds the mutex.
// The next Commit writes it at the latest, so the copy cannot outlive a committed removal of its key.
func (s *Store) discardCopy(discarded location) {
	s.queuedTombstones = append(s.queuedTombstones, discarded)
	s.getSegment(discarded.segment).pendingDeadBytes += discarded.getExtent().getLength()
	s.reclaimSignal.Notify()
}

type batchItem struct {
	location
	keyIndex uint32
	owner    *segment
}
