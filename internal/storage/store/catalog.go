package store

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// The catalog is the part of the tombstone log that lists the segments that the store should have.
//
// Invariants:
//   - A segment is cataloged before its first record is acknowledged.
//   - Every byte before a cataloged end belongs to a durable entry or lies under a durable tombstone or gap record.
//   - A segment is cataloged as sealed before it is unlinked, so its tombstones explain why it is missing.

// catalogInterval bounds how long the cataloged end of an open segment lags behind its entries. Each update is one fsync.
const catalogInterval = 10 * time.Second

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
func (s *Store) listCatalogUpdates() (updates []catalogUpdate) {
	for _, current := range s.segments {
		if entry := current.getCatalogEntry(); entry != current.cataloged || len(current.unloggedGaps) > 0 {
			updates = append(updates, catalogUpdate{current, entry})
		}
	}
	return updates
}

// FlushCatalog returns once the catalog durably lists every segment as it was before the call.
// The next Open then reports the loss of any record that is indexed now. It writes nothing if the catalog is current and has a generation.
func (s *Store) FlushCatalog() error {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	if err := s.checkWritable(); err != nil {
		return err
	}
	return s.appendToLog()
}

// FlushCatalogFor is FlushCatalog for the records in keys alone. It writes nothing if those are cataloged, as they usually are.
func (s *Store) FlushCatalogFor(keys record.Range) error {
	isCataloged := s.GetGeneration() != 0
	s.scanIndex(keys, func(entry *indexEntry) bool {
		cataloged := s.getSegment(entry.segment).cataloged
		isCataloged = isCataloged && cataloged.isListed && entry.getExtent().end <= cataloged.dataEnd
		return isCataloged
	})
	if isCataloged {
		return s.checkWritable()
	}
	return s.FlushCatalog()
}

// catalogBeforeUnlink makes sure that the next Open does not take the absence of dead for a loss.
func (s *Store) catalogBeforeUnlink(dead *segment) error {
	for {
		s.mutex.RLock()
		isExplained := dead.cataloged == dead.getCatalogEntry() && len(dead.unloggedGaps) == 0
		s.mutex.RUnlock()
		if isExplained {
			return nil
		}
		if err := s.FlushCatalog(); err != nil {
			return err
		}
	}
}

// runCataloger updates the catalog and the stamps catalogInterval after a write or a hole.
func (s *Store) runCataloger() {
	s.runTask(s.catalogSignal, func() (time.Duration, error) {
		s.closeSignal.Wait(catalogInterval)
		err := s.FlushCatalog()
		if err == nil {
			s.flushStamps()
		}
		return sched.Forever, err
	})
}

// findMissingSegments records a loss for each cataloged segment that has no file and should have one.
func (s *Store) findMissingSegments(log logContent) {
	missing := maps.Clone(log.catalog)
	for _, current := range s.segments {
		delete(missing, current.salt)
	}
	for owner, entry := range missing {
		if entry.hasLostEntries(nil, log.getExplainedData(owner)) {
			s.addLoss(fmt.Sprintf("%s/%016x.* is missing", directoryName, owner))
		}
	}
}

func (s *Store) addLoss(description string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.losses, s.isLossPending = append(s.losses, description), true
}

// ListLosses describes each file that Open found missing, truncated or unreadable. The store may then lack acknowledged
// records without knowing their keys. Every Open reports some loss again until AcknowledgeLosses has taken effect.
func (s *Store) ListLosses() []string { return slices.Sorted(slices.Values(s.losses)) }

// AcknowledgeLosses has the lost files dropped from the catalog in the background. The caller must have recorded
// durably that the store is incomplete. A file that is put back later is indexed by the next Open.
func (s *Store) AcknowledgeLosses() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isLossPending, s.isCheckpointDue = false, s.isCheckpointDue || s.isLossPending
	s.reclaimSignal.Notify()
}
