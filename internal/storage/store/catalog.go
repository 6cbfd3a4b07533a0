package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// The catalog is the part of the tombstone log that lists the segments that the store should have.
//
// Invariants:
//   - A segment is cataloged before its first record is acknowledged.
//   - Every byte before a cataloged end belongs to a durable entry or lies under a durable tombstone or gap record.
//   - A segment is cataloged as sealed before it is unlinked, so its tombstones explain why it is missing.

// catalogInterval bounds how long the cataloged end of an open segment lags behind its entries. Each update is one fsync.
const catalogInterval = 10 * time.Second

// Signals wake the store's background tasks.
type Signals struct {
	// Reclaim wakes the reclaimer, Rewrite the rewriter, and Catalog the cataloger.
	Reclaim, Rewrite, Catalog sched.Signal
}

// notifyCompactor wakes the reclaimer and the rewriter.
func (s Signals) notifyCompactor() {
	s.Reclaim.Notify()
	s.Rewrite.Notify()
}

// catalogOptions are the options of a store that concern its catalog.
type catalogOptions struct {
	// SyncEnds enables the fsync of the ends file.
	SyncEnds bool
	// MinGeneration is an earlier result of GetGeneration. A store that has not continued from it reports a loss.
	MinGeneration uint64
}

// Catalog is the segments of a store, the copies that are indexed in them, and the log that makes both durable. It is safe for concurrent use.
type Catalog struct {
	runtime     sched.Runtime
	account     *quota.Account
	options     catalogOptions
	disk        *disk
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

	// mutex protects the fields below and the mutable fields of every segment. It is "the mutex" in the comments of all the store's packages,
	// which also use it for state that must be consistent with these.
	mutex         sync.RWMutex
	index         index
	damagedKeys   map[record.Key]struct{}
	segments      []*segment // ascending by id
	lastSegmentID segmentID
	// areStampsChecked reports that stamps may be logged.
	areStampsChecked bool
	// queuedTombstones are not yet durable.
	queuedTombstones []location
	// losses is constant after Open. isLossPending is set until they are acknowledged, and isCheckpointDue until the log is rewritten after that.
	losses                         []string
	isLossPending, isCheckpointDue bool
}

// newCatalog returns an empty catalog. OpenLog or ReadLog comes next.
func newCatalog(runtime sched.Runtime, device *disk, account *quota.Account, signals Signals, options catalogOptions) *Catalog {
	return &Catalog{
		runtime: runtime, account: account, options: options, disk: device, signals: signals, closeSignal: runtime.NewSignal(),
		log: tombstoneLog{mutex: sched.NewMutex(runtime)}, ends: endLog{mutex: sched.NewMutex(runtime)}, damagedKeys: map[record.Key]struct{}{},
	}
}

// wakeCataloger makes RunCataloger notice that the disk is closed.
func (c *Catalog) wakeCataloger() {
	c.signals.Catalog.Notify()
	c.closeSignal.Notify()
}

// close logs the final stamps and catalog entries, and closes the files.
func (c *Catalog) close() error {
	c.flushStamps()
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	_ = c.appendToLog() // The next Open catalogs whatever it finds.
	return c.closeLogFiles()
}

// closeLogFiles is close without a write.
func (c *Catalog) closeLogFiles() (err error) {
	for _, file := range []vfs.File{c.log.file, c.ends.file} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// catalogEntry is what the catalog states about one segment.
type catalogEntry struct {
	isListed bool
	// isSealed reports that no entry follows dataEnd.
	isSealed bool
	// isRecovered reports that a recovery has written the footer. The file may have been an incomplete copy.
	isRecovered bool
	dataEnd     uint32
}

// merge returns the combination of two entries of one segment, in which their order in the log does not matter.
func (e catalogEntry) merge(other catalogEntry) catalogEntry {
	return catalogEntry{e.isListed || other.isListed, e.isSealed || other.isSealed, e.isRecovered || other.isRecovered, max(e.dataEnd, other.dataEnd)}
}

// hasLostEntries reports whether a segment may lack an acknowledged record. content is nil if its file is missing.
func (e catalogEntry) hasLostEntries(content *segmentContent, tombstones extentSet) bool {
	if content == nil {
		return e.isListed && !e.isSealed || e.hasLostEntries(&segmentContent{}, tombstones)
	}
	withoutEntry := content.dead.add(extent{content.dataEnd, maxFileSize}).subtract(tombstones)
	return len(content.unreadable) > 0 || len(withoutEntry) > 0 && withoutEntry[0].start < e.dataEnd
}

// selectTornData returns the part of gaps that was never cataloged. A gap record for the rest would hide its loss.
func (e catalogEntry) selectTornData(gaps extentSet) extentSet {
	return gaps.subtract(extentSet{}.append(extent{0, e.dataEnd}))
}

// catalogUpdate is the next entry of a segment.
type catalogUpdate struct {
	owner *segment
	entry catalogEntry
}

// getCatalogEntry returns what the catalog should state about g. The caller holds the mutex.
func (g *segment) getCatalogEntry() catalogEntry {
	switch {
	case g.state == stateInstalling || g.isAbandoned:
		return g.cataloged
	case len(g.unreadable) > 0 || len(g.unloggedGaps) > 0:
		return g.cataloged.merge(catalogEntry{isListed: true, isRecovered: g.isRecovered})
	default:
		return g.cataloged.merge(catalogEntry{isListed: true, isSealed: g.state == stateSealed, isRecovered: g.isRecovered, dataEnd: g.dataEnd})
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
	if err := c.disk.checkWritable(); err != nil {
		return err
	}
	return c.appendToLog()
}

// FlushCatalogFor is FlushCatalog for the records in keys alone. It writes nothing if those are cataloged, as they usually are.
func (c *Catalog) FlushCatalogFor(keys record.Range) error {
	isCataloged := c.GetGeneration() != 0
	c.scanIndex(keys, func(entry *indexEntry) bool {
		cataloged := c.getSegment(entry.segment).cataloged
		isCataloged = isCataloged && cataloged.isListed && entry.getExtent().end <= cataloged.dataEnd
		return isCataloged
	})
	if isCataloged {
		return c.disk.checkWritable()
	}
	return c.FlushCatalog()
}

// catalogBeforeUnlink makes sure that the next Open does not take the absence of dead for a loss.
func (c *Catalog) catalogBeforeUnlink(dead *segment) error {
	for {
		c.mutex.RLock()
		isExplained := dead.cataloged == dead.getCatalogEntry() && len(dead.unloggedGaps) == 0
		c.mutex.RUnlock()
		if isExplained {
			return nil
		}
		if err := c.FlushCatalog(); err != nil {
			return err
		}
	}
}

// runCataloger updates the catalog and the stamps catalogInterval after a write or a hole.
func (c *Catalog) runCataloger() {
	c.disk.runTask(c.signals.Catalog, func() (time.Duration, error) {
		c.closeSignal.Wait(catalogInterval)
		err := c.FlushCatalog()
		if err == nil {
			c.flushStamps()
		}
		return sched.Forever, err
	})
}
