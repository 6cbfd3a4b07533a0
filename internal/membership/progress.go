package membership

// A disk that was restored from a snapshot of the node's latest run looks like one after a crash. So the node counts the heartbeat
// intervals in which it stored records, saves that progress mark, and then sends it to its panel. After a start, a higher mark in
// a reply proves that the disk has lost records.

// maxAdoptedMark keeps a false reply from making the progress mark overflow.
const maxAdoptedMark = 1 << 62

// NoteStoredRecords makes the next heartbeat round raise the progress mark. It never blocks.
func (s *Service) NoteStoredRecords() {
	if !s.hasStoredRecords.Load() {
		s.hasStoredRecords.Store(true)
	}
}

// advanceProgressMark returns the mark to send. Before the first lease that is zero, which leaves the panel's marks as they are.
func (s *Service) advanceProgressMark() uint64 {
	isStoreEmpty := s.isStoreEmpty()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.GetStanding().LeasedAt == 0 {
		return 0
	}
	if s.hasStoredRecords.Swap(false) {
		s.progressMark++
		s.requestSave()
	}
	if isStoreEmpty != s.wasStoreEmpty {
		s.wasStoreEmpty = isStoreEmpty
		s.requestSave()
	}
	return s.savedProgressMark
}

// checkProgressMark compares the saved mark with one that a member of the panel remembers.
func (s *Service) checkProgressMark(rememberedMark uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if rememberedMark <= s.progressMark {
		return
	}
	if standing := s.GetStanding(); !standing.HasLostData || len(standing.Established) > 0 {
		s.logger.Warn("the disk is empty or was restored from a snapshot", "progress_mark", s.progressMark, "remembered_mark", rememberedMark)
		s.updateStanding(func(standing *Standing) {
			standing.Established, standing.HasLostData = nil, true
			s.restartCatchUp(standing)
		})
	}
	// The new mark is saved together with the loss. It exceeds the remembered one, which a panel member may still return after the next start.
	s.progressMark = max(s.progressMark, min(rememberedMark, maxAdoptedMark)) + 1
	s.requestSave()
}
