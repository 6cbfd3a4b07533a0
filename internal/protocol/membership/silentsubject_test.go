package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
)

// addPanelNewcomers starts a newcomer at each of the first count panel points of the member at subjectIndex, and returns their indexes.
func (n *testNetwork) addPanelNewcomers(subjectIndex, count int) (indexes []int) {
	points := memberview.ComputePanelPoints(n.certificates[subjectIndex].Position)
	for _, point := range points[:count] {
		indexes = append(indexes, len(n.keys))
		n.admitMember(placement.Position(point))
		n.startMember(len(n.keys) - 1)
	}
	n.scheduler.RunFor(3 * time.Second)
	return indexes
}

func TestPausedSubjectDelaysOnlyTheConfirmationInALargeNetwork(t *testing.T) {
	n := startTestNetwork(t, memberview.MaxSurveyedCount+1)
	newcomer := n.addPanelNewcomers(0, 1)[0]
	service, heal := n.services[newcomer], n.isolate(0)
	n.processes[newcomer].Go(func() {
		if service.MayActivate() {
			n.changeState(newcomer, identity.StateActive)
		}
	})
	n.scheduler.RunFor(2 * time.Second)
	if localState := service.GetLocalState(); localState.Self.State != identity.StateActive || !localState.IsActivationUnconfirmed {
		t.Fatalf("the state is %v and unconfirmed = %t, expected an unconfirmed activation", localState.Self.State, localState.IsActivationUnconfirmed)
	}
	heal()
	n.scheduler.RunFor(6 * time.Second)
	if service.GetLocalState().IsActivationUnconfirmed {
		t.Error("the activation is unconfirmed after the subject's return")
	}
}

func TestActivationLeavesASilentSubjectEvictable(t *testing.T) {
	isolateSubject := func(n *testNetwork, _ []int) int {
		n.isolate(0)
		return 0
	}
	for _, testCase := range []struct {
		name          string
		newcomerCount int
		// silence returns the index of the member that the first of newcomers cannot reach.
		silence  func(n *testNetwork, newcomers []int) int
		expected bool
	}{
		{"3 newcomers leave 13 signers", 3, isolateSubject, true},
		{"4 newcomers leave 12 signers", 4, isolateSubject, false},
		{"unconfirmed members are no signers", 4, func(n *testNetwork, newcomers []int) int {
			n.isolate(0)
			for _, index := range newcomers[1:] {
				n.changeState(index, identity.StateActive)
			}
			// No survey succeeds without these members.
			var panel []placement.Position
			for _, member := range n.services[0].GetLocalState().ListPanel(n.certificates[0].Position) {
				panel = append(panel, member.Position())
			}
			n.isolate(n.listIndexes(panel, false)[1:][:maxUnreachedCount+1]...)
			n.scheduler.RunFor(2 * time.Second)
			return 0
		}, false},
		{"the panel reaches the subject", 1, func(n *testNetwork, newcomers []int) int {
			n.links.Partition(n.keys[:1], n.keys[newcomers[0]:])
			return 0
		}, false},
		{"the silent member would send no heartbeat", 1, func(n *testNetwork, newcomers []int) int {
			service := n.services[newcomers[0]]
			index := slices.IndexFunc(n.certificates, func(certificate identity.Certificate) bool {
				view := service.GetLocalState().View
				return !slices.Contains(memberview.SelectPanel(view.PresentRing, certificate.Position), service.position) &&
					!slices.Contains(view.ListNeighbors(service.position, 1), view.GetMember(certificate.Position))
			})
			n.isolate(index)
			return index
		}, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			n := startTestNetwork(t, 30)
			newcomers := n.addPanelNewcomers(0, testCase.newcomerCount)
			service, silent := n.services[newcomers[0]], n.certificates[testCase.silence(n, newcomers)].Position
			actual := !testCase.expected
			n.processes[newcomers[0]].Go(func() {
				view := service.GetLocalState().View
				actual = service.mayActivateWithout(view, []*identity.Member{view.GetMember(silent)})
			})
			n.scheduler.RunFor(2 * time.Second)
			if actual != testCase.expected {
				t.Errorf("mayActivateWithout = %t, expected %t", actual, testCase.expected)
			}
		})
	}
}
