package voting

import (
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// The model is one cell, whose members run real ledgers. It knows where each copy is. Verdicts do not depend on the records,
// so one run follows 21 records at once: one for each write quorum of the first group.

type recordSet uint32

var wholeCell = record.RangeSet{record.FullRange}

// modelDisk is what a member finds at a start.
type modelDisk struct {
	records    recordSet
	saved      Saved
	table      modelTable
	checkpoint modelCheckpoint
}

// modelTable is a member's knowledge of the membership.
type modelTable struct{ group, evicted []Tenure }

type modelMember struct {
	tenure     Tenure
	presence   Presence
	isSilent   bool
	ledger     Ledger
	records    recordSet
	table      modelTable
	snapshot   modelDisk
	checkpoint modelCheckpoint
	// forgesCheckpoints makes the member claim a valid checkpoint of every eviction.
	forgesCheckpoints bool
	// unreadable has records that are on the disk, but not in its index.
	unreadable recordSet
	// isReplaced is set once a comparison has completed after the member's eviction. The network has then had all of its records.
	isReplaced bool
	// isFull keeps the member from fetching. If that leaves it incomplete, it adopts no former holder, as if their names had not reached it.
	isFull bool
}

type model struct {
	// members is in ascending order of the distance from the cell.
	members []*modelMember
	table   modelTable
	// recordCount is the number of saved records.
	recordCount int
	// violation describes the first wrong verdict.
	violation string
}

func findTenure(tenures []Tenure, position placement.Position) int {
	return slices.IndexFunc(tenures, func(tenure Tenure) bool { return tenure.Position == position })
}

func newModel() *model {
	m := &model{}
	for range quorum.GroupSize {
		m.addMember(len(m.members))
	}
	m.publishTable()
	m.writeToEveryQuorum()
	for _, member := range m.members {
		member.ledger.ApplyComparison(Comparison{Keys: record.FullRange, Epoch: member.ledger.GetEpoch(), Outcome: OutcomeComplete})
		member.snapshot = member.readDisk()
		member.snapshot.records = 0
	}
	return m
}

// writeToEveryQuorum saves one record on each write quorum of the nearest members, which must be the group.
func (m *model) writeToEveryQuorum() {
	m.recordCount = 0
	for holders := range uint(1) << quorum.GroupSize {
		if bits.OnesCount(holders) == quorum.Write {
			for index, member := range m.members {
				member.records |= recordSet(holders>>index&1) << m.recordCount
			}
			m.recordCount++
		}
	}
}

func (m *model) clone() *model {
	cloned := &model{table: m.table, recordCount: m.recordCount}
	for _, member := range m.members {
		cloned.members = append(cloned.members, new(*member))
	}
	return cloned
}

func (m *model) addMember(rank int) *modelMember {
	member := &modelMember{tenure: Tenure{Position: placement.Position{byte(len(m.members))}}, presence: PresenceMember, ledger: NewLedger(), table: modelTable{group: m.table.group}}
	member.snapshot = member.readDisk()
	member.ledger.SetRetained(wholeCell)
	m.members = slices.Insert(m.members, rank, member)
	return member
}

func (member *modelMember) isReachable() bool {
	return member.presence == PresenceMember && !member.isSilent
}

func (member *modelMember) getResponsibility() record.RangeSet {
	if findTenure(member.table.group, member.tenure.Position) < 0 {
		return nil
	}
	return wholeCell
}

func (member *modelMember) readDisk() modelDisk {
	return modelDisk{member.records, member.ledger.Export(member.getResponsibility(), Clock{}), member.table, member.checkpoint}
}

func (member *modelMember) restart(disk modelDisk) {
	member.records, member.table, member.checkpoint = disk.records, disk.table, disk.checkpoint
	member.ledger = RestoreLedger(disk.saved, member.getResponsibility(), Clock{}, 0)
}

func (member *modelMember) loseRecords() {
	member.records = 0
	member.ledger.LoseRecords(wholeCell)
}

func (m *model) evict(member *modelMember, presence Presence) {
	member.presence, member.isReplaced, m.table.evicted = presence, false, append(slices.Clip(m.table.evicted), member.tenure)
}

// publishTable gives the current table to each reachable member, as membership.Service does. Members outside the group forget at once.
func (m *model) publishTable() {
	m.table.group = nil
	for index := 0; len(m.table.group) < quorum.GroupSize; index++ {
		if index == len(m.members) {
			m.addMember(index)
		}
		if m.members[index].presence == PresenceMember {
			m.table.group = append(m.table.group, m.members[index].tenure)
		}
	}
	for _, member := range m.members {
		if member.isReachable() {
			member.applyTable(m.table)
		}
	}
}

func (member *modelMember) applyTable(next modelTable) {
	for _, tenure := range member.table.group {
		if findTenure(next.group, tenure.Position) < 0 {
			member.ledger.AddFormerHolder(tenure, wholeCell, 0)
		}
	}
	for _, tenure := range next.group {
		if findTenure(member.table.group, tenure.Position) < 0 {
			member.ledger.AddEntrant(tenure.Position, wholeCell)
		}
	}
	for _, tenure := range next.evicted {
		if !slices.Contains(member.table.evicted, tenure) {
			member.ledger.AddFormerHolder(tenure, wholeCell, 0)
		}
	}
	member.table = next
	member.ledger.SetResponsibility(member.getResponsibility(), nil, 0)
	member.ledger.SetRetained(member.getResponsibility())
	if member.getResponsibility() == nil {
		member.ledger.ExpireOutside(nil, 0)
	}
}

func (m *model) findMember(position placement.Position) *modelMember {
	return m.members[m.findRank(position)]
}

func (m *model) findRank(position placement.Position) int {
	return slices.IndexFunc(m.members, func(member *modelMember) bool { return member.tenure.Position == position })
}

// newSurvey returns a survey of asker without sources.
func (m *model) newSurvey(asker *modelMember) Survey {
	survey := Survey{Keys: record.FullRange, Sources: make([]Source, 0, len(m.members)), FindPresence: func(tenure Tenure) Presence {
		return m.findMember(tenure.Position).presence
	}}
	survey.IsNearer = func(_ record.Key, a, b placement.Position) bool { return m.findRank(a) < m.findRank(b) }
	for _, tenure := range m.table.group {
		survey.Group = append(survey.Group, tenure.Position)
	}
	return survey
}

// compare runs a comparison of asker. It adds one source at a time, in order, and stops if the verdict is complete before a source with further records.
func (m *model) compare(asker *modelMember, order []*modelMember) Outcome {
	survey := m.newSurvey(asker)
	isStopped, lacksSpace := false, false
	for _, source := range slices.Concat([]*modelMember{asker}, order) {
		if !source.isReachable() || survey.findSource(source.tenure.Position) != nil {
			continue
		}
		if isStopped = source.records&^asker.records != 0 && survey.Evaluate().Outcome == OutcomeComplete; isStopped {
			break
		}
		report := source.ledger.BuildReport(record.FullRange, true)
		report.HasUnreadableData, report.Nearby.Evicted = source.unreadable != 0, source.table.evicted
		survey.Sources = append(survey.Sources, Source{source.tenure.Position, report})
		m.addCheckpoints(&survey, source)
		if lacksSpace = lacksSpace || asker.isFull && source.records&^asker.records != 0; !lacksSpace {
			asker.records |= source.records
		}
	}
	survey.IsNearbyCovered = !isStopped && !slices.ContainsFunc(m.members, func(member *modelMember) bool { return member.presence == PresenceMember && member.isSilent })
	verdict := survey.Evaluate()
	if lacksSpace {
		verdict.Outcome = min(verdict.Outcome, OutcomeIncomplete)
	}
	if !lacksSpace {
		asker.inheritCheckpoint(&survey)
	}
	asker.ledger.ApplyComparison(Comparison{Keys: record.FullRange, Epoch: asker.ledger.GetEpoch(), Outcome: verdict.Outcome, IsFirstTenure: verdict.RulesOutFormerHolder(asker.tenure.Position)})
	if verdict.Outcome == OutcomeComplete {
		m.checkComplete(asker)
	}
	for _, named := range verdict.FormerHolders {
		if verdict.Outcome == OutcomeIncomplete && !lacksSpace && !asker.ledger.HasFormerHolder(named) {
			asker.ledger.AddFormerHolder(named.Tenure, wholeCell, 0)
		}
	}
	return verdict.Outcome
}

// checkComplete requires that asker has every record that is on a disk which can still return.
func (m *model) checkComplete(asker *modelMember) {
	for _, member := range m.members {
		if (member.records|member.unreadable)&^asker.records != 0 && member.presence != PresenceGone && m.violation == "" {
			m.violation = fmt.Sprintf("member %d is complete without a record of member %d", asker.tenure.Position[0], member.tenure.Position[0])
		}
		member.isReplaced = member.presence == PresenceEvicted
	}
}

// compareGroup has each reachable member of the group compare once, and returns how many do not complete.
func (m *model) compareGroup() (incompleteCount int) {
	for _, tenure := range m.table.group {
		if asker := m.findMember(tenure.Position); asker.isReachable() && m.compare(asker, m.members) != OutcomeComplete {
			incompleteCount++
		}
	}
	return incompleteCount
}

// heal brings back every member that is not revoked.
func (m *model) heal() {
	for _, member := range m.members {
		member.records, member.unreadable = member.records|member.unreadable, 0
		if member.isSilent = false; member.presence == PresenceEvicted {
			member.returnAfterEviction()
		}
	}
	m.publishTable()
}

func (member *modelMember) returnAfterEviction() {
	if member.isReplaced {
		member.records, member.snapshot.records = 0, 0 // The rules do not rely on these copies, so the check must not either.
	}
	member.presence, member.isReplaced = PresenceMember, false
	member.tenure.Incarnation++
	member.ledger.DistrustDisk(wholeCell)
}

type fate struct {
	name string
	// isFaulty is false if the member keeps its copies and answers.
	isFaulty, isDisplaced bool
	apply                 func(*model, *modelMember)
}

func (f fate) String() string { return f.name }

func keepMember(*model, *modelMember)              {}
func rollBackMember(_ *model, member *modelMember) { member.restart(member.snapshot) }
func silenceMember(_ *model, member *modelMember)  { member.isSilent = true }
func evictMember(m *model, member *modelMember)    { m.evict(member, PresenceEvicted) }

// emptyMember leaves the member with the current table, and so without any knowledge of former holders.
func emptyMember(m *model, member *modelMember) { member.restart(modelDisk{table: m.table}) }

var fates = []fate{
	{"intact", false, false, keepMember},
	{"lapsed", false, false, func(_ *model, member *modelMember) { member.ledger.RestartCatchUp() }},
	{"rolled back", true, false, rollBackMember},
	{"partly lost", true, false, func(_ *model, member *modelMember) { member.loseRecords() }},
	{"unreadable", true, false, func(_ *model, member *modelMember) {
		member.restart(member.readDisk())
		member.records, member.unreadable = 0, member.records
	}},
	{"silent", true, false, silenceMember},
	{"evicted", true, false, evictMember},
	{"revoked, or left after a loss", true, false, func(m *model, member *modelMember) { m.evict(member, PresenceGone) }},
	{"displaced", false, true, keepMember},
	{"displaced and rolled back", true, true, rollBackMember},
	{"displaced and silent", true, true, silenceMember},
	{"displaced and evicted", true, true, evictMember},
	{"empty", true, false, keepMember},
}

// walkCombinations yields every multiset of count elements of choices, after prefix.
func walkCombinations(prefix, choices []fate, count int, yield func([]fate)) {
	if count == 0 {
		yield(prefix)
		return
	}
	for index, choice := range choices {
		walkCombinations(append(prefix, choice), choices[index:], count-1, yield)
	}
}

// applyFates returns the number of faulty members. entrantFate, unless nil, applies to the first member that enters the group.
func (m *model) applyFates(combination []fate, entrantFate func(*model, *modelMember)) (faultyCount int) {
	originals := slices.Clone(m.members)
	for index, member := range originals {
		if combination[index].apply(m, member); combination[index].isDisplaced {
			m.members = append(slices.DeleteFunc(m.members, func(other *modelMember) bool { return other == member }), member)
		}
		if combination[index].isDisplaced || member.presence != PresenceMember {
			m.addMember(0)
		}
		if combination[index].isFaulty {
			faultyCount++
		}
	}
	m.publishTable()
	for index, member := range originals {
		if combination[index].name == "empty" {
			emptyMember(m, member)
		}
	}
	if entrantFate != nil && len(m.members) > len(originals) {
		entrantFate(m, m.members[0])
		faultyCount++
	}
	return faultyCount
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(2000) // The live heap is under a megabyte.
	m.Run()
}

func TestEveryCombinationOfFates(t *testing.T) {
	for name, entrantFate := range map[string]func(*model, *modelMember){"intact": nil, "silent": silenceMember, "empty": emptyMember} {
		t.Run(name+" entrant", func(t *testing.T) {
			t.Parallel()
			initial, combinationCount, undecidedCount := newModel(), 0, 0
			walkCombinations(nil, fates, quorum.GroupSize, func(combination []fate) {
				if combinationCount++; testing.Short() && combinationCount%101 != 0 {
					return
				}
				m := initial.clone()
				faultyCount := m.applyFates(combination, entrantFate)
				reachableCount := len(slices.DeleteFunc(slices.Clone(m.members), func(member *modelMember) bool { return !member.isReachable() }))
				if m.compareGroup() > 0 {
					if undecidedCount++; faultyCount < quorum.Write && reachableCount > quorum.Intersecting {
						m.violation = fmt.Sprintf("a member is incomplete with only %d faulty ones", faultyCount)
					}
					if m.heal(); m.compare(m.findMember(m.table.group[0].Position), m.members) != OutcomeComplete {
						m.violation = "a member is incomplete although all have returned"
					}
				}
				if m.violation != "" {
					t.Fatalf("%s, with the fates %v", m.violation, combination)
				}
			})
			t.Logf("%d combinations, of which %d leave a member incomplete until others return", combinationCount, undecidedCount)
		})
	}
}

// runRandomStep applies one fault, change of membership or comparison.
func (m *model) runRandomStep(random *rand.Rand, comparisonWeight int) {
	member := m.members[random.IntN(len(m.members))]
	switch action := random.IntN(10 + comparisonWeight); {
	case member.presence == PresenceEvicted && action < 2:
		member.returnAfterEviction()
	case member.presence == PresenceEvicted && action == 2:
		member.presence = PresenceGone
	case member.presence != PresenceMember:
	case action == 0:
		member.restart(member.readDisk())
	case action <= 2:
		member.restart(member.snapshot)
	case action == 3:
		member.snapshot = member.readDisk()
	case action == 4:
		member.loseRecords()
	case action == 5:
		member.ledger.RestartCatchUp()
		member.isSilent = !member.isSilent
	case action <= 7:
		m.addMember(len(m.members))
		m.evict(member, PresenceEvicted)
	case action <= 9:
		// A newcomer copies the cell before it takes it over.
		if newcomer := m.addMember(0); m.compare(newcomer, m.members) == OutcomeFailed {
			m.members = m.members[1:]
		}
	case member.isReachable() && member.getResponsibility() != nil:
		order := slices.Clone(m.members)
		random.Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
		m.compare(member, order)
	}
	m.publishTable()
}

// Faults between comparisons need longer histories than an enumeration can reach.
func TestRandomHistories(t *testing.T) {
	t.Parallel()
	initial, historyCount := newModel(), *randomHistoryCount
	if testing.Short() {
		historyCount /= 50
	}
	for seed := range historyCount {
		m, random := initial.clone(), rand.New(rand.NewPCG(seed, 0))
		for stepIndex, comparisonWeight := 0, 1+random.IntN(8); stepIndex < 40; stepIndex++ {
			if m.runRandomStep(random, comparisonWeight); m.violation != "" {
				t.Fatalf("seed %d, step %d: %s", seed, stepIndex, m.violation)
			}
		}
	}
}

var randomHistoryCount = flag.Uint64("voting.histories", 3000, "number of histories in TestRandomHistories")
