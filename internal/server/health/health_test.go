package health

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestEvaluate(t *testing.T) {
	down := make([]placement.Position, 1)
	for _, testCase := range []struct {
		expected string
		alter    func(*Observation, *api.Status)
	}{
		{"ok []", func(*Observation, *api.Status) {}},
		{"ok []", func(_ *Observation, s *api.Status) { s.LiveCopyShares = api.CopyShares{5: 0.05, 6: 0.95} }},
		{"ok [joining]", func(_ *Observation, s *api.Status) { s.State, s.Voting = identity.StateJoining, false }},
		{"warning [small_capacity]", func(_ *Observation, s *api.Status) {
			s.State, s.Voting, s.Alarms = identity.StateJoining, false, []string{"capacity is too small for the node's certificate"}
		}},
		{"ok [leaving]", func(_ *Observation, s *api.Status) { s.State, s.Voting = identity.StateLeaving, false }},
		{"warning [damaged_records leaving]", func(o *Observation, s *api.Status) {
			o.HasLease, o.UnleasedDuration, s.State, s.RecordCount, s.DamagedCount = false, leaseGracePeriod, identity.StateDeparted, 1, 1
		}},
		{"ok [joining no_address]", func(o *Observation, s *api.Status) {
			s.State, s.Voting, o.LacksAddress = identity.StateJoining, false, true
		}},
		{"ok [catching_up]", func(_ *Observation, s *api.Status) { s.Voting = false }},
		{"ok [no_support]", func(_ *Observation, s *api.Status) { s.Voting, s.NotVotingReason = false, api.ReasonNoSupport }},
		{"warning [no_support]", func(o *Observation, s *api.Status) {
			s.Voting, s.NotVotingReason, o.UnsupportedDuration = false, api.ReasonNoSupport, leaseGracePeriod
		}},
		{"ok [no_lease]", func(o *Observation, _ *api.Status) { o.HasLease, o.UnleasedDuration = false, leaseGracePeriod-1 }},
		{"warning [no_lease]", func(o *Observation, _ *api.Status) { o.HasLease, o.HasReachedPeer = false, false }},
		{"ok []", func(_ *Observation, s *api.Status) { s.CapacityBytes, s.UsableCapacityBytes = 100, 75 }},
		{"warning [small_filesystem]", func(_ *Observation, s *api.Status) { s.CapacityBytes, s.UsableCapacityBytes = 100, 74 }},
		{"critical [no_lease]", func(o *Observation, _ *api.Status) { o.HasLease, o.UnleasedDuration = false, leaseGracePeriod }},
		{"ok [neighbors_down]", func(_ *Observation, s *api.Status) { s.UnreachableNeighbors = down }},
		{"warning [few_copies]", func(_ *Observation, s *api.Status) { s.LiveCopyShares = api.CopyShares{5: 0.5, 7: 0.5} }},
		{"warning [few_copies]", func(_ *Observation, s *api.Status) { s.LiveCopyShares = api.CopyShares{4: 0.001, 7: 0.999} }},
		{"ok []", func(o *Observation, s *api.Status) {
			o.FewCopiesDuration, s.LiveCopyShares = copyGracePeriod-1, api.CopyShares{3: 1}
		}},
		{"critical [no_quorum]", func(o *Observation, _ *api.Status) { o.UnwritableShare = 0.001 }},
		{"critical [isolated]", func(o *Observation, _ *api.Status) { o.IsIsolated, o.UnwritableShare = true, 1 }},
		{"critical [revoked]", func(_ *Observation, s *api.Status) { s.State = identity.StateRevoked }},
		{"critical [disk_failed]", func(_ *Observation, s *api.Status) { s.Voting, s.Alarms = false, []string{"the disk has failed: EIO"} }},
		{"critical [alarm]", func(_ *Observation, s *api.Status) {
			s.Alarms = []string{"no member has accepted the prune log: member 0123456789ab: " + wire.StatusDiskFailed.String()}
		}},
		{"critical [possible_loss full]", func(o *Observation, s *api.Status) {
			o.IsFull, s.Alarms = true, []string{"the disk is too full", "possible data loss"}
		}},
		{"critical [alarm]", func(_ *Observation, s *api.Status) { s.Alarms = []string{"of another kind"} }},
		{"warning [damaged_records]", func(_ *Observation, s *api.Status) { s.DamagedCount = 1 }},
		{"ok [pruning_blocked]", func(_ *Observation, s *api.Status) { s.BlockedCells = make([]api.BlockedCell, 1) }},
		{"warning [pruning_blocked]", func(o *Observation, s *api.Status) {
			o.IsSurplusOverdue, s.BlockedCells = true, make([]api.BlockedCell, 1)
		}},
		{"warning [no_notary]", func(o *Observation, _ *api.Status) { o.LacksNotary = true }},
		{"warning [notary_stopped]", func(o *Observation, _ *api.Status) { o.NotaryStopCause = api.ErrBusy }},
		{"warning [prune_log_shortened]", func(o *Observation, _ *api.Status) { o.MissingDeletionCount = 1 }},
	} {
		observation := Observation{HasLease: true, HasReachedPeer: true, FewCopiesDuration: copyGracePeriod, Status: api.Status{State: identity.StateActive, Voting: true}}
		testCase.alter(&observation, &observation.Status)
		verdict, problems := Evaluate(observation)
		var codes []api.ProblemCode
		for _, problem := range problems {
			codes = append(codes, problem.Code)
		}
		if actual := fmt.Sprintf("%s %s", verdict, codes); actual != testCase.expected {
			t.Errorf("Evaluate() = %s, expected %s", actual, testCase.expected)
		}
	}
}

func TestFormatShareNeverRoundsToAllOrNothing(t *testing.T) {
	for share, expected := range map[float64]string{0: "0%", 1: "100%", 0.456: "46%", 0.000056: "0.01%", 0.99999: "99.999%"} {
		if actual := FormatShare(share); actual != expected {
			t.Errorf("FormatShare(%v) = %s, expected %s", share, actual, expected)
		}
	}
}

func TestMeter(t *testing.T) {
	var meter Meter
	for _, step := range []struct {
		elapsed                   time.Duration
		doneBytes, remainingBytes int64
		expected                  string
	}{
		{0, 5000, 0, "[]"},
		{10 * time.Second, 5100, 900, "[{leave 100 1000 10 90}]"},
		{20 * time.Second, 5400, 600, "[{leave 400 1000 20 30}]"},
		{20*time.Second + rateWindow, 5400, 600, "[{leave 400 1000 0 0}]"},
		{time.Hour, 6000, 0, "[]"},
		{time.Hour + time.Second, 6000, 50, "[{leave 0 50 0 0}]"},
	} {
		if actual := fmt.Sprint(meter.Update(sched.Instant(1).Add(step.elapsed), Work{api.ActivityLeave, step.doneBytes, step.remainingBytes, true, false})); actual != step.expected {
			t.Errorf("progress after %v = %s, expected %s", step.elapsed, actual, step.expected)
		}
	}
}

// newRing returns memberCount members at random positions on 32 rings.
func newRing(random *rand.Rand, memberCount int) (*placement.Ring, []placement.Position) {
	const ringCount = 32
	positions, holders := placement.SpreadPositions(memberCount), make([]placement.Holder, memberCount)
	for index, position := range positions {
		prefixes := make([]uint32, ringCount)
		for ringIndex := range prefixes {
			prefixes[ringIndex] = random.Uint32() | 1
		}
		holders[index] = placement.Holder{Position: position, Prefixes: placement.NewRingPrefixes(prefixes)}
	}
	return placement.NewRings(ringCount, holders), positions
}

func TestEvaluateNetworkAgreesWithCountPerCell(t *testing.T) {
	ring, positions := newRing(rand.New(rand.NewPCG(1, 1)), 20)
	for downCount, expected := range map[int]api.Health{0: api.HealthOK, 1: api.HealthWarning, 9: api.HealthCritical} {
		var members []*identity.Member
		var reports []wire.Report
		for index, position := range positions {
			members, reports = append(members, &identity.Member{Certificate: identity.Certificate{Position: position}}), append(reports, wire.Report{Position: position})
			if index >= downCount {
				reports[index].Health, reports[index].Held = api.HealthOK, NewSpans(ring.FindResponsibility(position)).Pack()
			}
		}
		var expectedShares api.CopyShares
		for cell := range ring.SplitCells(record.RangeSet{record.FullRange}) {
			live := slices.DeleteFunc(slices.Clone(cell.Group), func(position placement.Position) bool { return slices.Contains(positions[:downCount], position) })
			expectedShares[len(live)] += NewSpan(cell.Range).GetShare()
		}
		if actual := EvaluateNetwork(ring, members, reports); actual.LiveCopyShares != expectedShares || actual.Health != expected || len(actual.Nodes) != downCount {
			t.Errorf("with %d members down, the status is %+v, expected %s and shares %v", downCount, actual, expected, expectedShares)
		}
	}
}

// countRoundsToDetection returns the number of rounds until the tracker of self, which has been running, finds keys without a write quorum.
func countRoundsToDetection(t *testing.T, random *rand.Rand, ring *placement.Ring, self placement.Position, isDown func(placement.Position) bool) (roundCount int) {
	var tracker Tracker
	held := NewSpans(ring.FindResponsibility(self))
	tracker.SetCells(self, slices.Collect(ring.SplitCells(ring.FindResponsibility(self))), random.IntN)
	runRound := func(isFaulty bool) int {
		probed := tracker.StartRound(held, maxProbeCount, getUnknownContact)
		for _, position := range probed {
			tracker.RecordProbe(position, !isFaulty || !isDown(position), nil)
		}
		return len(probed)
	}
	for range 3 {
		if probeCount := runRound(false); probeCount != RoutineProbeCount {
			t.Fatalf("a round in a healthy network has %d probes, expected %d", probeCount, RoutineProbeCount)
		}
	}
	for ; tracker.ComputeCoverage(held).UnwritableShare == 0 && roundCount < 1000; roundCount++ {
		runRound(true)
	}
	return roundCount
}

func TestTrackerFindsFailuresAmongHundredsOfNeighbors(t *testing.T) {
	const trialCount = 21
	random := rand.New(rand.NewPCG(1, 1))
	ring, positions := newRing(random, 4000)
	var massRounds, cellRounds []int
	for trial := range trialCount {
		isDown := map[placement.Position]bool{}
		for _, position := range positions {
			isDown[position] = random.Float64() < 0.2
		}
		massRounds = append(massRounds, countRoundsToDetection(t, random, ring, positions[trial], func(position placement.Position) bool { return isDown[position] }))
		group, survivorRounds := ring.FindGroup(record.ComputeKey([]byte{byte(trial)})), []int{}
		for _, survivor := range group[3:] {
			survivorRounds = append(survivorRounds, countRoundsToDetection(t, random, ring, survivor, group[:3].Contains))
		}
		// One pass over 450 neighbors takes 113 rounds.
		if cellRounds = append(cellRounds, slices.Min(survivorRounds)); slices.Max(survivorRounds) > 116 {
			t.Errorf("the survivors of one group need %v rounds, expected at most one pass", survivorRounds)
		}
	}
	slices.Sort(massRounds)
	slices.Sort(cellRounds)
	if t.Logf("rounds with 20%% down: %v; until the first survivor of one group with 3 down: %v", massRounds, cellRounds); slices.Max(massRounds) > 11 {
		t.Errorf("detection takes up to %d rounds, expected at most the 11 of a minute", slices.Max(massRounds))
	}
}

// A departure merges cells, so that several members each lack a different part of one cell until they have repaired it.
func TestTrackerCountsPartlyHeldCellsPerKey(t *testing.T) {
	positions := placement.SpreadPositions(7)
	var tracker Tracker
	tracker.SetCells(positions[0], []placement.Cell{{Range: record.FullRange, Group: positions}}, func(int) int { return 0 })
	tracker.RecordProbe(positions[1], true, &wire.Report{Held: Spans{{pointCount / 4, pointCount}}.Pack()})
	tracker.RecordProbe(positions[2], true, &wire.Report{Held: Spans{{0, pointCount / 2}}.Pack()})
	expected := api.CopyShares{6: 0.75, 7: 0.25}
	if actual := tracker.ComputeCoverage(Spans{{0, pointCount}}).LiveCopyShares; actual != expected {
		t.Errorf("LiveCopyShares = %v, expected %v", actual, expected)
	}
}

func TestTrackerLimitsFollowUps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	ring, positions := newRing(random, 1000)
	keys := ring.FindResponsibility(positions[0])
	// No probe is answered. Outside a catch-up, that has consequences only from the third round on.
	for isCatchingUp, roundCount := range map[bool]int{false: downFailureCount, true: 10} {
		tracker := Tracker{IsCatchingUp: isCatchingUp}
		tracker.SetCells(positions[0], slices.Collect(ring.SplitCells(keys)), random.IntN)
		for round := range roundCount {
			probed := tracker.StartRound(NewSpans(keys), maxProbeCount, getUnknownContact)
			if len(probed) > downFailureCount*RoutineProbeCount {
				t.Fatalf("IsCatchingUp is %v: round %d has %d probes, expected only the routine ones and their repetitions", isCatchingUp, round, len(probed))
			}
			for _, position := range probed {
				tracker.RecordProbe(position, false, nil)
			}
		}
	}
}

// BenchmarkEvaluateNetwork judges a survey of 40,000 members on 32 rings, of which 5% are unreachable.
func BenchmarkEvaluateNetwork(b *testing.B) {
	const memberCount, ringCount = 40_000, 32
	random, prefixes, holders := rand.New(rand.NewPCG(1, 1)), make([]uint32, ringCount), make([]placement.Holder, memberCount)
	var members []*identity.Member
	for index, position := range placement.SpreadPositions(memberCount) {
		for ringIndex := range prefixes {
			prefixes[ringIndex] = random.Uint32() | 1
		}
		certificate := identity.Certificate{Position: position, RingPrefixes: placement.NewRingPrefixes(prefixes)}
		members, holders[index] = append(members, &identity.Member{Certificate: certificate, State: identity.StateActive}), certificate.ToHolder()
	}
	ring, reports := placement.NewRings(ringCount, holders), make([]wire.Report, memberCount)
	for index, member := range members {
		reports[index].Position = member.Position()
		if index%20 > 0 {
			reports[index].Health, reports[index].Held = api.HealthOK, NewSpans(ring.FindResponsibility(member.Position())).Pack()
		}
	}
	for b.Loop() {
		if status := EvaluateNetwork(ring, members, reports); status.UnreachableCount != memberCount/20 {
			b.Fatalf("%d members are unreachable, expected %d", status.UnreachableCount, memberCount/20)
		}
	}
}
