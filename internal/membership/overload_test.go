package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/sim/simnet"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// Replies that arrive after their round has ended make running members seem silent. The attempts to evict them must not outweigh the heartbeats.
func TestSlowRepliesCauseFewEvictionAttempts(t *testing.T) {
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

func TestCongestionDelaysAnEvictionAttempt(t *testing.T) {
	const departureTimeout = 10 * time.Second
	attempt := attemptTime{delayPermille: 500}
	now := attempt.earliest.Add(departureTimeout)
	for congestion, expected := range map[time.Duration]bool{0: true, 100 * time.Millisecond: false} {
		if actual := attempt.isDue(now, departureTimeout, congestion); actual != expected {
			t.Errorf("with a congestion of %v, isDue = %t, expected %t", congestion, actual, expected)
		}
	}
}

// Above maxSurveyedCount, no survey can replace the members that an activation affects.
func TestEvictionAndJoinAboveTheSurveyLimit(t *testing.T) {
	const memberCount = maxSurveyedCount + 10
	n := startTestNetwork(t, memberCount)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(time.Second)
	service := n.services[newcomer]
	failed := n.listIndexes(findAffected(service.GetStanding().View, service.position), true)[0]
	n.processes[failed].Crash()
	tryActivation := func() (mayActivate bool) {
		n.processes[newcomer].Go(func() {
			if mayActivate = service.MayActivate(); mayActivate {
				n.changeState(newcomer, identity.StateActive)
			}
		})
		n.scheduler.RunFor(controlTimeout)
		return mayActivate
	}
	if tryActivation() {
		t.Fatalf("the newcomer may activate while member %d, which it affects, is silent", failed)
	}
	n.scheduler.RunFor(n.file.DepartureTimeout())
	if state := n.getState(newcomer, failed); state != identity.StateDeparted {
		t.Fatalf("member %d is %s, expected %s", failed, state, identity.StateDeparted)
	}
	mayActivate := tryActivation()
	if standing := service.GetStanding(); !mayActivate || !standing.IsConfirmed() || standing.ActiveCount != memberCount {
		t.Errorf("may activate = %v, confirmed = %v, %d active members; expected both and %d", mayActivate, standing.IsConfirmed(), standing.ActiveCount, memberCount)
	}
}
