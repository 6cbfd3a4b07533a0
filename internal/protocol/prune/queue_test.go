package prune

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// testQueue runs jobs that read a megabyte in 10 ms.
type testQueue struct {
	readQueue
	scheduler *simsched.Scheduler
	// finishedIDs has the first byte of the nonce of each finished job.
	finishedIDs []byte
}

func newTestQueue(t *testing.T) *testQueue {
	scheduler := simsched.New(1)
	t.Cleanup(scheduler.Close)
	process := scheduler.NewProcess("node")
	governor := qos.NewGovernor(qos.NewScheduler(process, getNoDelay), qos.Options{}, func() float64 { return 0 })
	return &testQueue{readQueue: readQueue{runtime: process, governor: governor, timeout: time.Minute}, scheduler: scheduler}
}

func newRequest(peer, id byte, megabytes int) readRequest {
	return readRequest{peer: placement.Position{peer}, nonce: proof.Nonce{id}, byteCount: megabytes * 1e6}
}

func (q *testQueue) submitJob(request readRequest, maxDelay time.Duration) (isAccepted bool) {
	job := q.enqueue(request, maxDelay)
	if job == nil {
		return false
	}
	q.runtime.Go(func() {
		if q.run(job, func(addProgress func(int) bool) {
			for range request.byteCount / 1e6 {
				if sched.Sleep(q.runtime, 10*time.Millisecond); !addProgress(1e6) {
					return
				}
			}
		}) {
			q.finishedIDs = append(q.finishedIDs, request.nonce[0])
		}
	})
	return true
}

func TestQueueLimitsEachPeerAndLetsSmallJobsPass(t *testing.T) {
	q := newTestQueue(t)
	for _, request := range []readRequest{newRequest(1, 1, 100), newRequest(1, 2, 100), newRequest(1, 3, 50), newRequest(2, 4, 50), newRequest(1, 5, 1)} {
		q.submitJob(request, 5*time.Second)
	}
	q.scheduler.RunFor(time.Minute)
	if expected := []byte{5, 1, 2, 4}; !slices.Equal(q.finishedIDs, expected) {
		t.Errorf("jobs finished in the order %v, expected %v", q.finishedIDs, expected)
	}
}

// starvedRuntime is a simulated runtime whose tasks always seem to wait for a processor.
type starvedRuntime struct{ sched.Runtime }

func (r starvedRuntime) MeasureDelay(interval time.Duration) time.Duration {
	const delay = 200 * time.Millisecond
	sched.Sleep(r, interval+delay)
	return delay
}

func getNoDelay() time.Duration { return 0 }

func TestSmallProofsYieldAScarceProcessorWithoutExpiring(t *testing.T) {
	const jobCount, jobInterval = 200, 40 * time.Millisecond
	q := newTestQueue(t)
	scheduler := qos.NewScheduler(q.runtime, getNoDelay)
	scheduler.SetDelayMeter(starvedRuntime{q.runtime})
	q.timeout, q.governor = 2*time.Second, qos.NewGovernor(scheduler, qos.Options{}, func() float64 { return 0 })
	maxPendingCount := 0
	for index := range jobCount {
		q.submitJob(newRequest(byte(index), byte(index), 1), q.timeout)
		q.scheduler.RunFor(jobInterval)
		maxPendingCount = max(maxPendingCount, index+1-len(q.finishedIDs))
	}
	if q.scheduler.RunFor(q.timeout); len(q.finishedIDs) != jobCount || maxPendingCount < 2 {
		t.Errorf("%d jobs finished and up to %d were pending, expected %d and at least 2", len(q.finishedIDs), maxPendingCount, jobCount)
	}
}

func TestQueueEstimatesRefusesAndCancels(t *testing.T) {
	q, running, waiting, next := newTestQueue(t), newRequest(1, 1, 200), newRequest(2, 2, 200), newRequest(3, 3, 100)
	q.submitJob(running, time.Minute)
	q.submitJob(waiting, time.Minute)
	q.scheduler.RunFor(time.Second)
	if status := q.getStatus(next); status.HasChallenge || (status.Delay-3*time.Second).Abs() > 100*time.Millisecond {
		t.Errorf("status = %+v, expected a delay of 3 s", status)
	}
	if q.submitJob(next, 2*time.Second) || !q.submitJob(next, 4*time.Second) {
		t.Error("expected a refusal at a maxDelay of 2 s, and none at 4 s")
	}
	q.cancel(running)
	q.cancel(waiting)
	q.cancel(newRequest(1, 3, 100)) // Another peer cannot cancel next.
	if q.scheduler.RunFor(1100 * time.Millisecond); !slices.Equal(q.finishedIDs, []byte{3}) {
		t.Errorf("finished jobs = %v, expected only 3", q.finishedIDs)
	}
}
