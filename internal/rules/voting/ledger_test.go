package voting

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// buildRange returns the keys whose first byte is from first to last.
func buildRange(first, last byte) record.Range {
	keys := record.FullRange
	keys.First[0], keys.Last[0] = first, last
	return keys
}

func completeKeys(ledger *Ledger, keys record.Range) {
	ledger.ApplyComparison(Comparison{Keys: keys, Epoch: ledger.GetEpoch(), Outcome: OutcomeComplete})
}

func newCompleteLedger(keys record.Range) Ledger {
	ledger := NewLedger()
	ledger.SetResponsibility(record.RangeSet{keys}, nil, 0)
	completeKeys(&ledger, keys)
	ledger.FinishCatchUp()
	return ledger
}

var departed = Tenure{Position: placement.Position{1}, Incarnation: 1}

func TestOnlyAComparisonRestoresVotes(t *testing.T) {
	for state := range StateComplete + 1 {
		for event := range EventCompareComplete + 1 {
			next := state.Apply(event)
			switch {
			case next == StateComplete && state != StateComplete && event != EventCompareComplete,
				next.MayVote() && !state.MayVote() && state != StateOutside && event < EventCompareIncomplete,
				next.MayVote() && (event == EventInterrupt || event == EventExit),
				state == StateOutside && next != StateOutside && event != EventEnter:
				t.Errorf("event %d takes state %d to %d", event, state, next)
			}
		}
	}
}

func TestSpansMatchOneStatePerKey(t *testing.T) {
	random, ledger := rand.New(rand.NewPCG(1, 2)), NewLedger()
	var expected [256]State
	drawBounds := func() (first, last int) {
		first = max(random.IntN(300)-44, 0)
		return first, min(first+random.IntN(40), 255)
	}
	for range 2000 {
		var keys record.RangeSet
		for range random.IntN(5) {
			first, last := drawBounds()
			keys = keys.Add(buildRange(byte(first), byte(last)))
		}
		event, snapshot, spans := Event(random.IntN(int(EventCompareComplete)+1)), ledger, slices.Clone(ledger.spans)
		if ledger.applyEvent(&ledger.spans, keys, event); !slices.Equal(snapshot.spans, spans) {
			t.Fatalf("event %d changed a snapshot", event)
		}
		for index := range expected {
			if keys.Contains(record.Key{byte(index)}) {
				expected[index] = expected[index].Apply(event)
			}
		}
		first, last := drawBounds()
		if actual, lowest := ledger.GetState(buildRange(byte(first), byte(last))), slices.Min(expected[first:last+1]); actual != lowest {
			t.Fatalf("GetState(%d to %d) = %d, expected %d", first, last, actual, lowest)
		}
	}
}

func TestCellsSettleSeparately(t *testing.T) {
	ledger, settled, blocked := RestoreLedger(Saved{}, wholeCell, Clock{}, 0), buildRange(0, 9), buildRange(10, 255)
	ledger.AddFormerHolder(departed, wholeCell, 0)
	completeKeys(&ledger, settled)
	ledger.ApplyComparison(Comparison{Keys: blocked, Epoch: ledger.GetEpoch(), Outcome: OutcomeIncomplete})
	for keys, expected := range map[record.Range]Report{
		settled: {Disk: DiskComplete, HasHistory: true}, blocked: {Disk: DiskSuspect, FormerHolders: []NamedHolder{{Tenure: departed, Keys: blocked}}},
	} {
		if actual := ledger.BuildReport(keys, true); !reflect.DeepEqual(actual, expected) {
			t.Errorf("the report from %s is %+v, expected %+v", keys.First, actual, expected)
		}
	}
}

func TestComparisonIgnoresLaterEvents(t *testing.T) {
	ledger := newCompleteLedger(record.FullRange)
	epoch := ledger.GetEpoch()
	ledger.AddFormerHolder(departed, wholeCell, 0)
	ledger.LoseRecords(wholeCell)
	ledger.ApplyComparison(Comparison{Keys: record.FullRange, Epoch: epoch, Outcome: OutcomeComplete})
	if actual, expected := ledger.BuildReport(record.FullRange, true), (Report{Disk: DiskSuspect, FormerHolders: []NamedHolder{{Tenure: departed, Keys: record.FullRange}}}); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the report is %+v, expected %+v", actual, expected)
	}
}

// Four restarted members have held and completed the lower half of a cell, and a fifth holder is evicted.
func TestRestartedMemberIsSuspectOnlyWhereItWasAHolder(t *testing.T) {
	for heldKeys, expected := range map[record.Range]Outcome{buildRange(0, 127): OutcomeComplete, buildRange(0, 128): OutcomeIncomplete} {
		asker, restarted := NewLedger(), RestoreLedger(Saved{}, nil, Clock{}, 0)
		completeKeys(&restarted, buildRange(0, 127))
		restarted.ExpireOutside(nil, 0)
		asker.AddFormerHolder(departed, wholeCell, 0)
		presences := map[Tenure]Presence{}
		survey := Survey{Keys: record.FullRange, FindPresence: func(tenure Tenure) Presence { return presences[tenure] }}
		for index := range byte(4) {
			tenure := Tenure{Position: placement.Position{2, index}}
			asker.AddFormerHolder(tenure, record.RangeSet{heldKeys}.Subtract(record.RangeSet{buildRange(6, 6)}), 0)
			presences[tenure], survey.Sources = PresenceMember, append(survey.Sources, Source{tenure.Position, restarted.BuildReport(record.FullRange, true)})
		}
		survey.Sources = append(survey.Sources, Source{Report: asker.BuildReport(record.FullRange, true)})
		if actual := survey.Evaluate().Outcome; actual != expected {
			t.Errorf("with holders up to %s, the outcome is %d, expected %d", heldKeys.Last, actual, expected)
		}
	}
}

func TestFirstTenureSinceARestartIsNotSuspect(t *testing.T) {
	self := placement.Position{2}
	for _, testCase := range []struct {
		name       string
		wasInGroup bool
		verdict    Verdict
		expected   Disk
	}{
		{"named by nobody", false, Verdict{FormerHolders: []NamedHolder{{Tenure: departed}}}, DiskIntact},
		{"named", false, Verdict{FormerHolders: []NamedHolder{{Tenure: Tenure{Position: self}}}}, DiskUnverified},
		{"silent holder", false, Verdict{Silent: []placement.Position{departed.Position}}, DiskUnverified},
		{"in the group at the restart", true, Verdict{}, DiskSuspect},
	} {
		ledger := RestoreLedger(Saved{}, nil, Clock{}, 0)
		if !testCase.wasInGroup {
			ledger.ExpireOutside(nil, 0)
		}
		ledger.SetResponsibility(wholeCell, nil, 0)
		ledger.ApplyComparison(Comparison{Keys: record.FullRange, Epoch: ledger.GetEpoch(), Outcome: OutcomeIncomplete, IsFirstTenure: testCase.verdict.RulesOutFormerHolder(self)})
		if actual := ledger.BuildReport(record.FullRange, true).Disk; actual != testCase.expected {
			t.Errorf("%s: the disk is %d, expected %d", testCase.name, actual, testCase.expected)
		}
	}
}

func TestRestartKeepsFormerHoldersAndDeadlines(t *testing.T) {
	const delay, maxDelay = time.Hour, 4 * time.Hour
	before, gained := Clock{Now: 5, WallTime: time.Unix(1e9, 0)}, buildRange(10, 255)
	ledger := newCompleteLedger(buildRange(0, 9))
	ledger.AddFormerHolder(departed, wholeCell, 0)
	ledger.SetResponsibility(wholeCell, wholeCell, before.Now.Add(delay))
	for wallStep, expectedDelay := range map[time.Duration]time.Duration{time.Minute: delay - time.Minute, 2 * delay: 0, -100 * delay: maxDelay} {
		after := Clock{Now: 1000, WallTime: before.WallTime.Add(wallStep)}
		restored := RestoreLedger(ledger.Export(wholeCell, before), wholeCell, after, maxDelay)
		if deadline, _ := restored.FindNextDeadline(0); deadline != after.Now.Add(expectedDelay) || !restored.HasFormerHolder(NamedHolder{Tenure: departed, Keys: gained}) {
			t.Errorf("after %v, the delay is %v with former holders %v, expected %v and one", wallStep, deadline.Sub(after.Now), restored.ListFormerHolders(gained), expectedDelay)
		}
		completeKeys(&restored, buildRange(0, 9))
		if restored.FinishCatchUp(); restored.IsCatchingUp() || restored.GetState(gained) != StateSuspended {
			t.Errorf("catching up = %t with state %d, expected false and StateSuspended", restored.IsCatchingUp(), restored.GetState(gained))
		}
	}
}
