package prune

import (
	"errors"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

var errStopping = errors.New("the node is stopping")

// EndDeletions lets no further audit log an intent, and returns once the earlier ones have their outcomes and tombstones.
func (s *Service) EndDeletions() {
	for s.isStopping.Store(true); s.commitCount.Load() > 0; {
		sched.Sleep(s.Runtime, time.Millisecond)
	}
}
