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
	mutex sched.Mutex // protects the other fields; taken before Store.mutex
	file  vfs.File
	// size is a multiple of tombstoneSize. Writing it also takes Store.mutex, so either mutex suffices to read it.
	size         int64
	chargedBytes int64
}

// setLogSize records the size of the log. Its space is charged whatever the quota, since writing it frees more.
func (s *Store) setLogSize(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chargedBytes := 2 * vfs.RoundUp(size) // with the mirror
	s.account.Release(s.log.chargedBytes - chargedBytes)
	s.log.size, s.log.chargedBytes = size, chargedBytes
}

// flushTombstones returns once every tombstone queued before the call is durable.
func (s *Store) flushTombstones() error {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	return s.writeQueuedTombstones()
}

// writeQueuedTombstones is flushTombstones for a caller that holds the log's mutex.
func (s *Store) writeQueuedTombstones() error {
	s.mutex.RLock()
	isEmpty := len(s.queuedTombstones) == 0
	s.mutex.RUnlock()
	if err := s.checkWritable(); err != nil || isEmpty {
		return err
	}
	return s.appendToLog()
}

// appendToLog writes the queued tombstones and the changes of the catalog with one fsync. The caller holds the log's mutex.
func (s *Store) appendToLog() error {
	s.mutex.Lock()
	queued, updates, generation := s.queuedTombstones, s.listCatalogUpdates(), s.GetGeneration()
	// Every backup from before an upgrade has generation zero, so a store with records must not keep that.
	if len(updates) > 0 || generation == 0 && len(s.segments) > 0 {
		generation = s.getNextGeneration()
	}
	s.queuedTombstones = nil
	stamps := s.listStampUpdates()
	s.mutex.Unlock()
	isGenerationOnly := len(queued)+len(updates) == 0
	if isGenerationOnly && generation == s.GetGeneration() {
		return nil
	}
	changes := s.groupBySegment(queued)
	encoded := appendStampUpdates(nil, stamps)
	for _, change := range changes {
		encoded = appendExtents(encoded, logTombstone, change.owner.salt, change.extents)
	}
	if generation != s.GetGeneration() {
		encoded = appendGeneration(encoded, generation)
	}
	for _, update := range updates {
		encoded = appendGaps(encoded, update.owner.salt, update.owner.gaps.restrictTo(update.owner.unloggedGaps))
		encoded = appendCatalogEntry(encoded, update.owner.salt, update.entry)
	}
	if err := s.writeLogRecords(encoded); isGenerationOnly && errors.Is(err, quota.ErrFull) {
		return nil // The catalog is current, and a full filesystem must not keep the node from completing a range.
	} else if err != nil {
		s.mutex.Lock()
		s.queuedTombstones = append(s.queuedTombstones, queued...)
		s.mutex.Unlock()
		return err
	}
	s.generation.Store(generation)
	s.setLoggedStamps(stamps)
	s.updateInBatches(len(updates), func(index int) {
		updates[index].owner.cataloged, updates[index].owner.unloggedGaps = updates[index].entry, nil
	})
	for _, change := range changes {
		s.addDeadExtents(change.owner, change.extents)
	}
	s.notifyTasks()
	return nil
}

// writeLogRecords durably appends encoded. The caller holds the log's mutex.
func (s *Store) writeLogRecords(encoded []byte) error {
	err := s.account.RetryToReclaim(func() error { return s.disk.write(s.log.file, encoded, s.log.size) })
	if err == nil {
		err = s.disk.sync(s.log.file)
	}
	if err == nil {
		s.writeMirror(encoded, s.log.size)
		s.setLogSize(s.log.size + int64(len(encoded)))
		s.mutex.RLock()
		isCheckpointDue := s.getObsoleteLogBytes() > 0
		s.mutex.RUnlock()
		if isCheckpointDue { // Stamps and catalog entries supersede earlier ones, without a removal that would wake the reclaimer.
			s.reclaimSignal.Notify()
		}
	}
	return err
}

// addDeadExtents recomputes the dead space of owner, with extents that were pending. The caller holds the log's mutex.
func (s *Store) addDeadExtents(owner *segment, extents extentSet) {
	s.mutex.RLock()
	dataEnd, footerSpans, isAppending := owner.dataEnd, owner.footerSpans, owner.state == stateAppending
	s.mutex.RUnlock()
	dead := computeDeadSpace(owner.dead.extents.add(extents...), dataEnd, footerSpans, isAppending)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	owner.dead = dead
	owner.pendingDeadBytes -= extents.getLength()
}

type segmentExtents struct {
	owner   *segment
	extents extentSet
}

// groupBySegment sorts copies and coalesces the adjacent ones.
func (s *Store) groupBySegment(copies []location) (groups []segmentExtents) {
	slices.SortFunc(copies, func(a, b location) int { return cmp.Compare(a.getDiskOrder(), b.getDiskOrder()) })
	for index, current := range copies {
		if index == 0 || current.segment != copies[index-1].segment {
			s.mutex.RLock()
			groups = append(groups, segmentExtents{owner: s.getSegment(current.segment)})
			s.mutex.RUnlock()
		}
		group := &groups[len(groups)-1]
		group.extents = group.extents.append(current.getExtent())
	}
	return groups
}

// getObsoleteLogBytes returns what a checkpoint would free, or 0 if that is too little. The caller holds the mutex.
func (s *Store) getObsoleteLogBytes() int64 {
	var neededBytes int64
	for _, current := range s.segments {
		neededBytes += tombstoneSize * int64(2+len(current.dead.extents)+2*(len(current.gaps.torn)+len(current.gaps.lost)))
		neededBytes += tombstoneSize * int64(len(current.truncated.tombstones)+len(current.truncated.gaps.torn)+len(current.truncated.gaps.lost))
	}
	minBytes := neededBytes + minCheckpointBytes
	if s.isSpaceShort.Load() { // The tombstones of small records take half of what their compaction has freed.
		minBytes = neededBytes/16 + minCheckpointBytes
	}
	if s.log.size-neededBytes < minBytes {
		return 0
	}
	return s.log.size - neededBytes
}

// checkpointLog rewrites the log if over half of it is obsolete, or if it lists a loss that has been acknowledged.
func (s *Store) checkpointLog() error {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	s.mutex.RLock()
	isDue := s.isCheckpointDue || s.getObsoleteLogBytes() > 0
	s.mutex.RUnlock()
	if !isDue {
		return nil
	}
	return s.account.RetryToReclaim(s.rewriteLog)
}

// rewriteLog replaces the log by the entries, tombstones and gaps of the existing segments. The caller holds the log's mutex.
func (s *Store) rewriteLog() error {
	s.mutex.RLock()
	entries, isComplete, generation := make([]catalogUpdate, len(s.segments)), !s.isLossPending, s.getNextGeneration()
	for index, current := range s.segments {
		entries[index] = catalogUpdate{current, current.cataloged}
	}
	s.mutex.RUnlock()
	encoded := appendEpochs(appendGeneration(nil, generation), s.epochs...)
	for _, ancestor := range s.ancestors {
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
	if err := s.removeMirror(); err != nil {
		return err
	}
	if err := s.disk.syncDirectory(); err != nil { // The unlinks must be durable before their tombstones are dropped.
		return err
	}
	file, err := s.replaceFile(quota.PriorityReclaim, tombstoneLogName, neededBytes, func(file vfs.File) error { return s.disk.write(file, encoded, 0) })
	if err != nil {
		return err
	}
	file, s.log.file = s.log.file, file
	s.writeMirror(encoded, 0)
	s.setLogSize(neededBytes)
	s.generation.Store(generation)
	s.mutex.Lock()
	if isComplete || s.isLossPending { // Otherwise the loss was acknowledged during the rewrite.
		s.isCheckpointDue = false
	}
	s.mutex.Unlock()
	if file == nil { // Open could not open the previous log.
		return nil
	}
	return file.Close()
}
