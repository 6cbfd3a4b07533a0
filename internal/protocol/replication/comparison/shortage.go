package comparison

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// A full node stays complete, because the quorums allow 2 members of a group to lack each record. But it is no copy of a cell
// in which a comparison has found records that do not fit. A restart forgets these cells, and its comparisons find them again.

// spaceShortage has the cells in which the node may lack records for lack of space. It performs no I/O. The zero value has none.
type spaceShortage struct {
	mutex sync.Mutex // protects the fields below
	keys  record.RangeSet
	// blocked has the cells whose latest comparison lacked nothing but space.
	blocked map[record.Range]blockedCell
	// listings has the cells whose keys the node has listed although their missing records did not fit on average.
	listings map[record.Range]cellListing
}

// fullListingInterval spaces the key lists of a cell whose missing records do not fit on average. It scales with the hour.
const fullListingInterval = 30 * time.Minute

// cellListing is what the key lists of a cell have shown since the node lacks space there.
type cellListing struct {
	// nextAt is the earliest time of another list.
	nextAt sched.Instant
	// fingerprints has the latest summaries that were listed, and missingSize is the smallest of their records that did not fit.
	fingerprints []wire.Fingerprint
	missingSize  uint32
}

// isDue reports whether a list of the summary with fingerprint may show a record that fits. hasSpace applies to missingSize.
func (l cellListing) isDue(now sched.Instant, fingerprint wire.Fingerprint, hasSpace func(uint32) bool) bool {
	return now >= l.nextAt && (!slices.Contains(l.fingerprints, fingerprint) || hasSpace(l.missingSize))
}

// blockedCell needs no comparison before retryAt, unless its group changes or a record of size bytes fits.
type blockedCell struct {
	group   placement.GroupID
	size    uint32
	retryAt sched.Instant
}

func (s *spaceShortage) listKeys() record.RangeSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.keys
}

// applyComparison records a comparison of keys.
func (s *spaceShortage) applyComparison(keys record.Range, isFull bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.blocked, keys); isFull {
		s.keys = s.keys.Add(keys)
	} else if s.keys.Overlaps(keys) {
		s.keys = s.keys.Subtract(record.RangeSet{keys})
	}
}

func (s *spaceShortage) blockCell(keys record.Range, cell blockedCell) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.blocked == nil {
		s.blocked = map[record.Range]blockedCell{}
	}
	s.blocked[keys] = cell
}

func (s *spaceShortage) getBlockedCell(keys record.Range) blockedCell {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.blocked[keys]
}

func (s *spaceShortage) getListing(keys record.Range) cellListing {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.listings[keys]
}

// setListing also forgets the cells that keys has replaced.
func (s *spaceShortage) setListing(keys record.Range, listing cellListing) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.listings == nil {
		s.listings = map[record.Range]cellListing{}
	}
	maps.DeleteFunc(s.listings, func(other record.Range, _ cellListing) bool { return record.RangeSet{other}.Overlaps(keys) })
	s.listings[keys] = listing
}

// claimListing reports whether the node may list keys although the mean missing record does not fit. Only a list shows the smaller ones.
func (s *Service) claimListing(keys record.Range, fingerprint wire.Fingerprint) bool {
	listing, now := s.shortage.getListing(keys), s.Runtime.Now()
	if !s.Intake.HasSpaceFor(1) || !listing.isDue(now, fingerprint, s.Intake.HasSpaceFor) {
		return false
	}
	listing.nextAt = now.Add(s.Network.Scale(fullListingInterval))
	s.shortage.setListing(keys, listing)
	return true
}

// finishListing records that the summary with fingerprint has no missing record below missingSize.
func (s *Service) finishListing(keys record.Range, fingerprint wire.Fingerprint, missingSize uint32) {
	listing := s.shortage.getListing(keys)
	if len(listing.fingerprints) > 0 && s.Intake.HasSpaceFor(listing.missingSize) {
		listing.fingerprints = nil
	}
	if len(listing.fingerprints) == 0 || missingSize < listing.missingSize {
		listing.missingSize = missingSize
	}
	listing.fingerprints = append([]wire.Fingerprint{fingerprint}, listing.fingerprints[:min(len(listing.fingerprints), quorum.GroupSize)]...)
	s.shortage.setListing(keys, listing)
}

// removeObsolete forgets the keys outside retained, the blocked cells that are due at now, and the listings of cells that have space.
func (s *spaceShortage) removeObsolete(retained record.RangeSet, now sched.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keys = s.keys.Intersect(retained)
	maps.DeleteFunc(s.listings, func(keys record.Range, listing cellListing) bool {
		return now >= listing.nextAt && !s.keys.Overlaps(keys)
	})
	maps.DeleteFunc(s.blocked, func(keys record.Range, cell blockedCell) bool { return now >= cell.retryAt || !retained.Covers(keys) })
}

// isBlockedBySpace reports whether a comparison of cell would only find again that its missing records do not fit.
func (s *Service) isBlockedBySpace(cell placement.Cell) bool {
	blocked := s.shortage.getBlockedCell(cell.Range)
	return s.Runtime.Now() < blocked.retryAt && blocked.group == cell.Group.ComputeID() &&
		s.Membership.GetLocalState().Ledger.GetState(cell.Range).IsCompared() && !s.Intake.HasSpaceFor(blocked.size)
}

// estimateMissingSize returns the mean size of the records that remote has in excess of local, or zero if it has no excess.
func estimateMissingSize(remote, local wire.Summary) uint32 {
	if remote.Count <= local.Count || remote.Bytes <= local.Bytes {
		return 0
	}
	return uint32(min((remote.Bytes-local.Bytes)/(remote.Count-local.Count), record.MaxSize))
}
