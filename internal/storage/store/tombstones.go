package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// minCheckpointBytes is the least amount of obsolete tombstones for which the log is rewritten.
const minCheckpointBytes = 32 << 10

// tombstoneLog is the file that lists all segments and their dead extents, so that a removal costs one fsync.
type tombstoneLog struct {
	mutex sched.Mutex // protects the other fields; taken before Catalog.Mutex
	file  vfs.File
	// size is a multiple of tombstoneSize. Writing it also takes Catalog.Mutex, so either mutex suffices to read it.
	size         int64
	chargedBytes int64
}

// setLogSize records the size of the log. Its space is charged whatever the quota, since writing it frees more.
func (c *Catalog) setLogSize(size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chargedBytes := 2 * vfs.RoundUp(size) // with the mirror
	c.account.Release(c.log.chargedBytes - chargedBytes)
	c.log.size, c.log.chargedBytes = size, chargedBytes
}

// flushTombstones returns once every tombstone queued before the call is durable.
func (c *Catalog) flushTombstones() error {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	return c.writeQueuedTombstones()
}

// writeQueuedTombstones is flushTombstones for a caller that holds the log's mutex.
func (c *Catalog) writeQueuedTombstones() error {
	c.mutex.RLock()
	isEmpty := len(c.queuedTombstones) == 0
	c.mutex.RUnlock()
	if err := c.disk.checkWritable(); err != nil || isEmpty {
		return err
	}
	return c.appendToLog()
}

// appendToLog writes the queued tombstones and the changes of the catalog with one fsync. The caller holds the log's mutex.
func (c *Catalog) appendToLog() error {
	c.mutex.Lock()
	queued, updates, generation := c.queuedTombstones, c.listCatalogUpdates(), c.GetGeneration()
	// Every backup from before an upgrade has generation zero, so a store with records must not keep that.
	if len(updates) > 0 || generation == 0 && len(c.segments) > 0 {
		generation = c.getNextGeneration()
	}
	c.queuedTombstones = nil
	stamps := c.listStampUpdates()
	c.mutex.Unlock()
	isGenerationOnly := len(queued)+len(updates) == 0
	if isGenerationOnly && generation == c.GetGeneration() {
		return nil
	}
	changes := c.groupBySegment(queued)
	encoded := appendStampUpdates(nil, stamps)
	for _, change := range changes {
		encoded = appendExtents(encoded, logTombstone, change.owner.salt, change.extents)
	}
	if generation != c.GetGeneration() {
		encoded = appendGeneration(encoded, generation)
	}
	for _, update := range updates {
		encoded = appendGaps(encoded, update.owner.salt, update.owner.gaps.restrictTo(update.owner.unloggedGaps))
		encoded = appendCatalogEntry(encoded, update.owner.salt, update.entry)
	}
	if err := c.writeLogRecords(encoded); isGenerationOnly && errors.Is(err, quota.ErrFull) {
		return nil // The catalog is current, and a full filesystem must not keep the node from completing a range.
	} else if err != nil {
		c.mutex.Lock()
		c.queuedTombstones = append(c.queuedTombstones, queued...)
		c.mutex.Unlock()
		return err
	}
	c.generation.Store(generation)
	c.setLoggedStamps(stamps)
	c.updateInBatches(len(updates), func(index int) {
		updates[index].owner.cataloged, updates[index].owner.unloggedGaps = updates[index].entry, nil
	})
	for _, change := range changes {
		c.addDeadExtents(change.owner, change.extents)
	}
	c.signals.notifyCompactor()
	return nil
}

// writeLogRecords durably appends encoded. The caller holds the log's mutex.
func (c *Catalog) writeLogRecords(encoded []byte) error {
	err := c.account.RetryToReclaim(func() error { return c.disk.write(c.log.file, encoded, c.log.size) })
	if err == nil {
		err = c.disk.sync(c.log.file)
	}
	if err == nil {
		c.writeMirror(encoded, c.log.size)
		c.setLogSize(c.log.size + int64(len(encoded)))
		c.mutex.RLock()
		isCheckpointDue := c.getObsoleteLogBytes() > 0
		c.mutex.RUnlock()
		if isCheckpointDue { // Stamps and catalog entries supersede earlier ones, without a removal that would wake the reclaimer.
			c.signals.Reclaim.Notify()
		}
	}
	return err
}

// addDeadExtents recomputes the dead space of owner, with extents that were pending. The caller holds the log's mutex.
func (c *Catalog) addDeadExtents(owner *segment, extents extentSet) {
	c.mutex.RLock()
	dataEnd, footerSpans, isAppending := owner.dataEnd, owner.footerSpans, owner.state == stateAppending
	c.mutex.RUnlock()
	dead := computeDeadSpace(owner.dead.extents.add(extents...), dataEnd, footerSpans, isAppending)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	owner.dead = dead
	owner.pendingDeadBytes -= extents.getLength()
}

type segmentExtents struct {
	owner   *segment
	extents extentSet
}

// groupBySegment sorts copies and coalesces the adjacent ones.
func (c *Catalog) groupBySegment(copies []location) (groups []segmentExtents) {
	slices.SortFunc(copies, func(a, b location) int { return cmp.Compare(a.getDiskOrder(), b.getDiskOrder()) })
	for index, current := range copies {
		if index == 0 || current.segment != copies[index-1].segment {
			c.mutex.RLock()
			groups = append(groups, segmentExtents{owner: c.getSegment(current.segment)})
			c.mutex.RUnlock()
		}
		group := &groups[len(groups)-1]
		group.extents = group.extents.append(current.getExtent())
	}
	return groups
}

// getObsoleteLogBytes returns what a checkpoint would free, or 0 if that is too little. The caller holds the mutex.
func (c *Catalog) getObsoleteLogBytes() int64 {
	var neededBytes int64
	for _, current := range c.segments {
		neededBytes += tombstoneSize * int64(2+len(current.dead.extents)+2*(len(current.gaps.torn)+len(current.gaps.lost)))
		neededBytes += tombstoneSize * int64(len(current.truncated.tombstones)+len(current.truncated.gaps.torn)+len(current.truncated.gaps.lost))
	}
	minBytes := neededBytes + minCheckpointBytes
	if c.isSpaceShort.Load() { // The tombstones of small records take half of what their compaction has freed.
		minBytes = neededBytes/16 + minCheckpointBytes
	}
	if c.log.size-neededBytes < minBytes {
		return 0
	}
	return c.log.size - neededBytes
}

// checkpointLog rewrites the log if over half of it is obsolete, or if it lists a loss that has been acknowledged.
func (c *Catalog) checkpointLog() error {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	c.mutex.RLock()
	isDue := c.isCheckpointDue || c.getObsoleteLogBytes() > 0
	c.mutex.RUnlock()
	if !isDue {
		return nil
	}
	return c.account.RetryToReclaim(c.rewriteLog)
}

// rewriteLog replaces the log by the entries, tombstones and gaps of the existing segments. The caller holds the log's mutex.
func (c *Catalog) rewriteLog() error {
	c.mutex.RLock()
	entries, isComplete, generation := make([]catalogUpdate, len(c.segments)), !c.isLossPending, c.getNextGeneration()
	for index, current := range c.segments {
		entries[index] = catalogUpdate{current, current.cataloged}
	}
	c.mutex.RUnlock()
	encoded := appendEpochs(appendGeneration(nil, generation), c.epochs...)
	for _, ancestor := range c.ancestors {
		encoded = appendGeneration(encoded, ancestor)
	}
	for _, listed := range entries {
		owner := listed.owner
		encoded = appendExtents(encoded, logTombstone, owner.salt, owner.dead.extents.subtract(owner.gaps.getExtents()).add(owner.truncated.tombstones...))
		encoded = appendGaps(appendGaps(encoded, owner.salt, owner.gaps), owner.salt, owner.truncated.gaps)
		encoded = appendCatalogEntry(appendStamp(encoded, owner.salt, owner.loggedStamp), owner.salt, listed.entry)
	}
	if isComplete { // Otherwise the absence of this record takes the place of the entries that showed the loss.
		encoded = appendLogRecord(encoded, logComplete, 0, 0, 0)
	}
	neededBytes := int64(len(encoded))
	if err := c.removeMirror(); err != nil {
		return err
	}
	if err := c.disk.syncDirectory(); err != nil { // The unlinks must be durable before their tombstones are dropped.
		return err
	}
	file, err := c.disk.replaceFile(quota.PriorityReclaim, tombstoneLogName, neededBytes, func(file vfs.File) error { return c.disk.write(file, encoded, 0) })
	if err != nil {
		return err
	}
	file, c.log.file = c.log.file, file
	c.writeMirror(encoded, 0)
	c.setLogSize(neededBytes)
	c.generation.Store(generation)
	c.mutex.Lock()
	if isComplete || c.isLossPending { // Otherwise the loss was acknowledged during the rewrite.
		c.isCheckpointDue = false
	}
	c.mutex.Unlock()
	if file == nil { // Open could not open the previous log.
		return nil
	}
	return file.Close()
}

// countQueuedTombstones returns the number of tombstones that are not yet durable. The caller holds the mutex.
func (c *Catalog) countQueuedTombstones() int { return len(c.queuedTombstones) }

// getLogSize returns the size of the log. The caller holds the mutex.
func (c *Catalog) getLogSize() int64 { return c.log.size }

// setSpaceShort sets whether removals lack space, in which case the log is rewritten sooner.
func (c *Catalog) setSpaceShort(isShort bool) { c.isSpaceShort.Store(isShort) }

// computeTombstoneBytes returns the most that count tombstones take in the log and its mirror.
func computeTombstoneBytes(count int) int64 { return 2 * tombstoneSize * int64(count) }
