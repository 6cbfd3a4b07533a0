package qos

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// runScheduler runs test in a simulated task, with a scheduler whose peers have peerDelay.
func runScheduler(t *testing.T, peerDelay time.Duration, test func(*Scheduler)) {
	simulation := simsched.New(1)
	t.Cleanup(simulation.Close)
	simulation.Run(time.Hour, func(runtime sched.Runtime) { test(NewScheduler(runtime, func() time.Duration { return peerDelay })) })
}

func TestLowestRankIsAdmittedFirst(t *testing.T) {
	var order []int
	runScheduler(t, 0, func(s *Scheduler) {
		var release func()
		for range policies[WorkBulkTransfer].slotCount {
			release = s.Admit(Work{Class: WorkBulkTransfer})
		}
		s.Admit(Work{Class: WorkUrgentTransfer}) // Each class has its own slots.
		for index, rank := range []int{5, 3, 5, 1, 3} {
			s.runtime.Go(func() {
				defer s.Admit(Work{Class: WorkBulkTransfer, Rank: rank})()
				order = append(order, index)
			})
			sched.Sleep(s.runtime, time.Second)
		}
		release()
		sched.Sleep(s.runtime, time.Second)
	})
	if expected := []int{3, 1, 4, 0, 2}; !slices.Equal(order, expected) {
		t.Errorf("the waiters ran in the order %v, expected %v", order, expected)
	}
}
