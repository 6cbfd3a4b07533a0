package flow

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// sharedQueueResult has the outcomes of the requests that were started in the second half of a load.
type sharedQueueResult struct {
	successCount, refusalCount    int
	maxQueueDelay, maxRefusalTime time.Duration
	maxAdmissionTime              time.Duration
	// predictedCount counts the refusals that CheckAdmission has predicted, and falseRefusalCount its errors for admitted requests.
	predictedCount, falseRefusalCount int
}

// loadSharedQueue offers loadFactor times the capacity of one queue through 100 end-to-end links, at 15 requests per link and second.
// Every slowInterval-th request, unless that is zero, also waits 4 s for its own group.
func loadSharedQueue(t *testing.T, loadFactor float64, slowInterval int) (result sharedQueueResult, capacityCount int) {
	const linkCount, serviceTime, duration = 100, time.Second / 1500, 40 * time.Second
	scheduler := simsched.New(1)
	t.Cleanup(scheduler.Close)
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		links := make([]*Link, linkCount)
		for index := range links {
			links[index] = NewEndToEndLink(runtime, fixedCongestion(0))
		}
		var busyUntil sched.Instant
		var ignored sharedQueueResult
		for index, startedAt := 0, runtime.Now(); runtime.Now().Sub(startedAt) < duration; index++ {
			link, arrivedAt, counted := links[sched.DrawInt(runtime, linkCount)], runtime.Now(), &result
			if arrivedAt.Sub(startedAt) < duration/2 {
				counted = &ignored
			}
			runtime.Go(func() {
				prediction := link.CheckRequestAdmission(arrivedAt.Add(18 * time.Second))
				ticket, err := link.AdmitRequest(4<<10, arrivedAt.Add(18*time.Second))
				if prediction != nil && err != nil {
					counted.predictedCount++
				} else if prediction != nil {
					counted.falseRefusalCount++
				}
				if err != nil {
					counted.refusalCount, counted.maxRefusalTime = counted.refusalCount+1, max(counted.maxRefusalTime, runtime.Now().Sub(arrivedAt))
					return
				}
				defer ticket.Close()
				counted.maxAdmissionTime = max(counted.maxAdmissionTime, runtime.Now().Sub(arrivedAt))
				busyUntil = max(busyUntil, runtime.Now()).Add(serviceTime)
				delay := busyUntil.Sub(runtime.Now())
				counted.successCount, counted.maxQueueDelay = counted.successCount+1, max(counted.maxQueueDelay, delay)
				if slowInterval > 0 && index%slowInterval == 0 {
					delay += 4 * time.Second
				}
				sched.Sleep(runtime, delay+5*time.Millisecond)
				ticket.Complete()
			})
			sched.Sleep(runtime, time.Duration(float64(serviceTime)/loadFactor))
		}
		sched.Sleep(runtime, time.Minute)
	})
	return result, int(duration / 2 / serviceTime)
}

func TestEndToEndLinksBoundASharedQueue(t *testing.T) {
	result, capacityCount := loadSharedQueue(t, 2, 0)
	t.Logf("%+v with a capacity of %d", result, capacityCount)
	if result.successCount < capacityCount*9/10 || result.maxQueueDelay > time.Second || result.maxRefusalTime > time.Second {
		t.Errorf("got %+v, expected 90%% of %d successes, and a queue and refusals within 1s", result, capacityCount)
	}
}

func TestCheckAdmissionPredictsOnlyRefusals(t *testing.T) {
	if result, _ := loadSharedQueue(t, 2, 0); result.falseRefusalCount > 0 || result.predictedCount < result.refusalCount*9/10 {
		t.Errorf("got %+v, expected 90%% of the refusals to be predicted, and nothing else", result)
	}
}

func TestSlowGroupsCauseNoEndToEndRefusal(t *testing.T) {
	if result, _ := loadSharedQueue(t, 0.9, 20); result.refusalCount > 0 || result.maxAdmissionTime > 0 {
		t.Errorf("got %+v, expected no refusal and no wait", result)
	}
}

func TestOneLateRequestAtATimeIsHedged(t *testing.T) {
	scheduler := simsched.New(1)
	t.Cleanup(scheduler.Close)
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		link := NewEndToEndLink(runtime, fixedCongestion(0))
		var tickets [4]*Ticket
		for index := range tickets {
			tickets[index], _ = link.AdmitRequest(1, runtime.Now().Add(time.Minute))
		}
		requireHedge := func(index int, expected bool) {
			t.Helper()
			if actual := tickets[index].TryHedge(); actual != expected {
				t.Errorf("TryHedge of request %d = %t, expected %t", index, actual, expected)
			}
		}
		requireHedge(0, true)
		requireHedge(1, false)
		tickets[0].Close()
		requireHedge(1, true)
		requireHedge(2, false)
		tickets[3].Complete()
		sched.Sleep(runtime, time.Second)
		requireHedge(2, true)
	})
}

func TestOvertakenRequestDelaysNoBurst(t *testing.T) {
	const burstCount = 100
	scheduler, admittedCount := simsched.New(1), 0
	t.Cleanup(scheduler.Close)
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		link := NewEndToEndLink(runtime, fixedCongestion(0))
		slow, _ := link.AdmitRequest(1, runtime.Now().Add(time.Minute))
		for range 20 {
			fast, _ := link.AdmitRequest(1, runtime.Now().Add(time.Minute))
			sched.Sleep(runtime, 50*time.Millisecond)
			fast.Complete()
		}
		slow.Complete()
		for range burstCount {
			if _, err := link.AdmitRequest(1, runtime.Now()); err == nil { // The deadline allows no wait.
				admittedCount++
			}
		}
	})
	if admittedCount != burstCount {
		t.Errorf("%d requests were admitted at once, expected %d", admittedCount, burstCount)
	}
}
