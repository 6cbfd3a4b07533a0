package flow

import (
	"cmp"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// endToEndTargetDelay needs no round trips, which the service time includes. Below it, a node on a slow machine would refuse uploads
	// although most of its load is that of other nodes.
	endToEndTargetDelay = 500 * time.Millisecond
	// minEndToEndCount small requests may always be in flight. Each entry node of an overloaded network adds that many to its queues.
	minEndToEndCount = 4
	// A request is accepted or refused on arrival. After settlingDuration with waiters, it must be expected to end within maxEndToEndDelay.
	maxEndToEndDelay = 3 * time.Second
)

// NewEndToEndLink returns a Link whose requests stay in flight until they have succeeded, whatever they wait for.
//
// It is for a queue that hundreds of nodes share, such as the processors or a site's link. None of them fills its own link's initial window
// before the common delay exceeds every timeout. It admits all requests until their latency shows a standing queue.
func NewEndToEndLink(runtime sched.Runtime, network Network) *Link {
	link := NewLink(runtime, network, minEndToEndCount*minChargedBytes)
	link.isEndToEnd, link.window.targetDelay = true, endToEndTargetDelay
	return link
}

// AdmitRequest is AdmitMessage for a request whose cost hardly depends on byteCount while that is small.
func (l *Link) AdmitRequest(byteCount int, deadline sched.Instant) (*Ticket, error) {
	return l.AdmitMessage(getChargedBytes(byteCount), deadline)
}

// CheckRequestAdmission is CheckAdmission for the smallest request.
func (l *Link) CheckRequestAdmission(deadline sched.Instant) error {
	return l.CheckAdmission(minChargedBytes, deadline)
}

// addEndToEndSample takes the least latency for the service time, because an overloaded processor also delays the handlers that peers report as slow.
func (l *Link) addEndToEndSample(now sched.Instant, sent departure) {
	w, latency := &l.window, now.Sub(sent.sentAt)
	w.addSample(now, sent, w.updateBaseLatency(latency))
	l.isLate = latency > w.getAllowedDelay() // The smoothed latency would lag by seconds, in which the queue outgrows the timeouts.
}

// hasStandingQueue stays true while requests wait, because the window itself then keeps the latency low.
func (l *Link) hasStandingQueue(now sched.Instant) bool {
	return l.window.hadWaiters(now) || l.isLate && l.window.latency > 0
}

// TryHedge reports whether a late message may also go to a second peer. While a shared queue grows, all requests are late.
// So only one at a time may, and any that has been overtaken.
func (t *Ticket) TryHedge() (isAllowed bool) {
	l := t.link
	t.update(func(now sched.Instant) {
		if l.dropOvertaken(now); t.linkBytes > 0 && l.hedged == nil {
			l.hedged = t
		}
		isAllowed = t.linkBytes == 0 || l.hedged == t
	})
	return isAllowed
}

// TryExclusiveHedge is TryHedge for a message that has left the link, whose lateness no other message can show. Only one at a time may.
func (t *Ticket) TryExclusiveHedge() (isAllowed bool) {
	l := t.link
	t.update(func(sched.Instant) {
		l.hedged = cmp.Or(l.hedged, t)
		isAllowed = l.hedged == t
	})
	return isAllowed
}
