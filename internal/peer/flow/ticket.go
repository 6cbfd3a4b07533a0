package flow

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// minProbeDelay is the least silence of a full link after which one message is repeated, in case all in flight wait for hung members.
const minProbeDelay = 200 * time.Millisecond

// GetUnqueuedLatency returns the longest time that a part takes over one hop without a queue.
func GetUnqueuedLatency(baseRoundTrip time.Duration) time.Duration {
	return 2*baseRoundTrip + 50*time.Millisecond
}

// Ticket is one request on a Link. Its methods never block.
type Ticket struct {
	link *Link
	// linkBytes is the part of totalBytes that is in flight.
	totalBytes, linkBytes int
	hasParts              bool

	arrivedAt, deadline sched.Instant
	decided             sched.Signal
	refusal             error

	sent departure
	// handlerTime is the latest time that a peer has reported for its disk.
	handlerTime                            time.Duration
	isHandlerRunning, isComplete, isClosed bool
	// isOvertaken is set by Link.dropOvertaken, until the message is repeated.
	isOvertaken bool

	// members, parallel to group, is nil unless the request is a write that this node sends to its group.
	group        placement.Group
	members      []memberShare
	recordBytes  int
	arrivalCount int
}

// addWaiting adds sign times the request to the waiting bytes of its link and paths.
func (t *Ticket) addWaiting(now sched.Instant, sign int) {
	t.link.window.addWaiting(now, sign*t.totalBytes)
	for index := range t.members {
		t.members[index].path.window.addWaiting(now, sign*t.getCopyBytes())
		t.members[index].path.waitingCreditBytes += sign * getChargedBytes(t.recordBytes)
	}
}

// countWaiting is addWaiting for a recount, which does not start a new period of waiting.
func (t *Ticket) countWaiting(sign int) {
	t.link.window.waitingBytes += sign * t.totalBytes
	for index := range t.members {
		t.members[index].path.window.waitingBytes += sign * t.getCopyBytes()
		t.members[index].path.waitingCreditBytes += sign * getChargedBytes(t.recordBytes)
	}
}

func (t *Ticket) start(now sched.Instant) {
	t.sent, t.isOvertaken = t.addLinkBytes(now), false
	if !t.hasParts {
		t.link.messages = append(t.link.messages, t)
	}
	for index := range t.members {
		t.startMember(now, &t.members[index])
	}
}

func (t *Ticket) addLinkBytes(now sched.Instant) departure {
	l := t.link
	if t.linkBytes == 0 && t.totalBytes > 0 {
		l.activeCount++
		l.isBacklogged = l.isBacklogged || l.activeCount >= minBacklogCount
	}
	t.linkBytes += t.totalBytes
	return l.window.send(now, t.totalBytes)
}

// removeLinkBytes takes up to byteCount bytes out of flight, and returns their number.
func (t *Ticket) removeLinkBytes(now sched.Instant, byteCount int) int {
	byteCount = min(byteCount, t.linkBytes)
	if t.linkBytes -= byteCount; byteCount > 0 && t.linkBytes == 0 {
		t.link.activeCount--
	}
	t.link.window.remove(now, byteCount)
	return byteCount
}

// update runs change under the link's mutex, and admits the waiters for which it makes room.
func (t *Ticket) update(change func(now sched.Instant)) {
	l := t.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.runtime.Now()
	change(now)
	l.advance(now)
}

// AddPart reports the arrival of a part of byteCount bytes, which took latency per hop.
// While the parts show no queue, the transfer is limited by its peers, and its whole duration is service time.
func (t *Ticket) AddPart(byteCount int, latency time.Duration) {
	unqueuedLatency := GetUnqueuedLatency(t.link.network.GetBaseRoundTrip())
	t.update(func(now sched.Instant) {
		serviceTime := t.handlerTime
		if latency <= t.handlerTime+unqueuedLatency {
			serviceTime = now.Sub(t.sent.sentAt)
		}
		t.removeLinkBytes(now, byteCount)
		t.link.window.deliver(now, byteCount)
		t.link.addSample(now, t.sent, latency, serviceTime)
		t.link.tailLatency = max(t.link.tailLatency*7/8, latency)
	})
}

// Complete reports the arrival of a message, or the quorum of a write. It may be called repeatedly.
func (t *Ticket) Complete() {
	t.update(func(now sched.Instant) {
		if t.isComplete || t.isClosed {
			return
		}
		t.isComplete = true
		remainingBytes := t.removeLinkBytes(now, t.linkBytes)
		if t.members != nil || t.hasParts {
			t.link.window.deliveredBytes += remainingBytes
			return
		}
		t.link.window.deliver(now, t.totalBytes)
		if isOvertaken := remainingBytes == 0; !isOvertaken || !t.link.isEndToEnd { // A slow group is no queue that all requests share.
			t.link.observeArrival(now, t)
		}
	})
}

// ReleaseLink gives up the remaining bytes on the link. It may be called repeatedly.
func (t *Ticket) ReleaseLink() {
	t.update(func(now sched.Instant) { t.removeLinkBytes(now, t.linkBytes) })
}

// Close ends the request. It may be called repeatedly.
func (t *Ticket) Close() { t.update(t.closeLocked) }

func (t *Ticket) closeLocked(now sched.Instant) {
	if !t.isClosed {
		if t.isClosed = true; t.link.hedged == t {
			t.link.hedged = nil
		}
		t.removeLinkBytes(now, t.linkBytes)
		t.leavePaths(now)
	}
}

// NewHandlerObserver returns the transport.Message.OnSlowHandler of one request, so that the time on the peer's disk does not count as a queue on the link.
func (t *Ticket) NewHandlerObserver() func(isRunning bool) {
	var reportedAt sched.Instant
	return func(isRunning bool) {
		t.link.mutex.Lock()
		defer t.link.mutex.Unlock()
		now := t.link.runtime.Now()
		if t.isHandlerRunning = isRunning; isRunning {
			reportedAt = now
		} else if reportedAt != 0 {
			t.handlerTime = now.Sub(reportedAt) + transport.ProgressInterval
		}
	}
}

// IsOnDisk reports whether a peer has reported that the request waits for its disk, and not that it has stopped.
func (t *Ticket) IsOnDisk() bool {
	t.link.mutex.Lock()
	defer t.link.mutex.Unlock()
	return t.isHandlerRunning
}

// IsOvertaken reports whether later messages have arrived, so that this one waits in no queue that all share.
func (t *Ticket) IsOvertaken() (isOvertaken bool) {
	t.update(func(now sched.Instant) {
		t.link.dropOvertaken(now)
		isOvertaken = t.isOvertaken
	})
	return isOvertaken
}

// TryRepeat reports whether a late message may be requested from one more peer. On a full link every message is late,
// and each repetition would add a copy to the queue. So it may only if it has been overtaken, as a probe of a silent link,
// or while the link has room and faulty members can explain its lateness.
func (t *Ticket) TryRepeat() (isAllowed bool) {
	l := t.link
	t.update(func(now sched.Instant) {
		l.dropOvertaken(now)
		switch {
		case t.linkBytes == 0:
			t.isComplete = false
			t.start(now)
		case t.linkBytes <= quorum.MaxMissing*t.totalBytes && len(l.waiters) == 0 && l.window.inFlightBytes < l.initialBytes && l.hasRoom(now, t):
			t.addLinkBytes(now)
		case now.Sub(max(l.window.progressAt, l.probedAt)) > max(minProbeDelay, overtakenFactor*l.tailLatency, l.probedAt.Sub(l.window.progressAt)/2):
			l.probedAt = now
		default:
			return
		}
		isAllowed = true
	})
	return isAllowed
}
