package store

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// minVerificationPause limits the retries of the verifier while the process lacks descriptors.
const minVerificationPause = time.Millisecond

// checkStamps verifies the first of the copies whose segments have changed since the log had their stamps.
func (r *Recovery) checkStamps(version int) {
	if r.catalog.flagChangedSegments(version) {
		r.unverifiedKeys = record.RangeSet{record.FullRange}
	}
	for byteCount := int64(0); byteCount < r.getOpenVerificationBytes() && len(r.ListUnverifiedKeys()) > 0; {
		byteCount += r.verifyNextCopies()
	}
}

// verifyNextCopies reads the lowest unverified copies, each of which is then intact or flagged as damaged. It returns their size.
func (r *Recovery) verifyNextCopies() (byteCount int64) {
	var keys []record.Key
	r.catalog.scanIndex(r.ListUnverifiedKeys()[0], func(entry *indexEntry) bool {
		if entry.isUnverified() {
			keys, byteCount = append(keys, entry.key), byteCount+entry.getExtent().getLength()
		}
		return byteCount < 2*r.segmentBytes
	})
	r.readRecords(keys, func(int, []byte) {})
	r.catalog.mutex.Lock()
	defer r.catalog.mutex.Unlock()
	r.unverifiedKeys = nil
	if len(keys) > 0 { // A lack of descriptors leaves a copy unverified, so the next call passes these keys again.
		r.unverifiedKeys = record.RangeSet{{First: keys[0], Last: record.FullRange.Last}}
	}
	return byteCount
}

// runVerifier verifies the copies that Open has left, in at most half of the disk's time.
func (r *Recovery) runVerifier() {
	for len(r.ListUnverifiedKeys()) > 0 && r.disk.checkWritable() == nil {
		startedAt := r.runtime.Now()
		byteCount := r.verifyNextCopies()
		sched.Sleep(r.runtime, max(r.runtime.Now().Sub(startedAt), minVerificationPause))
		r.disk.awaitThrottle(byteCount, false)
	}
	r.catalog.flushStamps()
}

// ListUnverifiedKeys returns ranges that contain every copy in a replaced or modified file that no read has verified yet.
// AppendEntries lists such a copy as damaged. The caller must not modify the result. It never blocks.
func (r *Recovery) ListUnverifiedKeys() record.RangeSet {
	r.catalog.mutex.RLock()
	defer r.catalog.mutex.RUnlock()
	return r.unverifiedKeys
}

// getOpenVerificationBytes returns how much Open verifies itself. It covers the segments that a crash leaves without a logged stamp.
func (r *Recovery) getOpenVerificationBytes() int64 { return max(32*r.segmentBytes, 16<<20) }
