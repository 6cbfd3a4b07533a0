package membership

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// A tombstone never expires: an old table, or a replayed record, would bring its member back.

// archiveOldTombstones moves the oldest tombstones to the archive.
func (s *Service) archiveOldTombstones() (err error) {
	tombstones, archivedCount := s.listRemovableTombstones(), 0
	for err == nil && len(tombstones)-archivedCount >= 2*archiveFileCapacity {
		if err = s.archive.appendFile(tombstones[archivedCount:][:archiveFileCapacity]); err == nil {
			archivedCount += archiveFileCapacity
		}
	}
	if archivedCount > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.table.removeTombstones(tombstones[:archivedCount])
	}
	return err
}

// listRemovableTombstones returns the tombstones of other members that are not former holders, oldest first. A founder's tombstone stays,
// because the network file would bring its first record back. So does that of an evicted member nearby, whose disk may have a last copy.
func (s *Service) listRemovableTombstones() (tombstones []*entry) {
	s.mutex.RLock()
	isKept := maps.Clone(s.isFounder)
	isKept[s.position] = true
	standing := s.GetStanding()
	for holder := range standing.Ledger.WalkFormerHolders() {
		isKept[holder.Position] = true
	}
	for _, member := range s.table.members {
		if member.GetState() == identity.StateDeparted && !isKept[member.Position()] {
			tombstones = append(tombstones, s.table.entries[member.Position()])
		}
	}
	s.mutex.RUnlock()
	if len(tombstones) < 2*archiveFileCapacity {
		return nil
	}
	tombstones = slices.DeleteFunc(tombstones, func(known *entry) bool { return !known.hasLeft && standing.isInNeighborhood(known.member) })
	slices.SortStableFunc(tombstones, func(a, b *entry) int { return a.storedAt.Compare(b.storedAt) })
	return tombstones
}

// findRecord returns the record at position from the table or the archive, or nil.
func (s *Service) findRecord(position placement.Position) *identity.Member {
	s.mutex.RLock()
	known, generation := s.table.findMember(position), s.table.generation
	mayBeArchived := known == nil && s.table.tombstones.mayHavePosition(position)
	s.mutex.RUnlock()
	if !mayBeArchived {
		return known
	}
	if archived := s.archive.findTombstone(position); archived != nil && generation.Includes(archived.Incarnation) {
		return archived
	}
	return nil
}

// scrubArchive checks one archive file, and removes its damaged tombstones from the index, so that peers supply them again.
func (s *Service) scrubArchive() {
	for _, version := range s.archive.scrubNextFile() {
		if s.findByVersion(version) != nil { // The table or a later file has it too.
			continue
		}
		s.mutex.Lock()
		if s.table.tombstones.hasVersion(version) && s.table.findVersion(version) == nil {
			s.table.tombstones.removePosition(version)
		}
		s.mutex.Unlock()
	}
}

// HasIncarnation reports whether the table or the archive has a record of position from incarnation or a later one.
func (s *Service) HasIncarnation(position placement.Position, incarnation uint64) bool {
	known := s.findRecord(position)
	return known != nil && known.Incarnation >= incarnation
}

// findByVersion returns the record or the tombstone with version, or nil.
func (s *Service) findByVersion(version wire.Version) *identity.Member {
	s.mutex.RLock()
	known, isTombstone := cmp.Or(s.table.findVersion(version), s.table.findRevokedRecord(version)), s.table.tombstones.hasVersion(version)
	s.mutex.RUnlock()
	if known != nil || !isTombstone {
		return known
	}
	return s.archive.findMatch(uint32(version>>32), func(member *identity.Member) bool { return computeTombstoneVersion(member) == version })
}
