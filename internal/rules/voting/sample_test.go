package voting

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// claimCompleteness makes member a liar that reports a complete cell without any record or former holder.
func (member *modelMember) claimCompleteness() {
	member.records = 0
	member.ledger.ApplyComparison(Comparison{Keys: record.FullRange, Epoch: member.ledger.GetEpoch(), Outcome: OutcomeComplete})
}

// walkSamples yields the survey and the records of each subset of the group.
func (m *model) walkSamples(yield func(*Survey, recordSet)) {
	for subset := range uint(1) << quorum.GroupSize {
		survey, records := m.newSurvey(m.findMember(m.table.group[bits.TrailingZeros(subset|1<<6)].Position)), recordSet(0)
		for index, tenure := range m.table.group {
			if source := m.findMember(tenure.Position); subset>>index&1 == 1 {
				survey.Sources = append(survey.Sources, Source{Position: tenure.Position, Report: source.ledger.BuildReport(record.FullRange, true)})
				records |= source.records
			}
		}
		yield(&survey, records)
	}
}

// Every entrant lies, and so does one member that has given receipts. The 21 records cover each pair of members that has missed a write.
func TestCompleteSampleHasEverySavedRecord(t *testing.T) {
	const allRecords = 1<<21 - 1
	for _, isDisplaced := range []bool{false, true} {
		for replacedCount := range quorum.GroupSize {
			m, sampleCount := newModel(), 0
			stayer := m.members[quorum.GroupSize-1]
			combination := slices.Repeat(fates[:1], quorum.GroupSize)
			for index := range replacedCount {
				if combination[index].isDisplaced = isDisplaced; !isDisplaced {
					combination[index].apply = evictMember
				}
			}
			m.applyFates(combination, nil)
			for _, liar := range append(slices.Clone(m.members[:replacedCount]), stayer) {
				liar.claimCompleteness()
			}
			m.walkSamples(func(survey *Survey, records recordSet) {
				// Sources that all lie report no entrant. The asker is then one of them, or else has asked SampleSize liars.
				isHonest := func(source Source) bool { return m.findMember(source.Position).records != 0 }
				if !survey.HasCompleteSample() || !slices.ContainsFunc(survey.Sources, isHonest) {
					return
				}
				sampleCount++
				if outcome := survey.Evaluate().Outcome; records != allRecords || outcome != OutcomeComplete {
					t.Fatalf("with %d entrants, a sample has the records %b and outcome %d, expected all and OutcomeComplete", replacedCount, records, outcome)
				}
			})
			if expected := quorum.GroupSize-replacedCount >= SampleSize; (sampleCount > 0) != expected {
				t.Errorf("with %d entrants the group has %d complete samples, expected any: %t", replacedCount, sampleCount, expected)
			}
		}
	}
}
