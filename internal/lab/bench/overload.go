package bench

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

// overloadFactor times the peak rate is offered in the overload scenario.
const overloadFactor = 2

// overloadCounts counts requests by their outcome. A refusal is a 429, and is late after one second.
type overloadCounts struct {
	mutex                                        sync.Mutex // protects the fields below
	successCount, refusalCount, lateRefusalCount int
	failureCount                                 int
}

func (c *overloadCounts) addResult(latency time.Duration, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	statusError, _ := errors.AsType[*load.StatusError](err)
	switch {
	case err == nil:
		c.successCount++
	case statusError == nil || statusError.Code != http.StatusTooManyRequests:
		c.failureCount++
	case latency > time.Second:
		c.lateRefusalCount++
	default:
		c.refusalCount++
	}
}

// measureOverload offers uploads at overloadFactor times peakRate for twice duration. It counts the requests that end in the second half, when the queues are full.
func (s *session) measureOverload(ctx context.Context, prefix string, upload load.Operation, peakRate float64, duration time.Duration) {
	s.printProgress("overload at %.0f uploads/s", overloadFactor*peakRate)
	ctx, cancel := context.WithTimeout(ctx, 2*duration)
	defer cancel()
	var counts overloadCounts
	measuredSince := time.Now().Add(duration)
	measurement := load.RunOpenLoop(ctx, overloadFactor*peakRate, func() error {
		startedAt := time.Now()
		err := upload()
		if time.Now().After(measuredSince) && ctx.Err() == nil {
			counts.addResult(time.Since(startedAt), err)
		}
		return err
	})
	s.report.AddHeadline(prefix+"_overload_throughput_fraction", float64(counts.successCount)/duration.Seconds()/peakRate)
	s.report.Add(prefix+"_overload_refusal_count", float64(counts.refusalCount))
	s.report.AddHeadline(prefix+"_overload_late_refusal_count", float64(counts.lateRefusalCount))
	s.report.AddHeadline(prefix+"_overload_failure_count", float64(counts.failureCount))
	s.report.Add(prefix+"_overload_generator_delay_p99_ms", measurement.ComputeStartDelay(0.99))
}
