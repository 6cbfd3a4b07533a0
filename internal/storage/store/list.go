package store

import (
	"errors"
	"io/fs"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/recovery"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// listBatchCount is the number of records that ListIntactKeys verifies at a time.
const listBatchCount = 8192

// ListIntactKeys calls visit, in ascending order, with each key in the store of filesystem whose bytes have that SHA-256.
// It modifies nothing, and stops at the first error of visit. A data directory without a store has no keys.
func ListIntactKeys(filesystem vfs.FS, visit func(record.Key) error) error {
	return inspectStore(filesystem, func(s *Store, inspection *recovery.Inspection) error {
		inspection.ResolveDuplicateCopies()
		return s.visitIntactKeys(visit)
	})
}

// CountDuplicates returns, for each key with several intact copies that no tombstone covers, their number less one. It modifies nothing.
func CountDuplicates(filesystem vfs.FS) (map[record.Key]int, error) {
	counts := map[record.Key]int{}
	err := inspectStore(filesystem, func(_ *Store, inspection *recovery.Inspection) error {
		counts = inspection.CountDuplicates()
		return nil
	})
	return counts, err
}

// inspectStore calls inspect, unless filesystem has no store, with a store that has indexed every segment and must not be written to.
func inspectStore(filesystem vfs.FS, inspect func(*Store, *recovery.Inspection) error) (err error) {
	names, err := catalog.ListDirectory(filesystem)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s := newStore(sched.System{}, filesystem, nil, Options{MaxOpenFiles: defaultMaxOpenFiles, SyncEnds: new(false)})
	defer func() { err = errors.Join(err, s.closeFiles()) }()
	inspection, err := s.recovery.LoadReadOnly(names)
	if err != nil {
		return err
	}
	return errors.Join(inspect(s, inspection), inspection.GetOpenError())
}

func (s *Store) visitIntactKeys(visit func(record.Key) error) error {
	for bounds, hasMore := record.FullRange, true; hasMore; {
		var keys []record.Key
		for _, entry := range s.catalog.AppendEntries(nil, bounds, listBatchCount) {
			keys = append(keys, entry.Key)
		}
		if len(keys) == 0 {
			break
		}
		isIntact := make([]bool, len(keys))
		s.ConfirmChunks(keys, visitEach(func(index int, data []byte) { isIntact[index] = record.ComputeKey(data) == keys[index] }))
		for index, key := range keys {
			if isIntact[index] {
				if err := visit(key); err != nil {
					return err
				}
			}
		}
		bounds, hasMore = bounds.After(keys[len(keys)-1])
	}
	return nil
}

// IsSegmentName reports whether name, relative to the data directory, is that of a segment. Open syncs those that need it.
func IsSegmentName(name string) bool {
	_, _, isSegment := segment.ParseName(name)
	return isSegment
}
