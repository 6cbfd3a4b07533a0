package store

import "github.com/fenwick-commons/fenwick/internal/platform/vfs"

// A footer outlasts its entries, so it lists intact records only together with the log of its own time. A copy of a store can
// combine files of different times. The log therefore has the stamp of each sealed segment as the store left it.
//
// Invariant: a stamp is logged only while the log explains every entry that the segment's footer lists and its file lacks.

func appendStamp(buffer []byte, owner salt, stamp vfs.Stamp) []byte {
	if stamp == 0 {
		return buffer
	}
	return appendLogRecord(buffer, logStamp, owner, uint32(stamp>>32), uint32(stamp))
}

// stampUpdate is the next logged stamp of a segment.
type stampUpdate struct {
	owner *segment
	stamp vfs.Stamp
}

// listStampUpdates returns the stamps that may be logged, and are not yet. The caller holds the mutex.
func (s *Store) listStampUpdates() (updates []stampUpdate) {
	if !s.areStampsChecked || s.isLossPending {
		return nil
	}
	for _, g := range s.segments {
		isExplained := g.unverifiedCount+g.damagedCount+g.pendingDeadBytes == 0 && len(g.unreadable)+len(g.unloggedGaps) == 0
		if g.state == stateSealed && g.stamp != g.loggedStamp && isExplained {
			updates = append(updates, stampUpdate{g, g.stamp})
		}
	}
	return updates
}

// flushStamps logs the stamps that would otherwise wait for another write of the log. A failure only costs a verification.
func (s *Store) flushStamps() {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	s.mutex.RLock()
	updates := s.listStampUpdates()
	s.mutex.RUnlock()
	if len(updates) > 0 && s.writeLogRecords(appendStampUpdates(nil, updates)) == nil {
		s.setLoggedStamps(updates)
	}
}

func appendStampUpdates(buffer []byte, updates []stampUpdate) []byte {
	for _, update := range updates {
		buffer = appendStamp(buffer, update.owner.salt, update.stamp)
	}
	return buffer
}

// setLoggedStamps follows the fsync of updates. The caller holds the log's mutex.
func (s *Store) setLoggedStamps(updates []stampUpdate) {
	s.updateInBatches(len(updates), func(index int) { updates[index].owner.loggedStamp = updates[index].stamp })
}
