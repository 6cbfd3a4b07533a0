package membership

import (
	"errors"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
)

const tombstoneRetention = 30 * 24 * time.Hour

// retireTombstones drops the expired tombstones, and moves the oldest of the rest to the archive.
func (s *Service) retireTombstones() error {
	tombstones, now, retiredCount := s.listRemovableTombstones(), s.runtime.WallTime(), 0
	for retiredCount < len(tombstones) && now.Sub(tombstones[retiredCount].storedAt) > tombstoneRetention {
		retiredCount++
	}
	expiryErr := s.archive.expireFiles(now)
	var err error
	for err == nil && len(tombstones)-retiredCount >= 2*archiveFileCapacity {
		if err = s.archive.appendFile(tombstones[retiredCount:][:archiveFileCapacity]); err == nil {
			retiredCount += archiveFileCapacity
		}
	}
	if retiredCount > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.table.removeTombstones(tombstones[:retiredCount])
	}
	return errors.Join(err, expiryErr)
}

// listRemovableTombstones returns the tombstones of other members that are not former holders, oldest first.
// A founder's tombstone stays, because the network file would bring its first record back.
func (s *Service) listRemovableTombstones() (tombstones []*entry) {
	isKept := map[placement.Position]bool{s.position: true}
	for index := range s.network.Founders {
		isKept[s.network.Founders[index].Position()] = true
	}
	s.mutex.RLock()
	for holder := range s.GetStanding().Ledger.WalkFormerHolders() {
		isKept[holder.Position] = true
	}
	for _, member := range s.table.members {
		if member.GetState() == identity.StateDeparted && !isKept[member.Position()] {
			tombstones = append(tombstones, s.table.entries[member.Position()])
		}
	}
	s.mutex.RUnlock()
	slices.SortStableFunc(tombstones, func(a, b *entry) int { return a.storedAt.Compare(b.storedAt) })
	return tombstones
}
