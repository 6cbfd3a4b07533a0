package flow

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// pathTargetDelay exceeds maxTargetDelay, so that a queue which all paths share limits the link's window.
	pathTargetDelay  = 2 * time.Second
	initialPathBytes = 512 << 10
	// The link's sample is from the second copy of a write, because one member may be on this node's side of the bottleneck.
	linkSampleArrivalCount = 2
	// No write waits for a path or a disk that has delivered nothing for silenceTimeout, unless it is known to be that slow.
	silenceTimeout = 5 * time.Second
	// After a member's refusal, writes that need it are refused for refusalDuration without being sent.
	refusalDuration = time.Second
	// Once writes hold sharedBudgetBytes of the gateway's 256 MiB, the rest is for groups whose disks keep up. Each holds at least minHeldBytes.
	sharedBudgetBytes = 192 << 20
	minHeldBytes      = 64 << 10
)

var errGroupOverloaded = fmt.Errorf("%w: earlier uploads wait for the links or disks of %d or more members of its group", ErrOverloaded, quorum.MaxMissing+1)

// path is the way to one member and its disk. It exists only while a write uses it.
type path struct {
	// window has the copies that are not known to have arrived.
	window window

	// owedBytes lack a receipt, and count against creditBytes. storingBytes is the part that has arrived.
	creditBytes, owedBytes, storingBytes, waitingCreditBytes int
	// owedSince is the time of the last receipt, or of the write that ended an idle period. receiptLatency is that of the last receipt.
	owedSince, receiptAt, refusedUntil sched.Instant
	receiptLatency                     time.Duration

	// referenceCount counts the open tickets, the unanswered requests and a refusal.
	referenceCount int
}

func (p *path) hasCredit(now sched.Instant) bool {
	return p.owedBytes < p.creditBytes && now >= p.refusedUntil
}

func (p *path) hasWindowRoom(now sched.Instant) bool {
	return p.window.hasRoom(now, initialPathBytes, initialDelayMargin)
}

func (p *path) hasRoom(now sched.Instant) bool {
	return p.hasCredit(now) && p.hasWindowRoom(now)
}

// estimateDelay returns the time until the receipt for the last waiting write.
func (p *path) estimateDelay(now sched.Instant) time.Duration {
	var delay time.Duration
	if !p.hasCredit(now) {
		if now < p.refusedUntil || now.Sub(p.owedSince) >= max(silenceTimeout, 2*p.receiptLatency) {
			return sched.Forever
		}
		delay = time.Duration(float64(p.receiptLatency) * float64(p.owedBytes+p.waitingCreditBytes) / float64(p.owedBytes))
	}
	if p.hasWindowRoom(now) {
		return delay
	}
	if now.Sub(p.window.progressAt) >= silenceTimeout {
		return sched.Forever
	}
	return max(delay, p.window.estimateDelay(now))
}

// memberShare is the state of one write on one path.
type memberShare struct {
	path    *path
	isLocal bool
	sent    departure
	// These are the write's part of the path's counts.
	inFlightBytes, owedBytes, storingBytes int
	// requestCount counts the requests without a final reply. isStoring is set while one of them is known to have arrived.
	requestCount                      int
	hasArrived, isStoring, hasReceipt bool
}

// Write describes a record that a node sends to its close group.
type Write struct {
	Group placement.Group
	Self  placement.Position
	Size  int
	// IsScattered states that the record leaves the node once, in parts, and not as one copy for each member.
	IsScattered bool
}

// AdmitWrite is AdmitMessage for write. It also waits until a quorum of the group has room, so slow members delay no group that can do without them.
func (l *Link) AdmitWrite(write Write, deadline sched.Instant) (*Ticket, error) {
	ticket := &Ticket{
		totalBytes: write.Size * quorum.GroupSize, deadline: deadline,
		group: write.Group, members: make([]memberShare, len(write.Group)), recordBytes: write.Size,
	}
	if write.IsScattered {
		ticket.totalBytes, ticket.hasParts = write.Size, true
	}
	if index := slices.Index(write.Group, write.Self); index >= 0 {
		ticket.members[index].isLocal = true
	}
	return l.admit(ticket)
}

func (t *Ticket) isScattered() bool { return t.hasParts && t.members != nil }

// getCopyBytes returns what a write sends on each path.
func (t *Ticket) getCopyBytes() int {
	if t.hasParts {
		return 0
	}
	return t.recordBytes
}

// joinPaths returns an error if the write would wait for disks with the reserved part of the upload budget. leavePaths must follow in any case.
func (t *Ticket) joinPaths(now sched.Instant) error {
	l := t.link
	if t.members == nil {
		return nil
	}
	if l.paths == nil {
		l.paths = map[placement.Position]*path{}
	}
	for index, position := range t.group {
		joined := l.paths[position]
		if joined == nil {
			joined = &path{window: window{targetDelay: pathTargetDelay}, creditBytes: initialCreditBytes}
			l.paths[position] = joined
		}
		joined.window.expireSamples(now)
		joined.referenceCount++
		t.members[index].path = joined
	}
	l.heldBytes += max(t.recordBytes, minHeldBytes)
	if l.heldBytes > sharedBudgetBytes && !t.hasQuorum(func(m *memberShare) bool { return m.path.storingBytes < m.path.creditBytes/2 }) {
		return errGroupOverloaded
	}
	return nil
}

func (t *Ticket) leavePaths(now sched.Instant) {
	if t.members == nil {
		return
	}
	t.link.heldBytes -= max(t.recordBytes, minHeldBytes)
	for index, position := range t.group {
		t.updateMember(now, &t.members[index], func() {})
		t.link.releasePath(position)
	}
}

func (l *Link) releasePath(position placement.Position) {
	released := l.paths[position]
	if released.referenceCount--; released.referenceCount == 0 {
		delete(l.paths, position)
	}
}

// hasQuorum is true for a request without members.
func (t *Ticket) hasQuorum(predicate func(*memberShare) bool) bool {
	count := 0
	for index := range t.members {
		if predicate(&t.members[index]) {
			count++
		}
	}
	return count >= min(quorum.Write, len(t.members))
}

func (t *Ticket) hasQuorumWithRoom(now sched.Instant) bool {
	return t.hasQuorum(func(m *memberShare) bool { return m.path.hasRoom(now) })
}

// estimateGroupDelay returns the time until a quorum of receipts for the last waiting write.
func (t *Ticket) estimateGroupDelay(now sched.Instant) time.Duration {
	if len(t.members) == 0 {
		return 0
	}
	delays := make([]time.Duration, 0, quorum.GroupSize)
	for index := range t.members {
		delays = append(delays, t.members[index].path.estimateDelay(now))
	}
	slices.Sort(delays)
	return delays[min(quorum.Write, len(delays))-1]
}

func (t *Ticket) startMember(now sched.Instant, m *memberShare) {
	m.hasArrived = m.isLocal || t.hasParts
	if !m.hasArrived {
		m.inFlightBytes, m.sent = t.recordBytes, m.path.window.send(now, t.recordBytes)
	}
	t.updateMember(now, m, func() {})
}

// updateMember applies change to m, and then derives the write's part of the path's counts. A copy that is queued on a disk
// delays later writes, even if its own write has ended. An unreported one may be lost, and must not.
func (t *Ticket) updateMember(now sched.Instant, m *memberShare, change func()) {
	p := m.path
	isBlocking := t.link.blockedCount > 0 && !p.hasRoom(now)
	change()
	if m.hasArrived || t.isClosed {
		p.window.remove(now, m.inFlightBytes)
		m.inFlightBytes = 0
	}
	owedBytes, storingBytes := 0, 0
	if m.isStoring && !m.hasReceipt {
		owedBytes, storingBytes = getChargedBytes(t.recordBytes), getChargedBytes(t.recordBytes)
	} else if !m.hasReceipt && !t.hasParts && !t.isClosed {
		owedBytes = getChargedBytes(t.recordBytes)
	}
	if p.owedBytes == 0 {
		p.owedSince = now
	}
	p.owedBytes, p.storingBytes = p.owedBytes+owedBytes-m.owedBytes, p.storingBytes+storingBytes-m.storingBytes
	m.owedBytes, m.storingBytes = owedBytes, storingBytes
	if isBlocking && p.hasRoom(now) {
		t.link.blockedCount = 0
	}
}

// AddRequest precedes each request of a write to the member at position. AddReply must follow.
func (t *Ticket) AddRequest(position placement.Position) {
	index := slices.Index(t.group, position)
	if index < 0 {
		return
	}
	t.link.mutex.Lock()
	defer t.link.mutex.Unlock()
	m := &t.members[index]
	m.requestCount++
	m.path.referenceCount++
	if m.isLocal {
		t.updateMember(t.link.runtime.Now(), m, func() { m.isStoring = true })
	}
}

// AddReply takes an interim or final reply to such a request. It may follow Close.
func (t *Ticket) AddReply(reply rpc.Reply) {
	index := slices.Index(t.group, reply.Peer.Position())
	if index < 0 {
		return
	}
	m, creditBytes := &t.members[index], wire.DecodeCredit(reply.Message)
	t.update(func(now sched.Instant) {
		t.updateMember(now, m, func() { t.applyReply(now, m, &reply, creditBytes) })
	})
}

func (t *Ticket) applyReply(now sched.Instant, m *memberShare, reply *rpc.Reply, creditBytes int) {
	if !m.hasArrived && (reply.IsInterim || reply.Err == nil) {
		t.observeCopy(now, m)
	}
	if reply.IsInterim {
		m.isStoring = m.requestCount > 0
		return
	}
	p, position := m.path, reply.Peer.Position()
	if reply.GetStatus() == wire.StatusOK {
		// The credit grows gradually, because one quick receipt does not show that the disk has recovered.
		grownBytes := min(p.creditBytes+getChargedBytes(t.recordBytes), initialCreditBytes)
		m.hasReceipt, p.creditBytes = true, min(cmp.Or(creditBytes, grownBytes), grownBytes)
		p.owedSince, p.receiptAt, p.receiptLatency = now, now, now.Sub(t.sent.sentAt)
	} else if reply.GetStatus() == wire.StatusNoCredit && now >= p.refusedUntil {
		t.link.holdRefusal(now, position)
	}
	m.requestCount--
	m.hasArrived, m.isStoring = true, m.isStoring && m.requestCount > 0
	t.link.releasePath(position)
}

// observeCopy takes the arrival of a whole copy.
func (t *Ticket) observeCopy(now sched.Instant, m *memberShare) {
	p := m.path
	m.hasArrived = true
	p.window.deliver(now, t.recordBytes)
	p.window.addSample(now, m.sent, p.window.updateBaseLatency(now.Sub(m.sent.sentAt)))
	if byteCount := t.removeLinkBytes(now, t.recordBytes); byteCount > 0 {
		t.link.window.deliver(now, byteCount)
	}
	if t.arrivalCount++; t.arrivalCount == linkSampleArrivalCount {
		t.link.observeArrival(now, t)
	}
}

// holdRefusal keeps the path to position, without credit, for refusalDuration.
func (l *Link) holdRefusal(now sched.Instant, position placement.Position) {
	l.paths[position].refusedUntil = now.Add(refusalDuration)
	l.paths[position].referenceCount++
	l.runtime.Go(func() {
		sched.Sleep(l.runtime, refusalDuration)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.releasePath(position)
	})
}

// IsQueued reports whether the missing copies of a write are behind earlier ones that keep arriving, so that a retry would only queue behind them.
func (t *Ticket) IsQueued() (isQueued bool) {
	t.update(func(now sched.Instant) {
		t.link.dropOvertaken(now)
		isOnPath := func(m *memberShare) bool {
			return !m.hasArrived && m.path.window.isDelivering(now) && m.path.window.arrivedNumber < m.sent.number
		}
		hasCopy := func(m *memberShare) bool { return m.hasReceipt || m.isStoring }
		isQueued = !t.hasParts && (t.linkBytes > 0 && t.link.window.isDelivering(now) && t.link.window.hasQueue() ||
			!t.hasQuorum(hasCopy) && t.hasQuorum(func(m *memberShare) bool { return hasCopy(m) || isOnPath(m) }))
	})
	return isQueued
}

// HasProgressingQuorum reports whether a quorum has given its receipt for the write, or one for another write after since.
// That distinguishes overloaded disks from hung ones.
func (t *Ticket) HasProgressingQuorum(since sched.Instant) bool {
	t.link.mutex.Lock()
	defer t.link.mutex.Unlock()
	return t.hasQuorum(func(m *memberShare) bool { return m.hasReceipt || m.path.receiptAt > max(since, 0) })
}
