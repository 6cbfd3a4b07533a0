package lease

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// TestLeaseAndEvictionQuorumsIntersect divides the panel that the subject knows, in every way, into members that sign, members that
// grant with a lease, and members that were evicted and still grant. Any number of the last are replaced by further signers.
func TestLeaseAndEvictionQuorumsIntersect(t *testing.T) {
	for knownSize := 1; knownSize <= quorum.PanelSize; knownSize++ {
		for witnessCount := range knownSize + 1 {
			for evictedCount := range knownSize - witnessCount + 1 {
				for replacedCount := range evictedCount + 1 {
					grants := GrantTally{PanelSize: knownSize, GrantCount: knownSize - witnessCount, LeasedCount: knownSize - witnessCount - evictedCount}
					votes := EvictionTally{
						PanelSize: knownSize - evictedCount + replacedCount, VoteCount: witnessCount + replacedCount, WitnessCount: witnessCount, KnownPanelSize: knownSize,
					}
					if grants.IsQuorum() && votes.IsQuorum() {
						t.Errorf("both %+v and %+v are quorums", grants, votes)
					}
				}
			}
		}
	}
}

func TestSmallestQuorums(t *testing.T) {
	for _, grants := range []GrantTally{{16, 6, 4}, {16, 11, 0}, {6, 3, 3}, {6, 4, 0}} {
		if !grants.IsQuorum() {
			t.Errorf("%+v is no quorum, expected one", grants)
		}
	}
	for _, votes := range []EvictionTally{{16, 11, 11, 16, 5}, {16, 13, 6, 16, 0}, {16, 15, 6, 16, 2}, {7, 5, 3, 0, 0}, {7, 6, 6, 16, 0}} {
		if !votes.IsQuorum() {
			t.Errorf("%+v is no quorum, expected one", votes)
		}
	}
}

// newPanel returns the members with the indexes from firstIndex on, at incarnation.
func newPanel(firstIndex int, incarnation uint64) (panel []MemberID) {
	for offset := range quorum.PanelSize {
		panel = append(panel, MemberID{Position: placement.Position{byte(firstIndex + offset)}, Incarnation: incarnation})
	}
	return panel
}

func TestLapsedLeaseResumesOnlyWithItsBasis(t *testing.T) {
	for _, testCase := range []struct {
		name                         string
		current                      Basis
		isIntact, hasLease, expected bool
	}{
		{"6 members of the basis remain", Basis{Incarnation: 1, Panel: newPanel(10, 1)}, false, false, true},
		{"5 members of the basis remain", Basis{Incarnation: 1, Panel: newPanel(11, 1)}, false, false, false},
		{"the lease has not lapsed", Basis{Incarnation: 1, Panel: newPanel(11, 1)}, false, true, true},
		{"joins and leaves replaced the basis", Basis{Incarnation: 1, Panel: newPanel(16, 1)}, true, false, true},
		{"the basis has later incarnations", Basis{Incarnation: 1, Panel: newPanel(0, 2)}, true, false, false},
		{"the node has a later incarnation", Basis{Incarnation: 2, Panel: newPanel(0, 1)}, true, false, false},
	} {
		holder := Holder{Basis: Basis{Incarnation: 1, Panel: newPanel(0, 1)}}
		round := holder.BeginRound(1, testCase.current, func(MemberID) bool { return testCase.isIntact })
		for _, member := range testCase.current.Panel {
			round.AddReply(Reply{From: member, IsGranted: true, IsLeased: true})
		}
		if actual := round.IsGranted(testCase.hasLease); actual != testCase.expected {
			t.Errorf("%s: IsGranted = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestRolledBackGrantorsRestartNoLease(t *testing.T) {
	basis := Basis{Incarnation: 1, Panel: newPanel(0, 1)}
	for _, testCase := range []struct {
		name               string
		changedCount       int
		counter            uint64
		hasLease, expected bool
	}{
		{"6 counters are unchanged", 10, 4, false, true},
		{"5 counters are unchanged", 11, 4, false, false},
		{"the lease has not lapsed", 16, 4, true, true},
		{"the counters have grown", 16, 6, false, true},
		{"the counters are unknown", 16, 0, false, true},
	} {
		var holder Holder
		runRound := func(members []MemberID, changedCount int) *Round {
			round := holder.BeginRound(1, basis, func(MemberID) bool { return true })
			for index, member := range members {
				reply := Reply{From: member, IsGranted: true, IsLeased: true, SavedCounter: 5}
				if index < changedCount {
					reply.SavedCounter = testCase.counter
				}
				round.AddReply(reply)
			}
			return round
		}
		holder.AcceptGrants(runRound(basis.Panel[:8], 0))
		holder.AcceptGrants(runRound(basis.Panel[8:], 0))
		if actual := runRound(basis.Panel, testCase.changedCount).IsGranted(testCase.hasLease); actual != testCase.expected {
			t.Errorf("%s: IsGranted = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestFinishRound(t *testing.T) {
	holder := Holder{LeaseDuration: 40, ProofTimeout: 10, Basis: Basis{Panel: newPanel(0, 0)}}
	for _, step := range []struct {
		name                    string
		now                     sched.Instant
		replyCount, signerCount int
		hasLease                bool
		expected                Action
	}{
		{"a signer in a minority of replies", 1, 8, 1, true, ActionNone},
		{"a failed eviction", 2, 9, 1, true, ActionRaiseIncarnation},
		{"another within a lease duration", 41, 9, 1, true, ActionNone},
		{"first refusal without a lease", 50, 16, 12, false, ActionNone},
		{"an unreachable panel restarts the timeout", 55, 0, 0, false, ActionNone},
		{"a quorum outside the basis", 60, 16, 0, false, ActionNone},
		{"the same before the timeout", 69, 16, 0, false, ActionNone},
		{"the same at the timeout", 70, 16, 0, false, ActionAssumeEviction},
	} {
		current := Basis{Panel: newPanel(quorum.PanelSize, 0)}
		round := holder.BeginRound(step.now, current, func(MemberID) bool { return false })
		for index, member := range current.Panel[:step.replyCount] {
			round.AddReply(Reply{From: member, IsGranted: index >= step.signerCount, IsLeased: true, IsEvictionSigned: index < step.signerCount})
		}
		if actual := holder.FinishRound(round, step.now, step.hasLease); actual != step.expected {
			t.Errorf("%s: action %d, expected %d", step.name, actual, step.expected)
		}
	}
	if len(holder.Basis.Panel) > 0 {
		t.Errorf("the basis is %v after an assumed eviction, expected none", holder.Basis)
	}
}

func TestSilenceCountsOnlyWhileThePanelIsReached(t *testing.T) {
	holder := Holder{LeaseDuration: 10}
	holder.NotePanelReached(100, 101)
	for _, testCase := range []struct {
		lastHeardAt, now sched.Instant
		expected         time.Duration
	}{{1, 109, 8}, {105, 109, 4}, {1, 110, 0}} {
		if actual := holder.MeasureSilence(testCase.lastHeardAt, testCase.now); actual != testCase.expected {
			t.Errorf("MeasureSilence(%d, %d) = %d, expected %d", testCase.lastHeardAt, testCase.now, actual, testCase.expected)
		}
	}
}

func TestMaySign(t *testing.T) {
	for signer, expected := range map[Signer]bool{
		{HasLease: true, IsOnPanel: true, Silence: 10}:                     true,
		{HasLease: true, IsOnPanel: true, Silence: 9}:                      false,
		{HasLease: true, IsOnPanel: true, Silence: 10, IsAbstaining: true}: false,
		{HasLease: true, Silence: 10}:                                      false,
		{IsOnPanel: true, Silence: 10}:                                     false,
	} {
		if actual := signer.MaySign(10); actual != expected {
			t.Errorf("%+v: MaySign(10) = %v, expected %v", signer, actual, expected)
		}
	}
}

func TestDuplicateNeedsRepeatedReportsOfThreePeers(t *testing.T) {
	for _, testCase := range []struct {
		reporterCount, reportCount int
		now                        sched.Instant
		expected                   bool
	}{{3, 3, 11, true}, {3, 3, 12, false}, {2, 9, 1, false}, {16, 2, 1, false}} {
		detector := DuplicateDetector{Retention: 10}
		for index := range testCase.reporterCount * testCase.reportCount {
			detector.AddInterleaving(placement.Position{byte(index % testCase.reporterCount)}, 1)
		}
		if actual := detector.IsDuplicated(testCase.now); actual != testCase.expected {
			t.Errorf("%+v: IsDuplicated = %v", testCase, actual)
		}
	}
}
