package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// countReceivedRecords returns how many records a node receives that lacks missingCount, and exchanges tables with peerCount peers at once.
func countReceivedRecords(t *testing.T, missingCount, peerCount int) (receivedCount int) {
	n := startTestNetwork(t, 8)
	var joiners []*identity.Member
	for index := range missingCount {
		former := n.newFormerMember(index)
		former.active.State = identity.StateJoining
		joiners = append(joiners, new(former.active.Sign(n.file.Authority, former.key)))
	}
	for _, service := range n.services[1:] {
		service.storeMembers(joiners, originHistory)
	}
	n.links.Conditions = simnet.Conditions{Delay: 50 * time.Millisecond}
	n.links.Intercept = func(packet *simnet.Packet) {
		packet.IsDropped = packet.To == n.keys[0] && packet.Request == nil // The others would push the records.
		if packet.To == n.keys[0] && packet.Request != nil && wire.Method(packet.Request.Message.Kind) == wire.MethodGossip {
			if reply, err := wire.Decode[wire.Gossip](packet.Message); err == nil {
				receivedCount += len(reply.Members)
			}
		}
	}
	for _, other := range n.services[1:][:peerCount] {
		n.services[0].SyncTable(other.GetLocalState().Self)
	}
	n.scheduler.RunFor(2 * time.Second)
	if storedCount := n.services[0].GetLocalState().JoiningCount; storedCount != missingCount || receivedCount < missingCount {
		t.Fatalf("%d records were received and %d stored, expected all %d", receivedCount, storedCount, missingCount)
	}
	return receivedCount
}

func TestConcurrentExchangesFetchEachRecordOnce(t *testing.T) {
	const missingCount = 120
	for _, peerCount := range []int{1, 7} {
		if receivedCount := countReceivedRecords(t, missingCount, peerCount); receivedCount != missingCount {
			t.Errorf("%d exchanges received %d records, expected %d", peerCount, receivedCount, missingCount)
		}
	}
}

// The counterpart of TestConfirmationsOfSeveralRoundsAddUp for the pings that precede an activation.
func TestKnownBugPingsOfSeveralRoundsDoNotAddUp(t *testing.T) {
	const setSize = maxUnreachedCount + 2
	n := startTestNetwork(t, 40)
	newcomer := n.addNewcomer(5)
	n.scheduler.RunFor(2 * time.Second)
	service := n.services[newcomer]
	var sets [2][]int
	for order, index := range n.listIndexes(findAffected(service.GetLocalState().View, service.position), true) {
		sets[order%2] = append(sets[order%2], index)
	}
	if len(sets[1]) < setSize {
		t.Fatalf("%d members are affected, expected at least %d", len(sets[0])+len(sets[1]), 2*setSize)
	}
	tryActivation := func(silent []int) (mayActivate bool) {
		heal, isPanelReachable, hasReturned := n.isolate(silent...), false, false
		n.processes[newcomer].Go(func() {
			mayActivate, isPanelReachable, hasReturned = service.MayActivate(), service.IsPanelReachable(), true
		})
		if !n.scheduler.RunUntil(3*time.Second, func() bool { return hasReturned }) || !isPanelReachable {
			t.Fatalf("without members %v, the check has returned: %t, and the panel is reachable: %t", silent, hasReturned, isPanelReachable)
		}
		heal()
		n.scheduler.RunFor(3 * time.Second)
		return mayActivate
	}
	first, second := sets[0][:setSize], sets[1][:setSize]
	if tryActivation(first) {
		t.Fatalf("MayActivate is true although %d affected members have never answered", setSize)
	}
	var symptom error
	if !tryActivation(second) && !tryActivation(first) {
		symptom = fmt.Errorf("MayActivate is false in 3 rounds with %d silent members each, although every member has answered in one", setSize)
	}
	if !tryActivation(nil) {
		t.Fatal("MayActivate is false without a silent member")
	}
	knownbug.Expect(t, "K134", symptom)
}
