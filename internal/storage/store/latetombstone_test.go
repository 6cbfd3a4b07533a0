package store

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

func TestCopyThatAwaitsItsTombstoneBacksNoProofOrReceipt(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 2, segment.LargeRecordSize)
		f.putEach(records)
		removal := f.Remove(getKeys(records))
		f.sleep(time.Hour)
		f.ReadChunks(getKeys(records), visitEach(func(index int, _ []byte) { t.Errorf("a proof has read the removed record %d", index) }))
		if _, err := f.Get(records[0].Key); !errors.Is(err, ErrNotFound) || len(f.AppendEntries(nil, record.FullRange, 2)) > 0 {
			t.Errorf("Get = %v before the tombstone, expected ErrNotFound and an empty list", err)
		}
		f.check(f.Put(quota.PriorityClient, records[:1]))
		f.check(removal.Commit())
		f.sleep(settleTime)
		f.restart()
		f.checkContent(records[:1])
	})
}
