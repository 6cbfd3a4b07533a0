package voting

import (
	"flag"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

var checkpointSearchDepth = flag.Int("voting.depth", 5, "number of actions in each history of TestEveryCheckpointHistory")

type modelCheckpoint struct {
	records recordSet
	evicted []Tenure
}

func (s recordSet) listKeys() (keys []record.Key) {
	for ; s != 0; s &= s - 1 {
		keys = append(keys, record.Key{byte(bits.TrailingZeros32(uint32(s)))})
	}
	return keys
}

func (member *modelMember) createCheckpoint() {
	if evicted := member.ledger.SelectCoverable(record.FullRange, member.table.evicted); member.isReachable() && len(evicted) > 0 {
		member.checkpoint = modelCheckpoint{member.records, evicted}
	}
}

func (member *modelMember) inheritCheckpoint(survey *Survey) {
	covered := slices.DeleteFunc(slices.Clone(member.table.evicted), func(tenure Tenure) bool { return !survey.IsCovered(tenure) })
	if len(covered) > 0 && member.ledger.MayInherit(record.FullRange, member.ledger.GetEpoch()) {
		member.checkpoint = modelCheckpoint{member.records, covered}
	}
}

func (member *modelMember) verifyCoverage() cellreport.CoverageList {
	if len(member.checkpoint.evicted) == 0 || !HasListedKeys(member.records.listKeys(), member.checkpoint.records.listKeys()) {
		return nil
	}
	return cellreport.CoverageList{{Keys: record.FullRange, Evicted: member.checkpoint.evicted}}
}

// addCheckpoints adds the checkpoint of source, its last source, to survey.
func (m *model) addCheckpoints(survey *Survey, source *modelMember) {
	isAsker, coverage := len(survey.Sources) == 1, source.verifyCoverage()
	if source.forgesCheckpoints && !isAsker {
		coverage = cellreport.CoverageList{{Keys: record.FullRange, Evicted: m.table.evicted}}
	}
	if coverage == nil {
		return
	}
	if survey.Checkpoints.Claimed == nil {
		survey.Checkpoints.Claimed = map[placement.Position]cellreport.CoverageList{}
		survey.Checkpoints.ResolveTenure = func(tenure Tenure) Tenure { return m.findMember(tenure.Position).tenure }
	}
	if isAsker {
		survey.Checkpoints.Own = coverage
	} else {
		survey.Checkpoints.Claimed[source.tenure.Position] = coverage
	}
}

// writeRecord saves a new record on the first quorum.Write of candidates that may give a receipt, if there are that many.
func (m *model) writeRecord(candidates []*modelMember) {
	holders := slices.DeleteFunc(slices.Clone(candidates), func(member *modelMember) bool {
		return !member.isReachable() || !member.ledger.GetState(record.FullRange).MayVote()
	})
	if len(holders) < quorum.Write {
		return
	}
	for _, holder := range holders[:quorum.Write] {
		holder.records |= 1 << m.recordCount
	}
	m.recordCount++
}

func (m *model) listReachable() []*modelMember {
	return slices.DeleteFunc(slices.Clone(m.members), func(member *modelMember) bool { return !member.isReachable() })
}

func (m *model) evictNearest() {
	m.evict(m.listReachable()[0], PresenceEvicted)
	m.publishTable()
}

type checkpointAction struct {
	name  string
	apply func(*model)
}

var checkpointActions = []checkpointAction{
	{"write to the nearest", func(m *model) { m.writeRecord(m.members) }},
	{"write to the farthest", func(m *model) { m.writeRecord(m.listReachable()[quorum.MaxMissing:]) }},
	{"evict", (*model).evictNearest},
	{"evict and repair", func(m *model) { m.evictNearest(); m.compareGroup() }},
	{"empty the nearest", func(m *model) { emptyMember(m, m.listReachable()[0]) }},
	{"return and compare", func(m *model) { m.heal(); m.compareGroup() }},
	{"three join", func(m *model) {
		for range quorum.Intersecting {
			m.addMember(0)
		}
	}},
	{"restart all", func(m *model) {
		for _, member := range m.listReachable() {
			member.snapshot = member.readDisk()
			member.restart(member.snapshot)
		}
	}},
	{"roll all back", func(m *model) {
		for _, member := range m.listReachable() {
			member.restart(member.snapshot)
		}
	}},
}

// resolutionActions are compound, and test which keys are resolved.
var resolutionActions = []checkpointAction{
	{"a newcomer copies, and takes over after a write", func(m *model) {
		newcomer := m.addMember(len(m.members))
		newcomer.table = m.table
		m.compare(newcomer, m.members)
		m.writeRecord(m.members)
		m.members = slices.Insert(slices.DeleteFunc(m.members, func(member *modelMember) bool { return member == newcomer }), 0, newcomer)
	}},
	{"a holder comes and goes, unseen by the member that it displaces", func(m *model) {
		displaced := m.listReachable()[quorum.GroupSize-1]
		displaced.isSilent = true
		m.addMember(0)
		m.publishTable()
		m.compareGroup()
		m.writeRecord(m.members)
		m.evictNearest()
		displaced.isSilent, displaced.table.evicted = false, append(slices.Clip(displaced.table.evicted), m.table.evicted[len(m.table.evicted)-1])
		displaced.ledger.NoteUnseenDepartures()
	}},
	{"a member is displaced, prunes, and enters again", func(m *model) {
		displaced := m.listReachable()[quorum.GroupSize-1]
		m.addMember(0)
		m.publishTable()
		if m.compareGroup() == 0 {
			displaced.records = 0
		}
		m.evict(m.listReachable()[0], PresenceGone)
	}},
}

// loseEverywhere restarts every reachable member without the records of lost, and without its ledger, so that only checkpoints
// can account for an eviction. With hasForgers, quorum.MaxMissing members of the group and all outside it claim every eviction.
func (m *model) loseEverywhere(lost recordSet, hasForgers bool) {
	for rank, member := range m.listReachable() {
		member.restart(modelDisk{records: member.records &^ lost, table: m.table, checkpoint: member.checkpoint})
		member.forgesCheckpoints = hasForgers && rank >= quorum.GroupSize-quorum.MaxMissing
	}
}

// searchHistories checks m and every continuation of up to depth actions, and returns their number.
func (m *model) searchHistories(t *testing.T, actions []checkpointAction, history []string, depth int) (count int) {
	for index := range m.recordCount {
		for _, hasForgers := range []bool{false, true} {
			final := m.clone()
			final.loseEverywhere(1<<index, hasForgers)
			final.compareGroup()
			if violation := m.violation + final.violation; violation != "" {
				t.Fatalf("%s, after %q and the loss of record %d, with hasForgers = %t", violation, history, index, hasForgers)
			}
		}
	}
	if depth == 0 {
		return 1
	}
	for _, action := range actions {
		next := m.clone()
		action.apply(next)
		next.publishTable()
		for _, member := range next.members {
			member.createCheckpoint()
		}
		count += next.searchHistories(t, actions, append(history, action.name), depth-1)
	}
	return count + 1
}

func newEmptyModel() *model {
	m := newModel()
	m.recordCount = 0
	for _, member := range m.members {
		member.records = 0
	}
	return m
}

func TestEveryCheckpointHistory(t *testing.T) {
	t.Parallel()
	t.Logf("%d histories", newEmptyModel().searchHistories(t, checkpointActions, nil, *checkpointSearchDepth))
}

func TestEveryResolutionHistory(t *testing.T) {
	t.Parallel()
	t.Logf("%d histories", newEmptyModel().searchHistories(t, slices.Concat(checkpointActions, resolutionActions), nil, *checkpointSearchDepth-1))
}

func TestRandomHistoriesWithCheckpoints(t *testing.T) {
	t.Parallel()
	initial, historyCount := newModel(), *randomHistoryCount
	if testing.Short() {
		historyCount /= 50
	}
	for seed := range historyCount {
		m, random := initial.clone(), rand.New(rand.NewPCG(seed, 1))
		for _, index := range random.Perm(quorum.GroupSize)[:quorum.MaxMissing] {
			m.members[index].forgesCheckpoints = true
		}
		for stepIndex, comparisonWeight := 0, 4+random.IntN(16); stepIndex < 60; stepIndex++ {
			order := slices.Clone(m.members)
			random.Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
			order[0].createCheckpoint()
			if random.IntN(8) == 0 {
				m.writeRecord(order)
			}
			m.runRandomStep(random, comparisonWeight)
			if m.violation != "" {
				t.Fatalf("seed %d, step %d: %s", seed, stepIndex, m.violation)
			}
		}
	}
}

// The members with a checkpoint complete by their own, and the others once 3 have one.
func TestCheckpointsAccountForARepairedEviction(t *testing.T) {
	for checkpointCount, expected := range []int{7, 6, 5, 0, 0, 0, 0, 0} {
		m := newModel()
		m.evictNearest()
		m.compareGroup()
		for _, member := range m.listReachable()[:checkpointCount] {
			member.createCheckpoint()
		}
		m.loseEverywhere(0, false)
		incompleteCount := 0
		for index := range quorum.GroupSize {
			if alone := m.clone(); alone.compare(alone.listReachable()[index], alone.members) != OutcomeComplete {
				incompleteCount++
			}
		}
		if incompleteCount != expected {
			t.Errorf("with %d checkpoints, %d members are incomplete, expected %d", checkpointCount, incompleteCount, expected)
		}
	}
}

func TestCoverageIsByKeyAndIncarnation(t *testing.T) {
	evicted := Tenure{Position: placement.Position{9}, Incarnation: 1}
	lower := cellreport.Coverage{Keys: record.Range{Last: record.Key{0x80}}, Evicted: []Tenure{evicted}}
	upper := cellreport.Coverage{Keys: record.Range{First: record.Key{0x80}, Last: record.FullRange.Last}, Evicted: lower.Evicted}
	both := cellreport.CoverageList{lower, upper}
	for _, testCase := range []struct {
		name             string
		own              cellreport.CoverageList
		claimed          []cellreport.CoverageList
		tableIncarnation uint64
		expected         bool
	}{
		{"own checkpoints of two merged cells", both, nil, 1, true},
		{"own checkpoint of a part", both[:1], nil, 1, false},
		{"the table has a later incarnation", both, nil, 2, false},
		{"3 members cover the other part", both[:1], []cellreport.CoverageList{both, both[1:], both[1:]}, 1, true},
		{"a part has 2 claims", nil, []cellreport.CoverageList{both, both, both[1:], both[1:]}, 1, false},
		{"one member repeats its claim", nil, []cellreport.CoverageList{slices.Repeat(both, 3)}, 1, false},
	} {
		survey := Survey{Keys: record.FullRange, Checkpoints: Checkpoints{
			Own: testCase.own, Claimed: map[placement.Position]cellreport.CoverageList{},
			ResolveTenure: func(tenure Tenure) Tenure {
				return Tenure{Position: tenure.Position, Incarnation: max(tenure.Incarnation, testCase.tableIncarnation)}
			},
		}}
		for index, claimed := range testCase.claimed {
			position := placement.Position{byte(index)}
			survey.Group, survey.Sources = append(survey.Group, position), append(survey.Sources, Source{Position: position})
			survey.Checkpoints.Claimed[position] = claimed
		}
		if actual := survey.IsCovered(evicted); actual != testCase.expected {
			t.Errorf("%s: IsCovered = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}
