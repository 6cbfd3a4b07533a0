package store

import "errors"

var errStopping = errors.New("store is stopping")

// BeginStop ends, for good, the work that would delay an exit: every Put that has not begun to write fails,
// and no further rewrite or hole starts. Removals can still be committed. It never blocks.
func (s *Store) BeginStop() { s.isStopping.Store(true) }

// checkRunning is checkWritable, and also returns an error after BeginStop.
func (s *Store) checkRunning() error {
	if err := s.checkWritable(); err != nil || !s.isStopping.Load() {
		return err
	}
	return errStopping
}

// FinishStop must follow BeginStop. It is FlushCatalog, and also logs the final stamps, so that the next Open verifies no segment.
func (s *Store) FinishStop() error {
	s.holeMutex.Lock()
	defer s.holeMutex.Unlock()
	if err := s.FlushCatalog(); err != nil {
		return err
	}
	s.flushStamps()
	return s.checkWritable()
}
