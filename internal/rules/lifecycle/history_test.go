package lifecycle

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestRepairNeedsEveryPresentTable(t *testing.T) {
	copied := CopiedTables{{1}: true, {2}: true, {3}: true, {7}: false, {8}: false, {9}: false}
	for name, testCase := range map[string]struct {
		missed   MissedActivations
		present  []placement.Position
		expected bool
	}{
		"every table is intact":          {MissedActivations{{1}, {2}, {3}}, []placement.Position{{1}, {2}, {3}}, true},
		"a present member is not copied": {MissedActivations{{1}, {2}, {3}}, []placement.Position{{4}}, false},
		"2 missed members have departed": {MissedActivations{{1}, {4}, {5}, {5}}, nil, true},
		"3 missed members have departed": {MissedActivations{{1}, {4}, {5}, {6}}, nil, false},
		"2 tables are lost":              {MissedActivations{{1}, {2}, {7}}, []placement.Position{{7}, {8}}, true},
		"3 tables are lost":              {MissedActivations{{1}, {2}, {3}}, []placement.Position{{7}, {8}, {9}}, false},
		"2 are lost and 1 has departed":  {MissedActivations{{1}, {2}, {4}}, []placement.Position{{7}, {8}}, false},
	} {
		var present []*identity.Member
		for _, position := range testCase.present {
			present = append(present, &identity.Member{Certificate: identity.Certificate{Position: position}})
		}
		if actual := testCase.missed.IsRepairedBy(copied, present); actual != testCase.expected {
			t.Errorf("%s: IsRepairedBy = %t, expected %t", name, actual, testCase.expected)
		}
	}
}
