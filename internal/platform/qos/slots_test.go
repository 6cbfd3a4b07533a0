package qos

import (
	"maps"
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
		for _, index := range []int{5, 6} { // Exactly one slot is free again.
			s.runtime.Go(func() {
				s.Admit(Work{Class: WorkBulkTransfer})
				order = append(order, index)
			})
			sched.Sleep(s.runtime, time.Second)
		}
	})
	if expected := []int{3, 1, 4, 0, 2, 5}; !slices.Equal(order, expected) {
		t.Errorf("the waiters ran in the order %v, expected %v", order, expected)
	}
}

func TestComparisonsFollowTheLoad(t *testing.T) {
	// startCounts has the number of comparisons of a rank that start in each second.
	type startCounts map[int]map[time.Duration]int
	for _, testCase := range []struct {
		name           string
		load, duration time.Duration
		expected       startCounts
	}{
		{"all cells start at once without a load", 0, time.Second, startCounts{0: {0: 300}, 2: {0: 200}}},
		{"a load narrows the window", time.Millisecond, time.Second, startCounts{0: {0: 64, 1: 64, 2: 2}}},
		{"high ranks go last", time.Minute, time.Second, startCounts{2: {0: 64, 2: 61, 3: 1}, 1: {2: 3}, 0: {1: 64}}},
		{"long transfers stop counting", time.Minute, time.Minute, startCounts{0: {0: 64, 4: 64, 8: 1}}},
	} {
		actual := startCounts{0: {}, 1: {}, 2: {}}
		runScheduler(t, testCase.load, func(s *Scheduler) {
			runtime, startedAt := s.runtime, s.runtime.Now()
			for _, rank := range []int{2, 1, 0} {
				for _, count := range testCase.expected[rank] {
					for range count {
						runtime.Go(func() {
							defer s.Admit(Work{Class: WorkComparison, Rank: rank})()
							actual[rank][runtime.Now().Sub(startedAt)/time.Second]++
							sched.Sleep(runtime, testCase.duration)
						})
					}
				}
				sched.Sleep(runtime, 10*time.Millisecond)
			}
			sched.Sleep(runtime, 10*time.Minute)
		})
		for rank, expected := range testCase.expected {
			if !maps.Equal(actual[rank], expected) {
				t.Errorf("%s: comparisons of rank %d per second = %d, expected %d", testCase.name, rank, actual[rank], expected)
			}
		}
	}
}

// setSchedulingDelay makes the processors of s scarce for an hour, unless delay is zero.
func setSchedulingDelay(s *Scheduler, delay time.Duration) {
	s.processor.scarceDelay.Store(int64(delay))
	s.processor.scarceUntil.Store(int64(s.runtime.Now().Add(time.Hour)))
}

func TestScarceProcessorAdmitsFewComparisonsForLonger(t *testing.T) {
	startCounts := map[time.Duration]int{}
	runScheduler(t, 0, func(s *Scheduler) {
		setSchedulingDelay(s, time.Second)
		startedAt := s.runtime.Now()
		for range 40 {
			s.runtime.Go(func() {
				s.Admit(Work{Class: WorkComparison})
				startCounts[s.runtime.Now().Sub(startedAt)/time.Second]++
			})
		}
		sched.Sleep(s.runtime, time.Minute)
	})
	if expected := (map[time.Duration]int{0: 16, 20: 16, 40: 8}); !maps.Equal(startCounts, expected) {
		t.Errorf("comparisons per second = %d, expected %d", startCounts, expected)
	}
}
