// Package store keeps records in append-only segment files, with a sorted index in memory. docs/storage.md gives the format.
//
// Invariants:
//   - The index holds only durable copies, so a Put that finds an intact copy has nothing to wait for.
//   - Every data byte of a segment belongs to an indexed entry, to a pending removal, to a tombstone, or to a gap.
//   - Space is freed only under a durable tombstone, in a torn write, or in a gap that a salvage file has. A tombstone names a segment and offsets, never a key.
//   - Only a committed removal or another durable copy yields a tombstone. What a scan fails to find never does.
//   - A copy that another replaces gets its tombstone only once the other is durable.
//   - A footer is written only after the entries that it lists are durable.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

var (
	// ErrNotFound reports a key that is not in the index.
	ErrNotFound = errors.New("record is not stored")
	// ErrDamaged reports a stored copy that is unreadable or fails its checksum.
	ErrDamaged = errors.New("stored record is damaged")
	// ErrFailed reports that a modification in the data directory failed, or that a file in use was lost.
	// The store then only reads, until it is opened again.
	ErrFailed = errors.New("store has failed")

	errClosed = errors.New("store is closed")
)

// Stats is a snapshot of a store's counters.
type Stats struct {
	// RecordCount and RecordBytes cover the indexed records, DamagedCount of which are damaged.
	// DamagedCount also counts each of ListLosses once, until AcknowledgeLosses.
	RecordCount, RecordBytes, DamagedCount int64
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

// Store is a crash-safe set of records. It is safe for concurrent use.
type Store struct {
	runtime sched.Runtime
	account *quota.Account
	options Options
	disk    *disk
	files   *fileCache
	lanes   [laneCount]lane
	log     tombstoneLog
	ends    endLog
	// epochs is constant after Open.
	epochs   []logEpochID
	throttle atomic.Pointer[func(bytes int, isCompaction bool)]
	// streamMutex is held while a large batch starts the reads of a buffer. directSlots has a permit for each of directQueueDepth.
	directSlots                            *sched.Semaphore
	streamMutex                            sched.Mutex
	pendingRewriteBytes, pendingWriteBytes atomic.Int64
	batchReadBytes                         atomic.Int64
	// directReadTime is the time.Duration of the latest direct read of a large batch.
	directReadTime atomic.Int64
	// uploads tracks the writes of clients, and smallUploads those in the lanes of small records.
	uploads, smallUploads uploadTracker
	streamResumedAt       sched.Instant // streamMutex protects it.
	// hasServedRequest is set by each read and upload of a client, and cleared by the rewriter.
	hasServedRequest atomic.Bool

	// admissionMutex is held during ReserveRemoval. reservedRemovalBytes sums every RemovalSpace, and confirmedRemovalBytes the confirmed ones.
	admissionMutex                              sched.Mutex
	reservedRemovalBytes, confirmedRemovalBytes atomic.Int64
	// isSpaceRequested is set by a removal that lacks space, and cleared by the rewriter.
	isSpaceRequested atomic.Bool
	// isSpaceShort reports that the latest removal did not fit outside the reserve.
	isSpaceShort atomic.Bool

	// holeMutex is held from a hole until its segment has the new stamp.
	holeMutex sched.Mutex

	isClosed, isStopping, areReadErrorsPermanent atomic.Bool
	// missingData is constant after Open.
	missingData []string
	// hasUnknownSegment reports that the latest CheckRestoredData listed a segment file that is not in segments.
	hasUnknownSegment                                                      atomic.Bool
	tasks                                                                  *sched.TaskGroup
	reclaimSignal, rewriteSignal, catalogSignal, reloadSignal, closeSignal sched.Signal

	mutex         sync.RWMutex // protects the fields below and the mutable fields of every segment
	index         index
	damagedKeys   map[record.Key]struct{}
	segments      []*segment // ascending by id
	lastSegmentID segmentID
	// unverifiedKeys is at most one range. It is valid, and stamps may be logged, once areStampsChecked.
	unverifiedKeys   record.RangeSet
	areStampsChecked bool
	// queuedTombstones are not yet durable.
	queuedTombstones []location
	// unlinkedBytes is the space of unlinked segments that the filesystem may not count as free yet.
	unlinkedBytes    int64
	unfinishedOutput unfinishedOutput
	movedCopies      []movedCopy // ascending by key
	// losses is constant after Open. isLossPending is set until they are acknowledged, and isCheckpointDue until the log is rewritten after that.
	losses                         []string
	isLossPending, isCheckpointDue bool
	// generation is written with the log's mutex held.
	generation atomic.Uint64
	// openID is the ID in the generations that this Store writes, and ancestors has those of earlier Opens. Both are constant after Open.
	openID    uint32
	ancestors []uint64
	// removalsEndedAt is the latest call of EndRemovals.
	removalsEndedAt sched.Instant
	footerDrops     footerDropLimit
	// holesDueAt, unless zero, is the end of DeferHoles.
	holesDueAt sched.Instant
	activity   activity
	ranges     keyRanges
	// getOutgoingKeys returns the keys that are surplus or about to be. It is nil before SetFutureRanges.
	getOutgoingKeys func() record.RangeSet
	// layoutVersion changes whenever a rewrite adds a segment or the reclaimer frees space.
	layoutVersion uint64
	// rewriteCreditBytes is what sorting and merging have left of their write budget.
	rewriteCreditBytes int64
	compactedBytes     int64
	footerCacheBytes   int64
	// leftovers has the charge of each temporary file whose unlink has failed, by final name.
	leftovers           map[string]int64
	isPunchUnsupported  bool
	isCompactionBlocked bool
	reclaimFailures     [reclaimStepCount]failureStreak
}

func newStore(runtime sched.Runtime, fs vfs.FS, account *quota.Account, options Options) *Store {
	monitor := diskhealth.Wrap(runtime, fs)
	s := &Store{
		runtime: runtime, account: account, options: options,
		disk:           &disk{runtime: runtime, fs: monitor, account: account},
		files:          &fileCache{fs: monitor, capacity: options.MaxOpenFiles},
		log:            tombstoneLog{mutex: sched.NewMutex(runtime)},
		ends:           endLog{mutex: sched.NewMutex(runtime)},
		streamMutex:    sched.NewMutex(runtime),
		admissionMutex: sched.NewMutex(runtime),
		holeMutex:      sched.NewMutex(runtime),
		directSlots:    sched.NewSemaphore(runtime, directQueueDepth),
		tasks:          sched.NewTaskGroup(runtime, 5),
		reclaimSignal:  runtime.NewSignal(), rewriteSignal: runtime.NewSignal(), catalogSignal: runtime.NewSignal(),
		reloadSignal: runtime.NewSignal(), closeSignal: runtime.NewSignal(),
		damagedKeys: map[record.Key]struct{}{}, leftovers: map[string]int64{},
	}
	for id := range s.lanes {
		s.lanes[id].store, s.lanes[id].id, s.lanes[id].kind = s, laneID(id), kindArrival
	}
	s.lanes[laneBulk].kind, s.isPunchUnsupported = kindBulk, !fs.CanPunchHoles()
	if !s.isPunchUnsupported { // A filesystem that keeps the blocks of a hole also keeps those of overwritten zeros.
		s.lanes[laneClientSmall].prefillBytes = options.getPrefillBytes()
	}
	return s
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
	s.layoutVersion, s.rewriteCreditBytes = 1, s.computeBacklogCredit()
	s.activity.recordTransfer(runtime.Now()) // A node that returns is about to be challenged.
	s.missingData = s.findMissingData()
	s.tasks.Go(s.runReclaimer)
	s.tasks.Go(s.runRewriter)
	s.tasks.Go(s.runCataloger)
	s.tasks.Go(s.runReloader)
	if len(s.ListUnverifiedKeys()) > 0 {
		s.tasks.Go(s.runVerifier)
	}
	return s, nil
}

// Close stops the background tasks and writes the footers of the open segments, which shortens the next Open.
// A store that is never closed loses nothing.
func (s *Store) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	s.notifyTasks()
	s.catalogSignal.Notify()
	s.reloadSignal.Notify()
	s.closeSignal.Notify()
	s.tasks.Wait()
	for id := range s.lanes {
		s.lanes[id].seal()
	}
	s.flushStamps()
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	_ = s.appendToLog() // The next Open catalogs whatever it finds.
	return s.closeFiles()
}

func (s *Store) closeFiles() (err error) {
	s.files.closeAll()
	for _, file := range []vfs.File{s.log.file, s.ends.file} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

func (s *Store) notifyTasks() {
	s.reclaimSignal.Notify()
	s.rewriteSignal.Notify()
}

// GetFailure returns Stats.Failure in constant time. It never blocks.
func (s *Store) GetFailure() error {
	return cmp.Or(s.disk.getFailure(), wrapFailure(s.disk.fs.CheckHung()))
}

// GetStats returns the current counters, in time linear in the number of segments. It never blocks.
func (s *Store) GetStats() Stats {
	stats := Stats{WrittenBytes: s.disk.writtenBytes.Load(), ReadBytes: s.disk.readBytes.Load(), BatchReadBytes: s.batchReadBytes.Load(), Failure: s.GetFailure()}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	stats.RecordCount, stats.RecordBytes, stats.DamagedCount = s.index.count, s.index.bytes, int64(len(s.damagedKeys))
	stats.UnreclaimedBytes = s.unlinkedBytes + s.unfinishedOutput.removedBytes + s.getObsoleteLogBytes()
	if s.isLossPending {
		stats.DamagedCount += int64(len(s.losses))
	}
	for _, current := range s.segments {
		if stats.UnreclaimedBytes += s.getUnreclaimedBytes(current); current.isFooterDropDue {
			stats.UnreclaimedBytes += current.getFooterBytes()
		}
	}
	for _, chargedBytes := range s.leftovers {
		stats.UnreclaimedBytes += chargedBytes
	}
	stats.PendingRewriteBytes, stats.PendingWriteBytes, stats.CompactedBytes = s.pendingRewriteBytes.Load(), s.pendingWriteBytes.Load(), s.compactedBytes
	if stats.PendingRewriteBytes == 0 { // Otherwise the rewrites have made the cache obsolete.
		stats.UnreclaimedBytes += s.getObsoleteFooterBytes()
	}
	return stats
}

// FinishStop must follow BeginStop. It is FlushCatalog, and also logs the final stamps, so that the next Open verifies no segment.
func (s *Store) FinishStop() error {
	s.holeMutex.Lock()
	defer s.holeMutex.Unlock()
	if err := s.FlushCatalog(); err != nil {
		return err
	}
	s.flushStamps()
	return s.checkWritable()
}
