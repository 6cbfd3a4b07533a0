package lease

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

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

// Signers that report a count have no unacknowledged revocation. Every other signer reports the worst.
func TestCountedWitnessesLeaveNoHiddenGrant(t *testing.T) {
	for countedCount := range quorum.PanelSize + 1 {
		var replacements ReplacementTally
		var hidden HiddenGrantTally
		for index := range quorum.PanelSize {
			if index < countedCount {
				replacements.AddVote(true, 0)
				hidden.AddVote(0, quorum.PanelSize, false)
			} else {
				replacements.AddVote(false, -1)
				hidden.AddVote(quorum.PanelSize, quorum.PanelSize, false)
			}
		}
		if witnessCount, revokedCount := replacements.CountWitnesses(), hidden.CountRevoked(); (witnessCount > 0) != (revokedCount == 0) {
			t.Errorf("with %d counts, CountWitnesses() = %d and CountRevoked() = %d, expected exactly one zero", countedCount, witnessCount, revokedCount)
		}
	}
}
