package membership

import (
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// damageFile flips a bit in the first entry of a file in the Directory of member index, or creates it with invalid content.
func (n *testNetwork) damageFile(index int, name string) error {
	name = statefile.Directory + "/" + name
	content, _ := vfs.ReadFile(n.disks[index], name)
	content = append(content, make([]byte, 16)...)
	content[8] ^= 1
	return vfs.ReplaceFile(n.disks[index], name, content)
}

func TestFoundersWithLostTablesStartNoNetwork(t *testing.T) {
	const memberCount, lostCount = 7, 5
	for name, loseTable := range map[string]func(n *testNetwork, index int) error{
		"empty disk": func(n *testNetwork, index int) error {
			n.disks[index] = memfs.New(1)
			return nil
		},
		"key restored into a new directory": func(n *testNetwork, index int) error {
			n.disks[index] = memfs.New(1)
			return statefile.CreateFirstStartFile(n.disks[index], nil, n.authority)
		},
		"damaged table": func(n *testNetwork, index int) error { return n.damageFile(index, "table") },
		"damaged log":   func(n *testNetwork, index int) error { return n.damageFile(index, "log") },
		"damaged votes": func(n *testNetwork, index int) error { return n.damageFile(index, "votes") },
	} {
		t.Run(name, func(t *testing.T) {
			n := startTestNetwork(t, memberCount)
			for range 2 { // Damage before a later entry is no torn tail.
				for _, service := range n.services {
					service.state.RequestSave()
				}
				n.scheduler.RunFor(2 * time.Second)
			}
			heal := n.links.Partition(n.keys[:lostCount], n.keys[lostCount:])
			for index := range lostCount {
				n.processes[index].Crash()
				if err := loseTable(n, index); err != nil {
					t.Fatal(err)
				}
			}
			for _, moment := range []string{"after the loss", "after a further restart"} {
				for index := range lostCount {
					n.restartAfterPowerLoss(index)
					n.services[index].state.RequestSave()
				}
				n.scheduler.RunFor(10 * time.Second)
				n.expectLeases(moment, 0, lostCount, false)
			}
			heal()
			n.scheduler.RunFor(5 * time.Second)
			n.expectLeases("beside two members whose tables may be old", 0, memberCount, false)
			n.recoverAll(1)
			n.expectLeases("after a recovery", 0, memberCount, true)
		})
	}
}

func TestLostTableNeitherGrantsNorTakesALease(t *testing.T) {
	for _, testCase := range []struct {
		name      string
		lostCount int
	}{{"new founders give a lost one no lease", 1}, {"lost founders give a new one no lease", 4}} {
		t.Run(testCase.name, func(t *testing.T) {
			// The last 2 founders do not start, so each of the others needs the grants of all 4 that it reaches.
			n := newTestNetwork(t, placement.SpreadPositions(7))
			for index := range 5 {
				if index < testCase.lostCount {
					n.disks[index] = memfs.New(1)
				}
				n.startMember(index)
			}
			n.scheduler.RunFor(10 * time.Second)
			n.expectLeases("after the start", 0, 5, false)
		})
	}
}

func TestFirstLeaseFollowsTheSaveOfTheTable(t *testing.T) {
	const memberCount, emptiedCount = 8, 3
	n := newTestNetwork(t, placement.SpreadPositions(memberCount))
	for index := range memberCount {
		n.startMember(index)
		n.disks[index].SetInterceptor(func(memfs.Operation, string) error {
			if n.hasLease(index) {
				return syscall.EROFS // No save succeeds after the first vote.
			}
			return nil
		})
	}
	n.scheduler.RunFor(time.Second)
	n.expectLeases("after the start", 0, memberCount, true)
	for index := range memberCount {
		n.processes[index].Crash()
		if n.disks[index].SetInterceptor(nil); index < emptiedCount {
			n.disks[index] = memfs.New(1)
		}
	}
	for index := range memberCount {
		n.restartAfterPowerLoss(index)
	}
	n.scheduler.RunFor(5 * time.Second)
	n.expectLeases("after the power loss", 0, memberCount, true)
}

func TestRecoveredTableIsSavedBeforeTheLease(t *testing.T) {
	n := startTestNetwork(t, 8)
	n.restartFrom(0, memfs.New(1))
	n.disks[0].SetInterceptor(func(memfs.Operation, string) error {
		if n.hasLease(0) {
			return syscall.EROFS // No save succeeds after the first vote.
		}
		return nil
	})
	n.scheduler.RunFor(time.Second)
	n.expectLeases("after the recovery", 0, 1, true)
	n.disks[0].SetInterceptor(nil)
	if n.restartAfterPowerLoss(0); n.services[0].tableState != lifecycle.TableEstablished {
		t.Errorf("the table has state %d after a power loss, expected it to be established", n.services[0].tableState)
	}
}
