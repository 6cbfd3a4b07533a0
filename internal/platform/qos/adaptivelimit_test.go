package qos

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// countAdmissions sends requestCount requests at once, each of which takes roundTrip. It returns how many were admitted in each round trip.
func countAdmissions(s *Scheduler, requestCount, slotCount int, idleRoundTrip, roundTrip time.Duration) []int {
	runtime, counts := s.runtime, make([]int, requestCount)
	startedAt := runtime.Now()
	for range requestCount {
		runtime.Go(func() {
			release := s.Admit(Work{Class: WorkQuery, IdleRoundTrip: idleRoundTrip, CountSlots: func() int { return slotCount }})
			counts[runtime.Now().Sub(startedAt)/roundTrip]++
			sched.Sleep(runtime, roundTrip)
			release()
			release() // As for a second batch to the same member.
		})
	}
	sched.Sleep(runtime, time.Duration(requestCount)*roundTrip)
	return counts[:slices.Index(counts, 0)]
}

func TestScarceProcessorNarrowsTheAdaptiveLimit(t *testing.T) {
	for delay, expected := range map[time.Duration]int{0: 30, 50 * time.Millisecond: 10, time.Second: 2} {
		runScheduler(t, 0, func(s *Scheduler) {
			s.SetLeaseDuration(5 * time.Minute)
			setSchedulingDelay(s, delay)
			if counts := countAdmissions(s, 30, 1, 0, maxScarceQueueDelay); slices.Max(counts) != expected {
				t.Errorf("at a scheduling delay of %v, %v requests ran per round trip, expected %d", delay, counts, expected)
			}
		})
	}
}

func TestLimitStaysNarrowUntilRepliesArePrompt(t *testing.T) {
	runScheduler(t, 0, func(s *Scheduler) {
		s.SetLeaseDuration(5 * time.Minute)
		setSchedulingDelay(s, longDelay)
		countAdmissions(s, 30, 1, 0, time.Second)
		setSchedulingDelay(s, 0)
		if counts := countAdmissions(s, 30, 1, 0, time.Second); slices.Max(counts) != 2 {
			t.Errorf("%v late requests ran per round trip after a scarcity, expected 2", counts)
		}
		if counts, expected := countAdmissions(s, 30, 1, 0, time.Millisecond), []int{2, 4, 8, 16}; !slices.Equal(counts, expected) {
			t.Errorf("%v prompt requests ran per round trip, expected %v", counts, expected)
		}
	})
}

func TestUnsentRequestsDoNotRaiseTheLimit(t *testing.T) {
	runScheduler(t, 0, func(s *Scheduler) {
		s.SetLeaseDuration(5 * time.Minute)
		setSchedulingDelay(s, longDelay)
		countAdmissions(s, 30, 1, 0, time.Second)
		setSchedulingDelay(s, 0)
		for range 30 {
			s.Admit(Work{Class: WorkQuery, IsUnsent: func() bool { return true }})()
		}
		if counts := countAdmissions(s, 30, 1, 0, time.Second); slices.Max(counts) != 2 {
			t.Errorf("%v late requests ran per round trip after 30 unsent ones, expected 2", counts)
		}
	})
}

func TestLateRepliesAloneDoNotKeepTheLimitNarrow(t *testing.T) {
	runScheduler(t, 0, func(s *Scheduler) {
		s.SetLeaseDuration(5 * time.Minute)
		setSchedulingDelay(s, longDelay)
		countAdmissions(s, 30, 1, 0, time.Second)
		setSchedulingDelay(s, 0)
		sched.Sleep(s.runtime, ceilingLifetime)
		if counts, expected := countAdmissions(s, 30, 1, 0, time.Second), []int{2, 28}; !slices.Equal(counts, expected) {
			t.Errorf("%v requests ran per round trip long after a scarcity, expected %v", counts, expected)
		}
	})
}

func TestAdaptiveLimit(t *testing.T) {
	for _, testCase := range []struct {
		name                                    string
		leaseDuration, idleRoundTrip, roundTrip time.Duration
		slotCount                               int
		expected                                []int
	}{
		{"prompt replies double the window", 5 * time.Second, 0, 300 * time.Millisecond, 1, []int{4, 8, 16, 2}},
		{"late replies do not", 5 * time.Second, 0, 400 * time.Millisecond, 1, []int{4, 4, 4, 4, 4, 4, 4, 2}},
		{"large requests take more of it", 30 * time.Second, 0, 2 * time.Second, 4, []int{6, 6, 6, 6, 6}},
		{"the idle round trip is in no queue", 5 * time.Second, 20 * time.Millisecond, 330 * time.Millisecond, 1, []int{8, 16, 6}},
		{"the default lease has a wide window", 5 * time.Minute, 0, time.Second, 1, []int{30}},
	} {
		runScheduler(t, 0, func(s *Scheduler) {
			s.SetLeaseDuration(testCase.leaseDuration)
			for burstIndex := range 2 { // Each burst starts with a narrow window.
				if counts := countAdmissions(s, 30, testCase.slotCount, testCase.idleRoundTrip, testCase.roundTrip); !slices.Equal(counts, testCase.expected) {
					t.Errorf("%s: burst %d had %v requests per round trip, expected %v", testCase.name, burstIndex, counts, testCase.expected)
				}
			}
		})
	}
}
