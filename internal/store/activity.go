package store

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/sched"
)

const (
	// idleTimeout is the pause in bursts after which sorting and merging start.
	idleTimeout = 2 * time.Second
	// maxBurstDuration is the longest that sorting and merging wait for such a pause.
	maxBurstDuration = 30 * time.Minute
)

// activity tracks the bursts of work that sorting and merging give way to. Store.mutex protects it.
type activity struct {
	// lastTransferAt is the latest removal, hand-off batch or large batch read.
	lastTransferAt sched.Instant
	// Transfers or heavy uploads have followed each other without a pause from burstStartedAt to lastBurstAt.
	burstStartedAt, lastBurstAt sched.Instant
	// uploadedBytes counts from intervalStartedAt, for at most idleTimeout.
	uploadedBytes     int64
	intervalStartedAt sched.Instant
}

func (a *activity) extendBurst(now sched.Instant) {
	if now.Sub(a.lastBurstAt) >= idleTimeout {
		a.burstStartedAt = now
	}
	a.lastBurstAt = now
}

func (a *activity) recordTransfer(now sched.Instant) {
	a.lastTransferAt = now
	a.extendBurst(now)
}

// recordUpload counts bytes of uploads, which are a burst from burstBytes per idleTimeout.
func (a *activity) recordUpload(now sched.Instant, bytes, burstBytes int64) {
	if now.Sub(a.intervalStartedAt) >= idleTimeout {
		a.uploadedBytes, a.intervalStartedAt = 0, now
	}
	if a.uploadedBytes += bytes; a.uploadedBytes >= burstBytes {
		a.uploadedBytes, a.intervalStartedAt = 0, now
		a.extendBurst(now)
	}
}
