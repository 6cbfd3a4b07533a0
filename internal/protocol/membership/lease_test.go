package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestFirstLeaseDoesNotWaitForTheLastDial(t *testing.T) {
	const founderCount, panelSize = 60, 16
	n := startTestNetwork(t, founderCount)
	n.admitMember(placement.ChoosePosition(placement.SpreadPositions(founderCount)))
	n.links.Conditions = simnet.Conditions{Delay: memberrpc.SendInterval / 8, Jitter: memberrpc.SendInterval / 4}
	n.startMember(founderCount)
	n.scheduler.RunFor(panelSize / 2 * memberrpc.SendInterval)
	n.expectLeases("after half of the panel's dials", founderCount, founderCount+1, true)
}

func TestEvictionWithoutAQuorumCostsNoVote(t *testing.T) {
	n := startTestNetwork(t, 16)
	n.isolate(0, 1, 2, 3, 4, 5, 6)
	n.scheduler.RunFor(30 * time.Second)
	if subject, _ := n.services[7].decideEviction(n.keys[1], &wire.Evict{Position: n.certificates[0].Position, IsPoll: true}); subject == nil {
		t.Error("member 7 would not vote against member 0, expected that it would")
	}
	for index, service := range n.services {
		if votes := service.ListVotes(); len(votes) > 0 {
			t.Errorf("member %d has %d votes, expected none", index, len(votes))
		}
	}
}

func TestLeaseBasisSurvivesARestart(t *testing.T) {
	n := startTestNetwork(t, 8)
	n.scheduler.RunFor(10 * time.Second)
	if n.restartAfterPowerLoss(0); len(n.services[0].leases.holder.Basis.Panel) != 7 {
		t.Errorf("the basis is %v after a restart, expected the 7 other members", n.services[0].leases.holder.Basis)
	}
}
