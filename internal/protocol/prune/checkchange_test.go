package prune

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Holders give such proofs if their take-over is unconfirmed.
func TestCheckRepeatsProofsWithoutReceipts(t *testing.T) {
	for duration, expectedError := range map[time.Duration]string{time.Second: "", time.Hour: textViewMismatch} {
		n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
		n.addCellSurplus(2)
		checker, settledAt := n.nodes[quorum.GroupSize].Membership.GetLocalState().Self, n.scheduler.Now()+duration
		for _, node := range n.nodes[:quorum.Intersecting] {
			node.intercept = func(request transport.Message) (transport.Message, bool) {
				if wire.Method(request.Kind) != wire.MethodProveCopies || n.scheduler.Now() >= settledAt {
					return transport.Message{}, false
				}
				return wire.Handle(request, func(header *wire.ProveCopies) transport.Message {
					reply, err := wire.Decode[wire.ProveCopiesReply](node.HandleProveCopies(checker, header))
					if err != nil {
						t.Error(err)
					}
					reply.MayGiveReceipt = proof.NewBitmap(len(header.Keys))
					return wire.Encode(wire.StatusOK, reply)
				}), true
			}
		}
		for _, check := range n.checkSurplus(func(int) time.Duration { return time.Millisecond }) {
			if len(check.Provers) != quorum.GroupSize || check.Error != expectedError || check.Saved != (expectedError == "") {
				t.Errorf("with a change of %v, the check has %d provers, Saved = %t and error %q, expected %q", duration, len(check.Provers), check.Saved, check.Error, expectedError)
			}
		}
	}
}

// A member that is catching up, or has no lease, refuses a challenge without looking at its store.
func TestCheckDoesNotCountNonVotersAsMissingCopies(t *testing.T) {
	for nonVoterCount, expectedError := range map[int]string{2: "", 3: textNotVoting, quorum.GroupSize: textNotVoting} {
		n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
		n.addCellSurplus(1)
		for _, node := range n.nodes[:nonVoterCount] {
			node.intercept = func(request transport.Message) (transport.Message, bool) {
				return wire.StatusNotVoting.NewReply(), wire.Method(request.Kind) == wire.MethodProveCopies
			}
		}
		check := n.checkSurplus(func(int) time.Duration { return 0 })[0]
		if check.Error != expectedError || check.UnfinishedCount != nonVoterCount || check.Saved != (expectedError == "") {
			t.Errorf("the check is %+v, expected UnfinishedCount %d and the error %q", check, nonVoterCount, expectedError)
		}
	}
}

// "fenwick check --min-copies 7" must not call such a record low.
func TestCheckCountsAnotherViewAsUnfinished(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(1)
	n.nodes[0].intercept = func(request transport.Message) (transport.Message, bool) {
		return wire.StatusViewMismatch.NewReply(), wire.Method(request.Kind) == wire.MethodProveCopies
	}
	if check := n.checkSurplus(func(int) time.Duration { return 0 })[0]; !check.Saved || check.UnfinishedCount != 1 {
		t.Errorf("the check is %+v, expected a saved record with UnfinishedCount 1", check)
	}
}

func TestCheckWaitsForALateHolderOnlyIfARecordNeedsIt(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	n.addCellSurplus(1)
	delay := time.Hour
	n.nodes[0].intercept = func(request transport.Message) (transport.Message, bool) {
		if wire.Method(request.Kind) == wire.MethodProveCopies {
			sched.Sleep(n.nodes[0].Runtime, delay)
		}
		return transport.Message{}, false
	}
	for _, maxDuration := range []time.Duration{checkRoundTimeout + time.Second, time.Second} {
		startedAt := n.scheduler.Now()
		check := n.checkSurplus(func(int) time.Duration { return 0 })[0]
		if duration := n.scheduler.Now() - startedAt; duration > maxDuration || !check.Saved || check.UnfinishedCount != 1 {
			t.Errorf("the check took %v and is %+v, expected at most %v and a saved record with UnfinishedCount 1", duration, check, maxDuration)
		}
	}
	delay = checkRoundTimeout / 2
	n.nodes[1].process.Crash()
	n.nodes[2].process.Crash()
	n.expectCheckCounts("with a late fifth holder", quorum.Write, 0)
}
