package flow

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// fixedCongestion is a Network with a round trip of zero.
type fixedCongestion time.Duration

func (c fixedCongestion) GetCongestion() time.Duration  { return time.Duration(c) }
func (fixedCongestion) GetBaseRoundTrip() time.Duration { return 0 }

func TestBurstIsAdmittedByLinkRate(t *testing.T) {
	const transferCount, transferBytes, partBytes, timeout = 64, 4 << 20, 256 << 10, 18 * time.Second
	for bytesPerSecond, expectedCount := range map[time.Duration]int{2_500_000: 10, 12_500_000: 53, 125_000_000: 64} {
		scheduler := simsched.New(1)
		t.Cleanup(scheduler.Close)
		var finishedCount int
		var lastEnd, lastRefusal time.Duration
		scheduler.Run(time.Hour, func(runtime sched.Runtime) {
			link, medium, tasks := NewLink(runtime, fixedCongestion(0), transferBytes), sched.NewMutex(runtime), sched.NewTaskGroup(runtime, transferCount)
			startedAt := runtime.Now()
			for range transferCount {
				tasks.Go(func() {
					ticket, err := link.AdmitTransfer(transferBytes, runtime.Now().Add(timeout))
					if err != nil {
						lastRefusal = runtime.Now().Sub(startedAt)
						return
					}
					defer ticket.Close()
					for range transferBytes / partBytes {
						sentAt := runtime.Now()
						medium.Lock()
						sched.Sleep(runtime, partBytes*time.Second/bytesPerSecond)
						medium.Unlock()
						ticket.AddPart(partBytes, runtime.Now().Sub(sentAt))
					}
					finishedCount, lastEnd = finishedCount+1, runtime.Now().Sub(startedAt)
				})
			}
			tasks.Wait()
		})
		if finishedCount < expectedCount*9/10 || finishedCount > expectedCount+1 || lastEnd > timeout+time.Second || lastRefusal > 3*time.Second {
			t.Errorf("at %d bytes/s, %d transfers ended within %v and the last refusal took %v, expected about %d within %v and quick refusals",
				bytesPerSecond, finishedCount, lastEnd, lastRefusal, expectedCount, timeout)
		}
	}
}

func TestRateOfEarlierBurstAdmitsNothing(t *testing.T) {
	const transferBytes = 4 << 20
	scheduler := simsched.New(1)
	t.Cleanup(scheduler.Close)
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		link, admittedCount := NewLink(runtime, fixedCongestion(0), transferBytes), 0
		for range 100 {
			ticket, _ := link.AdmitTransfer(transferBytes, runtime.Now())
			ticket.AddPart(transferBytes, 0)
		}
		sched.Sleep(runtime, 3*time.Second)
		for range 10 {
			if _, err := link.AdmitTransfer(transferBytes, runtime.Now()); err == nil {
				admittedCount++
			}
		}
		if admittedCount != 1 {
			t.Errorf("%d transfers started without recent progress, at a rate of %d bytes/s, expected 1", admittedCount, link.GetState().BytesPerSecond)
		}
	})
}

func TestLargeTransfersOnASlowLinkEndBeforeTheirDeadlines(t *testing.T) {
	const transferCount, transferBytes, partBytes = 16, 4 << 20, 32 << 10
	const admissionTimeout, requestTimeout, retryDelay = 18 * time.Second, 25 * time.Second, 5 * time.Second
	// The first two start before the rate is known.
	for bytesPerSecond, expectedLateCount := range map[time.Duration]int{300_000: 2, 375_000: 0, 450_000: 0, 600_000: 0} {
		scheduler, lateCount := simsched.New(1), 0
		t.Cleanup(scheduler.Close)
		scheduler.Run(time.Hour, func(runtime sched.Runtime) {
			link, tasks, idleAt := NewLink(runtime, fixedCongestion(0), 6<<20), sched.NewTaskGroup(runtime, transferCount), runtime.Now()
			for range transferCount {
				lateCount++
				tasks.Go(func() {
					var ticket *Ticket
					var startedAt sched.Instant
					for delay := time.Duration(0); ticket == nil; delay = time.Duration(sched.DrawInt(runtime, int(retryDelay))) {
						sched.Sleep(runtime, delay)
						startedAt = runtime.Now()
						ticket, _ = link.AdmitTransfer(transferBytes, runtime.Now().Add(admissionTimeout))
					}
					for range transferBytes / partBytes {
						sentAt := runtime.Now()
						idleAt = max(idleAt, runtime.Now()).Add(partBytes * time.Second / bytesPerSecond)
						sched.Sleep(runtime, idleAt.Sub(runtime.Now()))
						ticket.AddPart(partBytes, runtime.Now().Sub(sentAt))
					}
					if runtime.Now().Sub(startedAt) < requestTimeout {
						lateCount--
					}
				})
			}
			tasks.Wait()
		})
		if lateCount > expectedLateCount {
			t.Errorf("at %d bytes/s, %d transfers took over %v, expected at most %d", bytesPerSecond, lateCount, requestTimeout, expectedLateCount)
		}
	}
}

func TestCongestionReducesTheAdmittedBytes(t *testing.T) {
	const transferBytes, transferCount = 1000, 32
	scheduler := simsched.New(1)
	t.Cleanup(scheduler.Close)
	scheduler.Run(time.Hour, func(runtime sched.Runtime) {
		for congestion, expectedCount := range map[time.Duration]int{0: transferCount, ToleratedCongestion: transferCount, 8 * ToleratedCongestion: transferCount / 8, 24 * time.Hour: 1} {
			link, admittedCount := NewLink(runtime, fixedCongestion(congestion), transferCount*transferBytes), 0
			for range 2 * transferCount {
				if _, err := link.AdmitTransfer(transferBytes, runtime.Now()); err == nil {
					admittedCount++
				}
			}
			if admittedCount != expectedCount {
				t.Errorf("%d transfers started at a congestion of %v, expected %d", admittedCount, congestion, expectedCount)
			}
		}
	})
}
