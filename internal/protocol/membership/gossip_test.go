package membership

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// TestRelayedRecordReachesEachMemberAboutOnce relays records of the size and at the rate that 40,000 members on 32 rings produce.
func TestRelayedRecordReachesEachMemberAboutOnce(t *testing.T) {
	const memberCount, recordCount, interval = 100, 35, time.Second * 2 / 7
	n := startTestNetwork(t, memberCount)
	n.links.Conditions = simnet.Conditions{Delay: 40 * time.Millisecond}
	var sentBytes, messageCount, copyCount int
	n.links.Intercept = func(packet *simnet.Packet) {
		method := wire.Method(cmp.Or(packet.Request, packet).Message.Kind)
		packet.IsDropped = method == wire.MethodCompareMembers
		if gossip, err := wire.Decode[wire.Gossip](packet.Message); method == wire.MethodGossip && err == nil {
			sentBytes, messageCount, copyCount = sentBytes+len(packet.Message.Header), messageCount+1, copyCount+len(gossip.Members)+len(gossip.Changes)
		}
	}
	for index := range recordCount { // These members do not run, so they are adjacent, and separate only one pair of neighbors.
		member := identity.Member{
			Certificate: n.admitMember(placement.Position{0, 0, byte(index)}), Incarnation: 1, State: identity.StateJoining,
			Addresses: slices.Repeat([]string{strings.Repeat("a", 200)}, 3), // In place of the ring positions and the reach.
		}.Sign(n.file.Authority, deriveTestKey(memberCount+index))
		n.services[index].storeMembers([]*identity.Member{&member}, originPushed)
		n.scheduler.RunFor(interval)
	}
	n.scheduler.RunFor(3 * time.Second)
	for index, service := range n.services[:memberCount] {
		if actual := len(service.ListMembers()); actual != memberCount+recordCount {
			t.Errorf("member %d has %d records, expected %d", index, actual, memberCount+recordCount)
		}
	}
	const deliveryCount = memberCount * recordCount
	t.Logf("per record and member: %d bytes in %.1f messages", sentBytes/deliveryCount, float64(messageCount)/deliveryCount)
	if copyCount > deliveryCount*11/10 {
		t.Errorf("%d copies were sent for %d deliveries, expected at most 10%% more", copyCount, deliveryCount)
	}
}

func TestNeighborhoodOfAJoiningMemberCoversEachOfItsRings(t *testing.T) {
	const memberCount, ringCount = 1000, 4
	members := fakemember.NewOnRings(memberCount, ringCount)
	self := members[slices.IndexFunc(members, func(member *identity.Member) bool { return member.State == identity.StateJoining })]
	view := memberview.New(self, members, ringCount)
	for cell := range view.Ring.SplitCells(view.Retained) {
		for _, member := range view.ListNearby(cell.Range.First, nil) {
			if !view.IsInNeighborhood(member) {
				t.Errorf("member %s is near key %s, but not in the neighborhood", member.Position(), cell.Range.First)
			}
		}
	}
	if distantCount := len(slices.DeleteFunc(slices.Clone(members), view.IsInNeighborhood)); distantCount < memberCount/2 {
		t.Errorf("%d members are outside the neighborhood, expected most of %d", distantCount, memberCount)
	}
}
