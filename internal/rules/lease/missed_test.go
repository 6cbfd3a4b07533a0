package lease

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

func TestMissedRemovalsExcludeALease(t *testing.T) {
	for _, testCase := range []struct {
		name                   string
		missed                 MissedRemovals
		panelSize, silentCount int
		expected               bool
	}{
		{"5 grants", MissedRemovals{EvictedCount: 1}, 16, 4, true},
		{"6 grants, 4 of them leased", MissedRemovals{EvictedCount: 2}, 16, 4, false},
		{"a revoked member gives a leased grant", MissedRemovals{EvictedCount: 2, RevokedCount: 1}, 16, 3, false},
		{"10 grants, 3 of them leased", MissedRemovals{EvictedCount: 7}, 16, 3, true},
		{"11 grants without a lease", MissedRemovals{EvictedCount: 11}, 16, 0, false},
		{"4 grants of a panel of 12", MissedRemovals{}, 12, 4, true},
		{"4 grants of a panel of 11", MissedRemovals{}, 11, 4, false},
		{"unknown panel", MissedRemovals{}, 0, 0, false},
	} {
		if actual := testCase.missed.ExcludesLease(testCase.panelSize, testCase.silentCount); actual != testCase.expected {
			t.Errorf("%s: ExcludesLease = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}

// A joiner on a stale side can have all of its active members on its panel.
func TestStaleSideSupportsNobody(t *testing.T) {
	for panelSize := quorum.GroupSize; panelSize <= quorum.PanelSize; panelSize++ {
		staleCount := max(min(quorum.OneThird(panelSize), MaxUnawareCount), quorum.MaxMissing)
		for leasedCount, expected := range map[int]bool{staleCount: false, staleCount + 1: true} {
			if grants := (GrantTally{PanelSize: panelSize, GrantCount: panelSize, LeasedCount: leasedCount}); grants.ExcludesStaleSide() != expected {
				t.Errorf("%+v: ExcludesStaleSide = %v, expected %v", grants, !expected, expected)
			}
		}
	}
}
