package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

func TestGrantorCountsMissedRemovals(t *testing.T) {
	n := startTestNetwork(t, 14)
	n.scheduler.RunFor(5 * time.Second)
	subject := n.certificates[1].Position
	heartbeat := wire.Heartbeat{Sender: n.file.Founders[1], PanelSize: 13, FullDigest: n.services[1].ComputeFullDigest()}
	expectCounts := func(moment string, expected lease.MissedRemovals) {
		t.Helper()
		if actual, found := n.services[0].grants.missedRemovals[subject]; !found || actual != expected {
			t.Errorf("%s, the counts are %+v (found = %v), expected %+v", moment, actual, found, expected)
		}
	}
	n.processes[1].Crash()
	n.services[0].storeMembers([]*identity.Member{fakemember.ForgeEviction(n.file.Founders[2]), fakemember.ForgeEviction(n.file.Founders[3])}, originHistory)
	expectCounts("after 2 evictions", lease.MissedRemovals{EvictedCount: 2})
	if err := n.services[0].ApplyRevocations([]identity.Member{identity.NewRevocation(n.authority, n.certificates[3], identity.RevocationLost), identity.NewRevocation(n.authority, n.certificates[4], identity.RevocationLost)}); err != nil {
		t.Fatal(err)
	}
	expected := lease.MissedRemovals{EvictedCount: 2, RevokedCount: 1}
	expectCounts("after the revocations of an evicted and an active member", expected)
	n.services[0].grants.handleHeartbeat(n.keys[1], &heartbeat)
	expectCounts("after a heartbeat with the old table", expected)
	n.links.Partition(n.keys[:1], n.keys[1:])
	n.scheduler.RunFor(2 * time.Second)
	n.restartAfterPowerLoss(0)
	expectCounts("after a restart", expected)
	n.file.Revocations = append(n.file.Revocations, identity.NewRevocation(n.authority, n.certificates[5], identity.RevocationLost))
	n.restartAfterPowerLoss(0)
	expectCounts("after a start with a further revocation in the network file", lease.MissedRemovals{EvictedCount: 2, RevokedCount: 2})
	restored := missedRemovalsByGrantee{} // A table that is not established has those revocations before its counts.
	if restored.restoreCounts(n.services[0].grants.missedRemovals.exportCounts(1), 2); len(restored) > 0 {
		t.Errorf("with other revocations, the restored counts are %+v, expected none", restored)
	}
	heartbeat.FullDigest = n.services[0].ComputeFullDigest()
	n.services[0].grants.handleHeartbeat(n.keys[1], &heartbeat)
	expectCounts("after a heartbeat with an equal table", lease.MissedRemovals{})
}

func TestThreeGrantorsExcludeALease(t *testing.T) {
	n := startTestNetwork(t, 17)
	n.scheduler.RunFor(5 * time.Second)
	asker, view := n.services[0], n.services[0].GetLocalState().View
	n.processes[1].Crash()
	n.scheduler.RunFor(time.Second)
	for _, service := range n.services[5:] {
		delete(service.grants.missedRemovals, n.certificates[1].Position)
	}
	expectCount := func(moment string, expected int) {
		t.Helper()
		actual := -1
		n.processes[0].Go(func() {
			actual = len(asker.grants.listWithoutLease(view, view.GetMembers([]placement.Position{n.certificates[1].Position})))
		})
		if n.scheduler.RunFor(time.Second); actual != expected {
			t.Errorf("%s, %d members hold no lease, expected %d", moment, actual, expected)
		}
	}
	expectCount("with the counts of 3 grantors", 1)
	// The asker has not pinged a member that is active only in the view of a grantor.
	n.services[4].storeMembers([]*identity.Member{fakemember.NewUnsigned(99, 1)}, originHistory)
	n.services[4].views.refreshView()
	expectCount("once one of those has another view", 0)
}

// An active newcomer that cannot be confirmed would abstain on the panels of the silent members.
func TestNewcomerOfASmallNetworkWaitsForFivePossibleLeaseHolders(t *testing.T) {
	n := startTestNetwork(t, 16)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(2 * time.Second)
	n.isolate(0, 1, 2, 3, 4)
	for evictedCount, expected := range []bool{true, true, false} {
		actual := !expected
		n.processes[newcomer].Go(func() { actual = n.services[newcomer].MayActivate() })
		if n.scheduler.RunFor(2 * time.Second); actual != expected {
			t.Errorf("after %d missed evictions, MayActivate = %v, expected %v", evictedCount, actual, expected)
		}
		for _, grantor := range n.services {
			grantor.grants.missedRemovals.addMember(fakemember.ForgeEviction(*fakemember.NewUnsigned(100+evictedCount, 1)), nil)
		}
	}
}
