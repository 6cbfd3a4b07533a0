package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// startWithoutCurrentTables returns 12 members of which none is a source of tombstones. Member 0 has missed the activations of members 3 to 5.
func startWithoutCurrentTables(t *testing.T) *testNetwork {
	n := startTestNetwork(t, 12)
	n.expectTombstoneSources(true)
	for _, service := range n.services {
		service.updateLocalState(func(localState *LocalState) { localState.IsTableCurrent = false })
	}
	for _, certificate := range n.certificates[3:6] {
		n.services[0].updateLocalState(func(localState *LocalState) { localState.addMissedActivation(certificate.Position) })
	}
	return n
}

// Until the table is current, the node may learn of further missed activations.
func TestOutdatedTableIsRepairedOnlyOnceItIsCurrent(t *testing.T) {
	n := startWithoutCurrentTables(t)
	for _, isCurrent := range []bool{false, true} {
		n.services[0].updateLocalState(func(localState *LocalState) { localState.IsTableCurrent = isCurrent })
		if n.scheduler.RunFor(6 * time.Second); n.services[0].GetLocalState().MayLackTombstones == isCurrent {
			t.Errorf("MayLackTombstones = IsTableCurrent = %t, expected them to differ", isCurrent)
		}
	}
}

// Members 1 and 2 have lost their tables, and the missed members vouch for nothing.
func TestOwnLostTableCountsAmongTheLosses(t *testing.T) {
	for _, hasLostTable := range []bool{false, true} {
		n := startWithoutCurrentTables(t)
		for index := 1; index < 6; index++ {
			n.services[index].updateLocalState(func(localState *LocalState) { localState.MayLackTombstones, localState.hasLostTable = true, index < 3 })
		}
		n.services[0].updateLocalState(func(localState *LocalState) { localState.IsTableCurrent, localState.hasLostTable = true, hasLostTable })
		if n.scheduler.RunFor(6 * time.Second); n.services[0].GetLocalState().MayLackTombstones != hasLostTable {
			t.Errorf("MayLackTombstones = %t with hasLostTable = %t, expected them to be equal", !hasLostTable, hasLostTable)
		}
	}
}

// Only member 3 has the tombstone, and may depart as soon as its table counts as copied.
func TestCopyOfAMissedMemberHasItsTombstones(t *testing.T) {
	n := startWithoutCurrentTables(t)
	key, service := deriveTestKey(200), n.services[0]
	certificate := identity.IssueCertificate(n.authority, key.Public(), placement.Position{2})
	tombstone := identity.Member{Certificate: certificate, Incarnation: 1, State: identity.StateDeparted}.Sign(n.file.Authority, key)
	n.services[3].storeMembers([]*identity.Member{&tombstone}, originHistory)
	var copiedCount int
	var hasTombstone bool
	service.runtime.Go(func() {
		service.heartbeats.catchUp.CopyTableOfActivation(n.services[3].GetLocalState().Self)
		copiedCount, hasTombstone = len(service.GetLocalState().copiedActivations), service.FindMember(certificate.Position) != nil
	})
	if n.scheduler.RunFor(time.Second); copiedCount != 1 || !hasTombstone {
		t.Errorf("after the copy, copiedCount = %d and hasTombstone = %t, expected 1 and true", copiedCount, hasTombstone)
	}
}

// Member 3 becomes active again while its table is being copied.
func TestCopyFromBeforeAnActivationIsNotRecorded(t *testing.T) {
	n := startWithoutCurrentTables(t)
	earlier, service := n.services[3].GetLocalState().Self, n.services[0]
	n.changeState(3, identity.StateJoining)
	n.changeState(3, identity.StateActive)
	latest := n.services[3].GetLocalState().Self
	service.storeMembers([]*identity.Member{latest}, originPulled)
	for expectedCount, peer := range []*identity.Member{earlier, latest} {
		if service.heartbeats.progress.AddCopiedActivation(peer); len(service.GetLocalState().copiedActivations) != expectedCount {
			t.Errorf("copiedActivations = %v after a copy at state sequence %d, expected %d entries", service.GetLocalState().copiedActivations, peer.GetStateSequence(), expectedCount)
		}
	}
}

// Member 0 finds no source, and the missed members vouch for nothing, so it needs the table of every member. Member 11 is the last.
func TestCopyOfEveryTableIsNotRepeatedWhileAMemberFails(t *testing.T) {
	n := startWithoutCurrentTables(t)
	for index := 3; index < 6; index++ {
		n.services[index].updateLocalState(func(localState *LocalState) { localState.MayLackTombstones = true })
	}
	isSilent, exchangeCount := true, 0
	n.links.Intercept = func(packet *simnet.Packet) {
		if packet.From == n.keys[0] && packet.Request == nil && wire.Method(packet.Message.Kind) == wire.MethodCompareMembers {
			if packet.IsDropped = isSilent && packet.To == n.keys[11]; packet.To == n.keys[1] {
				exchangeCount++
			}
		}
	}
	n.services[0].updateLocalState(func(localState *LocalState) { localState.IsTableCurrent = true })
	// The attempt that succeeds copies every table anew, because one may have been lost meanwhile.
	for _, expectedCount := range []int{1, 2} {
		n.scheduler.RunFor(30 * time.Second)
		if mayLack := n.services[0].GetLocalState().MayLackTombstones; mayLack != isSilent || exchangeCount != expectedCount {
			t.Errorf("MayLackTombstones = %t after %d exchanges with member 1, expected %t after %d", mayLack, exchangeCount, isSilent, expectedCount)
		}
		isSilent = false
	}
}
