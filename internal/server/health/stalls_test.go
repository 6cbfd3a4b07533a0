package health

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

var surveyCount = flag.Int("surveys", 0, "number of ordinary surveys of each size in TestVerdictOfLargeNetwork, which then only logs their verdicts")

// syntheticNetwork is a network under 5% churn: a successor has deferred its copy in 30% of the cells, and two lack 1% of them.
type syntheticNetwork struct {
	ring    *placement.Ring
	members []*identity.Member
	held    [][]byte
	random  *rand.Rand
}

func newSyntheticNetwork(memberCount, ringCount int) *syntheticNetwork {
	n := &syntheticNetwork{random: rand.New(rand.NewPCG(uint64(memberCount), uint64(ringCount)))}
	holders, indexes, spans := make([]placement.Holder, memberCount), map[placement.Position]int{}, make([]Spans, memberCount)
	for index, position := range placement.SpreadPositions(memberCount) {
		certificate, prefixes := identity.Certificate{Position: position}, make([]uint32, ringCount)
		for ringIndex := range prefixes {
			prefixes[ringIndex] = n.random.Uint32() | 1
		}
		if ringCount > 1 {
			certificate.RingPrefixes = placement.NewRingPrefixes(prefixes)
		}
		n.members = append(n.members, &identity.Member{Certificate: certificate, State: identity.StateActive})
		holders[index], indexes[position] = certificate.ToHolder(), index
	}
	n.ring = placement.NewRings(ringCount, holders)
	for cell := range n.ring.SplitCells(record.RangeSet{record.FullRange}) {
		lackingCount, firstRank := 0, n.random.IntN(len(cell.Group))
		if draw := n.random.Float64(); draw < 0.01 {
			lackingCount = 2
		} else if draw < 0.31 {
			lackingCount = 1
		}
		for rank := lackingCount; rank < len(cell.Group); rank++ {
			if index, span := indexes[cell.Group[(firstRank+rank)%len(cell.Group)]], NewSpan(cell.Range); span.Start == span.End {
				continue
			} else if last := len(spans[index]) - 1; last >= 0 && spans[index][last].End == span.Start {
				spans[index][last].End = span.End
			} else {
				spans[index] = append(spans[index], span)
			}
		}
	}
	for _, held := range spans {
		n.held = append(n.held, held.Pack())
	}
	return n
}

// drawOrdinaryReports has 5% paused, 170 of 40,000 down, 0.5% catching up, 2% joining and 0.3% full. 3% of the uploads fail, with their retries.
func (n *syntheticNetwork) drawOrdinaryReports() []wire.Report {
	reports := make([]wire.Report, len(n.members))
	for index, member := range n.members {
		report := wire.Report{Position: member.Position(), Health: api.HealthOK, Held: n.held[index], Problems: []api.ProblemCode{CodeNoQuorum}}
		report.RecentRequests = &api.RecentRequests{Uploads: api.RequestOutcomes{SuccessCount: 32, FailureCount: 1}}
		switch draw := n.random.Float64(); {
		case draw < 0.05425:
			report = wire.Report{Position: member.Position()}
		case draw < 0.05925:
			report.Held, report.Problems = nil, []api.ProblemCode{CodeCatchingUp}
		case draw < 0.07925:
			report.Problems = append(report.Problems, CodeJoining)
		case draw < 0.08225:
			report.Health, report.Problems = api.HealthWarning, []api.ProblemCode{CodeFull}
		}
		reports[index] = report
	}
	return reports
}

// changeShare applies change to each report that is a reply, with the chance share.
func (n *syntheticNetwork) changeShare(share float64, change func(*wire.Report)) func([]wire.Report) {
	return func(reports []wire.Report) {
		for index := range reports {
			if reports[index].Health != "" && n.random.Float64() < share {
				change(&reports[index])
			}
		}
	}
}

// changeGroup applies change to the reports of count members of one group, and makes the others healthy.
func (n *syntheticNetwork) changeGroup(count int, change func(*wire.Report)) func([]wire.Report) {
	return func(reports []wire.Report) {
		for rank, position := range n.ring.FindGroup(record.Key{0x55}) {
			index := slices.IndexFunc(reports, func(report wire.Report) bool { return report.Position == position })
			if reports[index] = (wire.Report{Position: position, Health: api.HealthOK, Held: n.held[index]}); rank < count {
				change(&reports[index])
			}
		}
	}
}

func TestVerdictOfLargeNetwork(t *testing.T) {
	silence := func(report *wire.Report) { *report = wire.Report{Position: report.Position} }
	emptyDisk := func(report *wire.Report) { report.Held = nil }
	refillDisk := func(report *wire.Report) {
		report.Held, report.Problems = nil, []api.ProblemCode{CodeCatchingUp}
		AddStoredKeys(report, nil)
	}
	setProblem := func(code api.ProblemCode) func(*wire.Report) {
		return func(report *wire.Report) { report.Health, report.Problems = api.HealthWarning, []api.ProblemCode{code} }
	}
	failUploads := func(count int64) func(*wire.Report) {
		return func(report *wire.Report) {
			report.RecentRequests = &api.RecentRequests{Uploads: api.RequestOutcomes{SuccessCount: 32, FailureCount: count}}
		}
	}
	for _, size := range []struct{ memberCount, ringCount int }{{200, 32}, {1000, 1}, {1000, 32}, {10_000, 32}, {40_000, 32}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			if testing.Short() && size.memberCount > 1000 {
				t.Skip("takes seconds")
			}
			t.Parallel()
			n := newSyntheticNetwork(size.memberCount, size.ringCount)
			counts := map[api.Health]int{}
			for range max(*surveyCount, 20_000/size.memberCount, 1) {
				status := EvaluateNetwork(n.ring, n.members, n.drawOrdinaryReports())
				if counts[status.Health]++; status.Health != api.HealthOK {
					t.Logf("%s: %s", status.Health, status.Summary)
				}
			}
			if t.Log(counts); *surveyCount > 0 {
				return
			} else if counts[api.HealthCritical] > 0 || 19*counts[api.HealthWarning] > counts[api.HealthOK] {
				t.Errorf("ordinary surveys have the verdicts %v, expected ok for 95%% and none critical", counts)
			}
			for _, trouble := range []struct {
				name        string
				change      func([]wire.Report)
				minSeverity int
				// minMemberCount is the size from which chance can neither hide the trouble nor resemble it.
				minMemberCount int
			}{
				{"another tenth is silent", n.changeShare(0.1, silence), 1, 1000},
				{"another 3% are silent", n.changeShare(0.03, silence), 1, 10_000},
				{"another quarter is silent", n.changeShare(0.25, silence), 2, 0},
				{"a whole group is silent", n.changeGroup(7, silence), 1, 0},
				{"5 of a group have lost their records", n.changeGroup(5, emptyDisk), 2, 0},
				{"5 of a group are refilling their disks", n.changeGroup(5, refillDisk), 2, 0},
				{"5% have lost their records", n.changeShare(0.05, emptyDisk), 2, 0},
				{"a tenth is full", n.changeShare(0.1, setProblem(CodeFull)), 2, 0},
				{"5% have damaged records", n.changeShare(0.05, setProblem(CodeDamagedRecords)), 1, 0},
				{"one suspects a loss", n.changeGroup(1, setProblem(CodePossibleLoss)), 2, 0},
				{"a third of the uploads fail", n.changeShare(1, failUploads(16)), 1, 0},
				{"two thirds of the uploads fail", n.changeShare(1, failUploads(64)), 2, 0},
			} {
				if size.memberCount < trouble.minMemberCount || size.memberCount > 10_000 && trouble.minMemberCount == 0 && trouble.minSeverity == 2 {
					continue
				}
				reports := n.drawOrdinaryReports()
				trouble.change(reports)
				if status := EvaluateNetwork(n.ring, n.members, reports); status.Health.GetSeverity() < trouble.minSeverity {
					t.Errorf("%s: the verdict is %s, expected a severity of at least %d: %s", trouble.name, status.Health, trouble.minSeverity, status.Summary)
				}
			}
		})
	}
}

func TestNeighborsProblemsAreNotAMembersOwn(t *testing.T) {
	problems := []api.Problem{{Code: CodeNoQuorum, Health: api.HealthCritical}, {Code: CodeFull, Health: api.HealthWarning}, {Code: CodeJoining, Health: api.HealthOK}}
	if withFull, withoutFull := SelectOwnHealth(problems), SelectOwnHealth(slices.Delete(problems, 1, 2)); withFull != api.HealthWarning || withoutFull != api.HealthOK {
		t.Errorf("the own health is %s when full and otherwise %s, expected warning and ok", withFull, withoutFull)
	}
}

func TestOrdinaryStallsDoNotMakeANodeCritical(t *testing.T) {
	const departureTimeout, roundInterval = 10 * time.Minute, 15 * time.Second // Rounds are 5 to 30 s apart.
	n := newSyntheticNetwork(1000, 32)
	group := n.ring.FindGroup(record.Key{0x55})
	self, keys := group[0], n.ring.FindResponsibility(group[0])
	for _, testCase := range []struct {
		name                                      string
		memberCount, silentCount, fullCount, step int
		duration                                  time.Duration
		expected                                  api.Health
	}{
		{"3 of a group are silent", 1000, 3, 0, 0, 14 * time.Minute, api.HealthOK},
		{"2 are silent and 1 is full", 1000, 2, 1, 0, time.Minute, api.HealthOK},
		{"3 are never evicted", 1000, 3, 0, 0, 16 * time.Minute, api.HealthCritical},
		{"3 are silent in a small network", 99, 3, 0, 0, time.Minute, api.HealthCritical},
		{"5 are silent", 1000, 5, 0, 0, time.Minute, api.HealthCritical},
		{"1 is silent and 3 are full", 1000, 1, 3, 0, time.Minute, api.HealthCritical},
		{"every seventh neighbor is silent", 1000, 0, 0, 7, time.Minute, api.HealthCritical},
	} {
		tracker := Tracker{StallTimeout: ComputeStallTimeout(testCase.memberCount, departureTimeout)}
		tracker.SetCells(self, slices.Collect(n.ring.SplitCells(keys)), n.random.IntN)
		for range testCase.duration / roundInterval {
			tracker.round, tracker.Now = tracker.round+1, tracker.Now.Add(roundInterval)
			for index, member := range tracker.order {
				member.probedRound = tracker.round
				if rank := slices.Index(group[1:], member.position); rank >= 0 && rank < testCase.silentCount || rank < 0 && testCase.step > 0 && index%testCase.step == 0 {
					tracker.RecordProbe(member.position, false, nil)
				} else if rank >= 0 && rank < testCase.silentCount+testCase.fullCount {
					tracker.RecordProbe(member.position, true, &wire.Report{Held: Spans{{0, pointCount}}.Pack(), Problems: []api.ProblemCode{CodeFull}})
				}
			}
		}
		coverage := tracker.ComputeCoverage(NewSpans(keys))
		observed := Observation{HasLease: true, UnwritableShare: coverage.UnwritableShare, SharesAfterStalls: coverage.SharesAfterStalls}
		observed.Status = api.Status{Voting: true, Assessment: api.Assessment{LiveCopyShares: coverage.LiveCopyShares, NeighborCount: coverage.NeighborCount, UnreachableNeighbors: coverage.Down}}
		if actual, problems := Evaluate(observed); actual != testCase.expected || coverage.UnwritableShare == 0 || !strings.Contains(problems[0].Summary, "Uploads") {
			t.Errorf("%s: the verdict is %s with %+v, expected %s and a sentence on uploads", testCase.name, actual, problems, testCase.expected)
		}
	}
}

func TestOneWaitingClientDoesNotMakeANodeCritical(t *testing.T) {
	for _, testCase := range []struct {
		memberCount  int
		failureCount int64
		expected     api.Health
	}{{1000, 20, api.HealthWarning}, {1000, 100, api.HealthCritical}, {99, 20, api.HealthCritical}} {
		observed := Observation{HasLease: true, Status: api.Status{Voting: true, ActiveMemberCount: testCase.memberCount}}
		observed.Status.RecentRequests.Uploads.FailureCount = testCase.failureCount
		if actual, _ := Evaluate(observed); actual != testCase.expected {
			t.Errorf("%+v: the verdict is %s", testCase, actual)
		}
	}
}
