package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

func TestEveryAffectedMemberListsTheJoiner(t *testing.T) {
	var members []*identity.Member
	for index := range 280 {
		members = append(members, fakemember.NewUnsigned(index, 1))
	}
	slices.SortFunc(members, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
	view := memberview.New(members[0], members, 1)
	for _, joiner := range slices.DeleteFunc(slices.Clone(members), func(member *identity.Member) bool { return member.State != identity.StateJoining })[:10] {
		for _, affected := range view.GetMembers(findAffected(view, joiner.Position())) {
			if !slices.Contains(memberview.New(affected, members, 1).ListAffectingJoiners(), joiner) {
				t.Errorf("%.8s must confirm %.8s, and does not list it", affected.Position(), joiner.Position())
			}
		}
	}
}

func TestUndialableMembersDialAWaitingJoiner(t *testing.T) {
	n := startTestNetwork(t, 40)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(time.Second)
	service := n.services[newcomer]
	// Without the newcomer's two neighbors, which send it heartbeats, these are still more than a survey may leave out.
	n.listenAddresses = map[int]string{}
	for _, index := range n.listIndexes(findAffected(service.GetLocalState().View, service.position), true)[:maxUnreachedCount+3] {
		n.listenAddresses[index] = "unpublished"
		n.restartAfterPowerLoss(index)
	}
	n.scheduler.RunFor(8 * time.Second)
	var mayActivate bool
	n.processes[newcomer].Go(func() {
		if mayActivate = service.MayActivate(); mayActivate {
			n.changeState(newcomer, identity.StateActive)
		}
	})
	if n.scheduler.RunFor(time.Second); !mayActivate || !service.GetLocalState().IsConfirmed() {
		t.Errorf("may activate = %v, confirmed = %v; expected both", mayActivate, service.GetLocalState().IsConfirmed())
	}
}
