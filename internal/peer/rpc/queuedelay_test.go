package rpc

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestGetCongestion(t *testing.T) {
	const peerCount = 20
	for _, testCase := range []struct {
		name               string
		delayedCount       int
		delay, duration    time.Duration
		expectedCongestion bool
	}{
		{"distant peers", 0, 0, time.Minute, false},
		{"two stalling peers", 2, 2 * time.Second, time.Minute, false},
		{"queue of a bulk transfer", peerCount, 50 * time.Millisecond, time.Minute, false},
		{"new overload", peerCount, 300 * time.Millisecond, time.Second, true},
		{"lasting overload", peerCount, 300 * time.Millisecond, 2 * time.Minute, true},
		{"longer route", peerCount, 300 * time.Millisecond, 5 * time.Minute, false},
	} {
		var client Client
		var peers [peerCount]peerHealth
		for elapsed := time.Duration(0); elapsed <= testCase.duration; elapsed += time.Second {
			for index := range peers {
				roundTrip := time.Duration(index+1) * 20 * time.Millisecond
				if elapsed > 0 && index >= peerCount-testCase.delayedCount {
					roundTrip += testCase.delay
				}
				client.sampleQueueDelay(&peers[index], roundTrip, sched.Instant(1).Add(elapsed))
			}
		}
		if congestion := client.GetCongestion(); (congestion > 0) != testCase.expectedCongestion {
			t.Errorf("%s: GetCongestion() = %v, expected congestion = %v", testCase.name, congestion, testCase.expectedCongestion)
		}
	}
}

func TestTimeoutsDelayRetriesOnlyIfThePeerIsSending(t *testing.T) {
	const sentAt = sched.Instant(time.Hour)
	for lastRequestAt, expected := range map[sched.Instant]bool{sentAt - 1: false, sentAt + 1: true} {
		client := NewClient(sched.System{}, nil, identity.PublicKey{})
		for range 64 {
			client.sampleTimeout(&peerHealth{lastRequestAt: lastRequestAt}, sentAt, sentAt.Add(minPingTimeout))
		}
		if delay := client.GetRetryDelay(); (delay > minPingTimeout) != expected {
			t.Errorf("GetRetryDelay() = %v with lastRequestAt = %d, expected over %v: %t", delay, lastRequestAt, minPingTimeout, expected)
		}
	}
}
