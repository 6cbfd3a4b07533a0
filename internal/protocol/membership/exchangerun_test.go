package membership

import (
	"cmp"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/exchange"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/gossip"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

const laggedRecordCount = 5 * exchange.MaxUnrequestedCount

// laggingNetwork has 8 members, of which member 0 has missed one change of each of laggedRecordCount further members.
type laggingNetwork struct {
	*testNetwork
	latest []*identity.Member
	// receivedCount and sentCount are the records of member 0 in gossip.
	receivedCount, sentCount int
	// isDropped, if set, selects packets to drop.
	isDropped func(*simnet.Packet) bool
}

func startLaggingNetwork(t *testing.T, latestState identity.State) *laggingNetwork {
	n := &laggingNetwork{testNetwork: startTestNetwork(t, 8)}
	var earlier []*identity.Member
	for index := range laggedRecordCount {
		former := n.newFormerMember(index)
		record := former.active
		record.State = identity.StateJoining
		earlier = append(earlier, new(record.Sign(n.file.Authority, former.key)))
		record.State, record.Sequence = latestState, record.Sequence+1
		n.latest = append(n.latest, new(record.Sign(n.file.Authority, former.key)))
	}
	for index, service := range n.services {
		if service.storeMembers(earlier, originHistory); index > 0 {
			service.storeMembers(n.latest, originHistory)
		}
	}
	n.links.Conditions = simnet.Conditions{Delay: 50 * time.Millisecond}
	n.links.Intercept = func(packet *simnet.Packet) {
		method := wire.Method(cmp.Or(packet.Request, packet).Message.Kind)
		packet.IsDropped = method == wire.MethodHeartbeat || n.isDropped != nil && n.isDropped(packet) // Heartbeats start further exchanges.
		if gossip, err := wire.Decode[wire.Gossip](packet.Message); method != wire.MethodGossip || err != nil || packet.IsDropped {
			return
		} else if packet.To == n.keys[0] {
			n.receivedCount += len(gossip.Members) + len(gossip.Changes)
		} else if packet.From == n.keys[0] {
			n.sentCount += len(gossip.Members) + len(gossip.Changes)
		}
	}
	return n
}

func (n *laggingNetwork) expectEachRecordOnce() {
	n.Helper()
	for _, member := range n.latest {
		if known := n.services[0].FindMember(member.Position()); identity.CompareMembers(known, member) != 0 {
			n.Fatalf("member 0 has sequence %d of %s, expected %d", known.Sequence, member.Position(), member.Sequence)
		}
	}
	if n.receivedCount != laggedRecordCount || n.sentCount != 0 {
		n.Errorf("member 0 received %d records and sent %d, expected %d and 0", n.receivedCount, n.sentCount, laggedRecordCount)
	}
}

func TestLaggingNodeReceivesEachChangeOnce(t *testing.T) {
	for _, state := range []identity.State{identity.StateJoining, identity.StateDeparted} {
		for _, initiator := range []string{"node", "peers"} {
			t.Run(string(state)+"/"+initiator, func(t *testing.T) {
				n := startLaggingNetwork(t, state)
				for _, other := range n.services[1:] {
					if initiator == "node" {
						n.services[0].SyncTable(other.GetLocalState().Self)
					} else {
						other.SyncTable(n.services[0].GetLocalState().Self)
					}
				}
				n.scheduler.RunFor(900 * time.Millisecond)
				n.expectEachRecordOnce()
			})
		}
	}
}

func TestExchangeFetchesWhatASilentPeerWasAskedFor(t *testing.T) {
	n := startLaggingNetwork(t, identity.StateJoining)
	n.isDropped = func(packet *simnet.Packet) bool {
		return packet.To == n.keys[1] && wire.Method(packet.Message.Kind) == wire.MethodGossip
	}
	n.services[0].SyncTable(n.services[1].GetLocalState().Self)
	n.scheduler.RunFor(20 * time.Millisecond)
	isComplete := false
	n.processes[0].Go(func() {
		isComplete = n.services[0].ExchangeTables(n.services[2].GetLocalState().Self)
		n.expectEachRecordOnce()
	})
	if n.scheduler.RunFor(2 * gossip.OfferTimeout); !isComplete {
		t.Errorf("the second exchange is incomplete after %v", 2*gossip.OfferTimeout)
	}
}

// A record that changes between the comparison and the request must not be left out of a complete exchange.
func TestRequestForASupersededRecordReturnsItsSuccessor(t *testing.T) {
	n := startLaggingNetwork(t, identity.StateJoining)
	former := n.newFormerMember(0)
	n.services[0].SyncTable(n.services[1].GetLocalState().Self)
	n.scheduler.RunFor(75 * time.Millisecond)
	n.services[1].storeMembers([]*identity.Member{&former.left}, originHistory)
	n.scheduler.RunFor(130 * time.Millisecond)
	if state := n.services[0].FindMember(former.left.Position()).State; state != identity.StateDeparted {
		t.Errorf("the state is %s, expected departed", state)
	}
}
