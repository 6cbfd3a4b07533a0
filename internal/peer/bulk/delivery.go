package bulk

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// deliveries describes the replies with records that have passed one queue. That queue may be invisible to the probes, as that of an upload limit is.
type deliveries struct {
	// arrivedAt is the latest arrival, and sentAt the latest time at which one of their requests was sent.
	arrivedAt, sentAt sched.Instant
}

func (d *deliveries) observe(now sched.Instant, elapsed time.Duration) {
	d.arrivedAt, d.sentAt = now, max(d.sentAt, now.Add(-elapsed))
}

// getQueuedTime returns for how long the request from sentAt has waited behind others. It is zero once one that was sent over slack later has overtaken it.
func (d *deliveries) getQueuedTime(sentAt sched.Instant, slack time.Duration) time.Duration {
	if d.sentAt > sentAt.Add(slack) {
		return 0
	}
	return max(d.arrivedAt.Sub(sentAt), 0)
}

// hasFasterSource reports whether a request from the last 1/fasterSourceFactor of the time since sentAt has been answered.
func (d *Downloader) hasFasterSource(sentAt, now sched.Instant) bool {
	return fasterSourceFactor*now.Sub(d.deliveries.sentAt) < now.Sub(sentAt)
}

// countLateSources returns the number of sources that have left a fetch unanswered for half of minOverdueTimeout.
func (d *Downloader) countLateSources(now sched.Instant) int {
	isLate := map[*source]bool{}
	for _, pending := range d.fetches {
		if pending.sentAt != 0 && now.Sub(pending.sentAt) > minOverdueTimeout/2 {
			isLate[pending.source] = true
		}
	}
	return len(isLate)
}

// getQueuedTime returns the time by which the send queue of target, or the node's downlink, postpones the deadline of the request from sentAt.
func (d *Downloader) getQueuedTime(target *source, sentAt sched.Instant) time.Duration {
	return max(target.deliveries.getQueuedTime(sentAt, minOverdueTimeout), d.deliveries.getQueuedTime(sentAt, pollInterval))
}
