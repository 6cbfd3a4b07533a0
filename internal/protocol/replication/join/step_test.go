package join

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestLargeNetworksGetFewSmallSteps(t *testing.T) {
	for _, testCase := range []struct {
		memberCount      int
		unpublishedBytes int64
		sinceStep        time.Duration
		isPremature      bool
	}{
		{12, minStepBytes, 0, false},
		{80, 250 << 20, 0, false},
		{1000, minStepBytes, 10 * time.Second, true},
		{1000, minStepBytes, time.Minute, false},
		{1000, 2 << 30, 0, false},
		{40_000, 1 << 30, 10 * time.Minute, true},
		{40_000, defaultStepBytes, 0, false},
	} {
		plan := joinPlan{memberCount: testCase.memberCount, unpublishedBytes: testCase.unpublishedBytes}
		if actual := plan.isStepPremature(testCase.sinceStep); actual != testCase.isPremature {
			t.Errorf("isStepPremature = %t, expected %+v", actual, testCase)
		}
	}
}

func TestJoinStallsOnlyWithoutATransfer(t *testing.T) {
	plan := joinPlan{memberCount: 40_000, running: []piece{{keys: record.FullRange, lackingBytes: 1000}}}
	if plan.isStalled(maxStallDelay/2) || !plan.isStalled(maxStallDelay) {
		t.Errorf("expected a piece that lacks 1000 bytes to stall the join after %v", maxStallDelay)
	}
	if plan.running[0].lackingBytes = 1 << 30; plan.isStalled(time.Hour) {
		t.Error("a transfer of 1 GiB counts as a stall")
	}
}

func TestFitIsClearWithoutTheLastPieces(t *testing.T) {
	plan := joinPlan{queued: make([]piece, 80)}
	for index := range plan.queued {
		plan.queued[index].bytes = 1
	}
	for _, testCase := range []struct {
		pendingCount  int
		capacityBytes int64
		isClear       bool
	}{{10, 100, true}, {10, 99, false}, {11, 1000, false}} {
		if actual := plan.isClearFit(0, testCase.pendingCount, testCase.capacityBytes); actual != testCase.isClear {
			t.Errorf("isClearFit = %t, expected %+v", actual, testCase)
		}
	}
}
