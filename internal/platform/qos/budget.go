package qos

import (
	"math"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// maxBytesPerSecond is the rate on a node whose reads are fast. It is more than one slot can use.
	maxBytesPerSecond = 16 << 30
	// A rate far above the actual one has no effect, so a decrease starts from twice the actual one, or from minDecreaseBytesPerSecond.
	minDecreaseBytesPerSecond = 256 << 20
	// minBytesPerSecond is guaranteed to background work however slow reads and busy the processors are. It proves the surplus of one 32 GiB step
	// of a join within 30 minutes. See journal/decisions/take-over.md.
	minBytesPerSecond = 24 << 20
	// foregroundTimeout is how long after its last read a node stops limiting background work.
	foregroundTimeout = 5 * time.Second

	// The latency limit changes after latencyInterval and minReadCount reads, or after maxLatencyInterval.
	latencyInterval    = 100 * time.Millisecond
	maxLatencyInterval = time.Second
	minReadCount       = 10
	// latencySlack is added to twice the idle latency to give the threshold of a slow read.
	latencySlack = 20 * time.Millisecond
	// Up to maxIdleFactor times the idle latency is never slow: a small record takes up to 3 round trips, and a lost packet one more.
	maxIdleFactor = 4
	// maxTurnSlack bounds what the duration of a turn adds to that threshold.
	maxTurnSlack = 200 * time.Millisecond
	// maxSlowFraction of the reads in an interval may be slow.
	maxSlowFraction = 0.02
	increaseFactor  = 1.25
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

// budget limits the byte rate of background work on a node that serves reads, by a multiplicative decrease and increase on their latency.
//
// That protects the disk and the link. journal/decisions/background-rate.md has the alternatives.
type budget struct {
	lastReadAt, lastSpentAt sched.Instant

	// turnTime is how long the disk took for the TurnBytes up to lastTurnAt. A read may wait that long whatever the rate, so that does not make it slow.
	turnTime, partialTurnTime time.Duration
	partialTurnBytes          int
	lastTurnAt                sched.Instant

	bytesPerSecond float64
	// idleLatency follows the latency quickly while there is no background work, and slowly otherwise.
	idleLatency                      [sourceCount]time.Duration
	intervalStart                    sched.Instant
	spentBytes, readCount, slowCount int
}

// spend charges bytes and returns the current rate in bytes per second.
func (b *budget) spend(now sched.Instant, bytes int) float64 {
	if b.lastSpentAt = now; !b.isServingReads(now) {
		return math.Inf(1)
	}
	b.adjustToLatency(now)
	b.spentBytes += bytes
	return b.bytesPerSecond
}

func (b *budget) isServingReads(now sched.Instant) bool {
	return b.lastReadAt != 0 && now.Sub(b.lastReadAt) < foregroundTimeout
}

func (b *budget) noteRead(now sched.Instant) {
	if !b.isServingReads(now) {
		b.bytesPerSecond, b.intervalStart = maxBytesPerSecond, now
	}
	b.lastReadAt = now
}

func (b *budget) observeBackgroundRead(now sched.Instant, bytes int, duration time.Duration) {
	if b.partialTurnBytes, b.partialTurnTime = b.partialTurnBytes+bytes, b.partialTurnTime+duration; b.partialTurnBytes >= TurnBytes {
		b.turnTime, b.lastTurnAt = time.Duration(float64(b.partialTurnTime)*TurnBytes/float64(b.partialTurnBytes)), now
		b.partialTurnBytes, b.partialTurnTime = 0, 0
	}
}

func (b *budget) observeRead(source ReadSource, now sched.Instant, latency time.Duration) {
	b.noteRead(now)
	idleLatency := &b.idleLatency[source]
	if *idleLatency == 0 {
		*idleLatency = latency
	}
	minThreshold := 2**idleLatency + latencySlack
	threshold := max(minThreshold, maxIdleFactor**idleLatency)
	if now.Sub(b.lastTurnAt) < foregroundTimeout {
		threshold += min(b.turnTime, maxTurnSlack)
	}
	if b.readCount++; latency > threshold {
		b.slowCount++
	}
	smoothing := time.Duration(16)
	if now.Sub(b.lastSpentAt) < maxLatencyInterval && latency > *idleLatency {
		smoothing = 512
	}
	*idleLatency += (min(latency, 2*minThreshold) - *idleLatency) / smoothing
	b.adjustToLatency(now)
}

// adjustToLatency reduces the rate by the excess fraction of slow reads, at most by half, and otherwise raises it.
// Slow reads without background work are not its fault, and have no effect.
func (b *budget) adjustToLatency(now sched.Instant) {
	elapsed := now.Sub(b.intervalStart)
	if elapsed < latencyInterval || b.readCount < minReadCount && elapsed < maxLatencyInterval {
		return
	}
	excess := float64(b.slowCount)/float64(max(b.readCount, 1)) - maxSlowFraction
	if excess <= 0 {
		b.bytesPerSecond = min(maxBytesPerSecond, increaseFactor*b.bytesPerSecond)
	} else if b.spentBytes > 0 {
		effective := min(b.bytesPerSecond, max(minDecreaseBytesPerSecond, 2*float64(b.spentBytes)/elapsed.Seconds()))
		b.bytesPerSecond = max(minBytesPerSecond, effective*(1-min(excess, 0.5)))
	}
	b.intervalStart, b.spentBytes, b.readCount, b.slowCount = now, 0, 0, 0
}
