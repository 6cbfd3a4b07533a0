package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

const forgottenMemberCount, forgottenReturnerCount = 17, 10

// returnWithForgottenSigners restarts the first members after evictions whose signers no node knows, and runs the network for 20 s.
// It calls whileAbsent before that, and fails the test if one of them holds a lease in its evicted incarnation.
func returnWithForgottenSigners(t *testing.T, whileAbsent func(*testNetwork)) *testNetwork {
	n := startTestNetwork(t, forgottenMemberCount)
	for _, service := range n.services {
		completeRange(service, service.GetLocalState())
	}
	n.scheduler.RunFor(10 * time.Second)
	n.evictFirstMembers(forgottenReturnerCount)
	whileAbsent(n)
	for index := range forgottenReturnerCount {
		n.restartAfterPowerLoss(index)
	}
	for range 2000 {
		n.scheduler.RunFor(10 * time.Millisecond)
		for index, founder := range n.file.Founders[:forgottenReturnerCount] {
			if n.hasLease(index) && n.services[index].GetLocalState().Self.Incarnation == founder.Incarnation {
				t.Fatalf("member %d holds a lease in its evicted incarnation", index)
			}
		}
	}
	return n
}

func TestReturnersAssumeEvictionsWithForgottenSigners(t *testing.T) {
	n := returnWithForgottenSigners(t, func(*testNetwork) {})
	n.expectLeases("after the return", 0, forgottenMemberCount, true)
	for index, service := range n.services[:forgottenReturnerCount] {
		localState := service.GetLocalState()
		if state := n.getState(forgottenMemberCount-1, index); state == identity.StateDeparted {
			t.Errorf("member %d is %s, expected it to be present", index, state)
		}
		if complete := localState.Ledger.ListKeys(voting.StateComplete); len(complete) > 0 || hasHistory(localState) {
			t.Errorf("member %d is complete in %d ranges and hasHistory = %t, expected none and false", index, len(complete), hasHistory(localState))
		}
	}
}

func TestReturnersWithForgottenSignersJoinAfterARecovery(t *testing.T) {
	n := returnWithForgottenSigners(t, func(n *testNetwork) {
		for _, process := range n.processes[:forgottenReturnerCount] {
			process.Crash()
		}
		isRunning := func(index int) bool { return index >= forgottenReturnerCount }
		n.deliverSnapshot(forgottenReturnerCount, n.signSnapshot(1, identity.SnapshotBody{AssumesStopped: true}, isRunning))
	})
	for index := range forgottenReturnerCount {
		n.expectState("after the return", index, identity.StateJoining)
	}
}

func TestReturnersWithForgottenSignersJoinAfterTwoSnapshots(t *testing.T) {
	n := returnWithForgottenSigners(t, func(n *testNetwork) {
		for _, process := range n.processes[:forgottenReturnerCount] {
			process.Crash()
		}
		n.publishSnapshot(forgottenReturnerCount, n.listAllIndexes()[forgottenReturnerCount:]...)
		n.publishSnapshot(forgottenReturnerCount, n.listAllIndexes()[forgottenReturnerCount:]...)
	})
	for index := range forgottenReturnerCount {
		n.expectState("after the return", index, identity.StateJoining)
	}
}

// The returners get the same messages from 7 colluders. See journal/bugs/returners-with-forgotten-signers.md.
func TestKnownBugReturnersWithForgottenSignersSkipTheJoin(t *testing.T) {
	n := returnWithForgottenSigners(t, func(*testNetwork) {})
	var symptom error
	for index := range forgottenReturnerCount {
		switch state := n.getState(forgottenMemberCount-1, index); state {
		case identity.StateJoining:
		case identity.StateActive:
			symptom = fmt.Errorf("member %d is %s, expected joining", index, state)
		default:
			t.Fatalf("member %d is %s, expected it to have returned", index, state)
		}
	}
	knownbug.Expect(t, "returners-with-forgotten-signers", symptom)
}
