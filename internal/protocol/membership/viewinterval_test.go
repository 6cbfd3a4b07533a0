package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestPushedArrivalsShareAView(t *testing.T) {
	const memberCount = 40
	n := startTestNetwork(t, memberCount)
	service, joinerCount := n.services[0], 0
	n.isolate(0)
	request := func(message *wire.Gossip) {
		n.processes[0].Go(func() { service.HandleRequest(n.keys[1], wire.Encode(wire.MethodGossip, message)) })
		n.scheduler.RunFor(time.Millisecond)
	}
	pushJoiner := func(isSaveRequired bool) {
		former := n.newFormerMember(joinerCount)
		former.active.State, joinerCount = identity.StateJoining, joinerCount+1
		request(&wire.Gossip{Members: []identity.Member{former.active.Sign(n.file.Authority, former.key)}, IsSaveRequired: isSaveRequired})
	}
	expectPublished := func(moment string, expected int) {
		t.Helper()
		if actual := service.GetLocalState().JoiningCount; actual != expected {
			t.Fatalf("%s, the view has %d joiners, expected %d", moment, actual, expected)
		}
	}
	for range 5 {
		pushJoiner(false)
	}
	expectPublished("after a burst", 1)
	n.scheduler.RunFor((memberCount - 3) * viewIntervalPerMember)
	expectPublished("after the interval", 5)
	pushJoiner(true)
	expectPublished("after a request to confirm", 6)
	pushJoiner(false)
	expectPublished("after a further record", 6)
	n.processes[0].Go(func() {
		service.HandleRequest(n.keys[1], wire.Encode(wire.MethodCompareMembers, &wire.CompareMembers{}))
	})
	n.scheduler.RunFor(time.Millisecond)
	expectPublished("after a comparison", 7)
	request(&wire.Gossip{Members: []identity.Member{n.newFormerMember(0).left}})
	expectPublished("after a departure", 6)
}
