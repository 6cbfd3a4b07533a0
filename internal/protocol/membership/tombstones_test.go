package membership

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// formerMember is an admitted identity that never runs.
type formerMember struct {
	key                   identity.PrivateKey
	active, left, evicted identity.Member
}

// newFormerMember returns records whose eviction verifies in no view.
func (n *testNetwork) newFormerMember(index int) formerMember {
	seed := identity.Seed{3}
	binary.BigEndian.PutUint32(seed[1:], uint32(index))
	m := formerMember{key: identity.DeriveKey(seed)}
	certificate := identity.IssueCertificate(n.authority, m.key.Public(), placement.Position(m.key.Public()))
	m.active = identity.Member{Certificate: certificate, Incarnation: 1, Sequence: 2, State: identity.StateActive}.Sign(n.file.Authority, m.key)
	m.left = identity.Member{Certificate: certificate, Incarnation: 1, Sequence: 4, State: identity.StateDeparted}.Sign(n.file.Authority, m.key)
	m.evicted = m.active
	m.evicted.Evictions = []identity.EvictionVote{{Signer: placement.Position{1}}}
	return m
}

func (n *testNetwork) pushRecords(sender identity.PublicKey, receiver int, members ...identity.Member) {
	n.processes[receiver].Go(func() {
		n.services[receiver].HandleRequest(sender, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: members}))
	})
	n.scheduler.RunFor(10 * time.Millisecond)
}

func TestNewcomerPullsEveryTombstone(t *testing.T) {
	const formerCount = 3 * membertable.TombstonePageSize
	n := startTestNetwork(t, 8)
	var tombstones []*identity.Member
	var oldRecords []identity.Member
	for index := range formerCount / 2 {
		leaver, evicted := n.newFormerMember(2*index), n.newFormerMember(2*index+1)
		tombstones, oldRecords = append(tombstones, &leaver.left, &evicted.evicted), append(oldRecords, leaver.active, evicted.active)
	}
	for _, service := range n.services {
		service.storeMembers(tombstones, originHistory)
	}
	n.admitMember(placement.Position{7})
	n.startMember(8)
	n.scheduler.RunFor(3 * time.Second)
	if holders := slices.Collect(n.services[8].GetLocalState().Ledger.WalkFormerHolders()); len(holders) > 0 {
		t.Errorf("the newcomer has %d former holders, expected none from before its time", len(holders))
	}
	n.links.Partition(n.keys[8:], n.keys[:8])
	n.pushRecords(n.keys[0], 8, oldRecords...)
	if actual := n.services[8].views.refreshView().ActiveCount; actual != 8 || n.services[8].GetTombstoneDigest() != n.services[0].GetTombstoneDigest() {
		t.Errorf("the newcomer has %d active members after a replay, expected 8 and the founders' tombstones", actual)
	}
}

func TestOldEvictionNeedsThePanel(t *testing.T) {
	for holderCount, expected := range map[int]bool{2: false, 3: true} {
		n := startTestNetwork(t, 8)
		former := n.newFormerMember(0)
		for _, service := range n.services[:holderCount] {
			service.storeMembers([]*identity.Member{&former.evicted}, originHistory)
		}
		n.scheduler.RunFor(10 * time.Second)
		if actual := n.services[7].FindMember(former.evicted.Position()) != nil; actual != expected {
			t.Errorf("an eviction that %d members have is adopted = %v, expected %v", holderCount, actual, expected)
		}
	}
}

func TestPulledEvictionNeedsAnotherComparison(t *testing.T) {
	n := startTestNetwork(t, 8)
	service, former := n.services[0], n.newFormerMember(0)
	before := service.GetLocalState()
	completeRange(service, before)
	for _, other := range n.services[1:] {
		other.storeMembers([]*identity.Member{&former.evicted}, originHistory)
	}
	n.scheduler.RunFor(5 * time.Second)
	completeRange(service, before)
	ledger := service.GetLocalState().Ledger
	holders := slices.Collect(ledger.WalkFormerHolders())
	if service.FindMember(former.evicted.Position()) == nil || len(holders)+len(ledger.ListResolvedKeys()) > 0 {
		t.Fatalf("the former holders are %v and the resolved keys %v, expected the tombstone and neither", holders, ledger.ListResolvedKeys())
	}
	completeRange(service, service.GetLocalState())
	if actual := service.GetLocalState().Ledger.ListResolvedKeys(); !slices.Equal(actual, before.Responsibility) {
		t.Errorf("after a later comparison the resolved keys are %v, expected %v", actual, before.Responsibility)
	}
}

func TestNonMemberAddsOnlyItsOwnRecord(t *testing.T) {
	n := startTestNetwork(t, 8)
	sender, other := n.newFormerMember(0), n.newFormerMember(1)
	for _, step := range []struct {
		name          string
		records       []identity.Member
		expectedCount int
	}{
		{"an unknown key", []identity.Member{other.active}, 8},
		{"a member that has left", []identity.Member{other.active, sender.left}, 9},
		{"a member that returns", []identity.Member{other.active, identity.Member{
			Certificate: sender.left.Certificate, Incarnation: 2, State: identity.StateJoining,
		}.Sign(n.file.Authority, sender.key)}, 10},
	} {
		if n.pushRecords(sender.key.Public(), 0, step.records...); len(n.services[0].ListMembers()) != step.expectedCount {
			t.Fatalf("after gossip from %s the table has %d records, expected %d", step.name, len(n.services[0].ListMembers()), step.expectedCount)
		}
	}
}

// Gossip can skip the records with which the member was in the node's groups.
func TestEvictedNewcomerIsNotCoverableBeforeAComparison(t *testing.T) {
	n := startTestNetwork(t, 8)
	service, former := n.services[0], n.newFormerMember(0)
	completeRange(service, service.GetLocalState())
	service.storeMembers([]*identity.Member{&former.evicted}, originPushed)
	localState, evicted := service.views.refreshView(), []voting.Tenure{membertable.GetTenure(&former.evicted)}
	keys := localState.WithHolder(&former.evicted).FindResponsibility(former.evicted.Position()).Intersect(localState.Responsibility)[0]
	if coverable := service.GetLocalState().Ledger.SelectCoverable(keys, evicted); len(coverable) > 0 {
		t.Errorf("%v is coverable at once", coverable)
	}
	completeRange(service, service.GetLocalState())
	if len(service.GetLocalState().Ledger.SelectCoverable(keys, evicted)) == 0 {
		t.Errorf("%v is not coverable after a comparison", evicted)
	}
}
