package voting

import (
	"math"
	"testing"
	"time"
)

func TestComputeRepairDelay(t *testing.T) {
	for storedBytes, expected := range map[int64]time.Duration{0: 0, 125e9: 30 * time.Minute, 1e12: 4 * time.Hour, math.MaxInt64: 4 * time.Hour} {
		if actual := ComputeRepairDelay(storedBytes, 250e9); actual != expected {
			t.Errorf("ComputeRepairDelay(%d, 250 GB) = %v, expected %v", storedBytes, actual, expected)
		}
	}
}

func TestFindRepairReason(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		change   func(*Poll)
		expected bool
	}{
		{"evicted holder", func(*Poll) {}, false},
		{"a sixteenth is missing", func(p *Poll) { p.OwnBytes = 1500 }, true},
		{"over a sixteenth is missing", func(p *Poll) { p.OwnBytes = 1499 }, false},
		{"revocation", func(p *Poll) { p.IsHolderAway = false }, true},
		{"newcomer", func(p *Poll) { p.IsHolderAway, p.IsNewcomerDue = false, true }, false},
		{"return with half of the cell", func(p *Poll) { p.IsHolderAway, p.ReturnerBytes = false, 800 }, false},
		{"return with less", func(p *Poll) { p.IsHolderAway, p.ReturnerBytes = false, 799 }, true},
	} {
		poll := Poll{CellBytes: 1600, IsHolderAway: true}
		testCase.change(&poll)
		if reason := poll.FindRepairReason(); (reason != "") != testCase.expected {
			t.Errorf("%s: the reason is %q, but a repair is expected = %t", testCase.name, reason, testCase.expected)
		}
	}
}
