package comparison

import (
	"maps"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

func TestCompleteCellsAreAdmittedLast(t *testing.T) {
	// expected has the number of comparisons of a state that start in each second. The first 64 find the window empty.
	expected := map[voting.State]map[time.Duration]int{
		voting.StateComplete: {0: 64, 2: 61, 3: 1}, voting.StateIncomplete: {2: 3}, voting.StateCatchingUp: {1: 64},
	}
	runSimulatedTask(t, func(runtime sched.Runtime) {
		service := &Service{Config: &Config{Scheduler: qos.NewScheduler(runtime, func() time.Duration { return time.Minute })}}
		actual, startedAt := map[voting.State]map[time.Duration]int{}, runtime.Now()
		for state := voting.StateComplete; state > voting.StateOutside; state-- {
			actual[state] = map[time.Duration]int{}
			for _, count := range expected[state] {
				for range count {
					runtime.Go(func() {
						defer service.admitComparison(state)()
						actual[state][runtime.Now().Sub(startedAt)/time.Second]++
						sched.Sleep(runtime, time.Second)
					})
				}
			}
			sched.Sleep(runtime, 10*time.Millisecond)
		}
		sched.Sleep(runtime, 10*time.Second)
		for state, counts := range expected {
			if !maps.Equal(actual[state], counts) {
				t.Errorf("comparisons of state %d per second = %d, expected %d", state, actual[state], counts)
			}
		}
	})
}
