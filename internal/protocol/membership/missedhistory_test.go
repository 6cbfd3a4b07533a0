package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// Every other member has lost its tombstones, and member 0 starts late, either for the first time or from an earlier table.
// Two dishonest members could make every node miss their joins during a restart of the whole network.
func TestMemberThatMissedAJoinIsNoSourceOfTombstones(t *testing.T) {
	const founderCount = 12
	for _, testCase := range []struct {
		hasRun    bool
		joinCount int
	}{{false, 2}, {false, 3}, {true, 2}, {true, 3}} {
		n := newTestNetwork(t, placement.SpreadPositions(founderCount))
		for index := range founderCount {
			if index > 0 || testCase.hasRun {
				n.startMember(index)
			}
		}
		if n.scheduler.RunFor(2 * time.Second); testCase.hasRun {
			n.processes[0].Crash()
		}
		for index := range testCase.joinCount {
			newcomer := n.addNewcomer(5 + index)
			n.scheduler.RunFor(time.Second)
			n.changeState(newcomer, identity.StateActive)
			n.scheduler.RunFor(time.Second)
		}
		for _, service := range n.services[1:] {
			service.updateLocalState(func(localState *LocalState) { localState.MayLackTombstones, localState.hasLostTable = true, true })
		}
		if n.startMember(0); !n.sendHeartbeat(1, 0).MayLackTombstones {
			t.Errorf("%+v: member 0 is a source before it has compared its table", testCase)
		}
		n.scheduler.RunFor(6 * time.Second)
		for index, service := range n.services {
			if localState := service.GetLocalState(); !localState.IsTableCurrent || localState.MayLackTombstones != (testCase.joinCount > 2) {
				t.Errorf("%+v: member %d has IsTableCurrent = %t and MayLackTombstones = %t", testCase, index, localState.IsTableCurrent, localState.MayLackTombstones)
			}
		}
	}
}

// activateWhileAway crashes member 0 of 12, whose saved table has joinerCount joiners, and activates those.
func activateWhileAway(t *testing.T, joinerCount int) (n *testNetwork, newcomers []int) {
	n = startTestNetwork(t, 12)
	for index := range joinerCount {
		newcomers = append(newcomers, n.addNewcomer(5+index))
	}
	n.scheduler.RunFor(3 * time.Second)
	n.processes[0].Crash()
	for _, newcomer := range newcomers {
		n.changeState(newcomer, identity.StateActive)
		n.scheduler.RunFor(time.Second)
	}
	return n, newcomers
}

func (n *testNetwork) loseTombstonesOfOthers() {
	for _, service := range n.services[1:] {
		service.updateLocalState(func(localState *LocalState) {
			localState.MayLackTombstones, localState.hasLostTable, localState.missedActivations = true, true, nil
		})
	}
}

func (n *testNetwork) expectTombstoneSources(expected bool) {
	n.Helper()
	n.scheduler.RunFor(6 * time.Second)
	for index, service := range n.services {
		if localState := service.GetLocalState(); !localState.IsTableCurrent || localState.hasEveryTombstone() != expected {
			n.Errorf("member %d has IsTableCurrent = %t and hasEveryTombstone = %t, expected true and %t", index, localState.IsTableCurrent, !expected, expected)
		}
	}
}

func TestTableWithTheLaterJoinersIsNoSourceOfTombstones(t *testing.T) {
	n, newcomers := activateWhileAway(t, 3)
	n.loseTombstonesOfOthers()
	if n.startMember(0); n.services[0].GetLocalState().JoiningCount != len(newcomers) {
		t.Fatalf("the saved table has %d joiners, expected %d", n.services[0].GetLocalState().JoiningCount, len(newcomers))
	}
	n.expectTombstoneSources(false)
}

func TestTableWithoutTheLaterReturnsIsNoSourceOfTombstones(t *testing.T) {
	n := startTestNetwork(t, 12)
	n.scheduler.RunFor(2 * time.Second)
	n.processes[0].Crash()
	for _, state := range []identity.State{identity.StateJoining, identity.StateActive} {
		for index := 1; index <= 3; index++ {
			n.changeState(index, state)
		}
		n.scheduler.RunFor(time.Second)
	}
	n.loseTombstonesOfOthers()
	n.startMember(0)
	n.expectTombstoneSources(false)
}

// Member 0 learns of 2 activations, and restarts before its table is current.
func TestMissedActivationsSurviveARestart(t *testing.T) {
	n, newcomers := activateWhileAway(t, 3)
	n.loseTombstonesOfOthers()
	heal := n.isolate(0)
	n.startMember(0)
	for _, newcomer := range newcomers[:2] {
		n.services[0].storeMembers([]*identity.Member{n.services[newcomer].GetLocalState().Self}, originPulled)
	}
	n.services[0].state.RequestSave()
	n.scheduler.RunFor(time.Second)
	n.restartAfterPowerLoss(0)
	heal()
	n.expectTombstoneSources(false)
}

// Each newcomer has saved its own activation, and no member that of another.
func TestPowerLossDuringActivationsLeavesASourceOfTombstones(t *testing.T) {
	n := startTestNetwork(t, 12)
	newcomers := []int{n.addNewcomer(5), n.addNewcomer(6), n.addNewcomer(7), n.addNewcomer(8)}
	n.scheduler.RunFor(3 * time.Second)
	var heals []func()
	for _, newcomer := range newcomers {
		heals = append(heals, n.links.Partition(n.keys[newcomer:newcomer+1], slices.Delete(slices.Clone(n.keys), newcomer, newcomer+1)))
		n.changeState(newcomer, identity.StateActive)
	}
	n.scheduler.RunFor(time.Second)
	for index := range n.services {
		n.restartAfterPowerLoss(index)
	}
	for index, service := range n.services {
		for _, newcomer := range newcomers {
			service.storeMembers([]*identity.Member{n.services[newcomer].GetLocalState().Self}, originPulled)
		}
		if !service.GetLocalState().MayLackTombstones {
			t.Fatalf("the table of member %d is not outdated", index)
		}
	}
	for _, heal := range heals {
		heal()
	}
	n.processes[0].Pause() // Beside a silent member, copyEveryTable repairs nothing.
	n.services = n.services[1:]
	n.expectTombstoneSources(true)
}

// activationGossipDuration suffices to spread the activations of activateDuringFirstRound, and ends before that round.
const activationGossipDuration = 50 * time.Millisecond

// activateDuringFirstRound restarts 12 founders, and activates the newcomers 12 to 14 before any table is current.
// Founder 11 stays paused, which prolongs the first round of heartbeats. backup is the disk of newcomer 14 before its activation.
func activateDuringFirstRound(t *testing.T) (n *testNetwork, backup *memfs.FS) {
	n = startTestNetwork(t, 12)
	n.scheduler.RunFor(2 * time.Second)
	for index := range n.services {
		n.restartAfterPowerLoss(index)
	}
	n.processes[11].Pause()
	newcomers := []int{n.addNewcomer(5), n.addNewcomer(6), n.addNewcomer(7)}
	n.scheduler.RunFor(500 * time.Millisecond)
	backup = n.disks[14].CloneDurable()
	for _, newcomer := range newcomers {
		n.changeState(newcomer, identity.StateActive)
	}
	return n, backup
}

// activateWithoutSource is activateDuringFirstRound, followed by enough time to copy the newcomers' tables.
func activateWithoutSource(t *testing.T) (n *testNetwork, backup *memfs.FS) {
	n, backup = activateDuringFirstRound(t)
	n.scheduler.RunFor(3 * time.Second)
	for index, service := range n.services {
		if index != 11 && !service.GetLocalState().MayLackTombstones {
			t.Fatalf("member %d has MayLackTombstones = false without the table of member 11, expected true", index)
		}
	}
	return n, backup
}

func TestJoinsAfterAnOutageLeaveASourceOfTombstones(t *testing.T) {
	for name, endPause := range map[string]func(n *testNetwork){
		"the paused member resumes": func(n *testNetwork) { n.processes[11].Resume() },
		"every member loses power": func(n *testNetwork) {
			for index := range n.services {
				n.restartAfterPowerLoss(index)
			}
		},
		"2 members are emptied": func(n *testNetwork) {
			n.restartWithDisk(0, memfs.New(1))
			n.restartWithDisk(11, memfs.New(1))
		},
		"the newcomers are evicted": func(n *testNetwork) {
			n.stopNewcomers(3)
			n.processes[11].Resume()
			n.scheduler.RunFor(3 * n.file.DepartureTimeout())
		},
		"the newcomers are evicted after a power loss": func(n *testNetwork) {
			n.stopNewcomers(3)
			for index := range n.services {
				n.restartAfterPowerLoss(index)
			}
			n.scheduler.RunFor(3 * n.file.DepartureTimeout())
		},
		"the paused member is evicted": func(n *testNetwork) {
			n.scheduler.RunFor(3 * n.file.DepartureTimeout())
			n.services = slices.Delete(n.services, 11, 12)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := activateWithoutSource(t)
			endPause(n)
			n.expectTombstoneSources(true)
		})
	}
}

func (n *testNetwork) restartWithDisk(index int, disk *memfs.FS) {
	n.processes[index].Crash()
	n.disks[index] = disk
	n.startMember(index)
}

// stopNewcomers stops the last count members for good.
func (n *testNetwork) stopNewcomers(count int) {
	remainingCount := len(n.services) - count
	for _, process := range n.processes[remainingCount:] {
		process.Pause()
	}
	n.services = n.services[:remainingCount]
}

// The third lost table is a founder's or a newcomer's, whose member restarts once more before the others can copy every table.
func TestCopyOfEveryTableDoesNotRepairThreeLosses(t *testing.T) {
	for name, isRestored := range map[string]bool{"a founder is emptied": false, "a newcomer is restored": true} {
		t.Run(name, func(t *testing.T) {
			n, disk := activateWithoutSource(t)
			index := 14
			if !isRestored {
				index, disk = 2, memfs.New(1)
			}
			n.restartWithDisk(0, memfs.New(1))
			n.restartWithDisk(1, memfs.New(1))
			n.restartWithDisk(index, disk)
			n.scheduler.RunFor(2 * time.Second)
			n.restartAfterPowerLoss(index)
			n.processes[11].Resume()
			n.expectTombstoneSources(false)
		})
	}
}

// The 3 newcomers lose their tables before any member has copied them, and the last restarts once more.
func TestCopyOfEveryTableDoesNotRepairThreeLostNewcomers(t *testing.T) {
	for name, isRestored := range map[string]bool{"all are emptied": false, "the last is restored": true} {
		t.Run(name, func(t *testing.T) {
			n, disk := activateDuringFirstRound(t)
			if n.scheduler.RunFor(activationGossipDuration); !isRestored {
				disk = memfs.New(1)
			}
			n.restartWithDisk(12, memfs.New(1))
			n.restartWithDisk(13, memfs.New(1))
			n.restartWithDisk(14, disk)
			n.scheduler.RunFor(2 * time.Second)
			n.restartAfterPowerLoss(14)
			n.processes[11].Resume()
			n.expectTombstoneSources(false)
		})
	}
}

// No later own record shows the loss to a founder whose record has never changed.
func TestEmptiedFounderReportsItsLostTable(t *testing.T) {
	n, _ := activateWithoutSource(t)
	n.restartWithDisk(0, memfs.New(1))
	n.scheduler.RunFor(2 * time.Second)
	for index, expected := range []bool{false, true} {
		if actual := n.sendHeartbeat(2, index).HasNoTableLoss; actual != expected {
			t.Errorf("member %d reports HasNoTableLoss = %t, expected %t", index, actual, expected)
		}
	}
}

// The copies are from before the second activations, which every founder misses as well.
func TestCopyDoesNotCoverALaterActivation(t *testing.T) {
	n, _ := activateWithoutSource(t)
	for _, process := range n.processes[:11] {
		process.Pause()
	}
	n.scheduler.RunFor(n.file.LeaseDuration())
	for index := 12; index < 15; index++ {
		n.changeState(index, identity.StateJoining)
		n.changeState(index, identity.StateActive)
		n.services[index].updateLocalState(func(localState *LocalState) { localState.hasLostTable = true })
		for _, founder := range n.services[:12] {
			founder.storeMembers([]*identity.Member{n.services[index].GetLocalState().Self}, originPulled)
		}
	}
	for _, process := range n.processes[:12] {
		process.Resume()
	}
	n.expectTombstoneSources(false)
	n.stopNewcomers(3) // After their evictions, no present member has a lost table.
	n.scheduler.RunFor(3 * n.file.DepartureTimeout())
	n.expectTombstoneSources(false)
}

// Without a lease a member hears of no eviction, for any length of time.
func TestSourceOfTombstonesNeedsALeaseAndACurrentTable(t *testing.T) {
	n := startTestNetwork(t, 12)
	n.expectTombstoneSources(true)
	if n.sendHeartbeat(1, 0).MayLackTombstones {
		t.Fatal("member 0 is no source with a lease and a current table")
	}
	n.services[2].updateLocalState(func(localState *LocalState) { localState.IsTableCurrent = false })
	if !n.sendHeartbeat(1, 2).MayLackTombstones {
		t.Error("member 2 is a source with IsTableCurrent = false")
	}
	n.isolate(0)
	n.scheduler.RunFor(n.file.LeaseDuration() + time.Second)
	if n.expectLeases("after the isolation", 0, 1, false); !n.sendHeartbeat(1, 0).MayLackTombstones {
		t.Error("member 0 is a source without a lease")
	}
}
