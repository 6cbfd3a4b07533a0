package bulk

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// The target is the queueing delay that bulk transfers add to a path, and so to each round trip of a read.
	// Within these bounds it is targetPartPercent of the time that one part takes on the link, because a shorter queue runs empty.
	minTargetDelay, maxTargetDelay = 10 * time.Millisecond, 20 * time.Millisecond
	targetPartPercent              = 140
	// windowGain is the part of the error that one adjustment corrects. The effect shows two adjustments later, so 0.6 would oscillate.
	windowGain                       = 0.3
	minWindowFactor, maxWindowFactor = 0.7, 1.25
	baseInterval                     = time.Minute
	// Up to maxBurstDelay, only a delay that delaySampleCount samples in a row show counts, so that a burst of other traffic shrinks no window.
	delaySampleCount = 3
	maxBurstDelay    = 200 * time.Millisecond
)

// window bounds the bytes that are requested and have not arrived, in units of parts.
type window struct {
	partCount, minPartCount, maxPartCount float64
	inFlightBytes                         int
	// wasFull reports that the window has delayed a request since the last adjustment. Only then may it grow.
	wasFull bool
}

// newNodeWindow starts at 100 Mbit/s times the round trip, because the part size is 32 KiB at 100 ms.
func newNodeWindow() window { return window{partCount: 40, minPartCount: 4, maxPartCount: 1024} }

// newSourceWindow starts at 20 Mbit/s times the round trip.
func newSourceWindow() window { return window{partCount: 8, minPartCount: 1, maxPartCount: 256} }

func (w *window) getBytes(partSize int) int { return int(w.partCount * float64(partSize)) }

// hasRoom reports whether another request may be sent. yieldedBytes take up to three quarters of the window.
func (w *window) hasRoom(partSize, yieldedBytes int) bool {
	limit := w.getBytes(partSize)
	w.wasFull = w.wasFull || w.inFlightBytes >= limit
	return w.inFlightBytes < max(limit-yieldedBytes, limit/4)
}

// fits reports whether byteCount more bytes in flight would be within the window.
func (w *window) fits(partSize, byteCount int) bool {
	return w.inFlightBytes+byteCount <= w.getBytes(partSize)
}

// adjust moves the window towards the size at which a path that now has queueingDelay, in a total of roundTrip, would have targetDelay.
func (w *window) adjust(targetDelay, queueingDelay, roundTrip time.Duration) {
	factor := 1 + windowGain*float64(targetDelay-queueingDelay)/float64(max(roundTrip, targetDelay))
	if factor < 1 || w.wasFull {
		w.partCount = min(max(w.partCount*min(max(factor, minWindowFactor), maxWindowFactor), w.minPartCount), w.maxPartCount)
	}
	w.wasFull = false
}

// baseline is the lowest sample of the last one or two baseIntervals.
type baseline struct {
	current, previous time.Duration
	intervalStart     sched.Instant
}

// observe returns the excess of sample over the baseline.
func (b *baseline) observe(now sched.Instant, sample time.Duration) time.Duration {
	if b.intervalStart == 0 {
		*b = baseline{sample, sample, now}
	} else if now.Sub(b.intervalStart) >= baseInterval {
		*b = baseline{sample, b.current, now}
	}
	b.current = min(b.current, sample)
	return sample - b.getMinimum()
}

func (b *baseline) getMinimum() time.Duration { return min(b.current, b.previous) }

// path estimates the queueing delay on the way from one source. Queues in the other direction have no bulk bytes, and do not count.
type path struct {
	// The samples of oneWay include the unknown offset between the two clocks.
	roundTrip, oneWay baseline
	// delays has the latest samples.
	delays          [delaySampleCount]time.Duration
	sampleCount     int
	latestRoundTrip time.Duration
	// isFresh reports a usable sample since the last adjustment.
	isFresh bool
}

// observe takes a reply that has arrived at now, and that the source sent at remoteNow on its own clock.
func (p *path) observe(now, remoteNow sched.Instant, roundTrip time.Duration) {
	// The round trip bounds the error of a remote clock that drifts or restarts.
	p.delays[p.sampleCount%delaySampleCount] = max(min(p.oneWay.observe(now, now.Sub(remoteNow)), p.roundTrip.observe(now, roundTrip)), 0)
	p.sampleCount++
	p.latestRoundTrip, p.isFresh = roundTrip, p.sampleCount > 1
}

func (p *path) getQueueingDelay() time.Duration {
	return max(slices.Min(p.delays[:]), p.delays[(p.sampleCount-1)%delaySampleCount]-maxBurstDelay)
}
