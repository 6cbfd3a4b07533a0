package flow

import (
	"cmp"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// A reply can be late because it has waited for a processor, which a smaller window does not shorten. A downlink therefore
// leaves out the delay that its own timer shares, and the congestion that a recent reply has not met. See journal/bugs/k132-scheduling-delay-refuses-reads.md.

const (
	// lateShareInterval is the time constant of the smoothed share of scheduling delay.
	lateShareInterval = time.Second
	// The least latency covers one to two times minLatencyInterval.
	minLatencyInterval = 3 * time.Second
)

// NewDownlink returns a Link for reads. Unlike an upload, a read costs its node hardly more CPU time in flight than in the queue.
func NewDownlink(runtime sched.Runtime, network Network, initialBytes int) *Link {
	link := NewLink(runtime, network, initialBytes)
	link.isDownlink = true
	return link
}

// schedulingMeter measures the share of the time in which a node's tasks wait for the processor.
type schedulingMeter struct {
	lateShare float64
	// sleptAt is the start of the running sleep of reviewInterval, or zero. sampledAt is the end of the last.
	sleptAt, sampledAt sched.Instant
}

func (m *schedulingMeter) endSleep(now sched.Instant) {
	*m = schedulingMeter{lateShare: m.getLateShare(now), sampledAt: now}
}

// getLateShare includes a sleep that is overdue, because the replies that it explains can be handled first.
func (m *schedulingMeter) getLateShare(now sched.Instant) (lateShare float64) {
	if cmp.Or(m.sleptAt, now).Sub(m.sampledAt) <= settlingDuration {
		lateShare = m.lateShare
	}
	if elapsed := now.Sub(m.sleptAt); m.sleptAt != 0 && elapsed >= reviewInterval {
		weight := min(float64(elapsed)/float64(lateShareInterval), 1)
		lateShare += weight * (float64(elapsed-reviewInterval)/float64(elapsed) - lateShare)
	}
	return lateShare
}

// estimateDelay returns the part of latency that was scheduling delay.
func (m *schedulingMeter) estimateDelay(now sched.Instant, latency time.Duration) time.Duration {
	return time.Duration(float64(latency) * m.getLateShare(now))
}

// minLatencyFilter has the least latency of the current and of the previous minLatencyInterval, or zero for an interval without a sample.
type minLatencyFilter struct {
	current, previous time.Duration
	startedAt         sched.Instant
}

func (f *minLatencyFilter) addSample(now sched.Instant, latency time.Duration) {
	if age := now.Sub(f.startedAt); age >= 2*minLatencyInterval {
		*f = minLatencyFilter{startedAt: now}
	} else if age >= minLatencyInterval {
		*f = minLatencyFilter{previous: f.current, startedAt: now}
	}
	f.current = min(cmp.Or(f.current, sched.Forever), max(latency, 1))
}

// getMinimum returns sched.Forever without a recent sample.
func (f *minLatencyFilter) getMinimum(now sched.Instant) time.Duration {
	if f.current == 0 || now.Sub(f.startedAt) >= 2*minLatencyInterval {
		return sched.Forever
	}
	return min(f.current, cmp.Or(f.previous, sched.Forever))
}

// getCongestion returns the part of the pings' delay that a queue on the link can explain. Such a queue delays every reply.
func (l *Link) getCongestion(now sched.Instant) time.Duration {
	congestion := l.network.GetCongestion()
	if !l.isDownlink || congestion == 0 {
		return congestion
	}
	congestion = min(congestion, l.minLatency.getMinimum(now))
	return congestion - l.scheduling.estimateDelay(now, congestion)
}

// addSample takes the arrival of a message or a part that took latency, for a request of which serviceTime was spent in no queue.
func (l *Link) addSample(now sched.Instant, sent departure, latency, serviceTime time.Duration) {
	if l.isDownlink {
		l.minLatency.addSample(now, latency)
		serviceTime = max(serviceTime, l.scheduling.estimateDelay(now, now.Sub(sent.sentAt)))
	}
	l.window.addSample(now, sent, serviceTime)
}
