package lease

import "testing"

func TestEachMissedEvictionDisplacesOneWitness(t *testing.T) {
	const otherCount = 8
	for name, testCase := range map[string]struct {
		missedCounts []int
		expected     int
	}{
		"none missed":          {[]int{0, 0, 0}, 11},
		"5 missed":             {[]int{5, 5, 5, -1}, 7},
		"more than the others": {[]int{9, 9, 9}, 3},
		"2 false counts":       {[]int{0, 0, 5, 5}, 7},
		"only 2 counts":        {[]int{0, 0, -1}, 0},
	} {
		var tally ReplacementTally
		for _, missedCount := range testCase.missedCounts {
			tally.AddVote(true, missedCount)
		}
		for range otherCount {
			tally.AddVote(false, 0)
		}
		if actual := tally.CountWitnesses(); actual != testCase.expected {
			t.Errorf("%s: CountWitnesses() = %d, expected %d", name, actual, testCase.expected)
		}
	}
}
