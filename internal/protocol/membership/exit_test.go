package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

func (n *testNetwork) reserveStepBack(index int) (isReserved bool) {
	n.processes[index].Go(func() { isReserved = n.services[index].ReserveStepBack() })
	n.scheduler.RunFor(100 * time.Millisecond)
	return isReserved
}

func TestLeaverRefusesAStepBack(t *testing.T) {
	for memberCount, expected := range map[int]bool{8: false, 9: true} {
		n := startTestNetwork(t, memberCount)
		if !n.services[1].ReserveLeave() {
			t.Fatalf("%d members: the leave is refused", memberCount)
		}
		if actual := n.reserveStepBack(0); actual != expected {
			t.Errorf("%d members: ReserveStepBack() = %t beside a leave, expected %t", memberCount, actual, expected)
		}
		if n.services[1].CancelLeaveReservation(); !n.services[2].ReserveLeave() {
			t.Errorf("%d members: a later leave is refused", memberCount)
		}
	}
}

func TestUnusedExitReservationEnds(t *testing.T) {
	n := startTestNetwork(t, 8)
	if !n.reserveStepBack(0) || n.services[1].ReserveLeave() || n.reserveStepBack(2) {
		t.Fatal("the first step back is not the only exit of 8 members")
	}
	n.scheduler.RunFor(reservationTimeout + n.file.LeaseDuration())
	if !n.reserveStepBack(2) {
		t.Fatal("the reservation of a member that stays active has not ended")
	}
	n.applyEvents(2, lifecycle.EventStepBack, lifecycle.EventActivate)
	n.scheduler.RunFor(reservationTimeout + n.file.LeaseDuration())
	if !n.services[1].ReserveLeave() {
		t.Error("the reservation has outlasted the member's return")
	}
}
