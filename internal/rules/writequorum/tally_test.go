package writequorum

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
)

// requiredCounts is indexed by the number of revoked members that are unaware of their revocations.
var requiredCounts = []int{5, 5, 5, 6, 7, 8}

func newUnawareHolders(count int) revocation.Holders {
	return slices.Repeat(revocation.Holders{{State: identity.StateRevoked}}, count)
}

func TestOnlyDistinctMembersOfTheGroupSaveARecord(t *testing.T) {
	random, positions := rand.New(rand.NewPCG(1, 2)), placement.SpreadPositions(quorum.GroupSize+3)
	for range 500 {
		group, unawareCount := placement.Group(positions[:quorum.GroupSize-random.IntN(4)]), random.IntN(len(requiredCounts))
		tally := NewReceiptTally(group, newUnawareHolders(unawareCount))
		var expected []placement.Position
		for range 30 {
			member := positions[random.IntN(len(positions))]
			isNew := slices.Contains(group, member) && !slices.Contains(expected, member)
			if isNew {
				expected = append(expected, member)
				slices.SortFunc(expected, placement.Position.Compare)
			}
			isAdded := tally.AddReceipt(member)
			if isAdded != isNew || !slices.Equal(tally.ListMembers(), expected) || tally.IsSaved() != (len(expected) >= requiredCounts[unawareCount]) {
				t.Fatalf("with %d unaware members, AddReceipt = %t, ListMembers = %v and IsSaved = %t, expected %t and %v",
					unawareCount, isAdded, tally.ListMembers(), tally.IsSaved(), isNew, expected)
			}
		}
	}
}

func TestRevocationsAreBlamedOnlyIfTheyDecide(t *testing.T) {
	for unawareCount, requiredCount := range requiredCounts {
		tally := NewReceiptTally(nil, newUnawareHolders(unawareCount))
		if tally.IsQuorumRaised() != (requiredCount > 5) {
			t.Errorf("with %d required receipts, IsQuorumRaised = %t", requiredCount, tally.IsQuorumRaised())
		}
		for memberCount := range quorum.GroupSize + 1 {
			if isBlamed := tally.ListBlockingRevocations(memberCount) != nil; isBlamed != (memberCount >= 5 && memberCount < requiredCount) {
				t.Errorf("with %d of %d required members, the revocations are blamed: %t", memberCount, requiredCount, isBlamed)
			}
		}
	}
}

func TestZeroTallyAcceptsNoReceipt(t *testing.T) {
	var tally ReceiptTally
	if tally.AddReceipt(placement.Position{}) || tally.IsSaved() {
		t.Errorf("the zero tally has become %+v", tally)
	}
}
