package diskhealth

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// syncMeter has the durations of the latest fsyncs.
type syncMeter struct {
	durations [3]time.Duration
	sampledAt sched.Instant
}

func (m *syncMeter) addSample(startedAt, now sched.Instant) {
	m.durations, m.sampledAt = [...]time.Duration{now.Sub(startedAt), m.durations[0], m.durations[1]}, now
}

// GetSyncLatency returns the median duration of the last 3 fsyncs of files, or zero if the last is older than that.
// Work that waits for faster syncs causes no new sample, so it must be tried again some time. It never blocks.
func (m *Monitor) GetSyncLatency() time.Duration {
	m.mutex.Lock()
	meter := m.syncMeter
	m.mutex.Unlock()
	slices.Sort(meter.durations[:])
	median := meter.durations[len(meter.durations)/2]
	if m.runtime.Now().Sub(meter.sampledAt) > median {
		return 0
	}
	return median
}
