package scrub

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

func TestIsUnsaved(t *testing.T) {
	buildAnswer := func(disk voting.Disk, agrees bool, count int64) *wire.SummaryAnswer {
		return &wire.SummaryAnswer{Agrees: agrees, Report: voting.Report{Disk: disk}, Parts: []wire.Summary{{Count: count}}}
	}
	absent := buildAnswer(voting.DiskComplete, true, 0)
	for _, testCase := range []struct {
		name string
		// others follow one answer less than a quorum.
		others   []*wire.SummaryAnswer
		expected bool
	}{
		{"quorum", []*wire.SummaryAnswer{absent}, true},
		{"no quorum", nil, false},
		{"incomplete member", []*wire.SummaryAnswer{buildAnswer(voting.DiskIntact, true, 0)}, false},
		{"other view", []*wire.SummaryAnswer{buildAnswer(voting.DiskComplete, false, 0)}, false},
		{"holder beside a quorum", []*wire.SummaryAnswer{absent, buildAnswer(voting.DiskSuspect, false, 1)}, false},
	} {
		if actual := isUnsaved(append(slices.Repeat([]*wire.SummaryAnswer{absent}, quorum.Absent-1), testCase.others...)); actual != testCase.expected {
			t.Errorf("%s: isUnsaved = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
