package replica

import (
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// noteRefusedWrite has the cell of key compared. Only that shows whether the others have saved the record. It never blocks.
func (s *Server) noteRefusedWrite(key record.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.refusedKeys) == 0 {
		s.RefusalSignal.Notify()
	}
	s.refusedKeys = AddHintedKeys(s.refusedKeys, []record.Range{record.Span(key)}, s.Network.GetRingCount(), MaxHintedRangeCount)
}

// TakeRefusedKeys returns a superset of the writes that were refused for lack of space since the last call.
func (s *Server) TakeRefusedKeys() (keys record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys, s.refusedKeys = s.refusedKeys, nil
	return keys
}
