package health

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestFullMembersMakeKeysUnwritable(t *testing.T) {
	ring, positions := newRing(rand.New(rand.NewPCG(1, 1)), 7)
	held := Spans{{0, pointCount}}
	for fullCount, isUnwritable := range map[int]bool{2: false, 3: true} {
		var tracker Tracker
		tracker.SetCells(positions[0], []placement.Cell{{Range: record.FullRange, Group: positions}}, func(int) int { return 0 })
		var members []*identity.Member
		var reports []wire.Report
		for index, position := range positions {
			report := wire.Report{Position: position, Health: api.HealthOK, Held: held.Pack()}
			if index < fullCount {
				report.Health, report.Problems = api.HealthWarning, []api.ProblemCode{CodeFull}
			}
			if index == 0 {
				tracker.SetOwnProblems(report.Problems)
			} else {
				tracker.RecordProbe(position, true, &report)
			}
			members, reports = append(members, &identity.Member{Certificate: identity.Certificate{Position: position}}), append(reports, report)
		}
		coverage, network := tracker.ComputeCoverage(held), EvaluateNetwork(ring, members, reports)
		if (coverage.UnwritableShare == 1) != isUnwritable || (len(coverage.WriteBlockers) == fullCount) != isUnwritable {
			t.Errorf("%d full members: coverage is %+v, expected unwritable = %t", fullCount, coverage, isUnwritable)
		}
		if (network.UnwritableShare > 0) != isUnwritable || (network.Health == api.HealthCritical) != isUnwritable {
			t.Errorf("%d full members: the network is %s (%s), expected unwritable = %t", fullCount, network.Health, network.Summary, isUnwritable)
		}
	}
}

func TestVerdictFollowsTheShareOfFailedRequests(t *testing.T) {
	member := api.BlockingMember{Position: placement.Position{0xab}, Reason: "disk is full"}
	for _, testCase := range []struct {
		successCount, failureCount int
		elapsed                    time.Duration
		expected                   string
	}{
		{5, 0, 0, "[]"},
		{100, 1, 0, "[ok]"},
		{99, 1, 0, "[warning]"},
		{0, 2, 0, "[warning]"},
		{3, 3, requestWindow - 1, "[critical]"},
		{3, 3, requestWindow, "[]"},
	} {
		var counter RequestCounter
		for range testCase.successCount {
			counter.AddSuccess()
		}
		for range testCase.failureCount {
			counter.AddFailure(1, []api.BlockingMember{member})
		}
		var problems problemList
		problems.addRequestFailures(api.RecentRequests{Reads: counter.GetOutcomes(sched.Instant(1).Add(testCase.elapsed))})
		var verdicts []api.Health
		for _, problem := range problems {
			verdicts = append(verdicts, problem.Health)
			if !strings.Contains(problem.Summary, "ab0000000000 (disk is full)") {
				t.Errorf("summary %q does not name the member", problem.Summary)
			}
		}
		if actual := fmt.Sprint(verdicts); actual != testCase.expected {
			t.Errorf("%+v: verdicts are %s", testCase, actual)
		}
	}
}
