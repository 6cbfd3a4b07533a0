package comparison

import (
	"maps"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestAdmissionWindow(t *testing.T) {
	// startCounts has the number of comparisons of a state that start in each second.
	type startCounts map[voting.State]map[time.Duration]int
	for _, testCase := range []struct {
		name                 string
		congestion, duration time.Duration
		expected             startCounts
	}{
		{"all cells start at once without congestion", 0, time.Second, startCounts{voting.StateCatchingUp: {0: 300}, voting.StateComplete: {0: 200}}},
		{"congestion narrows the window", time.Millisecond, time.Second, startCounts{voting.StateFetching: {0: 64, 1: 64, 2: 2}}},
		{"complete cells go last", time.Minute, time.Second, startCounts{
			voting.StateComplete: {0: 64, 2: 61, 3: 1}, voting.StateIncomplete: {2: 3}, voting.StateCatchingUp: {1: 64},
		}},
		{"long transfers stop counting", time.Minute, time.Minute, startCounts{voting.StateFetching: {0: 64, 4: 64, 8: 1}}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			scheduler, actual := simsched.New(1), startCounts{}
			defer scheduler.Close()
			scheduler.Run(time.Hour, func(runtime sched.Runtime) {
				window, startedAt := admissionWindow{runtime: runtime, getCongestion: func() time.Duration { return testCase.congestion }}, runtime.Now()
				for state := voting.StateComplete; state > voting.StateOutside; state-- {
					actual[state] = map[time.Duration]int{}
					for _, count := range testCase.expected[state] {
						for range count {
							runtime.Go(func() {
								defer window.admitComparison(state)()
								actual[state][runtime.Now().Sub(startedAt)/time.Second]++
								sched.Sleep(runtime, testCase.duration)
							})
						}
					}
					sched.Sleep(runtime, 10*time.Millisecond)
				}
				sched.Sleep(runtime, 10*time.Minute)
			})
			for state, expected := range testCase.expected {
				if !maps.Equal(actual[state], expected) {
					t.Errorf("comparisons of state %d per second = %d, expected %d", state, actual[state], expected)
				}
			}
		})
	}
}
