package replication

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestPendingWriteWaitsOnlyForItsOwnQuorum(t *testing.T) {
	const writeCount = maxBacklogBytes / smallRecordSize
	positions := placement.SpreadPositions(quorum.GroupSize + 1)
	// The first 3 members have full backlogs. slowGroup has all of them, and otherGroup 2.
	slowGroup, otherGroup := placement.Group(positions[:quorum.GroupSize]), placement.Group(positions[1:])
	for name, test := range map[string]struct {
		group placement.Group
		// receiptDelay, unless zero, is when a full member gives one receipt.
		receiptDelay, timeout, expectedDelay time.Duration
		isAdmissionExpected                  bool
	}{
		"2 full members":       {otherGroup, 0, admissionTimeout, 0, true},
		"3 full members":       {slowGroup, 0, admissionTimeout, retryTimeout, false},
		"a receipt makes room": {slowGroup, time.Second, admissionTimeout, time.Second, true},
		"timeout":              {slowGroup, 0, 2 * time.Second, 2 * time.Second, false},
	} {
		scheduler := simsched.New(1)
		t.Cleanup(scheduler.Close)
		scheduler.Run(time.Hour, func(runtime sched.Runtime) {
			table, startedAt := &pendingWriteTable{runtime: runtime, backlogs: map[placement.Position]*memberBacklog{}}, runtime.Now()
			writes := make([]*pendingWrite, writeCount)
			for index := range writes {
				writes[index] = table.admitWrite(slowGroup, smallRecordSize, startedAt)
				for _, position := range slowGroup[quorum.MaxMissing+1:] {
					writes[index].addReceipt(position)
				}
			}
			if first := writes[0]; test.receiptDelay > 0 {
				runtime.Go(func() { sched.Sleep(runtime, test.receiptDelay); first.addReceipt(slowGroup[0]) })
			}
			write := table.admitWrite(test.group, 1, startedAt.Add(test.timeout))
			if delay := runtime.Now().Sub(startedAt); (write != nil) != test.isAdmissionExpected || delay.Round(time.Millisecond) != test.expectedDelay {
				t.Errorf("%s: admitted is %t after %v, expected %t after %v", name, write != nil, delay, test.isAdmissionExpected, test.expectedDelay)
			}
			if write != nil {
				write.release()
			}
			for _, earlier := range writes {
				earlier.release()
				earlier.addReceipt(slowGroup[1])
			}
			if len(table.backlogs)+len(table.waiters) > 0 {
				t.Errorf("%s: %d backlogs and %d waiters remain, expected none", name, len(table.backlogs), len(table.waiters))
			}
		})
	}
}

func TestSlowBacklogIsNotAwaitedBeyondTheDeadline(t *testing.T) {
	const now = sched.Instant(time.Hour)
	backlog := memberBacklog{byteCount: maxBacklogBytes, progressAt: now, latency: 10 * time.Second}
	for timeout, isExpected := range map[time.Duration]bool{9 * time.Second: false, 11 * time.Second: true} {
		if backlog.isDrainingInTime(now, now.Add(timeout)) != isExpected {
			t.Errorf("isDrainingInTime is %t for a latency of %v and a timeout of %v", !isExpected, backlog.latency, timeout)
		}
	}
}

// The simulator ends a waiting task with a panic, which runs its deferred calls.
func TestWaitingWriteLeavesTheMutexUnlockedAtShutdown(t *testing.T) {
	scheduler, table := simsched.New(1), &pendingWriteTable{backlogs: map[placement.Position]*memberBacklog{}}
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		table.runtime = runtime
		for range maxBacklogBytes/smallRecordSize + 1 {
			runtime.Go(func() {
				table.admitWrite(placement.SpreadPositions(1), smallRecordSize, runtime.Now().Add(admissionTimeout))
			})
		}
		sched.Sleep(runtime, time.Second)
	})
	scheduler.Close()
	if len(table.waiters) != 1 || !table.mutex.TryLock() {
		t.Errorf("%d writes wait, expected 1 and an unlocked mutex", len(table.waiters))
	}
}

func runWithPendingWriteTable(t *testing.T, run func(*pendingWriteTable)) {
	scheduler := simsched.New(1)
	t.Cleanup(scheduler.Close)
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		run(&pendingWriteTable{runtime: runtime, backlogs: map[placement.Position]*memberBacklog{}})
	})
}

// buildWriteReply returns an interim reply if status is zero.
func buildWriteReply(position placement.Position, status wire.Status) rpc.Reply {
	member := &identity.Member{}
	member.Certificate.Position = position
	return rpc.Reply{Peer: member, Message: status.NewReply(), IsInterim: status == 0}
}

func TestEndedWriteStaysInTheBacklogOnlyWhileItIsBeingStored(t *testing.T) {
	group := placement.Group(placement.SpreadPositions(quorum.GroupSize))
	for name, test := range map[string]struct {
		isLocal bool
		// statuses are the replies after the release. Zero is an interim reply.
		statuses                            []wire.Status
		expectedBytes, expectedBacklogCount int
	}{
		"no reply":                 {false, nil, 0, 1},
		"local request":            {true, nil, smallRecordSize, 1},
		"report":                   {false, []wire.Status{0}, smallRecordSize, 1},
		"report and receipt":       {false, []wire.Status{0, wire.StatusOK}, 0, 0},
		"report and timeout":       {false, []wire.Status{0, wire.StatusNoReply}, 0, 0},
		"report after the timeout": {false, []wire.Status{wire.StatusNoReply, 0}, 0, 0},
	} {
		runWithPendingWriteTable(t, func(table *pendingWriteTable) {
			write := table.admitWrite(group, smallRecordSize, 0)
			backlog := table.backlogs[group[0]]
			write.addRequest(group[0], test.isLocal)
			write.release()
			for _, status := range test.statuses {
				write.addReply(buildWriteReply(group[0], status))
			}
			if backlog.byteCount != test.expectedBytes || backlog.storingBytes != test.expectedBytes || len(table.backlogs) != test.expectedBacklogCount {
				t.Errorf("%s: the backlog is %+v and the table has %d, expected %d bytes and %d", name, *backlog, len(table.backlogs), test.expectedBytes, test.expectedBacklogCount)
			}
		})
	}
}

func TestWritesToSlowDisksLeaveUploadBudgetToOtherGroups(t *testing.T) {
	positions := placement.SpreadPositions(quorum.GroupSize + 1)
	slowGroup, otherGroup := placement.Group(positions[:quorum.GroupSize]), placement.Group(positions[1:])
	runWithPendingWriteTable(t, func(table *pendingWriteTable) {
		var last *pendingWrite
		for range sharedBudgetBytes / record.MaxSize {
			if last = table.admitWrite(slowGroup, record.MaxSize, 0); last == nil {
				t.Errorf("a write was refused at %d bytes, below sharedBudgetBytes", table.budgetBytes)
				return
			}
			for _, position := range slowGroup[:quorum.MaxMissing+1] {
				last.addRequest(position, false)
				last.addReply(buildWriteReply(position, 0))
			}
		}
		if table.admitWrite(slowGroup, record.MaxSize, 0) != nil || table.admitWrite(slowGroup, 1, 0) != nil {
			t.Error("a write to a group with 3 slow disks was admitted above sharedBudgetBytes")
		}
		if last.release(); table.admitWrite(slowGroup, record.MaxSize, 0) == nil {
			t.Error("a write was refused although a release had made room")
		}
		if table.admitWrite(otherGroup, record.MaxSize, 0) == nil {
			t.Error("a write to a group with 2 slow disks was refused")
		}
	})
}
