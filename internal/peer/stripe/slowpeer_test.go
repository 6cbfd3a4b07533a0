package stripe

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// runRead returns the duration and the number of requests of a read from 7 peers that all make progress in other transfers.
// getDueTime returns when the reply to a request arrives.
func runRead(partCount, width int, getDueTime func(request) sched.Instant) (elapsed time.Duration, requestCount int) {
	plan, dueTimes := newSchedule(partCount, 7, width, 4), map[request]sched.Instant{}
	plan.hedgesOnlySilence, plan.firstHedgeDelay = true, minWidenInterval
	for ; plan.remainingCount > 0; elapsed += pollInterval {
		now := sched.Instant(elapsed)
		for index, peer := range plan.peers {
			for _, pending := range slices.Clone(peer.requests) {
				if dueTimes[pending] <= now {
					plan.finishRequest(now, pending, PartDone)
				}
			}
			plan.observeHealth(now, index, rpc.Health{LastTransferAt: now})
		}
		for _, next := range plan.assignParts(now, width+int(elapsed/minWidenInterval)) {
			dueTimes[next] = getDueTime(next)
		}
	}
	return elapsed, len(dueTimes)
}

func TestOneSlowHolderDoesNotDelayARead(t *testing.T) {
	for name, testCase := range map[string]struct{ partCount, width int }{"it has all parts": {2, 1}, "it has more parts than there are hedges": {16, 2}} {
		elapsed, _ := runRead(testCase.partCount, testCase.width, func(next request) sched.Instant {
			if next.peerIndex == 0 {
				return next.sentAt.Add(4 * time.Second)
			}
			return next.sentAt.Add(pollInterval)
		})
		if elapsed > 2*minHedgeDelay {
			t.Errorf("%s: the read took %v, expected at most %v", name, elapsed, 2*minHedgeDelay)
		}
	}
}

func TestSlowSharedLinkRepeatsFewParts(t *testing.T) {
	const partCount = 16
	var busyUntil sched.Instant
	_, requestCount := runRead(partCount, 3, func(next request) sched.Instant {
		busyUntil = max(busyUntil, next.sentAt).Add(300 * time.Millisecond)
		return busyUntil
	})
	if expected := partCount + 2 + partCount/hedgeDivisor; requestCount > expected {
		t.Errorf("%d requests for %d parts, expected at most %d", requestCount, partCount, expected)
	}
}
