package store

import (
	"bytes"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/vfs"
)

func TestGetCachedReturnsOnlyIntactRecordsWithinMaxSize(t *testing.T) {
	const size = 5000
	s, records := openRealStore(t, t.TempDir(), Options{}), makeEqualRecords(1, 1, size)
	requireNoError(t, s.Put(quota.PriorityClient, records))
	key := records[0].Key
	_, err := s.Get(key) // This opens the file.
	requireNoError(t, err)
	s.mutex.RLock()
	entry, owner := s.findCopy(key)
	s.mutex.RUnlock()
	requireNoError(t, s.files.useFile(owner, func(file vfs.File) error {
		if reader, isSupported := file.(vfs.CachedReader); !isSupported || !reader.ReadCachedAt(make([]byte, 1), int64(entry.offset)) {
			t.Skip("the system cannot read from the page cache alone")
		}
		if data, isCached := s.GetCached(key, size); !isCached || !bytes.Equal(data, records[0].Data) {
			t.Errorf("GetCached returned %d bytes and %t, expected the record of %d bytes", len(data), isCached, size)
		}
		if _, isCached := s.GetCached(key, size-1); isCached {
			t.Errorf("GetCached returned a record of %d bytes for maxSize %d", size, size-1)
		}
		if _, isCached := s.GetCached(record.Key{}, size); isCached {
			t.Error("GetCached returned a record for an absent key")
		}
		_, err := file.WriteAt([]byte{^records[0].Data[0]}, int64(entry.offset)+entryHeaderSize)
		return err
	}))
	if _, isCached := s.GetCached(key, size); isCached {
		t.Error("GetCached returned a corrupted record")
	}
}
