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
			tally.AddVote(false, -1)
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

// No signer has had a heartbeat. The subject gets the grants of the evicted members that it has missed, and of those that are unaware of the signers.
func TestCopiedCountsExcludeALease(t *testing.T) {
	for evictedCount := range quorum.PanelSize + 1 {
		var replacements ReplacementTally
		for range quorum.PanelSize {
			replacements.AddVote(false, MissedRemovals{EvictedCount: uint8(evictedCount)}.BoundReplacedGrantors())
		}
		votes := EvictionTally{PanelSize: quorum.PanelSize, VoteCount: quorum.PanelSize, WitnessCount: replacements.CountWitnesses()}
		grants := GrantTally{PanelSize: quorum.PanelSize, GrantCount: evictedCount + MaxUnawareCount}
		if votes.IsQuorum() == grants.IsQuorum() {
			t.Errorf("with %d missed evictions, IsQuorum = %t for both %+v and %+v", evictedCount, votes.IsQuorum(), votes, grants)
		}
	}
}

func TestCopyMissedRemovalsToleratesTwoFalseReports(t *testing.T) {
	actual := MissedRemovals{EvictedCount: 5, RevokedCount: 1}
	if copied, isValid := CopyMissedRemovals([]MissedRemovals{{}, actual, {}}); !isValid || copied != actual {
		t.Errorf("CopyMissedRemovals returned %+v and %t, expected %+v and true", copied, isValid, actual)
	}
	if _, isValid := CopyMissedRemovals([]MissedRemovals{{}, {}}); isValid {
		t.Error("2 reports are valid, expected at least 3")
	}
}
