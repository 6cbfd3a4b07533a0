package store

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// A footer outlasts its entries, so it lists intact records only together with the log of its own time. A copy of a store can
// combine files of different times. The log therefore has the stamp of each sealed segment as the store left it.
//
// Invariant: a stamp is logged only while the log explains every entry that the segment's footer lists and its file lacks.

// minVerificationPause limits the retries of the verifier while the process lacks descriptors.
const minVerificationPause = time.Millisecond

func appendStamp(buffer []byte, owner salt, stamp vfs.Stamp) []byte {
	if stamp == 0 {
		return buffer
	}
	return appendLogRecord(buffer, logStamp, owner, uint32(stamp>>32), uint32(stamp))
}

// stampUpdate is the next logged stamp of a segment.
type stampUpdate struct {
	owner *segment
	stamp vfs.Stamp
}

// listStampUpdates returns the stamps that may be logged, and are not yet. The caller holds the mutex.
func (s *Store) listStampUpdates() (updates []stampUpdate) {
	if !s.areStampsChecked || s.isLossPending {
		return nil
	}
	for _, g := range s.segments {
		isExplained := g.unverifiedCount+g.damagedCount+g.pendingDeadBytes == 0 && len(g.unreadable)+len(g.unloggedGaps) == 0
		if g.state == stateSealed && g.stamp != g.loggedStamp && isExplained {
			updates = append(updates, stampUpdate{g, g.stamp})
		}
	}
	return updates
}

// flushStamps logs the stamps that would otherwise wait for another write of the log. A failure only costs a verification.
func (s *Store) flushStamps() {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	s.mutex.RLock()
	updates := s.listStampUpdates()
	s.mutex.RUnlock()
	if len(updates) > 0 && s.writeLogRecords(appendStampUpdates(nil, updates)) == nil {
		s.setLoggedStamps(updates)
	}
}

func appendStampUpdates(buffer []byte, updates []stampUpdate) []byte {
	for _, update := range updates {
		buffer = appendStamp(buffer, update.owner.salt, update.stamp)
	}
	return buffer
}

// setLoggedStamps follows the fsync of updates. The caller holds the log's mutex.
func (s *Store) setLoggedStamps(updates []stampUpdate) {
	s.updateInBatches(len(updates), func(index int) { updates[index].owner.loggedStamp = updates[index].stamp })
}

// checkStamps flags the entries of each segment whose stamp is not the logged one, and verifies the first of them.
// A store from before stampedVersion has no stamps, and is trusted unless it shows a loss.
func (s *Store) checkStamps(version int) {
	isChanged := func(g *segment) bool { return g.stamp != g.loggedStamp && !g.isScanned }
	s.mutex.Lock()
	if (version >= stampedVersion || len(s.losses) > 0) && slices.ContainsFunc(s.segments, isChanged) {
		s.index.visitRange(record.FullRange, func(entry *indexEntry) bool {
			if owner := s.getSegment(entry.segment); isChanged(owner) {
				entry.sizeAndFlags |= unverifiedFlag
				owner.unverifiedCount++
			}
			return true
		})
		s.unverifiedKeys = record.RangeSet{record.FullRange}
	}
	s.areStampsChecked = true
	s.mutex.Unlock()
	for byteCount := int64(0); byteCount < s.options.getOpenVerificationBytes() && len(s.ListUnverifiedKeys()) > 0; {
		byteCount += s.verifyNextCopies()
	}
}

// verifyNextCopies reads the lowest unverified copies, each of which is then intact or flagged as damaged. It returns their size.
func (s *Store) verifyNextCopies() (byteCount int64) {
	var keys []record.Key
	s.scanIndex(s.ListUnverifiedKeys()[0], func(entry *indexEntry) bool {
		if entry.isUnverified() {
			keys, byteCount = append(keys, entry.key), byteCount+entry.getExtent().getLength()
		}
		return byteCount < 2*s.options.SegmentBytes
	})
	s.newBatchReader(keys, checkPath).visitAll(func([]int, [][]byte) bool { return true })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unverifiedKeys = nil
	if len(keys) > 0 { // A lack of descriptors leaves a copy unverified, so the next call passes these keys again.
		s.unverifiedKeys = record.RangeSet{{First: keys[0], Last: record.FullRange.Last}}
	}
	return byteCount
}

// runVerifier verifies the copies that Open has left, in at most half of the disk's time.
func (s *Store) runVerifier() {
	for len(s.ListUnverifiedKeys()) > 0 && s.checkWritable() == nil {
		startedAt := s.runtime.Now()
		byteCount := s.verifyNextCopies()
		sched.Sleep(s.runtime, max(s.runtime.Now().Sub(startedAt), minVerificationPause))
		if throttle := s.throttle.Load(); throttle != nil {
			(*throttle)(int(byteCount), false)
		}
	}
	s.flushStamps()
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

// ListUnverifiedKeys returns ranges that contain every copy in a replaced or modified file that no read has verified yet.
// AppendEntries lists such a copy as damaged. The caller must not modify the result. It never blocks.
func (s *Store) ListUnverifiedKeys() record.RangeSet {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.unverifiedKeys
}
