package lifecycle

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// The tables of members 7 to 9 are lost, and member 10 has departed since its copy.
func TestRepairNeedsEveryPresentTable(t *testing.T) {
	copied := CopiedTables{
		Recent: map[placement.Position]bool{{1}: true, {2}: true, {3}: true, {7}: false, {8}: false, {9}: false},
		Intact: []placement.Position{{1}, {2}, {3}, {10}},
	}
	for name, testCase := range map[string]struct {
		missed   MissedActivations
		present  []placement.Position
		expected bool
	}{
		"every table is intact":                {MissedActivations{{1}, {2}, {3}}, []placement.Position{{1}, {2}, {3}}, true},
		"a present member is not copied":       {MissedActivations{{1}, {2}, {3}}, []placement.Position{{4}}, false},
		"the copy is of an earlier lease":      {MissedActivations{{1}, {2}, {10}}, []placement.Position{{10}}, false},
		"2 missed members have departed":       {MissedActivations{{1}, {4}, {5}, {5}}, nil, true},
		"3 missed members have departed":       {MissedActivations{{1}, {4}, {5}, {6}}, nil, false},
		"1 of those 3 was copied before":       {MissedActivations{{4}, {5}, {10}}, nil, true},
		"2 missed tables are lost":             {MissedActivations{{1}, {7}, {8}}, []placement.Position{{7}, {8}}, true},
		"3 missed tables are lost":             {MissedActivations{{7}, {8}, {9}}, []placement.Position{{7}, {8}, {9}}, false},
		"2 tables are lost":                    {MissedActivations{{1}, {2}, {7}}, []placement.Position{{7}, {8}}, true},
		"3 tables are lost":                    {MissedActivations{{1}, {2}, {3}}, []placement.Position{{7}, {8}, {9}}, false},
		"2 are lost and 1 has departed":        {MissedActivations{{1}, {2}, {4}}, []placement.Position{{7}, {8}}, false},
		"2 missed are lost and 1 has departed": {MissedActivations{{4}, {7}, {8}}, []placement.Position{{7}, {8}}, false},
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
