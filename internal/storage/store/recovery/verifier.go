package recovery

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// minVerificationPause limits the retries of the verifier while the process lacks descriptors.
const minVerificationPause = time.Millisecond

// checkStamps verifies the first of the copies whose segments have changed since the log had their stamps.
func (r *Recovery) checkStamps(version int) {
	if r.catalog.FlagChangedSegments(version) {
		r.unverifiedKeys = record.RangeSet{record.FullRange}
	}
	for byteCount := int64(0); byteCount < r.getOpenVerificationBytes() && len(r.ListUnverifiedKeys()) > 0; {
		byteCount += r.verifyNextCopies()
	}
}

// verifyNextCopies reads the lowest unverified copies, each of which is then intact or flagged as damaged. It returns their size.
func (r *Recovery) verifyNextCopies() (byteCount int64) {
	var keys []record.Key
	r.catalog.ScanIndex(r.ListUnverifiedKeys()[0], func(entry *segment.Entry) bool {
		if entry.IsUnverified() {
			keys, byteCount = append(keys, entry.Key), byteCount+entry.GetExtent().GetLength()
		}
		return byteCount < 2*r.segmentBytes
	})
	r.readRecords(keys, func(int, []byte) {})
	r.catalog.Mutex.Lock()
	defer r.catalog.Mutex.Unlock()
	r.unverifiedKeys = nil
	if len(keys) > 0 { // A lack of descriptors leaves a copy unverified, so the next call passes these keys again.
		r.unverifiedKeys = record.RangeSet{{First: keys[0], Last: record.FullRange.Last}}
	}
	return byteCount
}

// RunVerifier verifies the copies that Open has left, in at most half of the disk's time.
func (r *Recovery) RunVerifier() {
	for len(r.ListUnverifiedKeys()) > 0 && r.disk.CheckWritable() == nil {
		startedAt := r.runtime.Now()
		byteCount := r.verifyNextCopies()
		sched.Sleep(r.runtime, max(r.runtime.Now().Sub(startedAt), minVerificationPause))
		r.disk.AwaitThrottle(byteCount, false)
	}
	r.catalog.FlushStamps()
}

// ListUnverifiedKeys returns ranges that contain every copy in a replaced or modified file that no read has verified yet.
// AppendEntries lists such a copy as damaged. The caller must not modify the result. It never blocks.
func (r *Recovery) ListUnverifiedKeys() record.RangeSet {
	r.catalog.Mutex.RLock()
	defer r.catalog.Mutex.RUnlock()
	return r.unverifiedKeys
}

// getOpenVerificationBytes returns how much Open verifies itself. It covers the segments that a crash leaves without a logged stamp.
func (r *Recovery) getOpenVerificationBytes() int64 { return max(32*r.segmentBytes, 16<<20) }
