package store

import (
	"cmp"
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
func (c *Catalog) Has(key record.Key) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.index.find(key) != nil
}

// AppendEntries appends at most limit entries of bounds to destination, in ascending order. It never blocks.
// It is not a snapshot: a key that is stored or removed during the call may or may not appear.
func (c *Catalog) AppendEntries(destination []record.Entry, bounds record.Range, limit int) []record.Entry {
	if limit > 0 {
		if limit > cap(destination)-len(destination)+1 {
			count, _ := c.CountRange(bounds)
			destination = slices.Grow(destination, int(min(count, int64(limit))))
		}
		c.scanIndex(bounds, func(entry *indexEntry) bool {
			destination = append(destination, record.Entry{Key: entry.key, Size: entry.getSize(), Damaged: entry.isDamaged() || entry.isUnverified()})
			limit--
			return limit > 0
		})
	}
	return destination
}

// scanIndex calls visit, with the mutex held for reading, for the entries of bounds in ascending order until it returns false.
func (c *Catalog) scanIndex(bounds record.Range, visit func(*indexEntry) bool) {
	for hasMore := bounds.IsValid(); hasMore; {
		hasMore = false
		visitedCount := 0
		c.mutex.RLock()
		c.index.visitRange(bounds, func(entry *indexEntry) bool {
			if visitedCount++; visitedCount > scanBatchCount {
				bounds.First, hasMore = entry.key, true
				return false
			}
			return visit(entry)
		})
		c.mutex.RUnlock()
	}
}

// CountRange returns the number and total size of the indexed records in bounds. It never blocks.
func (c *Catalog) CountRange(bounds record.Range) (count, bytes int64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.index.countRange(bounds)
}

// ListDamaged returns the lowest keys, at most limit, whose copies the latest read has found damaged.
func (c *Catalog) ListDamaged(limit int) []record.Key {
	c.mutex.RLock()
	keys := slices.Collect(maps.Keys(c.damagedKeys))
	c.mutex.RUnlock()
	slices.SortFunc(keys, record.Key.Compare)
	return keys[:max(0, min(limit, len(keys)))]
}

// updateInBatches calls update for each index below count, with the mutex held, and lets readers in between batches.
func (c *Catalog) updateInBatches(count int, update func(index int)) {
	runInBatches(&c.mutex, count, update)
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
func (c *Catalog) indexCopy(entry indexEntry) (replaced indexEntry, isReplacement bool) {
	if replaced, isReplacement = c.index.put(entry); isReplacement {
		c.countCopy(replaced, -1)
	}
	c.countCopy(entry, 1)
	return replaced, isReplacement
}

// countCopy updates the counters for a copy that enters the index (sign 1) or leaves it (sign -1). The caller holds the mutex.
func (c *Catalog) countCopy(entry indexEntry, sign int64) {
	owner := c.getSegment(entry.segment)
	switch bytes := sign * entry.getExtent().getLength(); {
	case entry.isDamaged() && sign > 0:
		owner.pinnedCount++
		owner.damagedCount++
		c.damagedKeys[entry.key] = struct{}{}
	case entry.isDamaged():
		owner.pinnedCount--
		owner.damagedCount--
		delete(c.damagedKeys, entry.key)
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
func (c *Catalog) findCopy(key record.Key) (indexEntry, *segment) {
	if entry := c.index.find(key); entry != nil {
		return *entry, c.getSegment(entry.segment)
	}
	return indexEntry{}, nil
}

// isIndexed reports whether the index still refers to the copy entry. The caller holds the mutex.
func (c *Catalog) isIndexed(entry indexEntry) bool {
	current := c.index.find(entry.key)
	return current != nil && current.getDiskOrder() == entry.getDiskOrder()
}

// setDamaged sets or clears the flag of the copy entry, and returns false if the index no longer refers to it.
func (c *Catalog) setDamaged(entry indexEntry, isDamaged bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isIndexed(entry) {
		return false
	}
	if entry.setDamaged(isDamaged); !isDamaged {
		c.signals.Rewrite.Notify() // No rewrite has moved the copy while it was flagged.
	}
	c.indexCopy(entry)
	return true
}

// setVerified clears the unverified flag of the copy entry, which a read has found intact.
func (c *Catalog) setVerified(entry indexEntry) {
	if !entry.isUnverified() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isIndexed(entry) {
		current, _ := c.findCopy(entry.key)
		current.setUnverified(false)
		c.indexCopy(current)
	}
}

// discardCopy queues the tombstone of a copy that is not indexed. The caller holds the mutex.
// The next Commit writes it at the latest, so the copy cannot outlive a committed removal of its key.
func (c *Catalog) discardCopy(discarded location) {
	c.queuedTombstones = append(c.queuedTombstones, discarded)
	c.getSegment(discarded.segment).pendingDeadBytes += discarded.getExtent().getLength()
	c.signals.Reclaim.Notify()
}

// batchItem is the indexed copy of the key at keyIndex.
type batchItem struct {
	location
	keyIndex uint32
	owner    *segment
}

// listCopies returns the indexed copies of keys in disk order. It never blocks.
func (c *Catalog) listCopies(keys []record.Key) []batchItem {
	var items []batchItem
	var next cursor
	var owner *segment
	runInBatches(c.mutex.RLocker(), len(keys), func(index int) {
		entry := c.index.findNext(&next, &keys[index])
		if entry == nil {
			return
		}
		if items == nil {
			items = make([]batchItem, 0, len(keys)-index)
		}
		if owner == nil || owner.id != entry.segment {
			owner = c.getSegment(entry.segment)
		}
		items = append(items, batchItem{entry.location, uint32(index), owner})
	})
	slices.SortFunc(items, func(a, b batchItem) int { return cmp.Compare(a.getDiskOrder(), b.getDiskOrder()) })
	return items
}

// getIndex returns the index, whose use needs the mutex.
func (c *Catalog) getIndex() indexReader { return &c.index }

// countDamaged returns the number of damaged copies and of unacknowledged losses. The caller holds the mutex.
func (c *Catalog) countDamaged() int64 {
	if c.isLossPending {
		return int64(len(c.damagedKeys) + len(c.losses))
	}
	return int64(len(c.damagedKeys))
}

// indexDurableCopies indexes entries, and discards the copies that they replace.
func (c *Catalog) indexDurableCopies(entries []indexEntry) {
	c.updateInBatches(len(entries), func(index int) {
		if replaced, isReplacement := c.indexCopy(entries[index]); isReplacement {
			c.discardCopy(replaced.location)
		}
	})
}

// removeCopy takes key out of the index, and returns its copy with the segment, which is nil if key is not indexed.
// The copy keeps its space until CommitRemoval. The caller holds the mutex.
func (c *Catalog) removeCopy(key record.Key) (indexEntry, *segment) {
	entry, isFound := c.index.remove(key)
	if !isFound {
		return indexEntry{}, nil
	}
	c.countCopy(entry, -1)
	owner := c.getSegment(entry.segment)
	owner.pendingDeadBytes += entry.getExtent().getLength()
	return entry, owner
}

// commitRemoval makes the tombstones of copies, which are results of RemoveCopy, durable. After an error the reclaimer keeps trying.
func (c *Catalog) commitRemoval(copies []location) error {
	c.mutex.Lock()
	c.queuedTombstones = append(c.queuedTombstones, copies...)
	c.mutex.Unlock()
	err := c.flushTombstones()
	if err != nil {
		c.signals.Reclaim.Notify()
	}
	return err
}
