package replication

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/sched"
)

const (
	// maxBacklogBytes takes 13 s on a disk of 2.5 MB/s. A write counts as at least minPendingWriteSize, which keeps
	// the number of requests below the transport's limit for one peer.
	maxBacklogBytes      = 32 << 20
	minPendingWriteSize  = 20 << 10
	backlogCheckInterval = 250 * time.Millisecond
	// progressTimeout is the time without a receipt after which a failed write reports a member's disk as hung.
	progressTimeout = requestTimeout / 2
)

// pendingWriteTable bounds the small writes that wait for each member's receipt. The uplink does not bound those that wait for disks.
// A write waits only while no quorum of its own group has room, so slow members delay no group that can do without them.
type pendingWriteTable struct {
	runtime sched.Runtime

	mutex    sync.Mutex // protects the fields below, and those of each memberBacklog and pendingWrite
	backlogs map[placement.Position]*memberBacklog
	// waiters are in order of arrival. None of them has a quorum with room.
	waiters []*pendingWrite
}

// memberBacklog is the admitted writes that have neither ended nor got the receipt of one member.
type memberBacklog struct {
	byteCount int
	// progressAt is the time of the last receipt, or of the write that ended an idle period.
	progressAt sched.Instant
	// latency is the time from the admission of a write to the last receipt.
	latency time.Duration
	// referenceCount counts the pendingWrites that point to this.
	referenceCount int
}

func (b *memberBacklog) hasRoom() bool { return b.byteCount < maxBacklogBytes }

// isDrainingInTime reports whether a write that waits for room can expect its receipt before deadline.
func (b *memberBacklog) isDrainingInTime(now, deadline sched.Instant) bool {
	return b.hasRoom() || now.Sub(b.progressAt) < retryTimeout && now.Add(b.latency) < deadline
}

// pendingWrite is one write in a pendingWriteTable. Its methods never block.
type pendingWrite struct {
	table      *pendingWriteTable
	group      placement.Group
	byteCount  int
	admitted   sched.Signal
	admittedAt sched.Instant
	// backlogs and isCounted are parallel to group.
	backlogs  [quorum.GroupSize]*memberBacklog
	isCounted [quorum.GroupSize]bool
}

// admitWrite waits for room for a record of size bytes in group. It returns nil as soon as no quorum of receipts is expected before deadline.
// Otherwise the caller must call release, once.
func (t *pendingWriteTable) admitWrite(group placement.Group, size int, deadline sched.Instant) *pendingWrite {
	write := &pendingWrite{table: t, group: group, byteCount: max(size, minPendingWriteSize)}
	for isAdmitted := t.addWrite(write); !isAdmitted; isAdmitted = write.admitted.Wait(backlogCheckInterval) {
		if t.removeLateWaiter(write, deadline) {
			return nil
		}
	}
	return write
}

// addWrite admits write, or makes it a waiter.
func (t *pendingWriteTable) addWrite(write *pendingWrite) (isAdmitted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, position := range write.group {
		if t.backlogs[position] == nil {
			t.backlogs[position] = &memberBacklog{}
		}
		write.backlogs[index] = t.backlogs[position]
		write.backlogs[index].referenceCount++
	}
	if write.tryAdmitLocked() {
		return true
	}
	write.admitted, t.waiters = t.runtime.NewSignal(), append(t.waiters, write)
	return false
}

// removeLateWaiter removes write if it still waits, and no quorum of receipts is expected before deadline.
func (t *pendingWriteTable) removeLateWaiter(write *pendingWrite, deadline sched.Instant) (isRemoved bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.runtime.Now()
	if write.admittedAt != 0 || write.hasQuorum(func(backlog *memberBacklog) bool { return backlog.isDrainingInTime(now, deadline) }) {
		return false
	}
	t.waiters = slices.DeleteFunc(t.waiters, func(other *pendingWrite) bool { return other == write })
	write.releaseLocked()
	return true
}

func (t *pendingWriteTable) admitWaitersLocked() {
	t.waiters = slices.DeleteFunc(t.waiters, (*pendingWrite).tryAdmitLocked)
}

func (w *pendingWrite) hasQuorum(predicate func(*memberBacklog) bool) bool {
	count := 0
	for _, backlog := range w.backlogs[:len(w.group)] {
		if predicate(backlog) {
			count++
		}
	}
	return count >= min(quorum.Write, len(w.group))
}

func (w *pendingWrite) tryAdmitLocked() bool {
	if !w.hasQuorum((*memberBacklog).hasRoom) {
		return false
	}
	w.admittedAt = w.table.runtime.Now()
	for index, backlog := range w.backlogs[:len(w.group)] {
		if backlog.byteCount == 0 {
			backlog.progressAt = w.admittedAt
		}
		backlog.byteCount, w.isCounted[index] = backlog.byteCount+w.byteCount, true
	}
	if w.admitted != nil {
		w.admitted.Notify()
	}
	return true
}

// addReceipt removes w from the backlog of signer. It may follow release, and does nothing if w is nil.
func (w *pendingWrite) addReceipt(signer placement.Position) {
	if w == nil {
		return
	}
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	if index := slices.Index(w.group, signer); index >= 0 {
		now := w.table.runtime.Now()
		w.backlogs[index].progressAt, w.backlogs[index].latency = now, now.Sub(w.admittedAt)
		if w.subtractBytesLocked(index) {
			w.table.admitWaitersLocked()
		}
	}
}

// hasProgressingQuorum reports whether a quorum has given its receipt for w, or one for another write within progressTimeout.
// That distinguishes overloaded disks from hung ones. It returns false if w is nil.
func (w *pendingWrite) hasProgressingQuorum() bool {
	if w == nil {
		return false
	}
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	since := max(w.admittedAt, w.table.runtime.Now().Add(-progressTimeout))
	return w.hasQuorum(func(backlog *memberBacklog) bool {
		return !w.isCounted[slices.Index(w.backlogs[:], backlog)] || backlog.progressAt > since
	})
}

// subtractBytesLocked removes w from the backlog at index, and reports whether that was full and now has room.
func (w *pendingWrite) subtractBytesLocked(index int) (hasNewRoom bool) {
	backlog := w.backlogs[index]
	wasFull := !backlog.hasRoom()
	if w.isCounted[index] {
		backlog.byteCount, w.isCounted[index] = backlog.byteCount-w.byteCount, false
	}
	return wasFull && backlog.hasRoom()
}

// release removes w from all backlogs.
func (w *pendingWrite) release() {
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	w.releaseLocked()
}

func (w *pendingWrite) releaseLocked() {
	hasNewRoom := false
	for index, position := range w.group {
		hasNewRoom = w.subtractBytesLocked(index) || hasNewRoom
		if w.backlogs[index].referenceCount--; w.backlogs[index].referenceCount == 0 {
			delete(w.table.backlogs, position)
		}
	}
	if hasNewRoom {
		w.table.admitWaitersLocked()
	}
}
