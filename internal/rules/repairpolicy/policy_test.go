package repairpolicy

import "testing"

// buildHistory adds an eviction for each E in outcomes, and a recovery for each R.
func buildHistory(outcomes string) (history SilenceHistory) {
	for _, outcome := range outcomes {
		if outcome == 'E' {
			history.AddEviction()
		} else {
			history.AddRecovery()
		}
	}
	return history
}

func TestChooseAction(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		group    Group
		outcomes string
		expected Action
	}{
		{"6 holders", Group{HolderCount: 6, IsEvictionOverdue: true}, "E", ActionWait},
		{"5 holders", Group{HolderCount: 5}, "R", ActionRepair},
		{"5 holders with the silent member", Group{HolderCount: 4, SilentCount: 1}, "R", ActionRepair},
		{"first silence", Group{HolderCount: 5, SilentCount: 1}, "", ActionWait},
		{"2 silent members", Group{HolderCount: 4, SilentCount: 2}, "", ActionWait},
		{"3 silent members", Group{HolderCount: 3, SilentCount: 3}, "RRRR", ActionCopyPart},
		{"overdue eviction", Group{HolderCount: 5, SilentCount: 1, IsEvictionOverdue: true}, "RRRR", ActionCopyPart},
		{"mostly evictions", Group{HolderCount: 5, SilentCount: 1}, "EER", ActionCopyPart},
		{"as many recoveries", Group{HolderCount: 5, SilentCount: 1}, "ER", ActionWait},
		{"pauses have begun", Group{HolderCount: 5, SilentCount: 1}, "EEEEEEEERRRR", ActionWait},
		{"pauses have ended", Group{HolderCount: 5, SilentCount: 1}, "RRRRRRRREEEEE", ActionCopyPart},
	} {
		if actual := ChooseAction(testCase.group, buildHistory(testCase.outcomes)); actual != testCase.expected {
			t.Errorf("%s: ChooseAction(%+v, %q) = %d, expected %d", testCase.name, testCase.group, testCase.outcomes, actual, testCase.expected)
		}
	}
}

func TestComputeSpareLimit(t *testing.T) {
	for availableBytes, expected := range map[int64]int64{1000: 200, 220: 200, 100: 80, 50: 30, 20: 0, 0: 0} {
		space := SpareSpace{AllowedBytes: 200, CapacityBytes: 1600, AvailableBytes: availableBytes, CandidateBytes: 80}
		if actual := space.ComputeSpareLimit(); actual != expected {
			t.Errorf("the limit of %+v is %d, expected %d", space, actual, expected)
		}
	}
}
