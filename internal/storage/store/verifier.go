package store

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// minVerificationPause limits the retries of the verifier while the process lacks descriptors.
const minVerificationPause = time.Millisecond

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

// ListUnverifiedKeys returns ranges that contain every copy in a replaced or modified file that no read has verified yet.
// AppendEntries lists such a copy as damaged. The caller must not modify the result. It never blocks.
func (s *Store) ListUnverifiedKeys() record.RangeSet {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.unverifiedKeys
}
