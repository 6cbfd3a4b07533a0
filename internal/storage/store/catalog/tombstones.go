package catalog

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// MinCheckpointBytes is the least amount of obsolete tombstones for which the log is rewritten.
const MinCheckpointBytes = 32 << 10

// tombstoneLog is the file that lists all segments and their dead extents, so that a removal costs one fsync.
type tombstoneLog struct {
	mutex sched.Mutex // protects the other fields; taken before Catalog.Mutex
	file  vfs.File
	// size is a multiple of TombstoneSize. Writing it also takes Catalog.Mutex, so either mutex suffices to read it.
	size         int64
	chargedBytes int64
}

// setLogSize records the size of the log. Its space is charged whatever the quota, since writing it frees more.
func (c *Catalog) setLogSize(size int64) {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	chargedBytes := 2 * vfs.RoundUp(size) // with the mirror
	c.account.Release(c.log.chargedBytes - chargedBytes)
	c.log.size, c.log.chargedBytes = size, chargedBytes
}

// FlushTombstones returns once every tombstone queued before the call is durable.
func (c *Catalog) FlushTombstones() error {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	return c.writeQueuedTombstones()
}

// writeQueuedTombstones is FlushTombstones for a caller that holds the log's mutex.
func (c *Catalog) writeQueuedTombstones() error {
	c.Mutex.RLock()
	isEmpty := len(c.queuedTombstones) == 0
	c.Mutex.RUnlock()
	if err := c.disk.CheckWritable(); err != nil || isEmpty {
		return err
	}
	return c.appendToLog()
}

// appendToLog writes the queued tombstones and the changes of the catalog with one fsync. The caller holds the log's mutex.
func (c *Catalog) appendToLog() error {
	c.Mutex.Lock()
	queued, updates, generation := c.queuedTombstones, c.listCatalogUpdates(), c.GetGeneration()
	// Every backup from before an upgrade has generation zero, so a store with records must not keep that.
	if len(updates) > 0 || generation == 0 && len(c.segments) > 0 {
		generation = c.getNextGeneration()
	}
	c.queuedTombstones = nil
	stamps := c.listStampUpdates()
	c.Mutex.Unlock()
	isGenerationOnly := len(queued)+len(updates) == 0
	if isGenerationOnly && generation == c.GetGeneration() {
		return nil
	}
	changes := c.GroupBySegment(queued)
	encoded := appendStampUpdates(nil, stamps)
	for _, change := range changes {
		encoded = appendExtents(encoded, logTombstone, change.owner.Salt, change.Extents)
	}
	if generation != c.GetGeneration() {
		encoded = appendGeneration(encoded, generation)
	}
	for _, update := range updates {
		encoded = appendGaps(encoded, update.owner.Salt, update.owner.gaps.RestrictTo(update.owner.unloggedGaps))
		encoded = appendCatalogEntry(encoded, update.owner.Salt, update.entry)
	}
	if err := c.writeLogRecords(encoded); isGenerationOnly && errors.Is(err, quota.ErrFull) {
		return nil // The catalog is current, and a full filesystem must not keep the node from completing a range.
	} else if err != nil {
		c.Mutex.Lock()
		c.queuedTombstones = append(c.queuedTombstones, queued...)
		c.Mutex.Unlock()
		return err
	}
	c.generation.Store(generation)
	c.setLoggedStamps(stamps)
	c.UpdateInBatches(len(updates), func(index int) {
		updates[index].owner.cataloged, updates[index].owner.unloggedGaps = updates[index].entry, nil
	})
	for _, change := range changes {
		c.addDeadExtents(change.owner, change.Extents)
	}
	c.signals.NotifyCompactor()
	return nil
}

// writeLogRecords durably appends encoded. The caller holds the log's mutex.
func (c *Catalog) writeLogRecords(encoded []byte) error {
	err := c.account.RetryToReclaim(func() error { return c.disk.Write(c.log.file, encoded, c.log.size) })
	if err == nil {
		err = c.disk.Sync(c.log.file)
	}
	if err == nil {
		c.writeMirror(encoded, c.log.size)
		c.setLogSize(c.log.size + int64(len(encoded)))
		c.Mutex.RLock()
		isCheckpointDue := c.GetObsoleteLogBytes() > 0
		c.Mutex.RUnlock()
		if isCheckpointDue { // Stamps and catalog entries supersede earlier ones, without a removal that would wake the reclaimer.
			c.signals.Reclaim.Notify()
		}
	}
	return err
}

// addDeadExtents recomputes the dead space of owner, with extents that were pending. The caller holds the log's mutex.
func (c *Catalog) addDeadExtents(owner *Segment, extents segment.ExtentSet) {
	c.Mutex.RLock()
	dataEnd, footerSpans, isAppending := owner.dataEnd, owner.footerSpans, owner.state == StateAppending
	c.Mutex.RUnlock()
	dead := segment.ComputeDeadSpace(owner.dead.Extents.Add(extents...), dataEnd, footerSpans, isAppending)
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	owner.dead = dead
	owner.pendingDeadBytes -= extents.GetLength()
}

type segmentExtents struct {
	owner   *Segment
	Extents segment.ExtentSet
}

// GroupBySegment sorts copies and coalesces the adjacent ones.
func (c *Catalog) GroupBySegment(copies []segment.Location) (groups []segmentExtents) {
	slices.SortFunc(copies, func(a, b segment.Location) int { return cmp.Compare(a.GetDiskOrder(), b.GetDiskOrder()) })
	for index, current := range copies {
		if index == 0 || current.Segment != copies[index-1].Segment {
			c.Mutex.RLock()
			groups = append(groups, segmentExtents{owner: c.GetSegment(current.Segment)})
			c.Mutex.RUnlock()
		}
		group := &groups[len(groups)-1]
		group.Extents = group.Extents.Append(current.GetExtent())
	}
	return groups
}

// GetObsoleteLogBytes returns what a checkpoint would free, or 0 if that is too little. The caller holds the mutex.
func (c *Catalog) GetObsoleteLogBytes() int64 {
	var neededBytes int64
	for _, current := range c.segments {
		neededBytes += TombstoneSize * int64(2+len(current.dead.Extents)+2*(len(current.gaps.torn)+len(current.gaps.Lost)))
		neededBytes += TombstoneSize * int64(len(current.truncated.Tombstones)+len(current.truncated.Gaps.torn)+len(current.truncated.Gaps.Lost))
	}
	minBytes := neededBytes + MinCheckpointBytes
	if c.isSpaceShort.Load() { // The tombstones of small records take half of what their compaction has freed.
		minBytes = neededBytes/16 + MinCheckpointBytes
	}
	if c.log.size-neededBytes < minBytes {
		return 0
	}
	return c.log.size - neededBytes
}

// CheckpointLog rewrites the log if over half of it is obsolete, or if it lists a loss that has been acknowledged.
func (c *Catalog) CheckpointLog() error {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	c.Mutex.RLock()
	isDue := c.isCheckpointDue || c.GetObsoleteLogBytes() > 0
	c.Mutex.RUnlock()
	if !isDue {
		return nil
	}
	return c.account.RetryToReclaim(c.rewriteLog)
}

// rewriteLog replaces the log by the entries, tombstones and gaps of the existing segments. The caller holds the log's mutex.
func (c *Catalog) rewriteLog() error {
	c.Mutex.RLock()
	entries, isComplete, generation := make([]catalogUpdate, len(c.segments)), !c.isLossPending, c.getNextGeneration()
	for index, current := range c.segments {
		entries[index] = catalogUpdate{current, current.cataloged}
	}
	c.Mutex.RUnlock()
	encoded := appendEpochs(appendGeneration(nil, generation), c.epochs...)
	for _, ancestor := range c.ancestors {
		encoded = appendGeneration(encoded, ancestor)
	}
	for _, listed := range entries {
		owner := listed.owner
		encoded = appendExtents(encoded, logTombstone, owner.Salt, owner.dead.Extents.Subtract(owner.gaps.GetExtents()).Add(owner.truncated.Tombstones...))
		encoded = appendGaps(appendGaps(encoded, owner.Salt, owner.gaps), owner.Salt, owner.truncated.Gaps)
		encoded = appendCatalogEntry(appendStamp(encoded, owner.Salt, owner.loggedStamp), owner.Salt, listed.entry)
	}
	if isComplete { // Otherwise the absence of this record takes the place of the entries that showed the loss.
		encoded = appendLogRecord(encoded, logComplete, 0, 0, 0)
	}
	neededBytes := int64(len(encoded))
	if err := c.removeMirror(); err != nil {
		return err
	}
	if err := c.disk.SyncDirectory(); err != nil { // The unlinks must be durable before their tombstones are dropped.
		return err
	}
	file, err := c.disk.ReplaceFile(quota.PriorityReclaim, TombstoneLogName, neededBytes, func(file vfs.File) error { return c.disk.Write(file, encoded, 0) })
	if err != nil {
		return err
	}
	file, c.log.file = c.log.file, file
	c.writeMirror(encoded, 0)
	c.setLogSize(neededBytes)
	c.generation.Store(generation)
	c.Mutex.Lock()
	if isComplete || c.isLossPending { // Otherwise the loss was acknowledged during the rewrite.
		c.isCheckpointDue = false
	}
	c.Mutex.Unlock()
	if file == nil { // Open could not open the previous log.
		return nil
	}
	return file.Close()
}

// CountQueuedTombstones returns the number of tombstones that are not yet durable. The caller holds the mutex.
func (c *Catalog) CountQueuedTombstones() int { return len(c.queuedTombstones) }

// GetLogSize returns the size of the log. The caller holds the mutex.
func (c *Catalog) GetLogSize() int64 { return c.log.size }

// SetSpaceShort sets whether removals lack space, in which case the log is rewritten sooner.
func (c *Catalog) SetSpaceShort(isShort bool) { c.isSpaceShort.Store(isShort) }

// ComputeTombstoneBytes returns the most that count tombstones take in the log and its mirror.
func ComputeTombstoneBytes(count int) int64 { return 2 * TombstoneSize * int64(count) }
