package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// listBatchCount is the number of records that ListIntactKeys verifies at a time.
const listBatchCount = 8192

// ListIntactKeys calls visit, in ascending order, with each key in the store of filesystem whose bytes have that SHA-256.
// It modifies nothing, and stops at the first error of visit. A data directory without a store has no keys.
func ListIntactKeys(filesystem vfs.FS, visit func(record.Key) error) error {
	return loadReadOnly(filesystem, func(loader *segmentLoader) error {
		loader.resolveDuplicates()
		return loader.visitIntactKeys(visit)
	})
}

// CountDuplicates returns, for each key with several intact copies that no tombstone covers, their number less one. It modifies nothing.
func CountDuplicates(filesystem vfs.FS) (map[record.Key]int, error) {
	counts := map[record.Key]int{}
	return counts, loadReadOnly(filesystem, func(loader *segmentLoader) error {
		copies, hasIntactCopy := map[location]indexEntry{}, map[record.Key]bool{}
		for _, displaced := range loader.duplicates {
			indexed, _ := loader.findCopy(displaced.key)
			copies[indexed.location], copies[displaced.location] = indexed, displaced
		}
		for _, entry := range copies {
			if _, err := loader.readCopy(loader.getSegment(entry.segment), entry, checkHash); err == nil && hasIntactCopy[entry.key] {
				counts[entry.key]++
			} else if err == nil {
				hasIntactCopy[entry.key] = true
			}
		}
		return nil
	})
}

// loadReadOnly calls inspect, unless filesystem has no store, with a loader that has indexed every segment.
func loadReadOnly(filesystem vfs.FS, inspect func(*segmentLoader) error) (err error) {
	names, err := listDirectory(filesystem)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s := newStore(sched.System{}, filesystem, nil, Options{MaxOpenFiles: defaultMaxOpenFiles})
	defer func() { err = errors.Join(err, s.closeFiles()) }()
	loader := segmentLoader{Store: s}
	if slices.Contains(names, tombstoneLogName) {
		if s.log.file, err = filesystem.Open(tombstoneLogName); err != nil {
			return err
		}
		files, err := readLogFiles(filesystem, s.log.file)
		if err != nil {
			return err
		}
		loader.logContent = files.parse()
		loader.logContent.checkEpochs(listEpochs(names))
	}
	for _, current := range s.addSegments(names) {
		if err := loader.loadSegment(current, cachedFooter{}); err != nil {
			return err
		}
	}
	loader.indexBatch()
	return errors.Join(inspect(&loader), loader.openErr)
}

func (s *Store) visitIntactKeys(visit func(record.Key) error) error {
	for bounds, hasMore := record.FullRange, true; hasMore; {
		var keys []record.Key
		for _, entry := range s.AppendEntries(nil, bounds, listBatchCount) {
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
