package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

func TestHandOffBatchesAreSequential(t *testing.T) {
	const shareBytes, batchBytes = 256 << 20 / layoutScale, 8 << 20 / layoutScale
	w := newScaledWorkload(t, 6e9, 1, false)
	w.run(func() {
		w.upload(w.storeBytes/2, trickleInterval)
		s := w.store
		readInShares := func(shareBytes, batchBytes int) (result phaseResult) {
			before := w.fs.diskCounts
			for entries := s.AppendEntries(nil, record.FullRange, 10_000); len(entries) > 0; {
				keys, byteCount := record.TakeBatch(entries, shareBytes)
				entries, result.recordBytes = entries[len(keys):], result.recordBytes+int64(byteCount)
				for len(keys) > 0 {
					selected, hasMore := s.SelectAdjacent(keys, batchBytes)
					batch, _ := record.TakeBatch(selected, batchBytes)
					if keys = slices.DeleteFunc(keys, func(key record.Key) bool { return slices.Contains(batch, key) }); len(batch) < len(selected) || hasMore != (len(keys) > 0) {
						t.Errorf("SelectAdjacent returned %d bytes and hasMore = %t, with %d keys left", record.SumSizes(selected), hasMore, len(keys))
						return result
					}
					s.ReadBatch(batch, func(int, []byte) {})
					w.fs.moveHeadAway() // Other reads move the head between two batches.
				}
			}
			result.diskCounts = w.fs.subtract(before)
			return result
		}
		// The seeks rise between two merges, so the samples cover a doubling of the store, which includes a whole cycle.
		const sampleCount = 6
		var inDiskOrder phaseResult
		for range sampleCount {
			w.upload(w.storeBytes/2/sampleCount, trickleInterval)
			w.waitUntilSettled()
			sample := readInShares(shareBytes, batchBytes)
			if actual := sample.getBytesPerSeek() * layoutScale; actual < 3.6e6 {
				t.Errorf("hand-off of %d bytes read %.0f bytes per seek, expected at least 3.6 MB", sample.recordBytes, actual)
			}
			inDiskOrder.seekCount, inDiskOrder.recordBytes = inDiskOrder.seekCount+sample.seekCount, inDiskOrder.recordBytes+sample.recordBytes
		}
		inKeyOrder := readInShares(batchBytes, batchBytes)
		t.Logf("%.1f MB per seek in disk order, and %.1f in key order", inDiskOrder.getBytesPerSeek()*layoutScale/1e6, inKeyOrder.getBytesPerSeek()*layoutScale/1e6)
		checkSequential(t, "hand-off", inDiskOrder)
	})
}

func TestReservedSpaceIsKeptForItsRecords(t *testing.T) {
	runWithStore(t, Options{}, 1<<20, func(f *fixture) {
		records := makeRecords(1, 500_000, 500_000, 200_000)
		var entries []record.Entry
		for _, item := range records {
			entries = append(entries, record.Entry{Key: item.Key, Size: uint32(len(item.Data))})
		}
		reservation, fitting := f.ReserveSpace(entries)
		if err := f.Put(quota.PriorityRepair, records[1:2]); !errors.Is(err, quota.ErrFull) || !slices.Equal(fitting, []record.Entry{entries[0], entries[2]}) {
			t.Errorf("space was reserved for %v, and a put of the second record returned %v; expected the other two and a full quota", fitting, err)
		}
		reservation.ReleaseFor(records[:1])
		f.check(f.Put(quota.PriorityRepair, records[:1]))
		usedBytes := f.account.GetUsedBytes()
		if reservation.Release(); usedBytes-f.account.GetUsedBytes() != segment.GetStoredBytes(200_000) {
			t.Errorf("Release returned %d bytes, expected those of the third record", usedBytes-f.account.GetUsedBytes())
		}
	})
}
