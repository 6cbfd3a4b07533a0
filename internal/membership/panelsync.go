package membership

import (
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/sched"
)

// SyncWithPanel exchanges tables with each member of the panel, publishes the result, and reports whether any exchange has succeeded.
// A lease does not show that the table is current. A silent member costs controlTimeout.
func (s *Service) SyncWithPanel() bool {
	var hasSucceeded atomic.Bool
	panel := s.GetStanding().findPanel(s.position, 1)
	tasks := sched.NewTaskGroup(s.runtime, max(1, len(panel)))
	for _, member := range panel {
		tasks.Go(func() {
			if s.exchangeTables(member) {
				hasSucceeded.Store(true)
			}
		})
	}
	tasks.Wait()
	s.refreshView()
	return hasSucceeded.Load()
}
