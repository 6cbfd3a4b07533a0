package stripe

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestCongestionMonitorReportsOnlyStandingQueue(t *testing.T) {
	const roundTrip, sampleInterval, fast, slow = 80 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond
	for name, testCase := range map[string]struct {
		latencies     []time.Duration
		sampleCount   int
		expectedDelay time.Duration
	}{
		"standing queue":      {[]time.Duration{slow}, 40, slow},
		"short burst":         {[]time.Duration{slow}, 8, 0},
		"two slow peers of 7": {[]time.Duration{fast, fast, fast, fast, fast, time.Minute, time.Minute}, 70, 0},
	} {
		var monitor CongestionMonitor
		var now sched.Instant
		for index := range testCase.sampleCount {
			now = now.Add(sampleInterval)
			monitor.AddSample(now, testCase.latencies[index%len(testCase.latencies)], roundTrip)
		}
		if delay, expiredDelay := monitor.GetQueueDelay(now), monitor.GetQueueDelay(now.Add(2*sampleLifetime)); delay != testCase.expectedDelay || expiredDelay != 0 {
			t.Errorf("%s: delay is %v, and %v after expiry, expected %v and 0", name, delay, expiredDelay, testCase.expectedDelay)
		}
	}
}
