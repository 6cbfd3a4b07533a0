// Package store keeps records in append-only segment files, with a sorted index in memory. docs/storage.md gives the format.
//
// This package writes and reads records, and assembles the others. Each of those imports only the ones before it:
// disk, segment, index, catalog, recovery and compaction. Other code imports only this package.
//
// Invariants:
//   - The index holds only durable copies, so a Put that finds an intact copy has nothing to wait for.
//   - A read behind a proof or a receipt bypasses the page cache.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/compaction"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/recovery"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

var (
	// ErrNotFound reports a key that is not in the index.
	ErrNotFound = errors.New("record is not stored")
	// ErrDamaged reports a stored copy that is unreadable or fails its checksum.
	ErrDamaged = errors.New("stored record is damaged")
	// ErrFailed reports that a modification in the data directory failed, or that a file in use was lost.
	// The store then only reads, until it is opened again.
	ErrFailed = disk.ErrFailed
)

// Stats is a snapshot of a store's counters.
type Stats struct {
	// RecordCount and RecordBytes cover the indexed records, DamagedCount of which are damaged.
	// DamagedCount also counts each of ListLosses once, until AcknowledgeLosses.
	RecordCount, RecordBytes, DamagedCount int64
	// ReplacedCount is the number of damaged copies that intact ones have replaced since Open.
	ReplacedCount int64
	// UnreclaimedBytes is the space of removed and replaced copies that is yet to return to the filesystem.
	// The copies that a sort or merge has moved count as PendingRewriteBytes instead, until their records are removed.
	UnreclaimedBytes int64
	// PendingRewriteBytes is the data that is due to be sorted or merged, and has room for that. It may be on disk twice.
	PendingRewriteBytes int64
	// PendingWriteBytes is the space of the records that Put is writing, and has not indexed yet.
	PendingWriteBytes int64
	// WrittenBytes is every byte of segments and tombstones written since Open, and ReadBytes every byte read after it.
	WrittenBytes, ReadBytes int64
	// BatchReadBytes is the part of ReadBytes for proofs, hand-off, rewrites and checks, as opposed to client reads.
	BatchReadBytes int64
	// CompactedBytes is the part of WrittenBytes that was copied to free space.
	CompactedBytes int64
	// Failure wraps ErrFailed. It is sticky, except while a write or fsync is only hung.
	Failure error
}

type (
	// Removal is the result of Remove.
	Removal = compaction.Removal
	// RemovalSpace is the result of ReserveRemoval.
	RemovalSpace = compaction.RemovalSpace
)

// catalogMethods are the methods of a Store that [catalog.Catalog] implements and documents.
type catalogMethods interface {
	Has(key record.Key) bool
	AppendEntries(destination []record.Entry, bounds record.Range, limit int) []record.Entry
	CountRange(bounds record.Range) (count, bytes int64)
	ListDamaged(limit int) []record.Key
	FlushCatalog() error
	FlushCatalogFor(keys record.Range) error
	GetGeneration() uint64
	ListLosses() []string
	AcknowledgeLosses()
}

// recoveryMethods are the methods of a Store that [recovery.Recovery] implements and documents.
type recoveryMethods interface {
	ListMissingData() []string
	ListUnverifiedKeys() record.RangeSet
	HasUnreadableData() bool
	IsRecoveringData() bool
	HasRestoredData() bool
	CheckRestoredData() error
}

// compactorMethods are the methods of a Store that [compaction.Compactor] implements and documents.
type compactorMethods interface {
	SetRanges(retained record.RangeSet)
	SetFutureRanges(getRetained func() record.RangeSet)
	ReserveRemoval(keys []record.Key, computeLogBytes func(keyCount int) int64) (*RemovalSpace, error)
	Remove(keys []record.Key) *Removal
	DeferHoles(delay time.Duration)
	ResumeHoles()
	EndRemovals()
	CheckReclamation() error
}

// Store is a crash-safe set of records. It is safe for concurrent use.
type Store struct {
	catalogMethods
	recoveryMethods
	compactorMethods

	runtime   sched.Runtime
	account   *quota.Account
	options   Options
	disk      *disk.Disk
	files     *segment.FileCache
	catalog   *catalog.Catalog
	recovery  *recovery.Recovery
	compactor *compaction.Compactor
	signals   catalog.Signals
	tasks     *sched.TaskGroup

	lanes [laneCount]lane
	// uploads tracks the writes of clients, and smallUploads those in the lanes of small records.
	uploads, smallUploads             uploadTracker
	pendingWriteBytes, batchReadBytes atomic.Int64

	// streamMutex is held while a large batch starts the reads of a buffer. directSlots has a permit for each of directQueueDepth.
	directSlots     *sched.Semaphore
	streamMutex     sched.Mutex
	streamResumedAt sched.Instant // streamMutex protects it.
	// directReadTime is the time.Duration of the latest direct read of a large batch.
	directReadTime atomic.Int64
}

func newStore(runtime sched.Runtime, fs vfs.FS, account *quota.Account, options Options) *Store {
	s := &Store{
		runtime: runtime, account: account, options: options,
		signals:     catalog.Signals{Reclaim: runtime.NewSignal(), Rewrite: runtime.NewSignal(), Catalog: runtime.NewSignal()},
		tasks:       sched.NewTaskGroup(runtime, 5),
		streamMutex: sched.NewMutex(runtime), directSlots: sched.NewSemaphore(runtime, directQueueDepth),
	}
	s.disk = disk.New(runtime, fs, account, s.signals.Reclaim)
	s.files = segment.NewFileCache(s.disk, options.MaxOpenFiles)
	s.catalog = catalog.New(runtime, s.disk, account, s.signals, catalog.Options{SyncEnds: *options.SyncEnds, MinGeneration: options.MinGeneration})
	s.recovery = recovery.New(runtime, s.disk, account, s.files, s.catalog, s.readRecords, options.SegmentBytes)
	s.compactor = compaction.New(runtime, s.disk, account, s.files, s.catalog, s.recovery,
		compaction.Scheduling{ReadRecords: s.readRecords, YieldToUploads: s.yieldToUploads}, s.signals,
		compaction.Options{ArrivalOrder: options.ArrivalOrder, SegmentBytes: options.SegmentBytes})
	s.catalogMethods, s.recoveryMethods, s.compactorMethods = s.catalog, s.recovery, s.compactor
	for id := range s.lanes {
		s.lanes[id].store, s.lanes[id].id, s.lanes[id].kind = s, laneID(id), segment.KindArrival
	}
	s.lanes[laneBulk].kind = segment.KindBulk
	if fs.CanPunchHoles() { // A filesystem that keeps the blocks of a hole also keeps those of overwritten zeros.
		s.lanes[laneClientSmall].prefillBytes = options.getPrefillBytes()
	}
	return s
}

const maxRecoveryAttemptCount = 4

// recoverStore starts again if another program changes a file during the recovery. If that file was open, the
// failure is sticky as at any other time, so the next attempt only reads and returns a failed store.
func recoverStore(runtime sched.Runtime, filesystem vfs.FS, account *quota.Account, options Options) (*Store, error) {
	monitor := diskhealth.Wrap(runtime, filesystem)
	for attemptCount := 1; ; attemptCount++ {
		s := newStore(runtime, monitor, account, options)
		err := s.recovery.RecoverDirectory()
		if err == nil {
			return s, nil
		}
		err = errors.Join(err, s.closeFiles())
		if isFileChanged := errors.Is(err, diskhealth.ErrFileChanged) || errors.Is(err, os.ErrNotExist); !isFileChanged || attemptCount == maxRecoveryAttemptCount {
			return nil, err
		}
	}
}

// Open recovers or creates the store in the directory "store" of fs, and starts its background tasks.
// Everything that it finds is durable when it returns. An existing store opens on a full disk.
func Open(runtime sched.Runtime, fs vfs.FS, account *quota.Account, options Options) (*Store, error) {
	options, err := options.applyDefaults()
	if err != nil {
		return nil, err
	}
	s, err := recoverStore(runtime, fs, account, options)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", quota.WrapNoSpace(err))
	}
	s.compactor.Prepare()
	s.tasks.Go(s.compactor.RunReclaimer)
	s.tasks.Go(s.compactor.RunRewriter)
	s.tasks.Go(s.catalog.RunCataloger)
	s.tasks.Go(s.recovery.RunReloader)
	if len(s.recovery.ListUnverifiedKeys()) > 0 {
		s.tasks.Go(s.recovery.RunVerifier)
	}
	return s, nil
}

// Close stops the background tasks and writes the footers of the open segments, which shortens the next Open.
// A store that is never closed loses nothing.
func (s *Store) Close() error {
	if s.disk.MarkClosed() {
		return nil
	}
	s.signals.NotifyCompactor()
	s.recovery.WakeReloader()
	s.catalog.WakeCataloger()
	s.tasks.Wait()
	for id := range s.lanes {
		s.lanes[id].seal()
	}
	s.files.CloseAll()
	return s.catalog.Close()
}

func (s *Store) closeFiles() error {
	s.files.CloseAll()
	return s.catalog.CloseLogFiles()
}

// SetThrottle installs a function that background rewrites call before each chunk of I/O. It may block.
func (s *Store) SetThrottle(throttle func(bytes int, isCompaction bool)) {
	s.disk.SetThrottle(throttle)
}

// GetFailure returns Stats.Failure in constant time. It never blocks.
func (s *Store) GetFailure() error {
	return cmp.Or(s.disk.GetFailure(), disk.WrapFailure(s.disk.FS.CheckHung()))
}

// GetStats returns the current counters, in time linear in the number of segments. It never blocks.
func (s *Store) GetStats() Stats {
	stats := Stats{BatchReadBytes: s.batchReadBytes.Load(), Failure: s.GetFailure()}
	stats.WrittenBytes, stats.ReadBytes = s.disk.GetByteCounts()
	s.catalog.Mutex.RLock()
	defer s.catalog.Mutex.RUnlock()
	stats.RecordCount, stats.RecordBytes, stats.DamagedCount = s.catalog.GetIndex().GetCount(), s.catalog.GetIndex().GetBytes(), s.catalog.CountDamaged()
	stats.ReplacedCount = s.catalog.GetReplacedCount()
	progress := s.compactor.GetProgress()
	stats.UnreclaimedBytes, stats.PendingRewriteBytes, stats.CompactedBytes = progress.UnreclaimedBytes, progress.PendingRewriteBytes, progress.CompactedBytes
	stats.PendingWriteBytes = s.pendingWriteBytes.Load()
	return stats
}

// BeginStop ends, for good, the work that would delay an exit: every Put that has not begun to write fails,
// and no further rewrite or hole starts. Removals can still be committed. It never blocks.
func (s *Store) BeginStop() { s.disk.BeginStop() }

// FinishStop must follow BeginStop. It is FlushCatalog, and also logs the final stamps, so that the next Open verifies no segment.
func (s *Store) FinishStop() error {
	return s.compactor.RunBetweenHoles(func() error {
		if err := s.catalog.FlushCatalog(); err != nil {
			return err
		}
		s.catalog.FlushStamps()
		return s.disk.CheckWritable()
	})
}

// SyncDirectory makes the unlinks of reclaimed segments durable. Open repeats any that a power loss undoes,
// so only a caller that will never open the store again needs it.
func (s *Store) SyncDirectory() error { return s.disk.SyncDirectory() }
