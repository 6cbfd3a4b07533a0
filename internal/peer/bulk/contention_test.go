package bulk

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// measureRequestsDuringHandOff sends 2 MB for a client every 2 s, in paced parts, over the link that a hand-off fills.
// It returns the median of each request's longest queueing delay, and the share of the link that both use.
func measureRequestsDuringHandOff(t *testing.T, isUplink, usesPacer bool) (queueDelay time.Duration, linkShare float64) {
	const linkRate, requestPartCount, requestPartBytes, requestRate = 12_500_000, 150, 13 << 10, 10_500_000
	f := newFixture(t, 1, repeatSize(200_000, 400)...)
	f.downloader.GetPartSize = func() int { return 32 << 10 }
	link, yield := &f.downlink, f.downloader.YieldDownlink
	if isUplink {
		link, yield = &f.sources[0].uplink, f.sources[0].stage.YieldUplink
	}
	link.bytesPerSecond = linkRate
	var delays []time.Duration
	requestBytes := 0
	f.receiver.Go(func() {
		for {
			sched.Sleep(f.receiver, 2*time.Second)
			var maxDelay time.Duration
			for range requestPartCount {
				if requestBytes += requestPartBytes; usesPacer {
					yield(requestPartBytes)
				}
				maxDelay = max(maxDelay, link.transmit(f.scheduler.Now(), requestPartBytes)-f.scheduler.Now())
				sched.Sleep(f.receiver, requestPartBytes*time.Second/requestRate)
			}
			delays = append(delays, maxDelay)
		}
	})
	_, elapsed := f.runJobs(1)
	slices.Sort(delays)
	return delays[len(delays)/2], float64(record.SumSizes(f.entries)+requestBytes) / linkRate / elapsed.Seconds()
}

func TestPacerShortensTheQueueOfARequest(t *testing.T) {
	for _, isUplink := range []bool{true, false} {
		pacedDelay, pacedShare := measureRequestsDuringHandOff(t, isUplink, true)
		delay, share := measureRequestsDuringHandOff(t, isUplink, false)
		t.Logf("isUplink = %t: %v and %.2f of the link with the pacer, %v and %.2f without", isUplink, pacedDelay, pacedShare, delay, share)
		if pacedDelay > delay*9/10 || pacedShare < share-0.02 {
			t.Errorf("isUplink = %t: expected a delay that is a tenth shorter with the pacer, at the same share", isUplink)
		}
	}
}
