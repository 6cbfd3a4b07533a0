package membership

import (
	"math"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/wire"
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
	if signed, _ := n.services[1].decideEviction(&wire.Evict{Position: n.certificates[0].Position}); signed != nil || n.hasLease(1) {
		t.Errorf("signs = %v with lease = %v, expected neither", signed != nil, n.hasLease(1))
	}
}

func TestProgressMarkTellsARestoredDiskFromACrash(t *testing.T) {
	n := startTestNetwork(t, 20)
	n.services[0].NoteStoredRecords()
	n.scheduler.RunFor(5 * time.Second)
	snapshot := n.disks[0].CloneDurable()
	for _, step := range []struct {
		name                 string
		isRestored, expected bool
	}{
		{"a crash", false, false},
		{"a restore", true, true},
		{"a crash before the catch-up", false, true},
	} {
		n.services[0].NoteStoredRecords()
		n.scheduler.RunFor(5 * time.Second)
		if n.processes[0].Crash(); step.isRestored {
			n.disks[0] = snapshot
		}
		n.restartAfterPowerLoss(0)
		if n.scheduler.RunFor(2 * time.Second); n.services[0].GetStanding().HasLostData != step.expected {
			t.Fatalf("after %s, HasLostData = %v, expected %v", step.name, !step.expected, step.expected)
		}
	}
	n.services[0].BeginReconciliation().Finish(n.services[0].GetStanding().Responsibility, true)
	n.scheduler.RunFor(2 * time.Second)
	n.restartAfterPowerLoss(0)
	if n.scheduler.RunFor(2 * time.Second); n.services[0].GetStanding().HasLostData {
		t.Error("after a catch-up and a crash, HasLostData = true, expected false")
	}
}

func TestEmptyStoreIsALossOnlyIfItHadRecords(t *testing.T) {
	for _, wasEmpty := range []bool{false, true} {
		n := startTestNetwork(t, 8)
		n.services[0].NoteStoredRecords()
		n.services[0].isStoreEmpty = func() bool { return wasEmpty }
		n.services[0].BeginReconciliation().Finish(n.services[0].GetStanding().Responsibility, true)
		n.scheduler.RunFor(5 * time.Second)
		n.restartAfterPowerLoss(0)
		if n.services[0].ForgetEstablished(); n.services[0].GetStanding().HasLostData == wasEmpty {
			t.Errorf("with wasEmpty = %v, HasLostData = %v, expected %v", wasEmpty, wasEmpty, !wasEmpty)
		}
	}
}

func TestLossRaisesTheProgressMarkAboveTheRememberedOnes(t *testing.T) {
	service := startTestNetwork(t, 8).services[0]
	for _, step := range []struct{ remembered, expected uint64 }{{5, 6}, {9, 10}, {7, 10}, {math.MaxUint64, maxAdoptedMark + 1}} {
		if service.checkProgressMark(step.remembered); service.progressMark != step.expected || !service.GetStanding().HasLostData {
			t.Errorf("after a remembered mark of %d, the mark is %d and HasLostData = %v, expected %d and true",
				step.remembered, service.progressMark, service.GetStanding().HasLostData, step.expected)
		}
	}
}
