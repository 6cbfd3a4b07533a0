package flow

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// A link's target delay is minTargetDelay plus targetRoundTripCount round trips, and at most maxTargetDelay.
	// Among near peers the limit is usually the CPU, of which a request in flight takes more than one that waits.
	minTargetDelay, maxTargetDelay = 200 * time.Millisecond, time.Second
	targetRoundTripCount           = 10
	// scatterDelayMargin is the initialDelayMargin of scatters, which must overlap to keep all relays busy.
	scatterDelayMargin = 4 * time.Second
	// ToleratedCongestion covers a full queue in a usual router. Above it, the initial window shrinks in inverse proportion to the congestion.
	ToleratedCongestion = 150 * time.Millisecond
	// reviewInterval is the time between two estimates of the waiting requests' ends.
	reviewInterval = 100 * time.Millisecond
	// A request may overrun its deadline by 1/graceDivisor of the time that it has waited, so that noise causes no late refusal.
	graceDivisor = 5
	// After settlingDuration with waiters, a burst has become an overload, in which a longer queue gains nothing.
	// A new request then gets two thirds of its time, and is accepted or refused for good.
	settlingDuration = 6 * time.Second
	// A message is overtaken once a later one has arrived, and it has been in flight for overtakenFactor times the tail latency.
	overtakenFactor = 2
	// The link is backlogged once a request waits, or minBacklogCount are in flight.
	minBacklogCount = 4
	maxBacklogDelay = 4 * time.Second
	// backlogLatencyFactor bounds the backlog's delay by the latency of recent parts, because bytes that wait for a hung disk are in no queue.
	backlogLatencyFactor = 4
)

// ErrOverloaded reports a request that was refused because it would not end by its deadline.
var ErrOverloaded = errors.New("the request would not end in time")

// Network is the part of rpc.Client that measures pings.
type Network interface {
	GetCongestion() time.Duration
	GetBaseRoundTrip() time.Duration
}

// Link admits one class of requests to one direction of a node's link, in order of arrival. It is safe for concurrent use.
type Link struct {
	runtime      sched.Runtime
	initialBytes int
	network      Network
	// These are set by NewEndToEndLink and by NewDownlink.
	isEndToEnd, isDownlink bool

	mutex  sync.Mutex // protects the fields below, and those of each Ticket and path
	window window
	// waiters[:blockedCount] wait for members of their groups, and delay no other request.
	waiters      []*Ticket
	blockedCount int
	isReviewing  bool
	// messages has the admitted requests that are not sent in parts, oldest first.
	messages []*Ticket
	// About 5 of 6 messages take less than tailLatency.
	tailLatency time.Duration
	probedAt    sched.Instant
	// isLate reports that the latest sample of an end-to-end link has exceeded its allowed delay.
	isLate bool
	// hedged is nil, or the latest open request for which TryHedge has made an exception.
	hedged *Ticket
	// activeCount counts the tickets with bytes in flight. isBacklogged lasts until there is none.
	activeCount  int
	isBacklogged bool
	// scheduling is sampled while requests wait. Only a downlink uses these two.
	scheduling schedulingMeter
	minLatency minLatencyFilter

	paths map[placement.Position]*path
	// heldBytes is what the open writes hold of the gateway's upload budget.
	heldBytes int
}

// NewLink returns a link whose window starts at initialBytes.
func NewLink(runtime sched.Runtime, network Network, initialBytes int) *Link {
	return &Link{
		runtime: runtime, initialBytes: initialBytes, network: network,
		window: window{targetDelay: maxTargetDelay},
	}
}

// AdmitMessage waits for room for one message of byteCount bytes. It returns ErrOverloaded as soon as that is not expected to arrive by deadline.
// Otherwise the caller must call Ticket.Close.
func (l *Link) AdmitMessage(byteCount int, deadline sched.Instant) (*Ticket, error) {
	return l.admit(&Ticket{totalBytes: byteCount, deadline: deadline})
}

// AdmitTransfer is AdmitMessage for bytes that move in parts.
func (l *Link) AdmitTransfer(byteCount int, deadline sched.Instant) (*Ticket, error) {
	return l.admit(&Ticket{totalBytes: byteCount, deadline: deadline, hasParts: true})
}

func (l *Link) admit(ticket *Ticket) (*Ticket, error) {
	ticket.link = l
	if l.enqueue(ticket) {
		ticket.decided.Wait(sched.Forever)
	}
	if ticket.refusal != nil {
		return nil, ticket.refusal
	}
	return ticket, nil
}

// enqueue admits ticket, refuses it, or makes it a waiter.
func (l *Link) enqueue(ticket *Ticket) (isWaiting bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.runtime.Now()
	l.window.expireSamples(now)
	ticket.arrivedAt = now
	if l.window.inFlightBytes > 0 && !l.window.hadWaiters(now) && !l.isEndToEnd { // An overload inflates the round trip.
		l.window.targetDelay = min(minTargetDelay+targetRoundTripCount*l.network.GetBaseRoundTrip(), maxTargetDelay)
	}
	if ticket.refusal = ticket.joinPaths(now); ticket.refusal != nil {
		ticket.closeLocked(now)
		return false
	}
	if l.blockedCount == len(l.waiters) && l.hasRoom(now, ticket) && ticket.hasQuorumWithRoom(now) {
		ticket.start(now)
		return false
	}
	if ticket.addWaiting(now, 1); !l.acceptWaiter(now, ticket) {
		return false
	}
	ticket.decided, l.waiters, l.isBacklogged = l.runtime.NewSignal(), append(l.waiters, ticket), true
	l.admitWaiters(now)
	if !l.isReviewing {
		l.isReviewing, l.scheduling.sleptAt = true, now
		l.runtime.Go(l.runReviews)
	}
	return true
}

// hasRoom scales the initial window, which assumes a link of the node's own. Each byte of a scatter crosses a group's links, which may be as slow.
func (l *Link) hasRoom(now sched.Instant, ticket *Ticket) bool {
	if l.window.inFlightBytes == 0 || l.isEndToEnd && !l.hasStandingQueue(now) {
		return true
	}
	initialBytes := time.Duration(l.initialBytes) * ToleratedCongestion / max(l.getCongestion(now), ToleratedCongestion)
	if ticket.isScattered() {
		return l.window.hasRoom(now, int(initialBytes)/quorum.GroupSize, scatterDelayMargin)
	}
	return l.window.hasRoom(now, int(initialBytes), initialDelayMargin)
}

// CheckAdmission returns ErrOverloaded if the queue of the link is so long that a request of byteCount bytes would be refused now.
// It never blocks, and reserves nothing.
func (l *Link) CheckAdmission(byteCount int, deadline sched.Instant) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.blockedCount == len(l.waiters) {
		return nil
	}
	now := l.runtime.Now()
	ticket := Ticket{link: l, totalBytes: byteCount, arrivedAt: now, deadline: deadline}
	ticket.countWaiting(1)
	defer ticket.countWaiting(-1)
	return l.checkDeadline(now, &ticket)
}

// acceptWaiter refuses ticket unless it passes checkDeadline.
func (l *Link) acceptWaiter(now sched.Instant, ticket *Ticket) bool {
	if ticket.refusal = l.checkDeadline(now, ticket); ticket.refusal != nil {
		ticket.addWaiting(now, -1)
		ticket.closeLocked(now)
	}
	return ticket.refusal == nil
}

// checkDeadline returns an error unless ticket, which is the last that the waiting bytes include, is expected to end by its deadline.
func (l *Link) checkDeadline(now sched.Instant, ticket *Ticket) error {
	linkDelay, groupDelay := l.window.estimateDelay(now), ticket.estimateGroupDelay(now)
	timeout := ticket.deadline.Sub(now) + now.Sub(ticket.arrivedAt)/graceDivisor
	switch isSettled := ticket.arrivedAt.Sub(l.window.waitingSince) >= settlingDuration; {
	case l.isEndToEnd && ticket.decided != nil:
		linkDelay = l.window.latency
	case l.isEndToEnd:
		linkDelay, timeout = l.window.getDrainTime(l.window.inFlightBytes+l.window.waitingBytes), timeout*2/3
		if isSettled {
			timeout = min(timeout, maxEndToEndDelay)
		}
	case isSettled && ticket.decided == nil && len(l.waiters) > 0:
		timeout = timeout * 2 / 3
	case isSettled && ticket.decided != nil && groupDelay != sched.Forever:
		linkDelay, groupDelay = l.window.latency, 0
	}
	if max(linkDelay, groupDelay) < timeout {
		return nil
	} else if linkDelay < groupDelay {
		return errGroupOverloaded
	}
	return fmt.Errorf("%w: %d bytes wait in a queue that delivers %d bytes/s",
		ErrOverloaded, l.window.inFlightBytes+l.window.waitingBytes, l.window.countBytes(time.Second))
}

func (l *Link) admitWaiters(now sched.Instant) {
	for l.blockedCount < len(l.waiters) {
		next := l.waiters[l.blockedCount]
		if !l.hasRoom(now, next) {
			return
		}
		if !next.hasQuorumWithRoom(now) {
			l.blockedCount++
			continue
		}
		copy(l.waiters[1:], l.waiters[:l.blockedCount])
		l.waiters[0], l.waiters = nil, l.waiters[1:]
		next.addWaiting(now, -1)
		next.start(now)
		next.decided.Notify()
	}
}

func (l *Link) runReviews() {
	for isReviewing := true; isReviewing; isReviewing = l.reviewWaiters() {
		if meter, canMeasure := l.runtime.(sched.DelayMeter); canMeasure && l.isDownlink {
			meter.MeasureDelay(reviewInterval) // Unlike Sleep, it returns through the run queue in which the replies wait.
		} else {
			sched.Sleep(l.runtime, reviewInterval)
		}
	}
}

// reviewWaiters repeats the decision on each waiter with the latest rates, and reports whether any remains.
func (l *Link) reviewWaiters() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.runtime.Now()
	l.scheduling.endSleep(now)
	l.dropOvertaken(now)
	for _, waiter := range l.waiters {
		waiter.countWaiting(-1)
	}
	l.waiters = slices.DeleteFunc(l.waiters, func(waiter *Ticket) bool {
		waiter.countWaiting(1)
		if l.acceptWaiter(now, waiter) {
			return false
		}
		waiter.decided.Notify()
		return true
	})
	l.blockedCount = 0
	l.admitWaiters(now)
	if l.isReviewing = len(l.waiters) > 0; !l.isReviewing {
		l.waiters = nil
	} else {
		l.scheduling.sleptAt = now
	}
	return l.isReviewing
}

// observeArrival takes a sample from the message of ticket.
func (l *Link) observeArrival(now sched.Instant, ticket *Ticket) {
	latency := now.Sub(ticket.sent.sentAt)
	// A reply that none of a backlog has overtaken is no outlier, however fast the earlier ones were: they may have been much smaller.
	isQueued := l.isDownlink && ticket.sent.number > l.window.arrivedNumber && l.activeCount >= minBacklogCount
	if l.isEndToEnd {
		l.addEndToEndSample(now, ticket.sent)
	} else {
		l.addSample(now, ticket.sent, latency, ticket.handlerTime)
	}
	l.tailLatency = max(l.tailLatency*7/8, min(latency, 2*l.tailLatency+time.Millisecond), min(latency, l.window.latency))
	if isQueued {
		l.tailLatency = max(l.tailLatency, latency)
	}
}

// dropOvertaken takes the messages off the link that wait for something else: a slow path, a stalled member or its disk.
// As in TCP's loss detection, a queue that all messages share lets none overtake another.
func (l *Link) dropOvertaken(now sched.Instant) {
	for ; len(l.messages) > 0; l.messages[0], l.messages = nil, l.messages[1:] {
		oldest := l.messages[0]
		if oldest.linkBytes == 0 {
			continue
		}
		if oldest.sent.number > l.window.arrivedNumber || now.Sub(oldest.sent.sentAt) <= overtakenFactor*l.tailLatency {
			return
		}
		if oldest.members != nil {
			l.window.deliveredBytes += oldest.linkBytes
		}
		oldest.removeLinkBytes(now, oldest.linkBytes)
		oldest.isOvertaken = true
	}
}

// advance must follow each change that may make room.
func (l *Link) advance(now sched.Instant) {
	l.dropOvertaken(now)
	l.admitWaiters(now)
	l.isBacklogged = l.isBacklogged && l.activeCount+len(l.waiters) > 0
}

// State describes a Link.
type State struct {
	// InFlightBytes are those that the admitted requests have yet to move.
	InFlightBytes int
	// BytesPerSecond is the link's rate if IsMeasured, and otherwise a lower bound.
	BytesPerSecond int
	IsMeasured     bool
	// IsSaturated reports that a late request is more likely queued behind others than lost.
	IsSaturated bool
	// BacklogDelay is the time that the bytes in flight need while the link is backlogged. It is known before the first reply of a burst.
	BacklogDelay time.Duration
}

// GetState returns the current state.
func (l *Link) GetState() State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, w := l.runtime.Now(), &l.window
	state := State{InFlightBytes: w.inFlightBytes, BytesPerSecond: w.provenRate, IsMeasured: w.hasRecentMeasurement(now)}
	state.IsSaturated = w.isDelivering(now) && w.hasQueue()
	isBacklogged := l.isBacklogged || w.hadWaiters(now)
	if isBacklogged && w.latency == 0 {
		state.BacklogDelay = min(time.Duration(w.inFlightBytes)*time.Second/time.Duration(max(w.provenRate, 1)), maxBacklogDelay)
	} else if isBacklogged {
		state.BacklogDelay = min(w.getDrainTime(w.inFlightBytes), backlogLatencyFactor*l.tailLatency, maxBacklogDelay)
	}
	return state
}
