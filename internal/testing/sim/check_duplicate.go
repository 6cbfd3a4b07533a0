package sim

import (
	"maps"
	"math"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

// A rewrite or a concurrent write leaves a record twice on a disk, until the store discards the older copy. If a fault destroys the
// newer one after its last path check, that discard loses the record, and no store can prevent it. disk.lostDuplicates has the keys
// whose next disappearance counts as part of such a fault, and so needs no log entry.

// countDuplicates returns the number of surplus copies of each record that m's disk has more than once, synced and intact.
func (s *simulation) countDuplicates(m *member) map[record.Key]int {
	counts, err := store.CountDuplicates(m.disk.fs.CloneDurable())
	if err != nil {
		s.fail(CheckStart, "count the duplicates of %v: %v", m, err)
	}
	return counts
}

// noteLostDuplicates follows a fault, before which countDuplicates returned previousCounts.
func (s *simulation) noteLostDuplicates(m *member, previousCounts map[record.Key]int) {
	counts := s.countDuplicates(m)
	for key, previousCount := range previousCounts {
		if counts[key] < previousCount {
			m.disk.lostDuplicates[key] = math.MaxInt
		}
	}
	maps.DeleteFunc(m.disk.lostDuplicates, func(key record.Key, _ int) bool { return !m.disk.keys[key] })
}

// limitLostDuplicates follows a fault that a path check detects. Only the tombstones that are being synced or are queued can precede that check.
func (d *disk) limitLostDuplicates() {
	for key, limit := range d.lostDuplicates {
		d.lostDuplicates[key] = min(limit, d.tombstoneSyncCount+2)
	}
}

// expireLostDuplicates precedes a start. Recovery can see which copy is lost, so only a discard that is already written stays excused.
func (s *simulation) expireLostDuplicates(m *member) {
	if len(m.disk.lostDuplicates) > 0 {
		requireSuccess(store.ListIntactKeys(m.disk.fs.Clone(), func(key record.Key) error {
			delete(m.disk.lostDuplicates, key)
			return nil
		}))
	}
}

// tryAttributeToFault reports whether key, which has just disappeared from m's disk, had lost its other copy to a fault.
func (s *simulation) tryAttributeToFault(m *member, key record.Key) bool {
	if limit, isLost := m.disk.lostDuplicates[key]; !isLost || m.disk.tombstoneSyncCount > limit {
		return false
	}
	if delete(m.disk.lostDuplicates, key); m.disk.findIntent(key) != nil {
		return false
	}
	s.useExemption(exemptLostDuplicate)
	m.destroyedAt[key] = s.scheduler.Now()
	return true
}
