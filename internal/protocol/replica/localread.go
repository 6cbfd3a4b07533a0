package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// localReadTimeout is for how long a gateway waits for its own disk before it asks the group.
const localReadTimeout = time.Second

var errLocalReadOverdue = errors.New("a read of the local store is overdue")

// ReadStoreWithTimeout is readStore for a caller that has other holders to ask. While a read is overdue it starts no other, so that a hung disk collects no tasks.
func (s *Server) ReadStoreWithTimeout(key record.Key) ([]byte, error) {
	if s.overdueReadCount.Load() > 0 {
		return nil, errLocalReadOverdue
	}
	type result struct {
		data []byte
		err  error
	}
	results := sched.NewQueue[result](s.Runtime)
	var isSettled atomic.Bool // The first of the read and the timeout sets it.
	s.Runtime.Go(func() {
		data, err := s.readStore(key, diskhealth.ReadQueueTimeout)
		if results.Push(result{data, err}); isSettled.Swap(true) {
			s.overdueReadCount.Add(-1)
		}
	})
	if read, ok := results.Pop(localReadTimeout); ok {
		return read.data, read.err
	}
	if !isSettled.Swap(true) {
		s.overdueReadCount.Add(1)
	}
	return nil, errLocalReadOverdue
}
