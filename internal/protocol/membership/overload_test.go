package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestSlowRepliesCauseFewEvictionAttempts(t *testing.T) { expectFewEvictionAttempts(t, false) }

func TestLostRepliesCauseFewEvictionAttempts(t *testing.T) { expectFewEvictionAttempts(t, true) }

// expectFewEvictionAttempts delays or drops the replies of some running members during a congestion. The attempts to evict them must not outweigh the heartbeats.
func expectFewEvictionAttempts(t *testing.T, dropsReplies bool) {
	const memberCount, slowCount, delay, slowDelay = 32, 8, 200 * time.Millisecond, 800 * time.Millisecond
	n := startTestNetwork(t, memberCount)
	n.scheduler.RunFor(n.file.DepartureTimeout())
	isSlow, requestCounts := map[identity.PublicKey]bool{}, map[wire.Method]int{}
	for _, key := range n.keys[:slowCount] {
		isSlow[key] = true
	}
	n.links.Intercept = func(packet *simnet.Packet) {
		if packet.Delay = delay; isSlow[packet.From] || isSlow[packet.To] {
			packet.Delay = slowDelay
		}
		if packet.Request == nil {
			requestCounts[wire.Method(packet.Message.Kind)]++
		} else if dropsReplies && isSlow[packet.From] {
			packet.IsDropped = true
		}
	}
	n.scheduler.RunFor(6 * n.file.DepartureTimeout())
	if evictCount, heartbeatCount := requestCounts[wire.MethodEvict], requestCounts[wire.MethodHeartbeat]; evictCount > heartbeatCount/2 {
		t.Errorf("%d requests for evictions beside %d heartbeats, expected at most half as many", evictCount, heartbeatCount)
	}
	n.expectLeases("with slow replies", 0, memberCount, true)

	clear(isSlow) // The congestion remains.
	n.processes[slowCount].Crash()
	n.scheduler.RunFor(3 * n.file.DepartureTimeout())
	if state := n.getState(memberCount-1, slowCount); state != identity.StateDeparted {
		t.Errorf("3 departure timeouts after its crash under congestion, member %d is %s, expected %s", slowCount, state, identity.StateDeparted)
	}
}

// Above MaxSurveyedCount, no survey can replace the members that an activation affects.
func TestEvictionAndJoinAboveTheSurveyLimit(t *testing.T) {
	const memberCount = memberview.MaxSurveyedCount + 10
	n := startTestNetwork(t, memberCount)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(time.Second)
	service := n.services[newcomer]
	failed := n.listIndexes(findAffected(service.GetLocalState().View, service.position), true)[0]
	n.processes[failed].Crash()
	n.processes[newcomer].Go(func() {
		for !service.MayActivate() {
			sched.Sleep(n.processes[newcomer], firstRetryInterval)
		}
		n.changeState(newcomer, identity.StateActive)
	})
	isConfirmed := func() bool {
		localState := service.GetLocalState()
		return localState.Self.State == identity.StateActive && localState.IsConfirmed()
	}
	if !n.scheduler.RunUntil(2*controlTimeout+n.file.DepartureTimeout(), isConfirmed) {
		t.Fatalf("the newcomer is %s and unconfirmed, and member %d is %s", service.GetLocalState().Self.State, failed, n.getState(newcomer, failed))
	}
	if state, count := n.getState(newcomer, failed), service.GetLocalState().ActiveCount; state != identity.StateDeparted || count != memberCount {
		t.Errorf("at the confirmation, silent member %d is %s among %d active ones; expected %s and %d", failed, state, count, identity.StateDeparted, memberCount)
	}
}
