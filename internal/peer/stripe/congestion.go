package stripe

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// The median of latencySampleCount parts ignores a few slow peers.
	latencySampleCount = 15
	// A queue that lasts less than minCongestionDuration is the burst of a single record.
	minCongestionDuration = time.Second
	// The samples expire after sampleLifetime without a new one.
	sampleLifetime = 2 * time.Second
)

// CongestionMonitor detects a standing queue from the latencies of the parts of all transfers. Behind such a queue a late part
// is not lost, and repeating it delays all others. The zero value is ready, and safe for concurrent use.
type CongestionMonitor struct {
	mutex     sync.Mutex // protects the fields below
	latencies [latencySampleCount]time.Duration
	nextIndex int
	// unqueuedAt is the last time at which the median showed no queue.
	sampledAt, unqueuedAt sched.Instant
	queueDelay            time.Duration
}

// AddSample records the latency of one part over one hop.
func (m *CongestionMonitor) AddSample(now sched.Instant, latency, baseRoundTrip time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.nextIndex == 0 || now.Sub(m.sampledAt) > sampleLifetime {
		m.nextIndex, m.unqueuedAt = 0, now.Add(-latency)
	}
	m.latencies[m.nextIndex%latencySampleCount] = latency
	m.nextIndex, m.sampledAt, m.queueDelay = m.nextIndex+1, now, 0
	sorted, count := m.latencies, min(m.nextIndex, latencySampleCount)
	slices.Sort(sorted[:count])
	if median := sorted[(count-1)/2]; median <= flow.GetUnqueuedLatency(baseRoundTrip) {
		m.unqueuedAt = now
	} else if now.Sub(m.unqueuedAt) >= minCongestionDuration {
		m.queueDelay = median
	}
}

// GetQueueDelay returns the median latency of a part while there is a standing queue, and otherwise zero.
func (m *CongestionMonitor) GetQueueDelay(now sched.Instant) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.sampledAt) > sampleLifetime {
		return 0
	}
	return m.queueDelay
}
