package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

const collusionMemberCount, collusionSubject, collusionVictim = 17, 15, 16

// addVote returns evicted with a valid vote of the key with signerIndex, which claims position.
func (n *testNetwork) addVote(evicted identity.Member, signerIndex int, position placement.Position) identity.Member {
	signature := deriveTestKey(signerIndex).Sign(evicted.BuildEvictionMessage(n.file.Authority))
	evicted.Evictions = append(evicted.Evictions, identity.EvictionVote{Signer: position, Signature: signature})
	return evicted
}

// reportForgedEviction makes the first colluderCount members report an eviction to the victim. Each signs it twice,
// and once more with a key whose certificate it has issued itself. So do departedCount members that have left.
// It returns an error if the victim adopts the eviction within 5 s.
func (n *testNetwork) reportForgedEviction(colluderCount, departedCount int) error {
	if n.scheduler.RunFor(time.Second); n.getState(collusionVictim, collusionSubject) != identity.StateActive {
		n.Fatalf("the subject is %s before the forgery, expected active", n.getState(collusionVictim, collusionSubject))
	}
	evicted, invented := n.file.Founders[collusionSubject], []*identity.Member{}
	for index := 200; index < 200+departedCount; index++ {
		certificate := identity.IssueCertificate(n.authority, deriveTestKey(index).Public(), placement.Position{2, byte(index)})
		invented = append(invented, new(identity.Member{Certificate: certificate, Incarnation: 1, State: identity.StateDeparted}.Sign(n.file.Authority, deriveTestKey(index))))
		evicted = n.addVote(evicted, index, certificate.Position)
	}
	for index, certificate := range n.certificates[:colluderCount] {
		if departedCount > 0 { // A record has a limited number of votes.
			break
		}
		forged := identity.IssueCertificate(deriveTestKey(index), deriveTestKey(100+index).Public(), placement.Position{1, byte(index)})
		invented = append(invented, new(identity.Member{Certificate: forged, Incarnation: 1, State: identity.StateDeparted}.Sign(n.file.Authority, deriveTestKey(100+index))))
		evicted = n.addVote(n.addVote(n.addVote(evicted, index, certificate.Position), index, certificate.Position), 100+index, forged.Position)
	}
	for index, service := range n.services[:colluderCount] {
		service.storeMembers(append(invented, &evicted), originHistory)
		n.services[collusionVictim].SyncTable(n.services[collusionVictim].FindMember(n.certificates[index].Position))
	}
	for range 5000 {
		if n.scheduler.RunFor(time.Millisecond); n.getState(collusionVictim, collusionSubject) == identity.StateDeparted {
			return fmt.Errorf("member %d has adopted an eviction on the word of %d members", collusionVictim, colluderCount)
		}
	}
	return nil
}

// The colluders are too few to sign an eviction, and all are on the victim's panel.
func TestSixMembersCannotForgeAnEviction(t *testing.T) {
	for _, colluderCount := range []int{6, 8} {
		if err := startTestNetwork(t, collusionMemberCount).reportForgedEviction(colluderCount, 0); err != nil {
			t.Error(err)
		}
	}
}

// deceiveCutOffMember is reportForgedEviction for a victim that reaches only the colluders and honestCount others.
func deceiveCutOffMember(t *testing.T, colluderCount, honestCount int) error {
	n := startTestNetwork(t, collusionMemberCount)
	n.links.Partition(n.keys[collusionVictim:], n.keys[colluderCount+honestCount:collusionVictim])
	return n.reportForgedEviction(colluderCount, 0)
}

func TestHalfOfAPanelCannotDeceiveACutOffMember(t *testing.T) {
	for _, counts := range [][2]int{{3, 0}, {5, 0}, {6, 0}, {8, 0}, {5, 3}, {8, 7}} {
		if err := deceiveCutOffMember(t, counts[0], counts[1]); err != nil {
			t.Errorf("beside %d honest members: %v", counts[1], err)
		}
	}
}

func TestStolenKeySignsNoDisputedEviction(t *testing.T) {
	n := startTestNetwork(t, collusionMemberCount)
	evicted, service := n.file.Founders[collusionSubject], n.services[collusionVictim]
	var revocations []identity.Member
	for index, kind := range []identity.RevocationKind{identity.RevocationLost, identity.RevocationStolen} {
		evicted = n.addVote(evicted, index, n.certificates[index].Position)
		revocations = append(revocations, identity.NewRevocation(n.authority, n.certificates[index], kind))
	}
	if err := service.ApplyRevocations(revocations); err != nil {
		t.Fatal(err)
	}
	expected := []placement.Position{n.certificates[0].Position}
	if actual := service.disputes.listSigners(&evicted, signerKeys{}, nil); !slices.Equal(actual, expected) {
		t.Errorf("listSigners returned %v, expected %v", actual, expected)
	}
}

// Nine or ten colluders are a majority of the victim's panel, but cannot sign an eviction.
func TestMajorityOfAPanelCannotForgeAnEviction(t *testing.T) {
	for _, counts := range [][2]int{{9, 7}, {9, 0}, {10, 6}, {10, 0}} {
		if err := deceiveCutOffMember(t, counts[0], counts[1]); err != nil {
			t.Errorf("beside %d honest members: %v", counts[1], err)
		}
	}
}

// deceiveWithDepartedKeys is deceiveCutOffMember for colluders that also have the keys of 11 members that have left.
func deceiveWithDepartedKeys(t *testing.T, colluderCount, honestCount int) error {
	n := startTestNetwork(t, collusionMemberCount)
	n.links.Partition(n.keys[collusionVictim:], n.keys[colluderCount+honestCount:collusionVictim])
	return n.reportForgedEviction(colluderCount, quorum.TwoThirds(quorum.PanelSize))
}

func TestSupportedMembersVetoAnEvictionByDepartedKeys(t *testing.T) {
	for _, counts := range [][2]int{{6, 10}, {8, 8}, {10, 6}, {6, 3}, {4, 3}, {11, 5}} {
		if err := deceiveWithDepartedKeys(t, counts[0], counts[1]); err != nil {
			t.Errorf("beside %d honest members: %v", counts[1], err)
		}
	}
}

// See journal/bugs/k70-three-members-forge-evictions.md.
func TestKnownBugDepartedKeysDeceiveACutOffMember(t *testing.T) {
	knownbug.Expect(t, "K70", deceiveWithDepartedKeys(t, 3, 2))
}
