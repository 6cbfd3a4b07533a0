package store

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

func measureCachedBytes(t *testing.T, s *Store) (cachedBytes int) {
	visitFiles(t, s, func(file vfs.File) {
		var status unix.Cachestat_t
		if err := unix.Cachestat(uint(file.(interface{ Fd() uintptr }).Fd()), &unix.CachestatRange{}, &status, 0); err != nil {
			t.Skipf("cachestat is unavailable: %v", err)
		}
		cachedBytes += int(status.Cache) * unix.Getpagesize()
	})
	return cachedBytes
}

func TestDiskReadsEndWithTheRequestedRecords(t *testing.T) {
	const recordSize, batchCount = 300_000, 30
	s, records := openRealStore(t, t.TempDir(), Options{ArrivalOrder: true}), sortRecords(makeEqualRecords(1, 2*batchCount, recordSize))
	requireNoError(t, s.Put(quota.PriorityRepair, records))
	writtenBytes := measureCachedBytes(t, s)
	if dropPageCache(t, s); writtenBytes == 0 || measureCachedBytes(t, s) > 0 {
		t.Skip("the filesystem of the temporary directory does not report or does not evict cached pages")
	}
	s.ReadBatch(getKeys(records[:batchCount]), func(int, []byte) {})
	batchBytes := measureCachedBytes(t, s)
	if limit := batchCount*(segment.EntryHeaderSize+recordSize) + unix.Getpagesize(); batchBytes > limit {
		t.Errorf("a batch read %d bytes from the disk, expected at most %d", batchBytes, limit)
	}
	requireNoError(t, s.ReadPart(records[batchCount+1].Key, 0, make([]byte, 1000)))
	if actual := measureCachedBytes(t, s) - batchBytes; actual < recordSize || actual > recordSize+2*unix.Getpagesize() {
		t.Errorf("a part read %d bytes from the disk, expected its record of %d", actual, recordSize)
	}
}
