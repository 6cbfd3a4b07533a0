package membership

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// GetRecordAge returns the wall time since this node stored its record of the member at position, or zero if it has none.
func (s *Service) GetRecordAge(position placement.Position) time.Duration {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if known := s.table.entries[position]; known != nil {
		return max(s.runtime.WallTime().Sub(known.storedAt), 0)
	}
	return 0
}
