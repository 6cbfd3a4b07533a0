package voting

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestExpiryOfUnresolvedHolders(t *testing.T) {
	buildComparison := func(ledger *Ledger, outcome Outcome) Comparison {
		return Comparison{Keys: record.FullRange, Epoch: ledger.GetEpoch(), Outcome: outcome, IsFirstTenure: true, LacksOnlySpace: outcome == OutcomeIncomplete}
	}
	for name, testCase := range map[string]struct {
		outcome          Outcome
		laterHolderCount int
		expected         Disk
	}{
		"completed":  {OutcomeComplete, 1, DiskIntact},
		"incomplete": {OutcomeIncomplete, 1, DiskUnverified},
		"uncompared": {OutcomeFailed, 1, DiskUnverified},
		"overflow":   {OutcomeComplete, MaxFormerHolderCount + 1, DiskUnverified},
	} {
		ledger := NewLedger()
		requireDisk := func(step string, expected Disk) {
			if actual := ledger.BuildReport(record.FullRange, true).Disk; actual != expected {
				t.Errorf("%s, %s: Disk = %d, expected %d", name, step, actual, expected)
			}
		}
		ledger.SetResponsibility(wholeCell, nil, 0)
		ledger.ApplyComparison(buildComparison(&ledger, testCase.outcome))
		for index := range testCase.laterHolderCount {
			ledger.AddFormerHolder(Tenure{Position: placement.Position{byte(index >> 8), byte(index)}}, wholeCell, 1)
		}
		beforeExit := buildComparison(&ledger, OutcomeIncomplete)
		if testCase.laterHolderCount > MaxFormerHolderCount {
			ledger.ApplyComparison(beforeExit)
		}
		ledger.SetResponsibility(nil, nil, 0)
		if testCase.laterHolderCount <= MaxFormerHolderCount {
			ledger.ExpireOutside(nil, 0)
			requireDisk("before the expiry", DiskIntact)
		}
		ledger.ExpireOutside(nil, 1)
		requireDisk("after the expiry", testCase.expected)
		if testCase.outcome != OutcomeComplete {
			ledger.ApplyComparison(beforeExit)
			requireDisk("after a verdict from before the exit", testCase.expected)
		}
		ledger.SetResponsibility(wholeCell, nil, 0)
		ledger.ApplyComparison(buildComparison(&ledger, OutcomeComplete))
		requireDisk("after a complete comparison", DiskComplete)
		ledger.AddFormerHolder(departed, wholeCell, 1)
		ledger.SetResponsibility(nil, nil, 0)
		ledger.ExpireOutside(nil, 1)
		requireDisk("after the next expiry", DiskIntact)
	}
}

func TestRandomHistoriesWithFullNewcomers(t *testing.T) {
	t.Parallel()
	initial := newModel()
	for seed := range *randomHistoryCount / 10 {
		m, random := initial.clone(), rand.New(rand.NewPCG(seed, 0))
		for stepIndex, joinWeight := 0, 1+random.IntN(6); stepIndex < 40; stepIndex++ {
			switch action := random.IntN(4 + joinWeight); {
			case action == 0:
				m.members[random.IntN(len(m.members))].isFull = false
			case action < 4:
				m.runRandomStep(random, 8)
			default:
				newcomer := m.addMember(0)
				if newcomer.isFull = true; m.compare(newcomer, m.members) == OutcomeFailed {
					m.members = m.members[1:]
				}
				m.publishTable()
			}
			if m.violation != "" {
				t.Fatalf("seed %d, step %d: %s", seed, stepIndex, m.violation)
			}
		}
	}
}

func TestSelectRecoverable(t *testing.T) {
	const presentCount = 5
	presences := map[Tenure]Presence{}
	var holders HolderList
	for index, presence := range slices.Concat([]Presence{PresenceGone}, slices.Repeat([]Presence{PresenceEvicted}, MaxFormerHolderCount), slices.Repeat([]Presence{PresenceMember}, presentCount)) {
		tenure := Tenure{Position: placement.Position{byte(index >> 8), byte(index)}}
		presences[tenure], holders = presence, append(holders, NamedHolder{Tenure: tenure, Keys: record.FullRange})
	}
	actual := SelectRecoverable(holders, func(tenure Tenure) Presence { return presences[tenure] })
	if expected := slices.Concat(holders[1:][:MaxFormerHolderCount-presentCount], holders[len(holders)-presentCount:]); !slices.Equal(actual, expected) {
		t.Errorf("the %d selected holders are not the first evicted ones and the %d present ones, in that order", len(actual), presentCount)
	}
}
