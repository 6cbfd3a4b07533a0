package flow

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

const (
	maxReplyBytes     = 64 << 10
	initialReplyCount = 32
)

// receiveReplies completes replyCount requests on link, one after the other, each after latency.
func receiveReplies(runtime sched.Runtime, link *Link, replyCount int, latency time.Duration) {
	for range replyCount {
		ticket, _ := link.AdmitMessage(maxReplyBytes, runtime.Now())
		sched.Sleep(runtime, latency)
		ticket.Complete()
		ticket.Close()
	}
}

// countAdmittedReplies fills link with requests that may not wait.
func countAdmittedReplies(runtime sched.Runtime, link *Link) (admittedCount int) {
	for ; ; admittedCount++ {
		if _, err := link.AdmitMessage(maxReplyBytes, runtime.Now()); err != nil {
			return admittedCount
		}
	}
}

func TestInitialWindowOfADownlink(t *testing.T) {
	const prompt, late, congestion = time.Millisecond, 8 * ToleratedCongestion, 8 * ToleratedCongestion
	for name, testCase := range map[string]struct {
		latency, congestion, idleTime time.Duration
		expectedCount                 int
	}{
		"no congestion":                   {prompt, 0, 0, initialReplyCount},
		"congestion with late replies":    {late, congestion, 0, initialReplyCount / 8},
		"congestion with prompt replies":  {prompt, congestion, 0, initialReplyCount},
		"congestion after prompt replies": {prompt, congestion, 2 * minLatencyInterval, initialReplyCount / 8},
	} {
		scheduler := simsched.New(1)
		t.Cleanup(scheduler.Close)
		scheduler.Run(time.Hour, func(runtime sched.Runtime) {
			link := NewDownlink(runtime, fixedCongestion(testCase.congestion), initialReplyCount*maxReplyBytes)
			receiveReplies(runtime, link, 20, testCase.latency)
			sched.Sleep(runtime, testCase.idleTime)
			if admittedCount := countAdmittedReplies(runtime, link); admittedCount != testCase.expectedCount {
				t.Errorf("%s: %d requests were admitted, expected %d", name, admittedCount, testCase.expectedCount)
			}
		})
	}
}

// delayedRuntime ends each timeout late by delay.
type delayedRuntime struct {
	sched.Runtime
	delay time.Duration
}

type delayedSignal struct {
	sched.Signal
	delay time.Duration
}

func (r delayedRuntime) NewSignal() sched.Signal {
	return delayedSignal{r.Runtime.NewSignal(), r.delay}
}

func (s delayedSignal) Wait(timeout time.Duration) bool {
	return s.Signal.Wait(min(timeout, time.Hour) + s.delay)
}

// Replies and pings are equally late in both cases. Only the node's timer tells a wait for its processor from a full shared link.
func TestOnlyADelayThatTimersDoNotShareRefusesReplies(t *testing.T) {
	const latency, requestInterval, requestCount, timeout = 2 * time.Second, 40 * time.Millisecond, 1500, 18 * time.Second
	for timerDelay, expectsRefusals := range map[time.Duration]bool{0: true, latency: false} {
		scheduler, refusedCount := simsched.New(1), 0
		t.Cleanup(scheduler.Close)
		scheduler.Run(time.Hour, func(runtime sched.Runtime) {
			link := NewDownlink(delayedRuntime{runtime, timerDelay}, fixedCongestion(latency), initialReplyCount*maxReplyBytes)
			tasks := sched.NewTaskGroup(runtime, requestCount)
			for range requestCount {
				tasks.Go(func() {
					ticket, err := link.AdmitMessage(maxReplyBytes, runtime.Now().Add(timeout))
					if err != nil {
						refusedCount++
						return
					}
					sched.Sleep(runtime, latency)
					ticket.Complete()
					ticket.Close()
				})
				sched.Sleep(runtime, requestInterval)
			}
			tasks.Wait()
		})
		if refusedCount > 0 != expectsRefusals {
			t.Errorf("%d of %d requests were refused with a timer delay of %v, expected refusals: %t", refusedCount, requestCount, timerDelay, expectsRefusals)
		}
	}
}
