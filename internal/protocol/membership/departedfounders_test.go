package membership

import (
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

const remainingFounderCount, firstStartMemberCount = 4, 12

// startWithoutThreeFounders starts 4 of 7 founders and 5 later members from the network file, as after the loss of every table.
// The other founders have left, which no table shows any more.
func startWithoutThreeFounders(t *testing.T) *testNetwork {
	n := newTestNetwork(t, placement.SpreadPositions(7))
	for index := range remainingFounderCount {
		n.startMember(index)
	}
	for index := len(n.file.Founders); index < firstStartMemberCount; index++ {
		n.admitMember(placement.Position{byte(20 * index), 1})
		n.startMember(index)
	}
	n.scheduler.RunFor(time.Minute)
	if view := n.services[0].GetLocalState(); view.JoiningCount != firstStartMemberCount-len(n.file.Founders) {
		t.Fatalf("member 0 knows %d joining members, expected all later ones", view.JoiningCount)
	}
	return n
}

func TestRevocationOfDepartedFoundersCompletesAFirstStart(t *testing.T) {
	n := startWithoutThreeFounders(t)
	if reason := n.services[0].ExplainMissingLease(); !strings.Contains(reason, "revoke") || !strings.Contains(reason, "none that is only cut off") {
		t.Errorf("ExplainMissingLease returned %q, expected it to name the revocation and to exclude a partition", reason)
	}
	var revocations []identity.Member
	for _, founder := range n.file.Founders[remainingFounderCount:] {
		revocations = append(revocations, identity.NewRevocation(n.authority, founder.Certificate, identity.RevocationLost))
	}
	if err := n.services[0].ApplyRevocations(revocations); err != nil {
		t.Fatal(err)
	}
	n.scheduler.RunFor(10 * time.Second)
	n.expectLeases("after the revocation", 0, remainingFounderCount, true)
	n.expectLeases("after the revocation", len(n.file.Founders), firstStartMemberCount, true)
}

func TestRecoveryDoesNotWaitForDepartedFounders(t *testing.T) {
	n := startWithoutThreeFounders(t)
	n.deliverSnapshot(0, n.signSnapshot(1, identity.SnapshotBody{}, func(index int) bool { return n.services[index] != nil }))
	n.expectLeases("after the recovery", 0, remainingFounderCount, true)
	n.expectLeases("after the recovery", len(n.file.Founders), firstStartMemberCount, true)
}
