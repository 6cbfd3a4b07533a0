package sim

import (
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const maxBatchedCount = 8

// startBatchCall starts a write, a confirmation or a read of several of recent. A write has new records too.
func (s *simulation) startBatchCall(recent []*trackedRecord, isReadOnly bool) {
	var batch []*trackedRecord
	for range 1 + s.random.IntN(maxBatchedCount) {
		batch = append(batch, drawOne(s, recent...))
	}
	switch choice := s.random.IntN(10); {
	case choice < 2 && !isReadOnly:
		s.startCall(func(entry *member) { s.writeBatch(entry, append(batch, s.createRecord(), s.createRecord())) })
	case choice < 4:
		s.startCall(func(entry *member) { s.confirmBatch(entry, batch) })
	default:
		s.startCall(func(entry *member) { s.readBatch(entry, batch) })
	}
}

func listKeys(batch []*trackedRecord) (keys []record.Key) {
	for _, tracked := range batch {
		keys = append(keys, tracked.Key)
	}
	return keys
}

func (s *simulation) writeBatch(entry *member, batch []*trackedRecord) {
	var items []record.Record
	for _, tracked := range batch {
		items = append(items, tracked.Record)
	}
	startedAt, current := s.scheduler.Now(), s.round
	for index, outcome := range entry.run.node.WriteRecords(items) {
		s.checkWrite(entry, batch[index], current, startedAt, outcome)
	}
}

// confirmBatch checks P1 for each confirmed record, which from then on counts as saved.
func (s *simulation) confirmBatch(entry *member, batch []*trackedRecord) (confirmedCount int) {
	startedAt := s.scheduler.Now()
	for index, isSaved := range entry.run.node.ConfirmRecords(listKeys(batch)) {
		if !isSaved {
			continue
		}
		tracked := batch[index]
		if confirmedCount++; tracked.savedAt == 0 {
			tracked.savedAt = s.scheduler.Now()
		}
		s.inspectSyncedDisks()
		if copies := s.selectMembers(func(m *member) bool { return m.hasHeldSince(tracked.Key, startedAt) }); len(copies) < writeQuorum {
			s.fail(CheckWriteQuorum, "%v confirmed %.8s with synced copies on %v", entry, tracked.Key, copies)
		}
	}
	s.counts["confirmed records"] += confirmedCount
	return confirmedCount
}

func (s *simulation) readBatch(entry *member, batch []*trackedRecord) {
	startedAt, current := s.scheduler.Now(), s.round
	for index, outcome := range entry.run.node.ReadRecords(listKeys(batch)) {
		s.checkRead(entry, batch[index], current, batch[index].isSavedBefore(startedAt), outcome)
	}
}
