package membership

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// addOldEvictions gives every member count settled evictions, so that it counts as a replacement on most of its panels.
func (n *testNetwork) addOldEvictions(count int) {
	for _, service := range n.services {
		for index := range count {
			evicted := newUnsignedMember(index, 1)
			evicted.Evictions = make([]identity.EvictionVote, 1)
			service.storeMember(evicted)
		}
	}
}

func TestWitnessesEvictAfterARestartOfTheWholeNetwork(t *testing.T) {
	n := startTestNetwork(t, 20)
	n.addOldEvictions(400)
	n.scheduler.RunFor(10 * time.Second)
	n.processes[0].Crash()
	for index := 1; index < len(n.services); index++ {
		n.restartAfterPowerLoss(index)
	}
	if n.scheduler.RunFor(20 * time.Second); n.getState(1, 0) != identity.StateDeparted {
		t.Errorf("the crashed member is %s, expected departed", n.getState(1, 0))
	}
}

func TestMemberWithoutLeaseSignsNoEviction(t *testing.T) {
	n := startTestNetwork(t, 12)
	// Six members answer member 1, which is more than half of its panel. They reach nobody else, so nobody has a lease.
	for index := 2; index < 12; index++ {
		n.links.Partition(n.keys[index:index+1], n.keys[index+1:])
	}
	n.isolate(0, 8, 9, 10, 11)
	n.scheduler.RunFor(30 * time.Second)
	if signed, _ := n.services[1].decideEviction(n.keys[1], &wire.Evict{Position: n.certificates[0].Position}); signed != nil || n.hasLease(1) {
		t.Errorf("signs = %v with lease = %v, expected neither", signed != nil, n.hasLease(1))
	}
}
