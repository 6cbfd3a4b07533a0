package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/index"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	// lockBatchCount is the most index lookups or updates made in one hold of the mutex.
	lockBatchCount = 128
	// ScanBatchCount is the most consecutive index entries visited in one hold of the mutex.
	ScanBatchCount = 4096
)

// Has reports whether key is indexed, even if damaged. It never blocks.
func (c *Catalog) Has(key record.Key) bool {
	c.Mutex.RLock()
	defer c.Mutex.RUnlock()
	return c.index.Find(key) != nil
}

// AppendEntries appends at most limit entries of bounds to destination, in ascending order. It never blocks.
// It is not a snapshot: a key that is stored or removed during the call may or may not appear.
func (c *Catalog) AppendEntries(destination []record.Entry, bounds record.Range, limit int) []record.Entry {
	if limit > 0 {
		if limit > cap(destination)-len(destination)+1 {
			count, _ := c.CountRange(bounds)
			destination = slices.Grow(destination, int(min(count, int64(limit))))
		}
		c.ScanIndex(bounds, func(entry *segment.Entry) bool {
			destination = append(destination, record.Entry{Key: entry.Key, Size: entry.GetSize(), Damaged: entry.IsDamaged() || entry.IsUnverified()})
			limit--
			return limit > 0
		})
	}
	return destination
}

// ScanIndex calls visit, with the mutex held for reading, for the entries of bounds in ascending order until it returns false.
func (c *Catalog) ScanIndex(bounds record.Range, visit func(*segment.Entry) bool) {
	for hasMore := bounds.IsValid(); hasMore; {
		hasMore = false
		visitedCount := 0
		c.Mutex.RLock()
		c.index.VisitRange(bounds, func(entry *segment.Entry) bool {
			if visitedCount++; visitedCount > ScanBatchCount {
				bounds.First, hasMore = entry.Key, true
				return false
			}
			return visit(entry)
		})
		c.Mutex.RUnlock()
	}
}

// CountRange returns the number and total size of the indexed records in bounds. It never blocks.
func (c *Catalog) CountRange(bounds record.Range) (count, bytes int64) {
	c.Mutex.RLock()
	defer c.Mutex.RUnlock()
	return c.index.CountRange(bounds)
}

// ListDamaged returns the lowest keys, at most limit, whose copies the latest read has found damaged.
func (c *Catalog) ListDamaged(limit int) []record.Key {
	c.Mutex.RLock()
	keys := slices.Collect(maps.Keys(c.damagedKeys))
	c.Mutex.RUnlock()
	slices.SortFunc(keys, record.Key.Compare)
	return keys[:max(0, min(limit, len(keys)))]
}

// UpdateInBatches calls update for each index below count, with the mutex held, and lets readers in between batches.
func (c *Catalog) UpdateInBatches(count int, update func(index int)) {
	RunInBatches(&c.Mutex, count, update)
}

// RunInBatches calls visit for each index below count, and releases lock after each lockBatchCount calls.
func RunInBatches(lock sync.Locker, count int, visit func(index int)) {
	for start := 0; start < count; start += lockBatchCount {
		lock.Lock()
		for index := start; index < min(count, start+lockBatchCount); index++ {
			visit(index)
		}
		lock.Unlock()
	}
}

// indexCopy makes entry the indexed copy of its key, and returns any copy that it replaces. The caller holds the mutex.
func (c *Catalog) indexCopy(entry segment.Entry) (replaced segment.Entry, isReplacement bool) {
	if replaced, isReplacement = c.index.Put(entry); isReplacement {
		c.countCopy(replaced, -1)
	}
	c.countCopy(entry, 1)
	return replaced, isReplacement
}

// countCopy updates the counters for a copy that enters the index (sign 1) or leaves it (sign -1). The caller holds the mutex.
func (c *Catalog) countCopy(entry segment.Entry, sign int64) {
	owner := c.GetSegment(entry.Segment)
	switch bytes := sign * entry.GetExtent().GetLength(); {
	case entry.IsDamaged() && sign > 0:
		owner.pinnedCount++
		owner.damagedCount++
		c.damagedKeys[entry.Key] = struct{}{}
	case entry.IsDamaged():
		owner.pinnedCount--
		owner.damagedCount--
		delete(c.damagedKeys, entry.Key)
	case entry.IsLarge():
		owner.pinnedCount += sign
		owner.liveCount, owner.largeBytes = owner.liveCount+sign, owner.largeBytes+bytes
	default:
		owner.liveCount, owner.smallBytes = owner.liveCount+sign, owner.smallBytes+bytes
	}
	if entry.IsUnverified() {
		owner.unverifiedCount += sign
	}
	if sign > 0 {
		owner.includeKey(entry.Key)
	}
}

// FindCopy returns the entry of key and its segment, which is nil if key is not indexed. The caller holds the mutex.
func (c *Catalog) FindCopy(key record.Key) (segment.Entry, *Segment) {
	if entry := c.index.Find(key); entry != nil {
		return *entry, c.GetSegment(entry.Segment)
	}
	return segment.Entry{}, nil
}

// IsIndexed reports whether the index still refers to the copy entry. The caller holds the mutex.
func (c *Catalog) IsIndexed(entry segment.Entry) bool {
	current := c.index.Find(entry.Key)
	return current != nil && current.GetDiskOrder() == entry.GetDiskOrder()
}

// SetDamaged sets or clears the flag of the copy entry, and returns false if the index no longer refers to it.
func (c *Catalog) SetDamaged(entry segment.Entry, isDamaged bool) bool {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	if !c.IsIndexed(entry) {
		return false
	}
	if entry.SetDamaged(isDamaged); !isDamaged {
		c.signals.Rewrite.Notify() // No rewrite has moved the copy while it was flagged.
	}
	c.indexCopy(entry)
	return true
}

// SetVerified clears the unverified flag of the copy entry, which a read has found intact.
func (c *Catalog) SetVerified(entry segment.Entry) {
	if !entry.IsUnverified() {
		return
	}
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	if c.IsIndexed(entry) {
		current, _ := c.FindCopy(entry.Key)
		current.SetUnverified(false)
		c.indexCopy(current)
	}
}

// discardCopy queues the tombstone of a copy that is not indexed. The caller holds the mutex.
// The next Commit writes it at the latest, so the copy cannot outlive a committed removal of its key.
func (c *Catalog) discardCopy(discarded segment.Location) {
	c.queuedTombstones = append(c.queuedTombstones, discarded)
	c.GetSegment(discarded.Segment).pendingDeadBytes += discarded.GetExtent().GetLength()
	c.signals.Reclaim.Notify()
}

// Copy is the indexed copy of the key at KeyIndex.
type Copy struct {
	segment.Location
	KeyIndex uint32
	Owner    *Segment
}

// ListCopies returns the indexed copies of keys in disk order. It never blocks.
func (c *Catalog) ListCopies(keys []record.Key) []Copy {
	var items []Copy
	var next index.Cursor
	var owner *Segment
	RunInBatches(c.Mutex.RLocker(), len(keys), func(index int) {
		entry := c.index.FindNext(&next, &keys[index])
		if entry == nil {
			return
		}
		if items == nil {
			items = make([]Copy, 0, len(keys)-index)
		}
		if owner == nil || owner.ID != entry.Segment {
			owner = c.GetSegment(entry.Segment)
		}
		items = append(items, Copy{entry.Location, uint32(index), owner})
	})
	slices.SortFunc(items, func(a, b Copy) int { return cmp.Compare(a.GetDiskOrder(), b.GetDiskOrder()) })
	return items
}

// GetIndex returns the index, whose use needs the mutex.
func (c *Catalog) GetIndex() index.Reader { return &c.index }

// CountDamaged returns the number of damaged copies and of unacknowledged losses. The caller holds the mutex.
func (c *Catalog) CountDamaged() int64 {
	if c.isLossPending {
		return int64(len(c.damagedKeys) + len(c.losses))
	}
	return int64(len(c.damagedKeys))
}

// GetReplacedCount returns the number of damaged copies that intact ones have replaced since the start. The caller holds the mutex.
func (c *Catalog) GetReplacedCount() int64 { return c.replacedCount }

// IndexDurableCopies indexes entries, and discards the copies that they replace.
func (c *Catalog) IndexDurableCopies(entries []segment.Entry) {
	c.UpdateInBatches(len(entries), func(index int) {
		if replaced, isReplacement := c.indexCopy(entries[index]); isReplacement {
			c.discardCopy(replaced.Location)
			if replaced.IsDamaged() && !entries[index].IsDamaged() {
				c.replacedCount++
			}
		}
	})
}

// RemoveCopy takes key out of the index, and returns its copy with the segment, which is nil if key is not indexed.
// The copy keeps its space until CommitRemoval. The caller holds the mutex.
func (c *Catalog) RemoveCopy(key record.Key) (segment.Entry, *Segment) {
	entry, isFound := c.index.Remove(key)
	if !isFound {
		return segment.Entry{}, nil
	}
	c.countCopy(entry, -1)
	owner := c.GetSegment(entry.Segment)
	owner.pendingDeadBytes += entry.GetExtent().GetLength()
	return entry, owner
}

// CommitRemoval makes the tombstones of copies, which are results of RemoveCopy, durable. After an error the reclaimer keeps trying.
func (c *Catalog) CommitRemoval(copies []segment.Location) error {
	c.Mutex.Lock()
	c.queuedTombstones = append(c.queuedTombstones, copies...)
	c.Mutex.Unlock()
	err := c.FlushTombstones()
	if err != nil {
		c.signals.Reclaim.Notify()
	}
	return err
}
