package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

const shortRingMemberCount, shortRingSize = 80, quorum.GroupSize + 2

// startNetworkWithShortRing starts members of which only the first shortRingSize are on the second of 2 rings.
func startNetworkWithShortRing(t *testing.T) *testNetwork {
	n := newTestNetwork(t, placement.SpreadPositions(shortRingMemberCount))
	n.file.RingCount = 2
	for index := range n.certificates {
		prefixes := []uint32{uint32(index+1) << 24, 0}
		if index < shortRingSize {
			prefixes[1] = uint32(index+1) << 28
		}
		n.certificates[index] = n.certificates[index].AssignRings(n.authority, placement.NewRingPrefixes(prefixes))
		n.file.Founders[index] = identity.NewFounder(n.authority, n.certificates[index], nil)
	}
	for index := range shortRingMemberCount {
		n.startMember(index)
	}
	n.scheduler.RunFor(2 * time.Second)
	return n
}

// No member learns of an eviction until all collectors have had their turn.
func TestEvictionsWithDisjointPanelsKeepARingFull(t *testing.T) {
	const lostCount = 5
	n := startNetworkWithShortRing(t)
	for _, process := range n.processes[:lostCount] {
		process.Crash()
	}
	n.links.Intercept = func(packet *simnet.Packet) {
		method := wire.Method(packet.Message.Kind)
		packet.IsDropped = packet.Request == nil && (method == wire.MethodGossip || method == wire.MethodCompareMembers || method == wire.MethodCompareTombstones)
	}
	n.scheduler.RunFor(2 * n.file.DepartureTimeout())
	n.links.Intercept = nil
	n.scheduler.RunFor(n.file.DepartureTimeout())
	if actual := n.services[shortRingMemberCount-1].GetLocalState().ActiveCount - (shortRingMemberCount - shortRingSize); actual != quorum.GroupSize {
		t.Errorf("the second ring has %d active members, expected %d", actual, quorum.GroupSize)
	}
}

func TestStepBackBesideSilentMembersKeepsARingFull(t *testing.T) {
	n := startNetworkWithShortRing(t)
	for index, expected := range []bool{true, false} {
		n.processes[1+index].Crash()
		isReserved := !expected
		n.processes[0].Go(func() { isReserved = n.services[0].ReserveStepBack() })
		if n.scheduler.RunFor(2 * time.Second); isReserved != expected {
			t.Errorf("ReserveStepBack() = %t beside %d silent members of %d, expected %t", isReserved, 1+index, shortRingSize, expected)
		}
	}
}
