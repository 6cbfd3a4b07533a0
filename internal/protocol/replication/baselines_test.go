package replication

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

func TestBaselineNeedsSupportAndAnIntactDisk(t *testing.T) {
	const leasedAt, firstStart, secondStart, now = 10, 20, 30, 40
	upper := record.Range{First: record.Key{0x80}, Last: record.FullRange.Last}
	for name, testCase := range map[string]struct {
		change   func(*membership.LocalState)
		expected bool
	}{
		"no change":        {func(*membership.LocalState) {}, true},
		"no support":       {func(s *membership.LocalState) { s.SupportExpiry = 0 }, false},
		"a later lease":    {func(s *membership.LocalState) { s.LeasedAt = now }, false},
		"a later loss":     {func(s *membership.LocalState) { s.IntactSince = firstStart + 1 }, false},
		"another snapshot": {func(s *membership.LocalState) { s.GetSnapshot().Marker = cellreport.NewMarker([32]byte{1}) }, false},
	} {
		var table baselineTable
		table.add(baseline{keys: record.RangeSet{record.FullRange}, startedAt: firstStart, leasedAt: leasedAt})
		table.add(baseline{keys: record.RangeSet{upper}, startedAt: secondStart, leasedAt: leasedAt})
		localState := &membership.LocalState{
			View: &membership.View{Retirement: &membertable.RetirementState{}}, LeasedAt: leasedAt, LeaseExpiry: 2 * now, SupportExpiry: 2 * now,
		}
		testCase.change(localState)
		table.noteSupport(localState, now)
		if startedAt, isValid := table.findStart(localState, record.FullRange); isValid != testCase.expected || isValid && startedAt != firstStart {
			t.Errorf("%s: findStart() = %d, %t, expected %d, %t", name, startedAt, isValid, firstStart, testCase.expected)
		}
	}
}
