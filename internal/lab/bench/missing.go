package bench

import (
	"context"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

const missingReadsPerSecond = 50

// readMissingKeys reads unwritten keys while phase runs, and reports their latency and the share that got no 404.
func (s *session) readMissingKeys(ctx context.Context, prefix string, readsPerSecond float64, phase func() error) (*load.Measurement, error) {
	ctx, cancel := context.WithCancel(ctx)
	var reads *load.Measurement
	var loop sync.WaitGroup
	loop.Go(func() {
		reads = load.RunOpenLoop(ctx, readsPerSecond, func() error { return s.workload.ReadMissingKey(s.driver) })
	})
	err := phase()
	cancel()
	loop.Wait()
	s.reportMeasurement(prefix+"missing_read", reads)
	s.report.Add(prefix+"missing_read_count", float64(reads.GetRequestCount()))
	s.report.Add(prefix+"missing_unavailable_percent", 100*float64(reads.ErrorCount)/float64(max(reads.GetRequestCount(), 1)))
	return reads, err
}
