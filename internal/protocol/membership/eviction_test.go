package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestThreeMembersCannotForgeAnEviction(t *testing.T) {
	for _, memberCount := range []int{8, 24} {
		n := startTestNetwork(t, memberCount)
		const subject, reporterCount = 4, 3
		for index, service := range n.services[:reporterCount] {
			service.storeMembers([]*identity.Member{fakemember.ForgeEviction(n.file.Founders[subject])}, originPulled)
			for _, victim := range n.services[reporterCount:] {
				victim.SyncTable(victim.FindMember(n.certificates[index].Position))
			}
		}
		for range 100 {
			n.scheduler.RunFor(100 * time.Millisecond)
			for index := reporterCount; index < memberCount; index++ {
				if actual := n.getState(index, subject); actual != identity.StateActive {
					t.Fatalf("member %d of %d has the subject as %s, expected active", index, memberCount, actual)
				}
			}
		}
		// The reporters could be honest members that have accepted the votes of revoked ones.
		for index := range reporterCount {
			if actual := n.getState(index, subject); actual != identity.StateActive {
				t.Errorf("reporter %d of %d members has the subject as %s, expected a later incarnation", index, memberCount, actual)
			}
		}
	}
}

func TestForgedVotesDoNotEnterTheRecordOfADepartedMember(t *testing.T) {
	n := startTestNetwork(t, 12)
	leaver := n.services[0]
	n.processes[0].Go(func() {
		for _, event := range []lifecycle.Event{lifecycle.EventLeave, lifecycle.EventDepart} {
			if err := leaver.ApplyEvent(leaver.GetLocalState().Self, event); err != nil {
				t.Error(err)
			}
		}
	})
	n.scheduler.RunFor(time.Second)
	n.processes[0].Crash()
	n.processes[1].Crash()
	n.scheduler.RunFor(20 * time.Second)
	receiver := n.services[5]
	for index := range 2 {
		known := receiver.FindMember(n.certificates[index].Position)
		if known.IsPresent() {
			t.Fatalf("member %d is %s, expected departed", index, known.GetState())
		}
		later := known.WithAddresses([]string{"/ip4/127.0.0.1/tcp/1"}).Sign(n.file.Authority, deriveTestKey(index))
		for _, senderKey := range []identity.PublicKey{deriveTestKey(99).Public(), n.keys[6]} {
			forged := []identity.Member{*fakemember.ForgeEviction(*known), *fakemember.ForgeEviction(later)}
			receiver.HandleRequest(senderKey, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: forged}))
			if actual := receiver.FindMember(known.Position()); actual != known {
				t.Errorf("the record of member %d has votes %v, expected it unchanged", index, actual.Evictions)
			}
		}
	}
}

func TestConcurrentEvictionsDoNotSplitTheSigners(t *testing.T) {
	n := startTestNetwork(t, 8)
	n.scheduler.RunFor(5 * time.Second)
	n.processes[0].Crash()
	n.processes[1].Crash()
	isDropped := true
	// The requests against each subject reach one half of the signers first.
	n.links.Intercept = func(packet *simnet.Packet) {
		if request, err := wire.Decode[wire.Evict](packet.Message); packet.Request == nil && wire.Method(packet.Message.Kind) == wire.MethodEvict && err == nil {
			if packet.IsDropped = isDropped; (request.Position == n.certificates[0].Position) != (slices.Index(n.keys, packet.To) < 5) {
				packet.Delay += 10 * time.Millisecond
			}
		}
	}
	n.scheduler.RunFor(20 * time.Second)
	isDropped = false
	for subject, collector := range []int{2, 7} {
		n.processes[collector].Go(func() { n.services[collector].collector.collectEviction(n.certificates[subject].Position) })
	}
	n.scheduler.RunFor(20 * time.Second)
	if actual := n.services[4].GetLocalState().ActiveCount; actual != 7 {
		t.Errorf("%d members are active, expected 7", actual)
	}
}

func TestCanceledPollReleasesItsReservation(t *testing.T) {
	n := startTestNetwork(t, 8)
	n.scheduler.RunFor(5 * time.Second)
	n.processes[0].Crash()
	n.processes[1].Crash()
	n.links.Intercept = func(packet *simnet.Packet) {
		packet.IsDropped = packet.Request == nil && wire.Method(packet.Message.Kind) == wire.MethodEvict
	}
	n.scheduler.RunFor(20 * time.Second)
	var grants []bool
	n.processes[4].Go(func() {
		signer := n.services[4]
		signer.reservations = nil // Those of its own polls.
		for _, step := range []struct {
			subject    int
			isCanceled bool
		}{{0, false}, {1, false}, {0, true}, {1, false}} {
			member := signer.GetLocalState().GetMember(n.certificates[step.subject].Position)
			request := wire.Evict{Position: member.Position(), Incarnation: member.Incarnation, IsPoll: true, IsCanceled: step.isCanceled}
			subject, _ := signer.decideEviction(n.keys[2+step.subject], &request)
			grants = append(grants, subject != nil)
		}
	})
	n.scheduler.RunFor(time.Second)
	if expected := []bool{true, false, false, true}; !slices.Equal(grants, expected) {
		t.Errorf("the polls were granted as %v, expected %v", grants, expected)
	}
}

// evictFirstMembers gives the other members evictions of the first count, whose signers have left since, so that no votes verify.
func (n *testNetwork) evictFirstMembers(count int) {
	for _, service := range n.services[count:] {
		for _, founder := range n.file.Founders[:count] {
			service.storeMembers([]*identity.Member{fakemember.ForgeEviction(founder)}, originPulled)
		}
	}
}

// Each eviction has the fewest votes that its panel allowed.
func TestReturnersDoNotOutvoteTheirEvictions(t *testing.T) {
	const memberCount, returnerCount = 17, 10
	for name, areSignersUnknown := range map[string]bool{"founders sign": false, "the signers have joined and left": true} {
		t.Run(name, func(t *testing.T) {
			n := startTestNetwork(t, memberCount)
			n.scheduler.RunFor(10 * time.Second)
			var records []*identity.Member
			for index := 0; areSignersUnknown && index < quorum.TwoThirds(quorum.PanelSize); index++ {
				key := deriveTestKey(100 + index)
				certificate := identity.IssueCertificate(n.authority, key.Public(), placement.Position{1, byte(index)})
				signer := identity.Member{Certificate: certificate, Incarnation: 1, State: identity.StateDeparted}
				records = append(records, new(signer.Sign(n.file.Authority, key)))
			}
			unknownCount := len(records)
			for index, evicted := range n.file.Founders[:returnerCount] {
				for rank := range quorum.TwoThirds(min(unknownCount+memberCount-1-index, quorum.PanelSize)) {
					if areSignersUnknown {
						evicted = n.addVote(evicted, 100+rank, records[rank].Position())
					} else {
						evicted = n.addVote(evicted, memberCount-1-rank, n.certificates[memberCount-1-rank].Position)
					}
				}
				records = append(records, &evicted)
			}
			for _, service := range n.services[returnerCount:] {
				service.storeMembers(records, originHistory)
			}
			for index := range returnerCount {
				n.restartAfterPowerLoss(index)
			}
			n.scheduler.RunFor(20 * time.Second)
			for index := range returnerCount {
				if actual := n.getState(memberCount-1, index); actual != identity.StateJoining {
					t.Errorf("member %d is %s, expected joining", index, actual)
				}
			}
		})
	}
}

func TestReturnersWithLeasesCatchUp(t *testing.T) {
	const memberCount, returnerCount = 22, 15
	n := startTestNetwork(t, memberCount)
	for _, service := range n.services {
		completeRange(service, service.GetLocalState())
	}
	n.evictFirstMembers(returnerCount)
	n.scheduler.RunFor(20 * time.Second)
	for index, service := range n.services[:returnerCount] {
		if state, complete := n.getState(memberCount-1, index), service.GetLocalState().Ledger.ListKeys(voting.StateComplete); state == identity.StateDeparted || len(complete) > 0 {
			t.Errorf("member %d is %s and complete in %d ranges, expected it to be present and complete in none", index, state, len(complete))
		}
	}
}
