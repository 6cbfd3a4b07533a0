package flow

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

const (
	smallSize = 64 << 10
	// interimStatus stands for an interim reply.
	interimStatus wire.Status = 0
)

var (
	positions = placement.SpreadPositions(quorum.GroupSize + 2)
	// The first 3 members are slow. slowGroup has all of them, and otherGroup 2.
	slowGroup, otherGroup = placement.Group(positions[:quorum.GroupSize]), placement.Group(positions[1 : quorum.GroupSize+1])
	outsider              = positions[quorum.GroupSize+1]
)

func runWithLink(t *testing.T, run func(sched.Runtime, *Link)) {
	scheduler := simsched.New(1)
	t.Cleanup(scheduler.Close)
	scheduler.Run(time.Hour, func(runtime sched.Runtime) { run(runtime, NewLink(runtime, fixedCongestion(0), 2<<20)) })
}

func buildReply(position placement.Position, status wire.Status) rpc.Reply {
	member := &identity.Member{}
	member.Certificate.Position = position
	reply := rpc.Reply{Peer: member, Message: status.NewReply(), IsInterim: status == interimStatus}
	if status == wire.StatusNoReply {
		reply.Err = transport.ErrTimeout
	}
	return reply
}

// writeToSlowGroup returns a write that the slow members are storing and the others have stored, or nil if it is not admitted at once.
func writeToSlowGroup(link *Link, size int) *Ticket {
	ticket, err := link.AdmitWrite(Write{Group: slowGroup, Self: outsider, Size: size, IsScattered: size > smallSize}, 0)
	if err != nil {
		return nil
	}
	for index, position := range slowGroup {
		ticket.AddRequest(position)
		if index <= quorum.MaxMissing {
			ticket.AddReply(buildReply(position, interimStatus))
		} else {
			ticket.AddReply(buildReply(position, wire.StatusOK))
		}
	}
	ticket.ReleaseLink()
	return ticket
}

func TestWriteWaitsOnlyForItsOwnQuorum(t *testing.T) {
	const timeout = 18 * time.Second
	for name, test := range map[string]struct {
		group placement.Group
		// receiptDelay, unless zero, is when a full member gives one receipt.
		receiptDelay, timeout, expectedDelay time.Duration
		isAdmissionExpected                  bool
	}{
		"2 full members":       {otherGroup, 0, timeout, 0, true},
		"3 full members":       {slowGroup, 0, timeout, silenceTimeout, false},
		"a receipt makes room": {slowGroup, time.Second, timeout, time.Second, true},
		"timeout with grace":   {slowGroup, 0, 2 * time.Second, 2500 * time.Millisecond, false},
	} {
		runWithLink(t, func(runtime sched.Runtime, link *Link) {
			startedAt, writes := runtime.Now(), make([]*Ticket, initialCreditBytes/smallSize)
			for index := range writes {
				writes[index] = writeToSlowGroup(link, smallSize)
			}
			if test.receiptDelay > 0 {
				runtime.Go(func() {
					sched.Sleep(runtime, test.receiptDelay)
					writes[0].AddRequest(slowGroup[0])
					writes[0].AddReply(buildReply(slowGroup[0], wire.StatusOK))
				})
			}
			ticket, err := link.AdmitWrite(Write{Group: test.group, Self: outsider, Size: 1}, startedAt.Add(test.timeout))
			delay := runtime.Now().Sub(startedAt).Round(time.Millisecond)
			if (err == nil) != test.isAdmissionExpected || delay != test.expectedDelay {
				t.Errorf("%s: error %v after %v, expected admission = %t after %v", name, err, delay, test.isAdmissionExpected, test.expectedDelay)
			}
			if err == nil {
				ticket.Close()
			}
			for _, earlier := range writes {
				earlier.Close()
				for _, position := range slowGroup[:quorum.MaxMissing+1] {
					earlier.AddReply(buildReply(position, wire.StatusNoReply))
				}
			}
			sched.Sleep(runtime, time.Second)
			if len(link.paths)+len(link.waiters)+len(link.messages)+link.heldBytes+link.window.inFlightBytes+link.window.waitingBytes != 0 || link.isReviewing {
				t.Errorf("%s: the link is %+v, expected no state of any request", name, link)
			}
		})
	}
}

func TestSlowDiskIsNotAwaitedBeyondTheDeadline(t *testing.T) {
	const now, latency = sched.Instant(time.Hour), 10 * time.Second
	slow := path{creditBytes: 1 << 20, owedBytes: 1 << 20, waitingCreditBytes: 1 << 19, owedSince: now, receiptLatency: latency}
	if delay := slow.estimateDelay(now); delay != latency*3/2 {
		t.Errorf("estimateDelay = %v for half a credit of waiting writes, expected %v", delay, latency*3/2)
	}
}

// The simulator ends a waiting task with a panic, which runs its deferred calls.
func TestWaitingWriteLeavesTheMutexUnlockedAtShutdown(t *testing.T) {
	scheduler := simsched.New(1)
	var link *Link
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		link = NewLink(runtime, fixedCongestion(0), 1)
		for range 2 {
			runtime.Go(func() { _, _ = link.AdmitMessage(1, runtime.Now().Add(time.Minute)) })
		}
		sched.Sleep(runtime, time.Second)
	})
	scheduler.Close()
	if len(link.waiters) != 1 || !link.mutex.TryLock() {
		t.Errorf("%d requests wait, expected 1 and an unlocked mutex", len(link.waiters))
	}
}

func TestEndedWriteTakesCreditOnlyWhileItIsBeingStored(t *testing.T) {
	for name, test := range map[string]struct {
		self placement.Position
		// statuses are the replies after the end.
		statuses                         []wire.Status
		expectedBytes, expectedPathCount int
	}{
		"no reply":                 {outsider, nil, 0, 1},
		"local request":            {slowGroup[0], nil, smallSize, 1},
		"report":                   {outsider, []wire.Status{interimStatus}, smallSize, 1},
		"report and receipt":       {outsider, []wire.Status{interimStatus, wire.StatusOK}, 0, 0},
		"report and timeout":       {outsider, []wire.Status{interimStatus, wire.StatusNoReply}, 0, 0},
		"report after the timeout": {outsider, []wire.Status{wire.StatusNoReply, interimStatus}, 0, 0},
	} {
		runWithLink(t, func(_ sched.Runtime, link *Link) {
			ticket, _ := link.AdmitWrite(Write{Group: slowGroup, Self: test.self, Size: smallSize}, 0)
			first := link.paths[slowGroup[0]]
			ticket.AddRequest(slowGroup[0])
			ticket.Close()
			for _, status := range test.statuses {
				ticket.AddReply(buildReply(slowGroup[0], status))
			}
			if first.owedBytes != test.expectedBytes || first.storingBytes != test.expectedBytes || len(link.paths) != test.expectedPathCount {
				t.Errorf("%s: the path is %+v and the link has %d, expected %d bytes and %d", name, *first, len(link.paths), test.expectedBytes, test.expectedPathCount)
			}
		})
	}
}

func TestWritesToSlowDisksLeaveUploadBudgetToOtherGroups(t *testing.T) {
	runWithLink(t, func(runtime sched.Runtime, link *Link) {
		for writeToSlowGroup(link, record.MaxSize) != nil {
		}
		const waiterCount = (sharedBudgetBytes - initialCreditBytes) / record.MaxSize
		for range waiterCount + 5 {
			runtime.Go(func() {
				_, _ = link.AdmitWrite(Write{Group: slowGroup, Size: record.MaxSize, IsScattered: true}, runtime.Now().Add(time.Minute))
			})
		}
		sched.Sleep(runtime, time.Second)
		if len(link.waiters) != waiterCount {
			t.Errorf("%d writes wait for 3 slow disks, expected the %d that fit in sharedBudgetBytes", len(link.waiters), waiterCount)
		}
		if _, err := link.AdmitWrite(Write{Group: otherGroup, Size: record.MaxSize, IsScattered: true}, 0); err != nil {
			t.Errorf("a write to a group with 2 slow disks was refused: %v", err)
		}
	})
}

func TestCreditLimitsTheUnansweredWrites(t *testing.T) {
	const creditCount = 3
	runWithLink(t, func(_ sched.Runtime, link *Link) {
		first := writeToSlowGroup(link, smallSize)
		for _, position := range slowGroup[:quorum.MaxMissing+1] {
			receipt := buildReply(position, wire.StatusOK)
			receipt.Message = wire.Encode(wire.StatusOK, &wire.WriteReply{CreditBytes: creditCount * smallSize})
			first.AddReply(receipt)
		}
		admittedCount := 0
		for writeToSlowGroup(link, smallSize) != nil {
			admittedCount++
		}
		if admittedCount != creditCount {
			t.Errorf("%d writes were admitted, expected the credit of %d", admittedCount, creditCount)
		}
	})
}
