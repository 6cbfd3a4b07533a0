// Package flow admits clients' reads and writes to the queues that they would otherwise overload.
//
//   - A sender has one delay-based window for its link and one for the path to each member: Link.
//   - A receiver grants each sender credit from the backlog of its disk: Backlog.
//   - A request that is not expected to end by its deadline is refused before its body is sent.
//
// All three use one estimator, window. Nothing here decides safety, and nothing runs while no request waits.
// See journal/decisions/flow-control.md.
package flow

import (
	"cmp"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// A sample has the weight 1/smoothingDivisor.
	smoothingDivisor = 4
	// A window grows by at most growthFactor in one round trip. It allows for growthFactor times the service time, and so grows while nothing queues.
	growthFactor   = 3
	maxServiceTime = 3 * time.Second
	// A measured window stays at its initial size unless that adds more than initialDelayMargin to its delay.
	initialDelayMargin = 2 * time.Second
	// The samples expire after idleTimeout without bytes in flight, and a measured rate after measurementLifetime.
	idleTimeout         = 2 * time.Second
	measurementLifetime = 30 * time.Second
)

// window bounds the bytes in one queue to what that queue delivers in a target delay. It performs no I/O.
//
// Each sample is the bytes that were delivered while one request was in flight, and that request's latency.
// Their ratio is the queue's rate if the request has waited in it, and otherwise a lower bound.
type window struct {
	targetDelay time.Duration
	// waitingBytes are those of the requests that are not admitted yet. Requests have had to wait from waitingSince to waitedUntil.
	inFlightBytes, waitingBytes int
	waitingSince, waitedUntil   sched.Instant
	deliveredBytes              int
	// sentCount numbers the requests. arrivedNumber is the highest that has given a sample.
	sentCount, arrivedNumber int
	// progressAt is the time of the last delivery, or of the request that ended an idle period.
	progressAt, idleSince sched.Instant

	// These are smoothed over the samples. serviceTime is the part of latency that is spent in no queue.
	sampleBytes          int
	latency, serviceTime time.Duration
	// baseLatency is the least since the samples have expired, or zero.
	baseLatency time.Duration
	// provenRate, in bytes per second, is the rate at measuredAt, or the most that one second has delivered since.
	provenRate int
	measuredAt sched.Instant
}

// departure is the state of a window when a request was sent.
type departure struct {
	sentAt                 sched.Instant
	number, deliveredBytes int
}

// hadWaiters reports whether a request waits, or has had to within settlingDuration.
func (w *window) hadWaiters(now sched.Instant) bool {
	return w.waitingBytes > 0 || w.waitedUntil != 0 && now.Sub(w.waitedUntil) < settlingDuration
}

func (w *window) addWaiting(now sched.Instant, byteCount int) {
	if !w.hadWaiters(now) {
		w.waitingSince = now
	}
	w.waitingBytes, w.waitedUntil = w.waitingBytes+byteCount, now
}

func (w *window) isIdle(now sched.Instant) bool {
	return w.inFlightBytes == 0 && now.Sub(w.idleSince) > idleTimeout
}

// expireSamples must precede the use of a window that may have been idle.
func (w *window) expireSamples(now sched.Instant) {
	if w.isIdle(now) {
		w.sampleBytes, w.latency, w.serviceTime, w.baseLatency, w.waitedUntil = 0, 0, 0, 0, 0
	}
}

func (w *window) send(now sched.Instant, byteCount int) departure {
	if w.inFlightBytes == 0 {
		w.progressAt = now
	}
	w.inFlightBytes += byteCount
	w.sentCount++
	return departure{now, w.sentCount, w.deliveredBytes}
}

// remove takes byteCount bytes out of flight, whether or not they were delivered.
func (w *window) remove(now sched.Instant, byteCount int) {
	w.inFlightBytes -= byteCount
	if byteCount > 0 && w.inFlightBytes == 0 {
		w.idleSince = now
	}
}

func (w *window) deliver(now sched.Instant, byteCount int) {
	w.deliveredBytes, w.progressAt = w.deliveredBytes+byteCount, now
}

// updateBaseLatency returns the service time of a queue that only this window fills, given one more latency.
func (w *window) updateBaseLatency(latency time.Duration) time.Duration {
	w.baseLatency = min(cmp.Or(w.baseLatency, latency), latency)
	return w.baseLatency
}

// addSample follows the delivery of a request.
func (w *window) addSample(now sched.Instant, sent departure, serviceTime time.Duration) {
	byteCount, latency := w.deliveredBytes-sent.deliveredBytes, max(now.Sub(sent.sentAt), time.Microsecond)
	w.arrivedNumber = max(w.arrivedNumber, sent.number)
	divisor := smoothingDivisor
	if w.latency == 0 {
		divisor = 1
	}
	w.sampleBytes += (byteCount - w.sampleBytes) / divisor
	w.latency += (latency - w.latency) / time.Duration(divisor)
	w.serviceTime += (serviceTime - w.serviceTime) / time.Duration(divisor)
	if w.isMeasured(now) {
		w.provenRate, w.measuredAt = w.countBytes(time.Second), now
	} else {
		w.provenRate = max(w.provenRate, w.countBytes(min(w.latency, time.Second)))
	}
}

// countBytes returns what the queue delivers in duration at the sampled rate.
func (w *window) countBytes(duration time.Duration) int {
	return int(float64(w.sampleBytes) * float64(duration) / float64(max(w.latency, 1)))
}

// getDrainTime returns the time that byteCount bytes need at the sampled rate.
func (w *window) getDrainTime(byteCount int) time.Duration {
	return time.Duration(float64(w.latency) * float64(byteCount) / float64(max(w.sampleBytes, 1)))
}

func (w *window) getAllowedDelay() time.Duration {
	return w.targetDelay + growthFactor*min(w.serviceTime, maxServiceTime)
}

// hasQueue reports whether requests take so long that the window has little room to grow.
func (w *window) hasQueue() bool { return w.latency > (w.targetDelay+growthFactor*w.serviceTime)/2 }

// isMeasured reports whether the sampled rate is the queue's limit, and not that of the demand or of a window that still grows.
func (w *window) isMeasured(now sched.Instant) bool {
	return w.waitingBytes > 0 && now.Sub(w.waitingSince) >= max(w.targetDelay, maxTargetDelay)/2 && w.progressAt > w.waitingSince && w.hasQueue()
}

func (w *window) hasRecentMeasurement(now sched.Instant) bool {
	return w.measuredAt != 0 && now.Sub(w.measuredAt) < measurementLifetime
}

// hasRoom reports whether another request may be sent. One always may, and initialBytes before any measurement.
func (w *window) hasRoom(now sched.Instant, initialBytes int, delayMargin time.Duration) bool {
	allowedDelay := w.getAllowedDelay()
	if w.hasRecentMeasurement(now) {
		initialBytes = min(initialBytes, int(float64(w.provenRate)*(max(allowedDelay, maxTargetDelay)+delayMargin).Seconds()))
	}
	return w.inFlightBytes < max(initialBytes, 1) || w.inFlightBytes < w.countBytes(min(allowedDelay, growthFactor*w.latency))
}

// estimateDelay returns the time until the bytes in flight and the waiting ones are delivered. A refusal is final, so it errs low:
// the samples lag behind a window that has grown, and the first of a burst include the time in which nothing could arrive yet.
func (w *window) estimateDelay(now sched.Instant) time.Duration {
	if !w.isMeasured(now) {
		return w.latency
	}
	uncertainty := float64(growthFactor*max(w.getAllowedDelay(), maxTargetDelay)) / float64(now.Sub(w.waitingSince))
	bytesPerLatency := max(float64(w.sampleBytes), min(float64(w.inFlightBytes), (1+uncertainty*uncertainty)*float64(w.sampleBytes)), 1)
	return time.Duration(float64(w.latency) * float64(w.inFlightBytes+w.waitingBytes) / bytesPerLatency)
}

// isDelivering reports whether the bytes in flight advance.
func (w *window) isDelivering(now sched.Instant) bool {
	return w.latency > 0 && w.inFlightBytes > 0 && now.Sub(w.progressAt) < max(idleTimeout, w.latency)
}
