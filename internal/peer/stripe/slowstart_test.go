package stripe

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const distantRoundTrip = 80 * time.Millisecond

// runDistantRead returns the duration and the number of requests of plan. Each connection carries 14 kB in its first round trip,
// and twice as much in each further one. A part has 32 KiB. The first silentCount peers never reply.
func runDistantRead(plan *schedule, silentCount int) (elapsed time.Duration, requestCount int) {
	const partBytes, initialWindowBytes = 32 << 10, 14_000
	dueTimes, sentBytes, startTimes := map[request]sched.Instant{}, make([]uint, len(plan.peers)), make([]sched.Instant, len(plan.peers))
	for plan.useReadHedging(); ; elapsed += pollInterval {
		now := sched.Instant(time.Hour + elapsed)
		for index := silentCount; index < len(plan.peers); index++ {
			for _, pending := range slices.Clone(plan.peers[index].requests) {
				if dueTimes[pending] <= now {
					plan.finishRequest(now, pending, PartDone)
				}
			}
		}
		if plan.remainingCount == 0 {
			return elapsed, len(dueTimes)
		}
		for index := range plan.peers {
			plan.observeHealth(now, index, rpc.Health{})
		}
		for _, next := range plan.assignParts(now, len(plan.peers)) {
			if startTimes[next.peerIndex] == 0 {
				if startTimes[next.peerIndex] = now; plan.peers[next.peerIndex].needsHandshake {
					startTimes[next.peerIndex] = now.Add(2 * distantRoundTrip)
				}
			}
			sentBytes[next.peerIndex] += partBytes
			roundCount := bits.Len((sentBytes[next.peerIndex] + initialWindowBytes - 1) / initialWindowBytes)
			dueTimes[next] = max(startTimes[next.peerIndex].Add(time.Duration(roundCount)*distantRoundTrip), now.Add(distantRoundTrip))
		}
	}
}

func TestNewConnectionsGetFewParts(t *testing.T) {
	const partCount, connectedCount = 20, 3
	plan := newSchedule(partCount, 7, 7, 8)
	plan.followsSlowStart = true
	for index := range plan.peers {
		plan.peers[index].needsHandshake = index >= connectedCount
	}
	if elapsed, requestCount := runDistantRead(plan, 0); elapsed > 4*distantRoundTrip {
		t.Errorf("%d parts took %v and %d requests, expected at most 4 round trips of %v", partCount, elapsed, requestCount, distantRoundTrip)
	}
}

// The latency of slow starts looks like a queue, which postpones the hedges and the timeout.
func TestSilentPeerIsLateOnceItIsOvertaken(t *testing.T) {
	const partCount = 30
	plan := newSchedule(partCount, 7, 7, 8)
	plan.followsSlowStart, plan.reorderMargin, plan.queueDelay = true, distantRoundTrip/2, 4*distantRoundTrip
	if elapsed, requestCount := runDistantRead(plan, 1); elapsed > 6*distantRoundTrip || requestCount > partCount+slowStartWindow {
		t.Errorf("%d parts took %v and %d requests, expected at most 6 round trips of %v and %d", partCount, elapsed, requestCount, distantRoundTrip, partCount+slowStartWindow)
	}
}

func TestOneHedgeShowsThatAllSilentPeersAreLate(t *testing.T) {
	const start, hedgedAt = sched.Instant(time.Hour), sched.Instant(time.Hour + minHedgeDelay)
	plan := newSchedule(3, 3, 3, 4)
	plan.finishRequest(start.Add(time.Millisecond), plan.assignParts(start, 3)[2], PartDone)
	plan.finishRequest(hedgedAt.Add(time.Millisecond), plan.addRequest(request{2, 0, hedgedAt}), PartDone)
	if plan.observeHealth(hedgedAt.Add(time.Millisecond), 1, rpc.Health{}); !plan.peers[1].isLate {
		t.Error("peer 1 is not late, although it is as silent as peer 0, whose part a hedge has overtaken")
	}
}
