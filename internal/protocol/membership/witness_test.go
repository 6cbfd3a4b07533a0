package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// addOldEvictions gives every member count settled evictions, so that it counts as a replacement on most of its panels.
func (n *testNetwork) addOldEvictions(count int) {
	for _, service := range n.services {
		for index := range count {
			evicted := fakemember.NewUnsigned(index, 1)
			evicted.Evictions = make([]identity.EvictionVote, 1)
			service.storeMember(evicted)
		}
	}
}

func TestWitnessesEvictAfterARestartOfTheWholeNetwork(t *testing.T) {
	n := startTestNetwork(t, 20)
	n.addOldEvictions(400)
	n.scheduler.RunFor(10 * time.Second)
	n.processes[0].Crash()
	for index := 1; index < len(n.services); index++ {
		n.restartAfterPowerLoss(index)
	}
	if n.scheduler.RunFor(20 * time.Second); n.getState(1, 0) != identity.StateDeparted {
		t.Errorf("the crashed member is %s, expected departed", n.getState(1, 0))
	}
}

func TestMemberWithoutLeaseSignsNoEviction(t *testing.T) {
	n := startTestNetwork(t, 12)
	// Six members answer member 1, which is more than half of its panel. They reach nobody else, so nobody has a lease.
	for index := 2; index < 12; index++ {
		n.links.Partition(n.keys[index:index+1], n.keys[index+1:])
	}
	n.isolate(0, 8, 9, 10, 11)
	n.scheduler.RunFor(30 * time.Second)
	if signed, _ := n.services[1].decideEviction(n.keys[1], &wire.Evict{Position: n.certificates[0].Position}); signed != nil || n.hasLease(1) {
		t.Errorf("signs = %v with lease = %v, expected neither", signed != nil, n.hasLease(1))
	}
}

// isWitnessAfterALoss restarts signer with an empty disk after a crash of subject, and returns whether its vote would be that of a witness.
func (n *testNetwork) isWitnessAfterALoss(signer, subject int, afterStart func()) bool {
	n.processes[subject].Crash()
	n.restartFrom(signer, memfs.New(1))
	afterStart()
	n.scheduler.RunFor(5 * time.Second)
	n.expectLeases("after the loss of the disk", signer, signer+1, true)
	service := n.services[signer]
	return service.grants.buildVote(service.FindMember(n.certificates[subject].Position)).IsWitness
}

func TestSignerWithoutTheSnapshotIsNoWitness(t *testing.T) {
	for _, hasRetired := range []bool{false, true} {
		n := startTestNetwork(t, 12)
		if hasRetired {
			n.retireFirstMembers(1)
		}
		n.statements[5] = nil
		if actual := n.isWitnessAfterALoss(5, 6, func() { n.statements[5].isIsolated = true }); actual == hasRetired {
			t.Errorf("with hasRetired = %t, the signer is a witness: %t", hasRetired, actual)
		}
	}
}

// Only two members have the eviction at each poll, so the signer cannot pull it.
func TestSignerWithoutTheTombstonesIsNoWitness(t *testing.T) {
	n := startTestNetwork(t, 12)
	for index, service := range n.services {
		service.storeMembers([]*identity.Member{new(n.newFormerMember(index / 2).evicted)}, originHistory)
	}
	if n.isWitnessAfterALoss(5, 6, func() {}) {
		t.Error("the signer is a witness, although its panel has other tombstones")
	}
}

func TestOnlyASignerWithoutAMissedRevocationCountsEvictions(t *testing.T) {
	n := startTestNetwork(t, 12)
	n.scheduler.RunFor(10 * time.Second)
	n.processes[0].Crash()
	service := n.services[1]
	subject := service.FindMember(n.certificates[0].Position)
	if vote := service.grants.buildVote(subject); vote.MissedOrdinal != 1 || vote.UnacknowledgedCount != 0 {
		t.Errorf("before a revocation the vote is %+v, expected MissedOrdinal 1 and UnacknowledgedCount 0", vote)
	}
	service.storeMember(new(identity.NewRevocation(n.authority, n.certificates[2], identity.RevocationLost)))
	if vote := service.grants.buildVote(subject); vote.MissedOrdinal != 0 || vote.UnacknowledgedCount != 1 {
		t.Errorf("after it the vote is %+v, expected MissedOrdinal 0 and UnacknowledgedCount 1", vote)
	}
}

func TestMemberWithAnotherViewIsUnaware(t *testing.T) {
	n := startTestNetwork(t, 12)
	service := n.services[11]
	current := service.GetLocalState().View
	isMissing := func(member *identity.Member) bool { return member.Position() == n.certificates[1].Position }
	other := memberview.New(current.Self, slices.DeleteFunc(current.ListMembers(), isMissing), 1)
	for expectedCount, view := range map[int]*View{0: current, 9: other} {
		actualCount := -1
		n.processes[11].Go(func() {
			actualCount = len(service.collector.listOtherUnaware(view, current.GetMember(n.certificates[0].Position)))
		})
		if n.scheduler.RunFor(3 * time.Second); actualCount != expectedCount {
			t.Errorf("with %d active members in the view, %d are unaware, expected %d", view.ActiveCount, actualCount, expectedCount)
		}
	}
}

func TestOnlyMissedEvictionsOnThePanelCount(t *testing.T) {
	n := startTestNetwork(t, 40)
	n.scheduler.RunFor(10 * time.Second)
	n.processes[0].Crash()
	view := n.services[0].GetLocalState().View
	panel := view.ListPanel(view.Self.Position())
	service := n.services[slices.Index(n.keys, panel[0].Certificate.PublicKey)]
	others := slices.DeleteFunc(view.ListOtherActive(), func(member *identity.Member) bool { return slices.Contains(panel, member) })
	evict := func(members []*identity.Member, expectedCount uint16) {
		for _, member := range members {
			evicted := *member
			evicted.Evictions = make([]identity.EvictionVote, 1)
			service.storeMember(&evicted)
		}
		if actual := service.grants.buildVote(view.Self).MissedOrdinal; actual != expectedCount+1 {
			t.Errorf("after %d further evictions MissedOrdinal = %d, expected %d", len(members), actual, expectedCount+1)
		}
	}
	evict(others[:10], 0)
	evict(panel[1:4], 3)
	service.grants.latestEvictions = nil // A restart keeps only the count.
	evict(panel[4:5], 14)
}
