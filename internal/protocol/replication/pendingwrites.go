package replication

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// maxBacklogBytes takes 13 s on a disk of 2.5 MB/s. A write counts as at least minPendingWriteSize, which keeps
	// the number of requests below the transport's limit for one peer.
	maxBacklogBytes      = 32 << 20
	minPendingWriteSize  = 20 << 10
	backlogCheckInterval = 250 * time.Millisecond
	// progressTimeout is the time without a receipt after which a failed write reports a member's disk as hung.
	progressTimeout = requestTimeout / 2
	// Once writes hold sharedBudgetBytes of the gateway's 256 MiB, the rest is for groups with a quorum of members that are storing less than minDiskBoundBytes.
	sharedBudgetBytes = 192 << 20
	minDiskBoundBytes = maxBacklogBytes / 2
)

// pendingWriteTable bounds the small writes that wait for each member's receipt. The uplink does not bound those that wait for disks.
// A write waits only while no quorum of its own group has room, so slow members delay no group that can do without them.
// Large writes never wait here.
type pendingWriteTable struct {
	runtime sched.Runtime

	mutex    sync.Mutex // protects the fields below, and those of each memberBacklog and pendingWrite
	backlogs map[placement.Position]*memberBacklog
	// waiters are in order of arrival. None of them has a quorum with room.
	waiters []*pendingWrite
	// budgetBytes is what the unreleased writes hold of the gateway's upload budget.
	budgetBytes int
}

// memberBacklog is the admitted writes that lack the receipt of one member.
type memberBacklog struct {
	// byteCount has the small writes that have not ended, or that the member is still storing. storingBytes has those of any size that it is storing.
	byteCount, storingBytes int
	// progressAt is the time of the last receipt for a small write, or of the one that ended an idle period. receiptAt is that of the last receipt for any write.
	progressAt, receiptAt sched.Instant
	// latency is the time from the admission of a small write to the last receipt.
	latency time.Duration
	// referenceCount counts the unreleased pendingWrites that point to this, and the unanswered requests.
	referenceCount int
}

func (b *memberBacklog) hasRoom() bool { return b.byteCount < maxBacklogBytes }

func (b *memberBacklog) hasShortDiskQueue() bool { return b.storingBytes < minDiskBoundBytes }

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
	isReleased bool
	members    [quorum.GroupSize]pendingMember // parallel to group
}

// pendingMember is the state of one pendingWrite on one member.
type pendingMember struct {
	backlog *memberBacklog
	// byteCount and storingBytes are the write's part of those of backlog.
	byteCount, storingBytes int
	// requestCount counts the requests without a final reply. hasCopy is set while one of them is known to have arrived.
	requestCount int
	hasCopy      bool
	// isReceiptPending is set from the admission to the receipt.
	isReceiptPending bool
}

func (w *pendingWrite) isSmall() bool { return w.byteCount <= smallRecordSize }

// getBudgetBytes returns what w holds of the gateway's upload budget.
func (w *pendingWrite) getBudgetBytes() int { return max(w.byteCount, smallRecordSize) }

// admitWrite waits for room for a record of size bytes in group. It returns nil as soon as no quorum of receipts is expected before deadline,
// and at once if the write would wait for disks with the reserved part of the upload budget. Otherwise the caller must call release, once.
func (t *pendingWriteTable) admitWrite(group placement.Group, size int, deadline sched.Instant) *pendingWrite {
	write := &pendingWrite{table: t, group: group, byteCount: max(size, minPendingWriteSize)}
	isAdded, isAdmitted := t.addWrite(write)
	if !isAdded {
		return nil
	}
	for ; !isAdmitted; isAdmitted = write.admitted.Wait(backlogCheckInterval) {
		if t.removeLateWaiter(write, deadline) {
			return nil
		}
	}
	return write
}

// addWrite admits write, makes it a waiter, or refuses it.
func (t *pendingWriteTable) addWrite(write *pendingWrite) (isAdded, isAdmitted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, position := range write.group {
		if t.backlogs[position] == nil {
			t.backlogs[position] = &memberBacklog{}
		}
		write.members[index].backlog = t.backlogs[position]
		write.members[index].backlog.referenceCount++
	}
	if t.budgetBytes += write.getBudgetBytes(); t.budgetBytes > sharedBudgetBytes && !write.hasQuorum((*memberBacklog).hasShortDiskQueue) {
		write.releaseLocked()
		return false, false
	}
	if write.tryAdmitLocked() {
		return true, true
	}
	write.admitted, t.waiters = t.runtime.NewSignal(), append(t.waiters, write)
	return true, false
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
	for index := range w.group {
		if predicate(w.members[index].backlog) {
			count++
		}
	}
	return count >= min(quorum.Write, len(w.group))
}

func (w *pendingWrite) tryAdmitLocked() bool {
	if w.isSmall() && !w.hasQuorum((*memberBacklog).hasRoom) {
		return false
	}
	w.admittedAt = w.table.runtime.Now()
	for index := range w.group {
		member := &w.members[index]
		if w.isSmall() && member.backlog.byteCount == 0 {
			member.backlog.progressAt = w.admittedAt
		}
		member.isReceiptPending = true
		w.updateBacklogLocked(member)
	}
	if w.admitted != nil {
		w.admitted.Notify()
	}
	return true
}

// addRequest precedes a request to the member at position, which addReply must follow. isLocal marks this node, which sends no interim reply.
// It does nothing if w is nil.
func (w *pendingWrite) addRequest(position placement.Position, isLocal bool) {
	w.updateMember(position, func(member *pendingMember) {
		member.requestCount++
		member.backlog.referenceCount++
		member.hasCopy = member.hasCopy || isLocal
	})
}

// addReply records an interim or final reply. It may follow release, and does nothing if w is nil.
func (w *pendingWrite) addReply(reply rpc.Reply) {
	w.updateMember(reply.Peer.Position(), func(member *pendingMember) {
		if reply.IsInterim {
			member.hasCopy = member.requestCount > 0
			return
		}
		if reply.GetStatus() == wire.StatusOK {
			w.addReceiptLocked(member)
		}
		member.requestCount--
		member.hasCopy = member.hasCopy && member.requestCount > 0
		w.table.releaseBacklogLocked(reply.Peer.Position())
	})
}

// addReceipt records a receipt that a forwarder has returned.
func (w *pendingWrite) addReceipt(signer placement.Position) {
	w.updateMember(signer, w.addReceiptLocked)
}

func (w *pendingWrite) addReceiptLocked(member *pendingMember) {
	now := w.table.runtime.Now()
	if member.isReceiptPending, member.backlog.receiptAt = false, now; w.isSmall() {
		member.backlog.progressAt, member.backlog.latency = now, now.Sub(w.admittedAt)
	}
}

// updateMember applies change to the member at position, unless w is nil or its group lacks position.
func (w *pendingWrite) updateMember(position placement.Position, change func(*pendingMember)) {
	if w == nil {
		return
	}
	if index := slices.Index(w.group, position); index >= 0 {
		w.table.mutex.Lock()
		defer w.table.mutex.Unlock()
		if change(&w.members[index]); w.updateBacklogLocked(&w.members[index]) {
			w.table.admitWaitersLocked()
		}
	}
}

// hasProgressingQuorum reports whether a quorum has given its receipt for w, or one for another write within progressTimeout.
// That distinguishes overloaded disks from hung ones.
func (w *pendingWrite) hasProgressingQuorum() bool {
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	since, count := max(w.table.runtime.Now().Add(-progressTimeout), 0), 0
	for _, member := range w.members[:len(w.group)] {
		if !member.isReceiptPending || member.backlog.receiptAt > since {
			count++
		}
	}
	return count >= quorum.Write
}

// updateBacklogLocked must follow each change of member or of w.isReleased. It reports whether the backlog was full and now has room.
func (w *pendingWrite) updateBacklogLocked(member *pendingMember) (hasNewRoom bool) {
	backlog, byteCount, storingBytes := member.backlog, 0, 0
	if member.isReceiptPending && member.hasCopy {
		storingBytes = w.byteCount
	}
	// A copy that is queued on a disk delays later writes, even if its own write has ended. An unreported one may be lost, and must not.
	if w.isSmall() && member.isReceiptPending && (!w.isReleased || member.hasCopy) {
		byteCount = w.byteCount
	}
	wasFull := !backlog.hasRoom()
	backlog.byteCount += byteCount - member.byteCount
	backlog.storingBytes += storingBytes - member.storingBytes
	member.byteCount, member.storingBytes = byteCount, storingBytes
	return wasFull && backlog.hasRoom()
}

// release removes w from the backlogs of all members that are not storing it.
func (w *pendingWrite) release() {
	w.table.mutex.Lock()
	defer w.table.mutex.Unlock()
	w.releaseLocked()
}

func (w *pendingWrite) releaseLocked() {
	hasNewRoom := false
	w.isReleased = true
	w.table.budgetBytes -= w.getBudgetBytes()
	for index, position := range w.group {
		hasNewRoom = w.updateBacklogLocked(&w.members[index]) || hasNewRoom
		w.table.releaseBacklogLocked(position)
	}
	if hasNewRoom {
		w.table.admitWaitersLocked()
	}
}

func (t *pendingWriteTable) releaseBacklogLocked(position placement.Position) {
	backlog := t.backlogs[position]
	if backlog.referenceCount--; backlog.referenceCount == 0 {
		delete(t.backlogs, position)
	}
}
