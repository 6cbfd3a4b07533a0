package lease

import (
	"maps"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// minInterleavingCount exceeds the reports that a restart causes: one at the first heartbeat, and one after a delayed heartbeat of the previous process.
const minInterleavingCount = 3

// DuplicateDetector finds a second process that runs with the node's key. A peer reports an interleaving when
// the previous heartbeat with that key came from another process.
type DuplicateDetector struct {
	// Retention is how long a peer's reports count after its latest one.
	Retention time.Duration
	reports   map[placement.Position]interleavings
}

type interleavings struct {
	count    int
	latestAt sched.Instant
}

// AddInterleaving counts a report that reporter made at now.
func (d *DuplicateDetector) AddInterleaving(reporter placement.Position, now sched.Instant) {
	if d.reports == nil {
		d.reports = map[placement.Position]interleavings{}
	}
	maps.DeleteFunc(d.reports, func(_ placement.Position, report interleavings) bool { return now.Sub(report.latestAt) > d.Retention })
	d.reports[reporter] = interleavings{count: d.reports[reporter].count + 1, latestAt: now}
}

// IsDuplicated reports whether, at now, more peers than may be dishonest keep reporting interleavings.
func (d *DuplicateDetector) IsDuplicated(now sched.Instant) bool {
	reporterCount := 0
	for _, report := range d.reports {
		if report.count >= minInterleavingCount && now.Sub(report.latestAt) <= d.Retention {
			reporterCount++
		}
	}
	return reporterCount >= quorum.Intersecting
}
