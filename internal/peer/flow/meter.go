package flow

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Meter is the estimator of a Link for a caller that keeps its own queue. The zero value is ready.
type Meter struct{ window window }

// Departure is the state of a Meter when a request was sent.
type Departure = departure

// AddRequest precedes each request.
func (m *Meter) AddRequest(now sched.Instant) Departure { return m.window.send(now, 0) }

// AddReply returns what the queue delivers in targetDelay plus its least latency.
func (m *Meter) AddReply(now sched.Instant, sent Departure, byteCount int, targetDelay time.Duration) (windowBytes int) {
	w := &m.window
	w.deliver(now, byteCount)
	w.addSample(now, sent, w.updateBaseLatency(now.Sub(sent.sentAt)))
	return w.countBytes(min(targetDelay+w.serviceTime, growthFactor*w.latency))
}
