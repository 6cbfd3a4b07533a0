package allowance

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestNoPeriodExceedsTheLimit(t *testing.T) {
	const limitBytes = 1000
	random, window, now := rand.New(rand.NewPCG(1, 1)), Window{Period: Period}, time.Unix(1e9, 0)
	var history []Slot
	for range 2000 {
		now = now.Add(time.Duration(random.Int64N(int64(time.Hour))))
		chargeBytes := 1 + random.Int64N(100)
		if delay := window.ComputeDelay(now, chargeBytes, limitBytes); delay > 0 {
			if delay > Period || window.ComputeDelay(now.Add(delay-1), chargeBytes, limitBytes) == 0 {
				t.Fatalf("delay is %v, expected the shortest one, and at most %v", delay, Period)
			}
			now = now.Add(delay)
		}
		window.AddCharge(now, chargeBytes)
		history = append(history, Slot{ChargedAt: now.UnixNano(), Bytes: chargeBytes})
		var totalBytes int64
		for _, charge := range history {
			if charge.ChargedAt > now.Add(-Period).UnixNano() {
				totalBytes += charge.Bytes
			}
		}
		if totalBytes > limitBytes || len(window.Slots) > slotCount+1 {
			t.Fatalf("a period has %d bytes in %d slots, expected at most %d in %d", totalBytes, len(window.Slots), limitBytes, slotCount+1)
		}
	}
}

func TestClockThatWasAheadDelaysByOnePeriod(t *testing.T) {
	window, now := Window{Period: Period}, time.Unix(1e9, 0)
	window.AddCharge(now.AddDate(5, 0, 0), 10)
	if delay := window.ComputeDelay(now, 1, 10); delay != Period || window.SumCharges(now.Add(delay)) != 0 {
		t.Errorf("delay is %v and slots are %v, expected %v and then none", delay, window.Slots, Period)
	}
}
