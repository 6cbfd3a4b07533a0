package compaction

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
)

func TestRemovalLeavesRoomForACompaction(t *testing.T) {
	spare := quota.Spare{UnreservedBytes: 100, TotalBytes: 1000 + MinCompactionBytes}
	for _, testCase := range []struct {
		name                string
		isReclaiming        bool
		maxBytes, holeBytes int64
	}{
		{"during a compaction", true, spare.UnreservedBytes, 0},
		{"with nothing to compact", false, 1000, 0},
		{"with holes that exceed the cost", true, spare.TotalBytes, 2 * spare.TotalBytes},
	} {
		budget := removalBudget{spare, testCase.isReclaiming}
		if !budget.allowsRemoval(testCase.maxBytes, testCase.holeBytes) || budget.allowsRemoval(testCase.maxBytes+1, testCase.holeBytes) {
			t.Errorf("%s: the greatest allowed cost is not %d bytes", testCase.name, testCase.maxBytes)
		}
	}
}
