package coordinator

import (
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// minHopMeasurement is the time for which a scatter runs before its rate is believed.
const minHopMeasurement = 3 * time.Second

// hopMeter compares the two hops of one scatter. A relay reports a part's arrival, and replies once it has passed the part on.
type hopMeter struct {
	runtime   sched.Runtime
	startedAt sched.Instant
	// The scatter's task owns relayedBytes.
	totalBytes, relayedBytes int

	mutex sync.Mutex // protects the fields below
	// arrivedBytes have been reported. Their first hop has taken firstHopTime, in which the parts that were sent together overlap.
	arrivedBytes  int
	firstHopTime  time.Duration
	lastArrivalAt sched.Instant
}

// newArrivalObserver returns the transport.Message.OnSlowHandler of a part of byteCount bytes that is sent now.
func (m *hopMeter) newArrivalObserver(byteCount int) func(isRunning bool) {
	sentAt := m.runtime.Now()
	return func(isRunning bool) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if arrivedAt := m.runtime.Now().Add(-transport.ProgressInterval); isRunning {
			m.firstHopTime += max(arrivedAt.Sub(max(sentAt, m.lastArrivalAt)), 0)
			m.arrivedBytes, m.lastArrivalAt = m.arrivedBytes+byteCount, arrivedAt
		}
	}
}

// areWholeCopiesFaster reports whether the relays would miss deadline, while one copy for each member would meet it at the rate of the first hop.
func (m *hopMeter) areWholeCopiesFaster(deadline sched.Instant) bool {
	now := m.runtime.Now()
	elapsed, remaining := now.Sub(m.startedAt).Seconds(), deadline.Sub(now).Seconds()
	if elapsed < minHopMeasurement.Seconds() || float64(m.relayedBytes)/elapsed*remaining >= float64(m.totalBytes-m.relayedBytes) {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return float64(quorum.GroupSize*m.totalBytes)*m.firstHopTime.Seconds() < float64(m.arrivedBytes)*remaining
}
