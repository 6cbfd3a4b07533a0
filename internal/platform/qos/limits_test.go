package qos

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// measureSlowReadShare runs endless jobs that each hold the processor for jobDuration. A read that arrives during one takes a second,
// and a task that wakes up waits for its end. It returns the share of such reads once the governor has had 30 s to adapt.
func measureSlowReadShare(t *testing.T, jobDuration time.Duration) float64 {
	isRunning, jobCount, readCount, slowCount := false, 0, 0, 0
	var jobEndsAt sched.Instant
	g := newMeteredGovernor(t, func(now sched.Instant) time.Duration { return max(jobEndsAt.Sub(now), 0) })
	g.process.Go(func() {
		for ; ; sched.Sleep(g.process, 7*time.Millisecond) {
			latency := time.Millisecond
			if readCount++; isRunning {
				latency, slowCount = time.Second, slowCount+1
			}
			g.ObserveRead(SourceNetwork, g.process.Now(), latency)
		}
	})
	g.scheduler.RunFor(time.Second)
	g.process.Go(func() {
		for ; ; jobCount++ {
			g.Run(Flow{Class: ClassHandoff}, testJobBytes, sched.Forever, func() {
				isRunning, jobEndsAt = true, g.process.Now().Add(jobDuration)
				sched.Sleep(g.process, jobDuration)
				isRunning = false
			})
		}
	})
	g.scheduler.RunFor(30 * time.Second)
	jobCount, readCount, slowCount = 0, 0, 0
	if g.scheduler.RunFor(30 * time.Second); jobCount == 0 || readCount == 0 {
		t.Fatalf("%d jobs and %d reads ran, expected some of each", jobCount, readCount)
	}
	return float64(slowCount) / float64(readCount)
}

func TestBackgroundWorkYieldsAScarceProcessor(t *testing.T) {
	const maxShare = 0.5
	if share := measureSlowReadShare(t, time.Millisecond); share > maxShare {
		t.Errorf("%.2f of the reads are slow beside jobs of 1 GiB/s, expected at most %.2f", share, maxShare)
	}
	if share := measureSlowReadShare(t, 100*time.Millisecond); share > maxShare {
		t.Errorf("%.2f of the reads are slow beside jobs that the processor limits to 10 MiB/s, expected at most %.2f", share, maxShare)
	}
}
