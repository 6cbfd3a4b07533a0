package prune

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// checkSurplus checks the records of n.surplus through the last node, which reads the one at each index in getReadTime(index).
func (n *testNetwork) checkSurplus(getReadTime func(index int) time.Duration) (checks []api.CopyCheck) {
	entry, keys := n.nodes[quorum.GroupSize], slices.SortedFunc(maps.Keys(n.surplus), record.Key.Compare)
	entry.process.Go(func() {
		checks = entry.CheckCopies(keys, func(key record.Key) ([]byte, error) {
			sched.Sleep(entry.Runtime, getReadTime(slices.Index(keys, key)))
			return entry.offerable[key].Data, nil
		})
	})
	if !n.scheduler.RunUntil(30*time.Second, func() bool { return checks != nil }) {
		n.Fatal("the check has not returned after 30 s")
	}
	return checks
}

func TestSlowReadDoesNotVoidOtherChecks(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(4)
	for index, check := range n.checkSurplus(func(index int) time.Duration { return time.Duration(index) * 8 * time.Second }) {
		if isLate := index == 3; check.Saved == isLate || (check.Error == textTimeout) != isLate {
			t.Errorf("check %d is %+v, expected a timeout = %t and a saved record otherwise", index, check, isLate)
		}
	}
}

func TestCheckDoesNotCountOtherViewsAsMissingCopies(t *testing.T) {
	for _, testCase := range []struct {
		name                string
		memberCount         int
		duration            time.Duration
		expectedProverCount int
		expectedError       string
	}{
		{"views converge", 7, time.Second, 7, ""},
		{"one member disagrees for good", 1, time.Hour, 6, ""},
		{"three members disagree for good", 3, time.Hour, 4, textViewMismatch},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
			n.addCellSurplus(2)
			agreedAt := n.scheduler.Now() + testCase.duration
			for _, node := range n.nodes[:testCase.memberCount] {
				node.intercept = func(request transport.Message) (transport.Message, bool) {
					return wire.StatusViewMismatch.NewReply(), wire.Method(request.Kind) == wire.MethodProveCopies && n.scheduler.Now() < agreedAt
				}
			}
			for _, check := range n.checkSurplus(func(int) time.Duration { return time.Millisecond }) {
				if len(check.Provers) != testCase.expectedProverCount || check.Error != testCase.expectedError {
					t.Errorf("the check has %d provers and error %q, expected %d and %q", len(check.Provers), check.Error, testCase.expectedProverCount, testCase.expectedError)
				}
			}
		})
	}
}

func TestCheckDoesNotCountTimeoutsAsMissingCopies(t *testing.T) {
	for lateCount, expectedError := range []string{"", "", "", textTimeout} {
		n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
		n.addCellSurplus(2)
		for _, node := range n.nodes[:lateCount] {
			node.intercept = func(request transport.Message) (transport.Message, bool) {
				if wire.Method(request.Kind) == wire.MethodProveCopies {
					sched.Sleep(node.Runtime, 2*checkRoundTimeout)
				}
				return transport.Message{}, false
			}
		}
		for _, check := range n.checkSurplus(func(int) time.Duration { return time.Millisecond }) {
			if len(check.Provers) != quorum.GroupSize-lateCount || check.UnfinishedCount != lateCount || check.Error != expectedError {
				t.Errorf("with %d late members, the check has %d provers, UnfinishedCount %d and error %q, expected %q", lateCount, len(check.Provers), check.UnfinishedCount, check.Error, expectedError)
			}
		}
	}
}

func TestCheckAcceptsOnlyAHoldersOwnProof(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(2)
	liar, honest := n.nodes[0], n.nodes[1]
	liar.intercept = func(request transport.Message) (transport.Message, bool) {
		if wire.Method(request.Kind) != wire.MethodProveCopies {
			return transport.Message{}, false
		}
		return liar.Client.Call(honest.Membership.GetLocalState().Self, transport.ClassAudit, request, time.Second).Message, true
	}
	n.expectCheckCounts("with a relayed proof", quorum.GroupSize-1, 0)
}

func (n *testNetwork) expectCheckCounts(phase string, proverCount, unfinishedCount int) {
	n.Helper()
	for _, check := range n.checkSurplus(func(int) time.Duration { return time.Millisecond }) {
		if len(check.Provers) != proverCount || check.UnfinishedCount != unfinishedCount || (check.Error == "") != (unfinishedCount == 0) {
			n.Errorf("%s: the check has %d provers, UnfinishedCount %d and error %q, expected %d and %d", phase, len(check.Provers), check.UnfinishedCount, check.Error, proverCount, unfinishedCount)
		}
	}
}

func TestCheckDoesNotCountStalledHoldersAsMissingCopies(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(1)
	for range 2 { // The timeouts of the first spike must not count in the second.
		n.links.Conditions.Delay = 2200 * time.Millisecond
		for range 3 {
			n.expectCheckCounts("during a latency spike", 0, quorum.GroupSize)
		}
		n.links.Conditions.Delay = roundTrip / 2
		n.scheduler.RunFor(2 * rpc.DownTimeout)
		n.expectCheckCounts("after a latency spike", quorum.GroupSize, 0)
	}
}

func TestCheckCountsDownHoldersAsMissingCopies(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(1)
	for _, node := range n.nodes[:3] {
		node.process.Crash()
	}
	for range 2 { // The holders are stalled in the second check.
		n.expectCheckCounts("after 3 crashes", 4, 0)
	}
	n.nodes[3].process.Pause()
	n.expectCheckCounts("at the start of a pause", 3, 1)
	n.scheduler.RunFor(rpc.DownTimeout)
	n.expectCheckCounts("after a pause of rpc.DownTimeout", 3, 0)
}

func TestCheckWaitsForAPausedHolderOnce(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(1)
	entry, holder := n.nodes[quorum.GroupSize], n.nodes[0]
	for _, duration := range []time.Duration{1500 * time.Millisecond, checkRoundTimeout - 500*time.Millisecond} {
		holder.process.Pause()
		entry.process.Go(func() {
			sched.Sleep(entry.Runtime, duration)
			holder.process.Resume()
		})
		n.expectCheckCounts("with a pause of "+duration.String(), quorum.GroupSize, 0)
	}
	holder.process.Pause()
	for _, maxDuration := range []time.Duration{checkRoundTimeout + time.Second, time.Second} {
		startedAt := n.scheduler.Now()
		n.checkSurplus(func(int) time.Duration { return 0 })
		if duration := n.scheduler.Now() - startedAt; duration > maxDuration {
			t.Errorf("the check took %v during a long pause, expected at most %v", duration, maxDuration)
		}
	}
}
