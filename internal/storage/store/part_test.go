package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
)

func TestReadPart(t *testing.T) {
	const size = 2*partBlockSize + 1000
	s, records := openRealStore(t, t.TempDir(), Options{}), makeEqualRecords(1, 2, size)
	requireNoError(t, s.Put(quota.PriorityClient, records))
	for _, item := range records {
		for _, bounds := range [][2]int{{0, 1}, {0, partBlockSize}, {partBlockSize - 1, partBlockSize + 1}, {2 * partBlockSize, size}, {size - 1, size}} {
			part := make([]byte, bounds[1]-bounds[0])
			if err := s.ReadPart(item.Key, bounds[0], part); err != nil || !bytes.Equal(part, item.Data[bounds[0]:bounds[1]]) {
				t.Errorf("ReadPart of bytes %v returned other bytes or error %v", bounds, err)
			}
		}
		if err := s.ReadPart(item.Key, size-1, make([]byte, 2)); err == nil {
			t.Error("ReadPart past the end of the record succeeded")
		}
	}
	if err := s.ReadPart(record.Key{}, 0, make([]byte, 1)); !errors.Is(err, ErrNotFound) {
		t.Errorf("ReadPart of an absent key returned %v, expected ErrNotFound", err)
	}
}
