package prune

import (
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// probeInterval spaces the disk probes for small audits. Meanwhile their challenges accumulate, and another write often replaces the probe.
const probeInterval = 20 * time.Millisecond

// probeSchedule is safe for concurrent use. The zero value has no probe.
type probeSchedule struct {
	mutex    sync.Mutex // protects latestAt
	latestAt sched.Instant
}

// reserveProbe returns the time of the first probe from now on.
func (p *probeSchedule) reserveProbe(now sched.Instant) sched.Instant {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.latestAt < now {
		p.latestAt = max(p.latestAt.Add(probeInterval), now)
	}
	return p.latestAt
}
