// Package catalog knows which segments a store has and which of their bytes are live, and keeps that durable in the
// tombstone log, its mirror and the ends file. Only this package modifies the index and those facts.
//
// Invariants:
//   - Every data byte of a segment belongs to an indexed entry, to a pending removal, to a tombstone, or to a gap.
//   - Only a committed removal or another durable copy yields a tombstone, which names a segment and offsets, never a key.
//   - A copy that another replaces gets its tombstone only once the other is durable.
//   - A segment is cataloged before its first record is acknowledged.
//   - Every byte before a cataloged end belongs to a durable entry or lies under a durable tombstone or gap record.
//   - A segment is cataloged as sealed before it is unlinked, so its tombstones explain why it is missing.
package catalog

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/index"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// CatalogInterval bounds how long the cataloged end of an open segment lags behind its entries. Each update is one fsync.
const CatalogInterval = 10 * time.Second

// Signals wake the store's background tasks.
type Signals struct {
	// Reclaim wakes the reclaimer, Rewrite the rewriter, and Catalog the cataloger.
	Reclaim, Rewrite, Catalog sched.Signal
}

// NotifyCompactor wakes the reclaimer and the rewriter.
func (s Signals) NotifyCompactor() {
	s.Reclaim.Notify()
	s.Rewrite.Notify()
}

// Options are the options of a store that concern its catalog.
type Options struct {
	// SyncEnds enables the fsync of the ends file.
	SyncEnds bool
	// MinGeneration is an earlier result of GetGeneration. A store that has not continued from it reports a loss.
	MinGeneration uint64
}

// Catalog is the segments of a store, the copies that are indexed in them, and the log that makes both durable. It is safe for concurrent use.
type Catalog struct {
	runtime     sched.Runtime
	account     *quota.Account
	options     Options
	disk        *disk.Disk
	signals     Signals
	closeSignal sched.Signal
	log         tombstoneLog
	ends        endLog
	// epochs is constant after Open.
	epochs []logEpochID
	// generation is written with the log's mutex held.
	generation atomic.Uint64
	// openID is the ID in the generations that this Catalog writes, and ancestors has those of earlier Opens. Both are constant after Open.
	openID    uint32
	ancestors []uint64
	// isSpaceShort reports that the latest removal did not fit outside the reserve.
	isSpaceShort atomic.Bool

	// Mutex protects the fields below and the mutable fields of every segment. It is "the mutex" in the comments of all the store's packages,
	// which also use it for state that must be consistent with these.
	Mutex         sync.RWMutex
	index         index.Index
	damagedKeys   map[record.Key]struct{}
	replacedCount int64
	segments      []*Segment // ascending by id
	lastSegmentID segment.ID
	// areStampsChecked reports that stamps may be logged.
	areStampsChecked bool
	// queuedTombstones are not yet durable.
	queuedTombstones []segment.Location
	// losses is constant after Open. isLossPending is set until they are acknowledged, and isCheckpointDue until the log is rewritten after that.
	losses                         []string
	isLossPending, isCheckpointDue bool
}

// New returns an empty catalog. OpenLog or ReadLog comes next.
func New(runtime sched.Runtime, device *disk.Disk, account *quota.Account, signals Signals, options Options) *Catalog {
	return &Catalog{
		runtime: runtime, account: account, options: options, disk: device, signals: signals, closeSignal: runtime.NewSignal(),
		log: tombstoneLog{mutex: sched.NewMutex(runtime)}, ends: endLog{mutex: sched.NewMutex(runtime)}, damagedKeys: map[record.Key]struct{}{},
	}
}

// WakeCataloger makes RunCataloger notice that the disk is closed.
func (c *Catalog) WakeCataloger() {
	c.signals.Catalog.Notify()
	c.closeSignal.Notify()
}

// Close logs the final stamps and catalog entries, and closes the files.
func (c *Catalog) Close() error {
	c.FlushStamps()
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	_ = c.appendToLog() // The next Open catalogs whatever it finds.
	return c.CloseLogFiles()
}

// CloseLogFiles is close without a write.
func (c *Catalog) CloseLogFiles() (err error) {
	for _, file := range []vfs.File{c.log.file, c.ends.file} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// Entry is what the catalog states about one segment.
type Entry struct {
	IsListed bool
	// IsSealed reports that no entry follows DataEnd.
	IsSealed bool
	// IsRecovered reports that a recovery has written the footer. The file may have been an incomplete copy.
	IsRecovered bool
	DataEnd     uint32
}

// Merge returns the combination of two entries of one segment, in which their order in the log does not matter.
func (e Entry) Merge(other Entry) Entry {
	return Entry{e.IsListed || other.IsListed, e.IsSealed || other.IsSealed, e.IsRecovered || other.IsRecovered, max(e.DataEnd, other.DataEnd)}
}

// HasLostEntries reports whether a segment may lack an acknowledged record. content is nil if its file is missing.
func (e Entry) HasLostEntries(content *segment.Content, tombstones segment.ExtentSet) bool {
	if content == nil {
		return e.IsListed && !e.IsSealed || e.HasLostEntries(&segment.Content{}, tombstones)
	}
	withoutEntry := content.Dead.Add(segment.Extent{Start: content.DataEnd, End: segment.MaxFileSize}).Subtract(tombstones)
	return len(content.Unreadable) > 0 || len(withoutEntry) > 0 && withoutEntry[0].Start < e.DataEnd
}

// SelectTornData returns the part of gaps that was never cataloged. A gap record for the rest would hide its loss.
func (e Entry) SelectTornData(gaps segment.ExtentSet) segment.ExtentSet {
	return gaps.Subtract(segment.ExtentSet{}.Append(segment.Extent{Start: 0, End: e.DataEnd}))
}

// catalogUpdate is the next entry of a segment.
type catalogUpdate struct {
	owner *Segment
	entry Entry
}

// getCatalogEntry returns what the catalog should state about g. The caller holds the mutex.
func (g *Segment) getCatalogEntry() Entry {
	switch {
	case g.state == StateInstalling || g.isAbandoned:
		return g.cataloged
	case len(g.unreadable) > 0 || len(g.unloggedGaps) > 0:
		return g.cataloged.Merge(Entry{IsListed: true, IsRecovered: g.isRecovered})
	default:
		return g.cataloged.Merge(Entry{IsListed: true, IsSealed: g.state == StateSealed, IsRecovered: g.isRecovered, DataEnd: g.dataEnd})
	}
}

// listCatalogUpdates returns the segments whose entries or gaps are yet to be logged. The caller holds the mutex.
func (c *Catalog) listCatalogUpdates() (updates []catalogUpdate) {
	for _, current := range c.segments {
		if entry := current.getCatalogEntry(); entry != current.cataloged || len(current.unloggedGaps) > 0 {
			updates = append(updates, catalogUpdate{current, entry})
		}
	}
	return updates
}

// FlushCatalog returns once the catalog durably lists every segment as it was before the call.
// The next Open then reports the loss of any record that is indexed now. It writes nothing if the catalog is current and has a generation.
func (c *Catalog) FlushCatalog() error {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	if err := c.disk.CheckWritable(); err != nil {
		return err
	}
	return c.appendToLog()
}

// FlushCatalogFor is FlushCatalog for the records in keys alone. It writes nothing if those are cataloged, as they usually are.
func (c *Catalog) FlushCatalogFor(keys record.Range) error {
	isCataloged := c.GetGeneration() != 0
	c.ScanIndex(keys, func(entry *segment.Entry) bool {
		cataloged := c.GetSegment(entry.Segment).cataloged
		isCataloged = isCataloged && cataloged.IsListed && entry.GetExtent().End <= cataloged.DataEnd
		return isCataloged
	})
	if isCataloged {
		return c.disk.CheckWritable()
	}
	return c.FlushCatalog()
}

// CatalogBeforeUnlink makes sure that the next Open does not take the absence of dead for a loss.
func (c *Catalog) CatalogBeforeUnlink(dead *Segment) error {
	for {
		c.Mutex.RLock()
		isExplained := dead.cataloged == dead.getCatalogEntry() && len(dead.unloggedGaps) == 0
		c.Mutex.RUnlock()
		if isExplained {
			return nil
		}
		if err := c.FlushCatalog(); err != nil {
			return err
		}
	}
}

// RunCataloger updates the catalog and the stamps CatalogInterval after a write or a hole.
func (c *Catalog) RunCataloger() {
	c.disk.RunTask(c.signals.Catalog, func() (time.Duration, error) {
		c.closeSignal.Wait(CatalogInterval)
		err := c.FlushCatalog()
		if err == nil {
			c.FlushStamps()
		}
		return sched.Forever, err
	})
}
