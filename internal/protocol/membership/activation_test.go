package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

// findAffected is View.listAffected for the first of newcomers, by a comparison of every panel of view with and without all of them.
func findAffected(view *View, newcomers ...placement.Position) (affected []placement.Position) {
	var before []placement.Position
	for _, member := range view.ListMembers() {
		if member.State == identity.StateActive && !slices.Contains(newcomers, member.Position()) {
			before = append(before, member.Position())
		}
	}
	oldRing, newRing := placement.NewRingOf(before), placement.NewRingOf(slices.Concat(before, newcomers))
	for _, subject := range view.ListMembers() {
		if panel := memberview.SelectPanel(newRing, subject.Position()); slices.Contains(panel, newcomers[0]) {
			affected = append(affected, subject.Position())
			affected = append(affected, slices.DeleteFunc(memberview.SelectPanel(oldRing, subject.Position()), func(old placement.Position) bool { return slices.Contains(panel, old) })...)
		}
	}
	slices.SortFunc(affected, placement.Position.Compare)
	return slices.Compact(affected)
}

func TestListAffectedFindsEveryChangedPanel(t *testing.T) {
	for _, memberCount := range []int{30, 200} {
		var members []*identity.Member
		for index := range memberCount {
			members = append(members, fakemember.NewUnsigned(index, 1))
		}
		slices.SortFunc(members, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
		for _, index := range []int{0, 1, 2, memberCount / 2, memberCount - 1} {
			view := memberview.New(members[index], members, 1)
			later := view.ListOtherActive()[index/2].Position()
			var actual []placement.Position
			for _, member := range view.ListAffected([]placement.Position{later}) {
				actual = append(actual, member.Position())
			}
			slices.SortFunc(actual, placement.Position.Compare)
			if expected := findAffected(view, view.Self.Position(), later); !slices.Equal(actual, expected) {
				t.Errorf("member %d of %d affects %.4s, expected %.4s", index, memberCount, actual, expected)
			}
		}
	}
}

// listIndexes returns the indexes of the founders whose presence in positions equals isListed.
func (n *testNetwork) listIndexes(positions []placement.Position, isListed bool) (indexes []int) {
	for index := range n.file.Founders {
		if slices.Contains(positions, n.certificates[index].Position) == isListed {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (n *testNetwork) sendHeartbeat(sender, receiver int) *wire.HeartbeatReply {
	reply, err := wire.Decode[wire.HeartbeatReply](n.services[receiver].grants.handleHeartbeat(n.keys[sender], &wire.Heartbeat{Sender: *n.services[sender].GetLocalState().Self}))
	if err != nil {
		n.Fatal(err)
	}
	return reply
}

func TestActivationNeedsTheAffectedMembersOrAllButFive(t *testing.T) {
	for _, testCase := range []struct {
		name                           string
		affectedCount, unaffectedCount int
		// evictedCount other members are evicted without the knowledge of those that are cut off.
		evictedCount int
		expected     bool
	}{
		{"six unaffected members are cut off", 0, 6, 0, true},
		{"four members are cut off, and may have grants from 2 evicted ones", 1, 3, 2, true},
		{"five members are cut off, and may have a grant from an evicted one", 1, 4, 1, true},
		{"five members are cut off, and may have grants from 2 evicted ones", 1, 4, 2, false},
		{"six members are cut off", 1, 5, 0, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			n := startTestNetwork(t, 40)
			newcomer := n.addNewcomer(5)
			n.scheduler.RunFor(2 * time.Second)
			service := n.services[newcomer]
			affected := findAffected(service.GetLocalState().View, service.position)
			n.isolate(slices.Concat(n.listIndexes(affected, true)[:testCase.affectedCount], n.listIndexes(affected, false)[:testCase.unaffectedCount])...)
			for _, grantor := range n.services {
				for index := range testCase.evictedCount {
					grantor.grants.missedRemovals.addMember(fakemember.ForgeEviction(*fakemember.NewUnsigned(100+index, 1)), nil)
				}
			}
			var mayActivate bool
			n.processes[newcomer].Go(func() {
				mayActivate = service.MayActivate()
				n.changeState(newcomer, identity.StateActive)
			})
			n.scheduler.RunFor(8 * time.Second)
			if isConfirmed, isGranted := !service.GetLocalState().IsActivationUnconfirmed, n.sendHeartbeat(5, newcomer).Granted; mayActivate != testCase.expected ||
				isConfirmed != testCase.expected || isGranted != testCase.expected {
				t.Errorf("may activate = %v, confirmed = %v, grants = %v; expected %v", mayActivate, isConfirmed, isGranted, testCase.expected)
			}
			if n.scheduler.RunFor(20 * time.Second); service.GetLocalState().IsActivationUnconfirmed {
				t.Error("the activation is unconfirmed after the eviction of the silent members")
			}
		})
	}
}

func TestConcurrentActivationsNeedEveryDisplacedMember(t *testing.T) {
	n := startTestNetwork(t, 40)
	// Find two positions that displace the same member from one panel. Once each knows the other, neither sees that as its own effect.
	var a, b placement.Position
	var displaced, unaffected []int
	for attempt := 0; len(displaced) == 0 || len(unaffected) <= maxUnreachedCount; attempt++ {
		members := append(n.services[0].ListMembers(), fakemember.NewUnsigned(4*attempt+1, 1), fakemember.NewUnsigned(4*attempt+2, 1))
		a, b = members[len(members)-2].Position(), members[len(members)-1].Position()
		slices.SortFunc(members, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
		view := memberview.New(members[0], members, 1)
		own, together := slices.Concat(findAffected(view, a), findAffected(view, b)), slices.Concat(findAffected(view, a, b), findAffected(view, b, a))
		displaced = slices.DeleteFunc(n.listIndexes(together, true), func(index int) bool { return slices.Contains(own, n.certificates[index].Position) })
		unaffected = n.listIndexes(together, false)
	}
	first, second := len(n.keys), len(n.keys)+1
	n.admitMember(a)
	n.admitMember(b)
	n.startMember(first)
	n.startMember(second)
	n.scheduler.RunFor(2 * time.Second)
	n.isolate(append(unaffected[:maxUnreachedCount+1], displaced[0])...)
	n.changeState(first, identity.StateActive)
	n.changeState(second, identity.StateActive)
	for _, moment := range []string{"before a restart", "after a restart"} {
		n.scheduler.RunFor(4 * time.Second)
		if !n.services[first].GetLocalState().IsActivationUnconfirmed && !n.services[second].GetLocalState().IsActivationUnconfirmed {
			t.Fatalf("%s, both activations are confirmed without member %d", moment, displaced[0])
		}
		n.restartAfterPowerLoss(first)
		n.restartAfterPowerLoss(second)
	}
}

func TestOnlyPanelMembersSignAnEviction(t *testing.T) {
	n := startTestNetwork(t, 24)
	subject := n.certificates[0].Position
	var panel []placement.Position
	for _, member := range n.services[1].GetLocalState().ListPanel(subject) {
		panel = append(panel, member.Position())
	}
	// Member 0 keeps its lease from the rest of its panel, so that nobody evicts it.
	inside, outside := n.listIndexes(panel, true)[0], n.listIndexes(panel, false)[1]
	n.links.Partition(n.keys[:1], []identity.PublicKey{n.keys[inside], n.keys[outside]})
	n.scheduler.RunFor(15 * time.Second)
	for index, expected := range map[int]bool{inside: true, outside: false} {
		if signed, _ := n.services[index].decideEviction(n.keys[1], &wire.Evict{Position: subject}); (signed != nil) != expected {
			t.Errorf("member %d signs = %v, expected %v", index, signed != nil, expected)
		}
	}
}

func TestActivationDoesNotWaitUntilAnAffectedMemberHasStalled(t *testing.T) {
	n := startTestNetwork(t, 40)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(2 * time.Second)
	service := n.services[newcomer]
	n.isolate(n.listIndexes(findAffected(service.GetLocalState().View, service.position), true)[0])
	n.processes[newcomer].Go(func() {
		if service.MayActivate() {
			n.changeState(newcomer, identity.StateActive)
		}
	})
	n.scheduler.RunFor(150 * time.Millisecond)
	if localState := service.GetLocalState(); localState.Self.State != identity.StateActive || localState.IsActivationUnconfirmed {
		t.Errorf("the state is %v and unconfirmed = %v, expected a confirmed activation", localState.Self.State, localState.IsActivationUnconfirmed)
	}
}
