package membership

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// addSavedVote gives the member at voter a vote against subject, as from an eviction that was interrupted.
func (n *testNetwork) addSavedVote(voter int, subject *identity.Member) {
	grantor := &n.services[voter].grants.grantor
	grantor.Votes = append(grantor.Votes, getMemberID(subject))
}

func TestLeaveCountsASavedVote(t *testing.T) {
	for memberCount, expected := range map[int]bool{8: false, 9: true} {
		n := startTestNetwork(t, memberCount)
		n.addSavedVote(1, n.services[0].GetLocalState().Self)
		if actual := n.services[1].ReserveLeave(); actual != expected {
			t.Errorf("%d members: ReserveLeave() = %t beside a saved vote, expected %t", memberCount, actual, expected)
		}
	}
}

func TestRepeatedVoteKeepsGroupsFull(t *testing.T) {
	n := startTestNetwork(t, 8)
	subject := n.services[0].GetLocalState().Self
	n.isolate(0)
	n.addSavedVote(1, subject)
	n.applyEvents(2, lifecycle.EventLeave)
	n.scheduler.RunFor(2 * n.file.DepartureTimeout())
	request := &wire.Evict{Position: subject.Position(), Incarnation: subject.Incarnation}
	if voted, _ := n.services[1].decideEviction(n.keys[3], request); voted != nil {
		t.Error("a member repeats its vote against one of 7 active members")
	}
}
