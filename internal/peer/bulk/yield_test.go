package bulk

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const pacerStart = sched.Instant(time.Hour)

func TestPartsWaitForARequestAndThenLeaveOneByOne(t *testing.T) {
	const partBytes = minLinkRate / 100
	var pacer linkPacer
	for range 2 {
		if delay := pacer.addPart(pacerStart, partBytes); delay != 0 {
			t.Errorf("without a request a part waits %v, expected 0", delay)
		}
	}
	pacer.addForeground(pacerStart, minLinkRate/10)
	for _, expected := range []time.Duration{100 * time.Millisecond, 110 * time.Millisecond} {
		if delay := pacer.addPart(pacerStart, partBytes); delay != expected {
			t.Errorf("behind a request of 100 ms a part waits %v, expected %v", delay, expected)
		}
	}
}

func TestRequestsCannotStopATransfer(t *testing.T) {
	const duration, step, roundTrip = 2 * time.Minute, 10 * time.Millisecond, 80 * time.Millisecond
	for _, testCase := range []struct {
		name                         string
		partRate, requestRate, floor float64
	}{
		{"a client that is faster than the uplink", minLinkRate, 10 * minLinkRate, 0.5},
		{"a client that fills the uplink", minLinkRate, minLinkRate, 0.5},
		{"a fast uplink", 20 * minLinkRate, minLinkRate, 0.85},
	} {
		// The receiver requests a part one round trip after each that has left.
		var pacer linkPacer
		partBytes, sentBytes, dueCounts := int(testCase.partRate*step.Seconds()), 0, map[time.Duration]int{}
		for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
			if elapsed < roundTrip {
				dueCounts[elapsed]++
			}
			pacer.addForeground(pacerStart.Add(elapsed), int(testCase.requestRate*step.Seconds()))
			for range dueCounts[elapsed] {
				dueCounts[elapsed+roundTrip+pacer.addPart(pacerStart.Add(elapsed), partBytes).Round(step)]++
				sentBytes += partBytes
			}
		}
		if share := float64(sentBytes) / duration.Seconds() / testCase.partRate; share < testCase.floor {
			t.Errorf("%s: the transfer keeps %.2f of its rate, expected at least %.2f", testCase.name, share, testCase.floor)
		}
	}
}
