package operator

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestWriteStatusExplainsSurplus(t *testing.T) {
	var output strings.Builder
	if err := WriteStatus(&output, api.Status{
		State: identity.StateActive, NotVotingReason: "no lease", SurplusCount: 1200, SurplusBytes: 3 << 20,
		Assessment: api.Assessment{
			Health: api.HealthCritical, Problems: []api.Problem{{Summary: "fsync failed"}},
			Progress: []api.Progress{{Activity: api.ActivityJoin, DoneBytes: 1 << 38, TotalBytes: 1 << 40, BytesPerSecond: 11 << 20, SecondsLeft: 71_500}},
		},
		BlockedCells: []api.BlockedCell{{
			Range: record.FullRange, RecordCount: 1200, Reason: "5 of 6 proofs",
			Members: []api.BlockingMember{{Position: placement.Position{0xab}, Reason: "\x1b[2J\nforged"}},
		}},
	}); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{
		"active, not voting: no lease", "1,200 (3.0 MiB); not pruned because:", "1,200 records in 000000000000-ffffffffffff: 5 of 6 proofs",
		`member ab0000000000: \x1b[2J\nforged`, "fsync failed", "CRITICAL", "256 GiB of 1.0 TiB (25%) at 11 MiB/s, 19 h 51 min left",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("status lacks %q:\n%s", expected, &output)
		}
	}
}

// statusSequence returns its statuses in order, and then fails as a stopped gateway does.
type statusSequence []api.Status

func (s *statusSequence) GetStatus(context.Context) (status api.Status, err error) {
	if len(*s) == 0 {
		return status, errors.New("connection refused")
	}
	status, *s = (*s)[0], (*s)[1:]
	return status, nil
}

func TestFollowLeaveSucceedsOnlyOnDeparture(t *testing.T) {
	leaving := api.Status{State: identity.StateLeaving, RecordCount: 10}
	for _, testCase := range []struct {
		name            string
		statuses        statusSequence
		expectedSuccess bool
	}{
		{"departure", statusSequence{leaving, {State: identity.StateDeparted}}, true},
		{"crash", statusSequence{leaving}, false},
		{"eviction with records left", statusSequence{{State: identity.StateDeparted, RecordCount: 1}}, false},
		{"cancelled leave", statusSequence{{State: identity.StateActive}}, false},
	} {
		if err := FollowLeave(t.Context(), &testCase.statuses, io.Discard); (err == nil) != testCase.expectedSuccess {
			t.Errorf("%s: error is %v, expected success to be %v", testCase.name, err, testCase.expectedSuccess)
		}
	}
}
