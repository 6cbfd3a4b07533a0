package stripe

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// modelPeer transfers one part after the other, each in partTime.
type modelPeer struct {
	partTime  time.Duration
	outcome   Outcome
	isStalled bool
}

// runModel returns the time that a transfer takes and its number of requests.
func runModel(peers []modelPeer, partCount, width int) (isDone bool, elapsed time.Duration, requestCount int) {
	type reply struct {
		request
		dueAt sched.Instant
	}
	var replies []reply
	plan, busyUntil := newSchedule(partCount, len(peers), width, 4), make([]sched.Instant, len(peers))
	for now := sched.Instant(0); ; now = now.Add(10 * time.Millisecond) {
		slices.SortStableFunc(replies, func(a, b reply) int { return cmp.Compare(a.dueAt, b.dueAt) })
		for ; len(replies) > 0 && replies[0].dueAt <= now; replies = replies[1:] {
			plan.finishRequest(now, replies[0].request, peers[replies[0].peerIndex].outcome)
		}
		for index, peer := range peers {
			plan.observeHealth(now, index, rpc.Health{IsStalled: peer.isStalled && now > 0})
		}
		for _, next := range plan.assignParts(now, width) {
			busyUntil[next.peerIndex] = max(busyUntil[next.peerIndex], now).Add(peers[next.peerIndex].partTime)
			replies, requestCount = append(replies, reply{next, busyUntil[next.peerIndex]}), requestCount+1
		}
		if plan.remainingCount == 0 || !plan.canProgress() {
			return plan.remainingCount == 0, now.Sub(0), requestCount
		}
	}
}

func TestSchedule(t *testing.T) {
	const partCount = 60
	fast, slow, silent := modelPeer{partTime: 20 * time.Millisecond}, modelPeer{partTime: 900 * time.Millisecond}, modelPeer{partTime: time.Hour}
	stalled, failing, refusing := modelPeer{partTime: time.Hour, isStalled: true}, modelPeer{outcome: PeerFailed}, modelPeer{outcome: PartRefused}
	for _, testCase := range []struct {
		name            string
		peers           []modelPeer
		width           int
		expectsSuccess  bool
		maxElapsed      time.Duration
		maxRequestCount int
	}{
		{"equal peers share the parts", []modelPeer{fast, fast, fast}, 3, true, 400 * time.Millisecond, 60},
		{"progress prevents a second transfer", []modelPeer{slow, fast}, 1, true, 54 * time.Second, 60},
		{"the last parts of a slow peer are hedged", []modelPeer{slow, fast, fast}, 3, true, 700 * time.Millisecond, 64},
		{"a stalled peer is replaced at once", []modelPeer{stalled, fast}, 1, true, 1220 * time.Millisecond, 64},
		{"a silent peer is replaced after a timeout", []modelPeer{silent, fast}, 1, true, 2220 * time.Millisecond, 64},
		{"a failed peer is not asked again", []modelPeer{failing, fast}, 1, true, 1220 * time.Millisecond, 64},
		{"a peer is asked once for each part that it refuses", []modelPeer{refusing, refusing}, 2, false, time.Second, 120},
		{"a transfer without progress ends", []modelPeer{silent, silent}, 2, false, 10020 * time.Millisecond, 8},
	} {
		isDone, elapsed, requestCount := runModel(testCase.peers, partCount, testCase.width)
		if isDone != testCase.expectsSuccess || elapsed > testCase.maxElapsed || requestCount > testCase.maxRequestCount {
			t.Errorf("%s: success = %v after %v and %d requests, expected %v after at most %v and %d",
				testCase.name, isDone, elapsed, requestCount, testCase.expectsSuccess, testCase.maxElapsed, testCase.maxRequestCount)
		}
	}
}

func TestAssemblyKeepsFirstCopyOfValidParts(t *testing.T) {
	assembly := NewAssembly(Layout{Size: 5, PartSize: 3})
	if assembly.AddPart(-1, []byte("abc")) || assembly.AddPart(2, nil) || assembly.AddPart(1, []byte("abc")) {
		t.Error("a part with a wrong index or length was accepted")
	}
	assembly.AddPart(1, []byte("de"))
	if assembly.AddPart(1, []byte("xx")); assembly.GetData() != nil || assembly.GetPart(0) != nil {
		t.Error("a repeated part completed the assembly")
	}
	if assembly.AddPart(0, []byte("abc")); string(assembly.GetData()) != "abcde" {
		t.Errorf("data is %q, expected \"abcde\"", assembly.GetData())
	}
}

func TestPeerWithAnIdleConnectionRepeatsOnlyOverdueParts(t *testing.T) {
	start, overdueAt := sched.Instant(0), sched.Instant(minHedgeDelay)
	plan := newSchedule(4, 2, 2, 4)
	plan.connectionCount, plan.remainingHedgeCount = 3, 4
	plan.finishRequest(start, plan.addRequest(request{1, 0, start}), PartDone)
	for _, pending := range []request{{0, 1, start}, {0, 2, overdueAt}, {1, 3, overdueAt}} {
		plan.addRequest(pending)
	}
	if actual, expected := plan.assignParts(overdueAt, 2), []request{{1, 1, overdueAt}}; !slices.Equal(actual, expected) {
		t.Errorf("requests are %v, expected %v", actual, expected)
	}
}

func TestPacedRequestsGoToTheLeastBusyPeer(t *testing.T) {
	plan := newSchedule(100, 3, 3, 12)
	plan.partInterval = time.Millisecond
	now, sentCount := sched.Instant(time.Hour), 0
	for _, expectedCount := range []int{maxBurstPartCount, 1, 1, 1} {
		requests := plan.assignParts(now, 3)
		if len(requests) != expectedCount || requests[0].peerIndex != sentCount%3 {
			t.Fatalf("after %d requests the next are %v, expected %d that start at peer %d", sentCount, requests, expectedCount, sentCount%3)
		}
		now, sentCount = now.Add(plan.partInterval), sentCount+len(requests)
	}
}

func TestLongOverduePartIsRepeatedWithoutHedges(t *testing.T) {
	plan := newSchedule(1, 2, 1, 4)
	plan.useConnections(2, minHedgeDelay)
	plan.remainingHedgeCount = 0
	plan.assignParts(0, 1)
	for expectedCount, elapsed := range []time.Duration{minHedgeDelay, minHedgeDelay * retryDelayPercent / 100} {
		if requests := plan.assignParts(sched.Instant(elapsed), 2); len(requests) != expectedCount {
			t.Errorf("after %v the new requests are %v, expected %d", elapsed, requests, expectedCount)
		}
	}
}
