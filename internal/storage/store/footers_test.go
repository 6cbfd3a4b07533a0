package store

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/compaction"
	"github.com/fenwick-commons/fenwick/internal/storage/store/recovery"
)

// runWithFooterCache calls body with a store whose footers are cached, and its records in key order.
func runWithFooterCache(t *testing.T, body func(*fixture, []record.Record)) {
	runWithStore(t, Options{SegmentBytes: minSegmentBytes}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 400, 10_000)
		f.putEach(records)
		f.sleep(settleTime)
		_, err := f.fs.Stat(recovery.FooterCacheName)
		f.check(err)
		body(f, sortRecords(records))
	})
}

func TestDamagedFooterCacheLosesNothing(t *testing.T) {
	t.Parallel()
	runWithFooterCache(t, func(f *fixture, records []record.Record) {
		for offset := int64(0); offset < 700; offset += 3 {
			f.flipByte(recovery.FooterCacheName, offset)
			f.restart()
			if count := f.GetStats().RecordCount; count != int64(len(records)) || len(f.ListLosses()) > 0 {
				t.Errorf("damage at offset %d left %d of %d records and the losses %q", offset, count, len(records), f.ListLosses())
			}
			f.flipByte(recovery.FooterCacheName, offset)
		}
		f.checkContent(records)
	})
}

func TestFooterCacheHidesNoTruncation(t *testing.T) {
	for name, isWithinEntry := range map[string]bool{"within an entry": true, "at an entry boundary": false} {
		t.Run(name, func(t *testing.T) {
			runWithFooterCache(t, func(f *fixture, records []record.Record) {
				key := records[1].Key
				entry, owner := f.catalog.FindCopy(key)
				size := int64(entry.Offset)
				if isWithinEntry {
					key, size = records[0].Key, vfs.BlockSize
					_, owner = f.catalog.FindCopy(key)
				}
				f.kill()
				f.truncateFile(owner.Name, size)
				f.check(f.open())
				if f.Has(key) || len(f.ListLosses()) != 1 {
					t.Errorf("Has = %t with the losses %q, expected false and one loss", f.Has(key), f.ListLosses())
				}
			})
		})
	}
}

func TestNewFooterRemovesTheFooterCache(t *testing.T) {
	runWithFooterCache(t, func(f *fixture, records []record.Record) {
		_, owner := f.catalog.FindCopy(records[0].Key)
		f.kill()
		f.truncateFile(owner.Name, int64(owner.GetDataEnd()))
		f.check(f.open())
		f.checkLoss("missing footer", false)
		if _, err := f.fs.Stat(recovery.FooterCacheName); err == nil {
			t.Error("the cache exists after a segment got a new footer, expected it to be removed")
		}
	})
}

func TestFooterCacheRestoresNoRemovedRecordAndIsFreed(t *testing.T) {
	runWithFooterCache(t, func(f *fixture, records []record.Record) {
		f.remove(records[101:103])
		f.restart()
		f.checkContent(slices.Concat(records[:101], records[103:]))
		f.remove(records[3:])
		f.sleep(compaction.IdleTimeout / 2)
		if _, err := f.fs.Stat(recovery.FooterCacheName); err == nil {
			t.Error("the cache exists after its segments were unlinked, expected it to be removed")
		}
		checkSpace(t, f.Store, f.fs, f.capacityBytes)
	})
}
