package bench

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

// seedBatchBytes is the size of each write to a store that is being seeded. The store takes larger writes for
// hand-off batches that need no sorting, and would then not have the layout that uploads give it.
const seedBatchBytes = 32 << 10

// seedWriterCount keeps the group commits large.
const seedWriterCount = 256

// seedGroup is recordCount records whose keys are in keys.
type seedGroup struct {
	keys        record.RangeSet
	recordCount int
}

// seedStores gives each of nodes, which are stopped, the same new records. owner gets files of its own.
// The others share theirs through hard links, so they must never prune.
func (s *session) seedStores(ctx context.Context, owner *node, nodes []*node, recordSize int, groups []seedGroup) error {
	// Closing seals the last segment, which the store may then want to sort. So it is opened a second time.
	for _, use := range []func(*store.Store) error{
		func(opened *store.Store) error { return s.putRecords(ctx, opened, recordSize, groups) },
		func(*store.Store) error { return nil },
	} {
		if err := s.useStore(ctx, owner.dataDirectory, use); err != nil {
			return err
		}
	}
	s.printProgress("copying the store")
	source := owner
	for _, current := range nodes {
		if current == owner {
			continue
		}
		if err := copyStore(filepath.Join(source.dataDirectory, storeDirectory), filepath.Join(current.dataDirectory, storeDirectory), source != owner); err != nil {
			return err
		}
		source = current
	}
	// A store verifies copied files. Those that are linked need that once, after the last link.
	if err := s.useStore(ctx, source.dataDirectory, func(*store.Store) error { return nil }); err != nil {
		return err
	}
	logPath := filepath.Join(storeDirectory, "tombstones")
	log, err := os.ReadFile(filepath.Join(source.dataDirectory, logPath))
	for _, current := range nodes {
		if err == nil && current != owner {
			err = renameio.WriteFile(filepath.Join(current.dataDirectory, logPath), log, 0o600)
		}
	}
	return err
}

// useStore opens the store in dataDirectory, calls use, waits for the store's background rewrites and closes it.
func (s *session) useStore(ctx context.Context, dataDirectory string, use func(*store.Store) error) error {
	filesystem, err := vfs.NewOS(dataDirectory)
	if err != nil {
		return err
	}
	account, err := quota.Open(filesystem, computeCapacityBytes(quorum.GroupSize))
	if err != nil {
		return err
	}
	opened, err := store.Open(sched.System{}, filesystem, account, store.Options{})
	if err != nil {
		return err
	}
	err = use(opened)
	ctx, cancel := context.WithTimeout(ctx, s.options.Timeout)
	defer cancel()
	progressAt := time.Now().Add(progressInterval)
	// A merge is planned shortly after the rewrite that makes it necessary, so one idle reading is not enough.
	for idleCount := 0; err == nil && idleCount < 10; err = sleep(ctx, pollInterval) {
		stats, unverified := opened.GetStats(), opened.ListUnverifiedKeys()
		if idleCount++; stats.PendingRewriteBytes+stats.UnreclaimedBytes > 0 || len(unverified) > 0 {
			idleCount = 0
		}
		if time.Now().After(progressAt) {
			s.printProgress("waiting until the store is idle: %d bytes to rewrite, %d unreclaimed, %d unverified ranges", stats.PendingRewriteBytes, stats.UnreclaimedBytes, len(unverified))
			progressAt = time.Now().Add(progressInterval)
		}
	}
	return errors.Join(err, opened.Close())
}

// putRecords writes the records of groups, interleaved and in random key order.
func (s *session) putRecords(ctx context.Context, destination *store.Store, recordSize int, groups []seedGroup) error {
	totalCount := 0
	for _, group := range groups {
		totalCount += group.recordCount
	}
	s.printProgress("seeding %d records", totalCount)
	batchCount := 1 + totalCount*recordSize/seedBatchBytes
	var startedCount atomic.Int64
	_, err := load.RunUntilError(ctx, seedWriterCount, batchCount, func() error {
		batchIndex := int(startedCount.Add(1)) - 1
		var batch []record.Record
		for _, group := range groups {
			for range group.recordCount*(batchIndex+1)/batchCount - group.recordCount*batchIndex/batchCount {
				item := s.workload.Generator.GenerateRecordIn(group.keys, load.NewFixedSize(recordSize), nil)
				s.workload.Ledger.Add(item.Key, recordSize, nil)
				batch = append(batch, item)
			}
		}
		return destination.Put(quota.PriorityClient, batch)
	})
	return err
}

// copyStore replaces the store at destination with that at source. If isLinked is set, it makes hard links to the sorted segments,
// which a store does not modify unless it prunes or merges them.
func copyStore(source, destination string, isLinked bool) error {
	if err := errors.Join(os.RemoveAll(destination), os.Mkdir(destination, 0o700)); err != nil {
		return err
	}
	return walkFiles(source, func(sourcePath string, information fs.FileInfo) error {
		destinationPath := filepath.Join(destination, information.Name())
		if isLinked && filepath.Ext(sourcePath) == ".sorted" {
			return os.Link(sourcePath, destinationPath)
		}
		content, err := os.ReadFile(sourcePath)
		if err != nil {
			return err
		}
		return renameio.WriteFile(destinationPath, content, 0o600) // syncs, so that no writeback overlaps the measurement
	})
}
