package bulk

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// The link is assumed to carry minLinkRate, in bytes per second, or linkHeadroom times the bytes of the last rateInterval.
	minLinkRate  = 11.5e6
	linkHeadroom = 1.1
	rateInterval = time.Second
	// Parts yield for at most maxYield at once, and for one yieldShareDivisor-th of the time.
	maxYield          = 400 * time.Millisecond
	yieldShareDivisor = 3
)

// linkPacer gives clients' requests priority on one direction of a node's link, by delaying parts for the time that the requests' bytes take.
// A receiver's window reacts only after several round trips, when such a request has ended. See journal/decisions/hand-off-yield.md.
type linkPacer struct {
	// isActive spares requests the mutex while no part is being sent.
	isActive atomic.Bool

	mutex sync.Mutex // protects the fields below
	// freeAt is when the link has carried the requests' bytes and the delayed parts.
	freeAt, lastPartAt sched.Instant
	// repaidAt is when the yields so far are within their share of the time.
	repaidAt                     sched.Instant
	intervalStart                sched.Instant
	intervalBytes, previousBytes int
}

// addBytesLocked counts byteCount bytes, and returns their time on the link.
func (p *linkPacer) addBytesLocked(now sched.Instant, byteCount int) time.Duration {
	if now.Sub(p.intervalStart) >= rateInterval {
		p.intervalStart, p.intervalBytes, p.previousBytes = now, 0, p.intervalBytes
	}
	p.intervalBytes += byteCount
	rate := max(minLinkRate, linkHeadroom*float64(max(p.intervalBytes, p.previousBytes))/rateInterval.Seconds())
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

func (p *linkPacer) addForeground(now sched.Instant, byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.lastPartAt) > rateInterval {
		p.isActive.Store(false)
		return
	}
	p.repaidAt = max(p.repaidAt, now)
	yield := min(p.addBytesLocked(now, byteCount), maxYield-p.repaidAt.Sub(now)/yieldShareDivisor)
	p.freeAt, p.repaidAt = max(p.freeAt, now).Add(yield), p.repaidAt.Add(yield*yieldShareDivisor)
}

// addPart returns the delay of a part. Delayed parts leave at the link's rate, because together they would overflow its queue.
func (p *linkPacer) addPart(now sched.Instant, byteCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isActive.Store(true)
	delay, duration := min(max(p.freeAt.Sub(now), 0), maxYield), p.addBytesLocked(now, byteCount)
	if p.lastPartAt = now; delay > 0 {
		p.freeAt = now.Add(delay + duration)
	}
	return delay
}

// YieldUplink reports that the node is about to send byteCount bytes for a client's request. It never blocks.
func (s *Stage) YieldUplink(byteCount int) {
	if s.pacer.isActive.Load() {
		s.pacer.addForeground(s.runtime.Now(), byteCount)
	}
}

// waitForUplink precedes the reply with a part of byteCount bytes.
func (s *Stage) waitForUplink(byteCount int) {
	if delay := s.pacer.addPart(s.runtime.Now(), byteCount); delay > 0 {
		sched.Sleep(s.runtime, delay)
	}
}

// YieldDownlink reports that the node is receiving byteCount bytes for a client's request. It never blocks.
func (d *Downloader) YieldDownlink(byteCount int) {
	if d.pacer.isActive.Load() {
		d.pacer.addForeground(d.Runtime.Now(), byteCount)
	}
}
