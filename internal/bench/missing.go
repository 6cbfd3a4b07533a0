package bench

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/bench/load"
)

const missingReadsPerSecond = 50

// readMissingKeys reads unwritten keys while phase runs, and reports the share that got no 404.
func (s *session) readMissingKeys(ctx context.Context, prefix string, phase func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	var readCount, failureCount atomic.Int64
	var loop sync.WaitGroup
	loop.Go(func() {
		load.RunOpenLoop(ctx, missingReadsPerSecond, func() error {
			readCount.Add(1)
			err := s.workload.ReadMissingKey(s.driver)
			if err != nil {
				failureCount.Add(1)
			}
			return err
		})
	})
	err := phase()
	cancel()
	loop.Wait()
	s.report.Add(prefix+"missing_read_count", float64(readCount.Load()))
	s.report.Add(prefix+"missing_unavailable_percent", 100*float64(failureCount.Load())/float64(max(readCount.Load(), 1)))
	return err
}
