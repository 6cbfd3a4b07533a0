// Package compaction removes records and returns their space, and keeps the segments in key order.
// Its reclaimer punches holes and unlinks files, and its rewriter compacts, sorts and merges.
//
// Invariants:
//   - Space is freed only under a durable tombstone, in a torn write, or in a gap that a salvage file has.
//   - A file with restored entries is not unlinked, and those entries get no hole.
//   - A rewrite's output is durable under its final name before it replaces an original.
//   - The admitted removals leave room for a step of a compaction, except those whose own holes exceed their cost.
package compaction

import (
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/recovery"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// Scheduling is the compactor's use of the store's disk scheduling.
type Scheduling struct {
	// ReadRecords reads the records that a rewrite moves.
	ReadRecords recovery.ReadFunction
	// YieldToUploads follows a hole that began at startedAt, and may wait for the pending uploads.
	YieldToUploads func(startedAt sched.Instant)
}

// Compactor is the state of the reclaimer, of the rewriter and of the admission of removals. It is safe for concurrent use.
type Compactor struct {
	runtime    sched.Runtime
	account    *quota.Account
	options    Options
	disk       *disk.Disk
	files      *segment.FileCache
	catalog    *catalog.Catalog
	recovery   *recovery.Recovery
	scheduling Scheduling
	signals    catalog.Signals

	pendingRewriteBytes atomic.Int64
	// hasServedRequest is set by each read and upload of a client, and cleared by the rewriter.
	hasServedRequest atomic.Bool
	// holeMutex is held from a hole until its segment has the new stamp.
	holeMutex sched.Mutex
	// admissionMutex is held during ReserveRemoval. reservedRemovalBytes sums every RemovalSpace, and confirmedRemovalBytes the confirmed ones.
	admissionMutex                              sched.Mutex
	reservedRemovalBytes, confirmedRemovalBytes atomic.Int64
	// isSpaceRequested is set by a removal that lacks space, and cleared by the rewriter.
	isSpaceRequested atomic.Bool

	// The catalog's mutex protects the fields below.
	// unlinkedBytes is the space of unlinked segments that the filesystem may not count as free yet.
	unlinkedBytes    int64
	unfinishedOutput unfinishedOutput
	movedCopies      []movedCopy // ascending by key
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
	rewriteCreditBytes  int64
	compactedBytes      int64
	isPunchUnsupported  bool
	isCompactionBlocked bool
	reclaimFailures     [reclaimStepCount]failureStreak
}

// compactionState is what the compactor tracks about one segment, in its CompactorState.
type compactionState struct {
	// urgentWasteDivisor, unless zero, replaces WasteDivisor, because removals have run out of space.
	urgentWasteDivisor int64
	// isFooterDropDue reports that removals wait for the space of the footer.
	isFooterDropDue bool
	// drain is set for a source of a sort or merge that has no other dead space to free.
	drain *drain

	lastWriteAt sched.Instant
	// Removals have followed each other without a pause from firstRemovalAt to lastRemovalAt.
	firstRemovalAt, lastRemovalAt sched.Instant
	// firstHoleAt is the removal that first left a whole block dead.
	firstHoleAt sched.Instant
	// salvageRetryAt is zero until a salvage has failed.
	salvageRetryAt sched.Instant
	salvageBackoff sched.Backoff
}

// New returns the compactor of the segments in source. Prepare follows their recovery.
func New(runtime sched.Runtime, device *disk.Disk, account *quota.Account, files *segment.FileCache, source *catalog.Catalog, recoverer *recovery.Recovery, scheduler Scheduling, signals catalog.Signals, options Options) *Compactor {
	return &Compactor{
		runtime: runtime, account: account, options: options, disk: device, files: files, catalog: source, recovery: recoverer, scheduling: scheduler, signals: signals,
		holeMutex: sched.NewMutex(runtime), admissionMutex: sched.NewMutex(runtime),
		isPunchUnsupported: !device.FS.CanPunchHoles(),
	}
}

// Prepare derives the write budget from the recovered segments. It must precede RunReclaimer and RunRewriter.
func (c *Compactor) Prepare() {
	c.layoutVersion, c.rewriteCreditBytes = 1, c.computeBacklogCredit()
	c.activity.recordTransfer(c.runtime.Now()) // A node that returns is about to be challenged.
}

// initialState is the state of a segment before its first editState. It is constant.
var initialState compactionState

// getState returns the state of g, which the caller must not modify. The caller holds the mutex.
func getState(g *catalog.Segment) *compactionState {
	if state, exists := g.CompactorState.(*compactionState); exists {
		return state
	}
	return &initialState
}

// editState returns the state of g for a modification. The caller holds the mutex for writing.
func editState(g *catalog.Segment) *compactionState {
	if g.CompactorState == nil {
		g.CompactorState = new(compactionState)
	}
	return getState(g)
}

// RunBetweenHoles calls run while no hole or footer drop is changing the stamp of a segment.
func (c *Compactor) RunBetweenHoles(run func() error) error {
	c.holeMutex.Lock()
	defer c.holeMutex.Unlock()
	return run()
}

// progress has the fields of store.Stats that the compactor computes.
type progress struct{ UnreclaimedBytes, PendingRewriteBytes, CompactedBytes int64 }

// GetProgress takes time linear in the number of segments. The caller holds the mutex.
func (c *Compactor) GetProgress() progress {
	result := progress{PendingRewriteBytes: c.pendingRewriteBytes.Load(), CompactedBytes: c.compactedBytes}
	result.UnreclaimedBytes = c.unlinkedBytes + c.unfinishedOutput.removedBytes + c.catalog.GetObsoleteLogBytes() + c.disk.GetLeftoverBytes()
	for _, current := range c.catalog.GetSegments() {
		if result.UnreclaimedBytes += c.getUnreclaimedBytes(current); getState(current).isFooterDropDue {
			result.UnreclaimedBytes += current.GetFooterBytes()
		}
	}
	if result.PendingRewriteBytes == 0 { // Otherwise the rewrites have made the cache obsolete.
		result.UnreclaimedBytes += c.recovery.GetObsoleteFooterBytes()
	}
	return result
}

func (c *Compactor) measureUnreclaimedBytes() int64 {
	c.catalog.Mutex.RLock()
	defer c.catalog.Mutex.RUnlock()
	return c.GetProgress().UnreclaimedBytes
}
