package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// Every other member has lost its tombstones, and member 0 starts late, either for the first time or from an earlier table.
// Two dishonest members could make every node miss their joins during a restart of the whole network.
func TestMemberThatMissedAJoinIsNoSourceOfTombstones(t *testing.T) {
	const founderCount = 12
	for _, testCase := range []struct {
		hasRun    bool
		joinCount int
	}{{false, 2}, {false, 3}, {true, 2}, {true, 3}} {
		n := newTestNetwork(t, placement.SpreadPositions(founderCount))
		for index := range founderCount {
			if index > 0 || testCase.hasRun {
				n.startMember(index)
			}
		}
		if n.scheduler.RunFor(2 * time.Second); testCase.hasRun {
			n.processes[0].Crash()
		}
		for index := range testCase.joinCount {
			newcomer := n.addNewcomer(5 + index)
			n.scheduler.RunFor(time.Second)
			n.changeState(newcomer, identity.StateActive)
			n.scheduler.RunFor(time.Second)
		}
		for _, service := range n.services[1:] {
			service.updateLocalState(func(localState *LocalState) { localState.MayLackTombstones = true })
		}
		if n.startMember(0); !n.sendHeartbeat(1, 0).MayLackTombstones {
			t.Errorf("%+v: member 0 is a source before it has compared its table", testCase)
		}
		n.scheduler.RunFor(6 * time.Second)
		for index, service := range n.services {
			if localState := service.GetLocalState(); !localState.IsTableCurrent || localState.MayLackTombstones != (testCase.joinCount > 2) {
				t.Errorf("%+v: member %d has IsTableCurrent = %t and MayLackTombstones = %t", testCase, index, localState.IsTableCurrent, localState.MayLackTombstones)
			}
		}
	}
}

// Every node can miss the activations of known joiners in a power loss of the whole network, so those are no sign of an old table.
func TestKnownBugTableWithTheLaterJoinersPassesForAnIntactOne(t *testing.T) {
	n := startTestNetwork(t, 12)
	newcomers := []int{n.addNewcomer(5), n.addNewcomer(6), n.addNewcomer(7)}
	n.scheduler.RunFor(3 * time.Second)
	n.processes[0].Crash()
	for _, newcomer := range newcomers {
		n.changeState(newcomer, identity.StateActive)
		n.scheduler.RunFor(time.Second)
	}
	for _, service := range n.services[1:] {
		service.updateLocalState(func(localState *LocalState) { localState.MayLackTombstones = true })
	}
	if n.startMember(0); n.services[0].GetLocalState().JoiningCount != len(newcomers) {
		t.Fatalf("the saved table has %d joiners, expected %d", n.services[0].GetLocalState().JoiningCount, len(newcomers))
	}
	n.scheduler.RunFor(6 * time.Second)
	var symptom error
	if !n.services[1].GetLocalState().MayLackTombstones {
		symptom = fmt.Errorf("member 1 believes that it has every tombstone, from a member that has missed %d activations", len(newcomers))
	}
	knownbug.Expect(t, "tombstones-given-up", symptom)
}
