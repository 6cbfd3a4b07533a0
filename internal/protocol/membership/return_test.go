package membership

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// evictionDuration is enough for the eviction of a silent member of a testNetwork.
const evictionDuration = 30 * time.Second

func (n *testNetwork) applyEvents(index int, events ...lifecycle.Event) {
	service := n.services[index]
	n.processes[index].Go(func() {
		for _, event := range events {
			if err := service.ApplyEvent(service.GetLocalState().Self, event); err != nil {
				n.Errorf("event %d of member %d: %v", event, index, err)
			}
		}
	})
	n.scheduler.RunFor(2 * time.Second)
}

func (n *testNetwork) restartFrom(index int, disk *memfs.FS) {
	n.processes[index].Crash()
	n.disks[index] = disk
	n.startMember(index)
}

// expectState checks the state of subject in its own table and in that of the last member.
func (n *testNetwork) expectState(moment string, subject int, expected identity.State) {
	n.Helper()
	for _, observer := range []int{subject, len(n.services) - 1} {
		if actual := n.getState(observer, subject); actual != expected {
			n.Fatalf("%s, member %d has member %d as %s, expected %s", moment, observer, subject, actual, expected)
		}
	}
}

func TestNewAddressOutranksNoLaterState(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		events   []lifecycle.Event
		downtime time.Duration
		expected identity.State
	}{
		{"no change", nil, 0, identity.StateActive},
		{"eviction", nil, evictionDuration, identity.StateJoining},
		{"step back", []lifecycle.Event{lifecycle.EventStepBack}, 0, identity.StateJoining},
		{"leave", []lifecycle.Event{lifecycle.EventLeave}, 0, identity.StateLeaving},
		{"finished leave", []lifecycle.Event{lifecycle.EventLeave, lifecycle.EventDepart}, 0, identity.StateLeaving},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			n := startTestNetwork(t, 10)
			backup := n.disks[0].CloneDurable()
			n.applyEvents(0, testCase.events...)
			n.processes[0].Crash()
			n.scheduler.RunFor(testCase.downtime)
			n.restartFrom(0, backup)
			for _, address := range []string{"first", "second", "third"} {
				n.services[0].SetAddresses([]string{address})
			}
			n.scheduler.RunFor(3 * time.Second)
			n.expectState("after a start from the backup", 0, testCase.expected)
			if actual := n.services[9].FindMember(n.certificates[0].Position).Addresses; !slices.Equal(actual, []string{"third"}) {
				t.Errorf("the published addresses are %q, expected the latest", actual)
			}
		})
	}
}

func TestEmptyAddressListKeepsThePublishedOne(t *testing.T) {
	n := startTestNetwork(t, 8)
	n.services[0].SetAddresses(make([]string, identity.MaxAddressCount+1))
	n.scheduler.RunFor(3 * time.Second)
	n.restartAfterPowerLoss(0)
	n.scheduler.RunFor(3 * time.Second)
	if count := len(n.services[7].FindMember(n.certificates[0].Position).Addresses); count != identity.MaxAddressCount {
		t.Errorf("%d addresses are published, expected %d", count, identity.MaxAddressCount)
	}
}

func TestEvictionKeepsAnUnannouncedLeave(t *testing.T) {
	n := startTestNetwork(t, 10)
	heal := n.links.Partition(n.keys[:1], n.keys[1:])
	n.applyEvents(0, lifecycle.EventLeave)
	if n.scheduler.RunFor(evictionDuration); n.getState(9, 0) != identity.StateDeparted {
		t.Fatal("the member is not evicted")
	}
	heal()
	n.scheduler.RunFor(10 * time.Second)
	n.expectState("after the heal", 0, identity.StateLeaving)
}

func TestFinishedLeaveLastsUntilRejoin(t *testing.T) {
	n := startTestNetwork(t, 10)
	n.applyEvents(0, lifecycle.EventLeave)
	service := n.services[0]
	n.disks[0].SetInterceptor(func(memfs.Operation, string) error {
		if service.HasLeft() {
			return syscall.EROFS // No save succeeds after the publication.
		}
		return nil
	})
	n.applyEvents(0, lifecycle.EventDepart)
	n.disks[0].SetInterceptor(nil)
	n.restartAfterPowerLoss(0)
	if !n.services[0].HasLeft() {
		t.Fatal("HasLeft is false after a power loss at the departure")
	}
	n.scheduler.RunFor(5 * time.Second)
	n.expectState("after a restart", 0, identity.StateDeparted)
	n.configure = func(config *Config) { config.ShouldRejoin = true }
	n.restartAfterPowerLoss(0)
	n.scheduler.RunFor(5 * time.Second)
	n.expectState("after a rejoin", 0, identity.StateJoining)
}

func TestEvictedMemberReturnsOnlyWithAWorkingDisk(t *testing.T) {
	n, isDiskFailed := startTestNetwork(t, 10), true
	n.services[0].isDiskFailed = func() bool { return isDiskFailed }
	n.scheduler.RunFor(evictionDuration)
	for range 20 {
		n.scheduler.RunFor(time.Second)
		n.expectState("with a failed disk", 0, identity.StateDeparted)
	}
	isDiskFailed = false
	n.scheduler.RunFor(5 * time.Second)
	n.expectState("after the disk has recovered", 0, identity.StateJoining)
}

func TestFailedDisksPreventAnActivationThatTheyCannotConfirm(t *testing.T) {
	n := startTestNetwork(t, 10)
	n.applyEvents(0, lifecycle.EventStepBack)
	for _, isDiskFailed := range []bool{false, true} {
		for _, service := range n.services[1:5] {
			service.isDiskFailed = func() bool { return isDiskFailed }
		}
		actual := isDiskFailed
		n.processes[0].Go(func() { actual = n.services[0].MayActivate() })
		if n.scheduler.RunFor(time.Second); actual == isDiskFailed {
			t.Errorf("with failed disks = %v, MayActivate() = %v", isDiskFailed, actual)
		}
	}
}

func TestReturnedFounderIsListedAsReturning(t *testing.T) {
	n := startTestNetwork(t, 10)
	n.processes[0].Crash()
	n.scheduler.RunFor(evictionDuration)
	n.restartAfterPowerLoss(0)
	n.scheduler.RunFor(3 * time.Second)
	view := n.services[9].GetLocalState().View
	if actual := view.ListNearbyEvictions(view.Responsibility[0]).Returned; !slices.Contains(actual, n.certificates[0].Position) {
		t.Errorf("the returned members are %v, expected the founder", actual)
	}
}
