package qos

import (
	"math"
	"time"

	"github.com/fenwick-commons/fenwick/internal/sched"
)

const (
	controlInterval = 250 * time.Millisecond
	// minBytesPerSecond is guaranteed to background work however slow reads are.
	minBytesPerSecond = 2 << 20
	maxBytesPerSecond = 64 << 30
	// latencySlack is added to twice the idle latency to give the threshold of a slow read.
	latencySlack = 4 * time.Millisecond
	// maxSlowFraction of the reads in an interval may be slow.
	maxSlowFraction = 0.02
	decreaseFactor  = 0.7
	increaseFactor  = 1.2
)

// ReadSource separates latencies that have different idle values.
type ReadSource int

// The sources of latency samples.
const (
	// SourceDisk is a read from the local store.
	SourceDisk ReadSource = iota
	// SourceNetwork is a read from another member.
	SourceNetwork
	sourceCount
)

// budget is a byte rate that decreases multiplicatively after an interval with slow reads, and increases otherwise.
type budget struct {
	bytesPerSecond float64
	// throughput is the decaying peak of the rate actually spent. A decrease starts from it, so that it takes effect at once.
	throughput float64
	// idleLatency follows the latency quickly while there is no background work, and slowly otherwise.
	idleLatency [sourceCount]time.Duration

	intervalStart        sched.Instant
	spentBytes           int
	readCount, slowCount int
}

// spend charges bytes and returns the current rate in bytes per second.
func (b *budget) spend(now sched.Instant, bytes int) float64 {
	b.adjust(now)
	b.spentBytes += bytes
	return b.bytesPerSecond
}

func (b *budget) observe(source ReadSource, now sched.Instant, latency time.Duration) {
	b.adjust(now)
	idleLatency := &b.idleLatency[source]
	if *idleLatency == 0 {
		*idleLatency = latency
	}
	threshold := 2**idleLatency + latencySlack
	if b.readCount++; latency > threshold {
		b.slowCount++
	}
	smoothing := time.Duration(16)
	if b.throughput > minBytesPerSecond/2 && latency > *idleLatency {
		smoothing = 512
	}
	*idleLatency += (min(latency, 2*threshold) - *idleLatency) / smoothing
}

func (b *budget) adjust(now sched.Instant) {
	elapsed := now.Sub(b.intervalStart)
	if b.bytesPerSecond == 0 {
		b.bytesPerSecond, b.intervalStart = maxBytesPerSecond, now
		return
	} else if elapsed < controlInterval {
		return
	}
	intervalCount := float64(elapsed) / float64(controlInterval)
	retained := math.Pow(0.5, intervalCount)
	b.throughput = max(retained*b.throughput, float64(b.spentBytes)/elapsed.Seconds())
	// Slow reads without background work are not its fault.
	if float64(b.slowCount) > maxSlowFraction*float64(b.readCount) && b.throughput > minBytesPerSecond {
		b.bytesPerSecond = max(minBytesPerSecond, decreaseFactor*min(b.bytesPerSecond, b.throughput))
	} else {
		b.bytesPerSecond = min(maxBytesPerSecond, b.bytesPerSecond*math.Pow(increaseFactor, intervalCount))
	}
	b.intervalStart, b.spentBytes, b.readCount, b.slowCount = now, 0, 0, 0
}
