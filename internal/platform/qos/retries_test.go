package qos

import (
	"testing"
	"time"
)

func TestRetryBudget(t *testing.T) {
	for _, testCase := range []struct {
		name                        string
		chargedCount, refundedCount int
		spacing, elapsed            time.Duration
		expectedDelay               time.Duration
		expectedOptionalCount       int
	}{
		{"full", 0, 0, 0, 0, 0, retryBurstCount - reservedCount},
		{"optional calls leave the reserve", retryBurstCount - 1, 0, 0, 0, 0, 0},
		{"empty", retryBurstCount, 0, 0, 0, retryInterval, 0},
		{"the overdraft is bounded", 100 * retryBurstCount, 0, 0, 0, (maxOverdraftCount + 1) * retryInterval, 0},
		{"time refills it", retryBurstCount, 0, 0, (reservedCount + 3) * retryInterval, 0, 3},
		{"a success refills it", retryBurstCount, reservedCount + 3, 0, 0, 0, 3},
		{"a congestion spaces retries", 1, 0, 3 * time.Second, time.Second, 2 * time.Second, 0},
	} {
		g := newTestGovernor(t, 0)
		g.work.getPeerDelay = func() time.Duration { return testCase.spacing / retrySpacingFactor }
		g.scheduler.RunFor(time.Hour)
		g.work.ChargeRetries(testCase.chargedCount)
		g.work.RefundRetries(testCase.refundedCount)
		g.scheduler.RunFor(testCase.elapsed)
		if delay, count := g.work.GetRetryDelay(), g.work.CountOptionalCalls(); delay != testCase.expectedDelay || count != testCase.expectedOptionalCount {
			t.Errorf("%s: delay = %v with %d optional calls, expected %v and %d", testCase.name, delay, count, testCase.expectedDelay, testCase.expectedOptionalCount)
		}
	}
}
