package bulk

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/sched"
)

const (
	// targetDelay is the queueing delay that bulk transfers add to a path, and so to each round trip of a read.
	targetDelay = 20 * time.Millisecond
	// windowGain is the part of the error that one adjustment corrects. The effect shows two adjustments later, so 0.6 would oscillate.
	windowGain                       = 0.3
	minWindowFactor, maxWindowFactor = 0.7, 1.25
	// A path's base round trip is the shortest of the last one or two baseIntervals.
	baseInterval = time.Minute
	// ignoredSampleCount pings of a path only set its base. The first may include a handshake.
	ignoredSampleCount = 2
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

// adjust moves the window towards the size at which a path that now has queueingDelay, in a total of roundTrip, would have targetDelay.
func (w *window) adjust(queueingDelay, roundTrip time.Duration) {
	factor := 1 + windowGain*float64(targetDelay-queueingDelay)/float64(max(roundTrip, targetDelay))
	if factor < 1 || w.wasFull {
		w.partCount = min(max(w.partCount*min(max(factor, minWindowFactor), maxWindowFactor), w.minPartCount), w.maxPartCount)
	}
	w.wasFull = false
}

// path estimates the queueing delay to and from one source, from pings.
type path struct {
	latest, currentMinimum, previousMinimum time.Duration
	intervalStart                           sched.Instant
	sampleCount                             int
	// isFresh reports a usable sample since the last adjustment.
	isFresh bool
}

func (p *path) observe(now sched.Instant, roundTrip time.Duration) {
	if p.sampleCount == 0 {
		p.currentMinimum = roundTrip
	}
	if p.sampleCount == 0 || now.Sub(p.intervalStart) >= baseInterval {
		p.previousMinimum, p.currentMinimum, p.intervalStart = p.currentMinimum, roundTrip, now
	}
	p.sampleCount++
	p.latest, p.currentMinimum, p.isFresh = roundTrip, min(p.currentMinimum, roundTrip), p.sampleCount > ignoredSampleCount
}

func (p *path) getBase() time.Duration { return min(p.currentMinimum, p.previousMinimum) }

func (p *path) getQueueingDelay() time.Duration { return p.latest - p.getBase() }
