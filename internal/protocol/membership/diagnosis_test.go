package membership

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestDirectoryOfAnotherNetworkIsRefused(t *testing.T) {
	for _, isVersion2 := range []bool{false, true} {
		n := startTestNetwork(t, 8)
		if file := n.services[0].state.TableFile; isVersion2 {
			state, err := file.LoadState()
			if state.Authority = nil; err != nil || file.ReplaceState(state) != nil || n.services[0].state.LogFile.ResetLog() != nil {
				t.Fatalf("cannot rewrite the table: %v", err)
			}
		}
		if _, err := New(newIdleConfigOn(t, n.disks[0].CloneDurable())); err == nil || !strings.Contains(err.Error(), "another network") {
			t.Errorf("with isVersion2 = %v, New returned error %v, expected one about another network", isVersion2, err)
		}
		n.restartAfterPowerLoss(0)
	}
}

func TestReadErrorFailsTheStart(t *testing.T) {
	for _, failedName := range []string{"membership/table", "membership/log", "membership/votes"} {
		disk := memfs.New(1)
		config := newIdleConfigOn(t, disk)
		state := newIdleService(t, config).state
		if err := errors.Join(state.SaveVotes(), state.RewriteTable(), func() error { state.NoteChange(); return state.SaveChanges() }()); err != nil {
			t.Fatal(err)
		}
		disk.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationRead && name == failedName {
				return syscall.EIO
			}
			return nil
		})
		if _, err := New(config); !errors.Is(err, syscall.EIO) {
			t.Errorf("with an unreadable %s, New returned error %v, expected EIO", failedName, err)
		}
	}
}

func (n *testNetwork) expectMissingLease(index int, expectedCause string) {
	n.Helper()
	if actual := n.services[index].ExplainMissingLease(); n.hasLease(index) || !strings.Contains(actual, expectedCause) {
		n.Errorf("member %d has lease = %v and cause %q, expected no lease and %q", index, n.hasLease(index), actual, expectedCause)
	}
}

func TestSecondProcessWithOneKeyEndsTheLease(t *testing.T) {
	n := startTestNetwork(t, 20)
	for range 5 {
		n.restartAfterPowerLoss(0)
		n.scheduler.RunFor(time.Second)
		n.expectLeases("after a restart", 0, 1, true)
	}
	for range 8 {
		for receiver := 1; receiver < len(n.services); receiver++ {
			n.services[receiver].grants.handleHeartbeat(n.keys[0], &wire.Heartbeat{Sender: *n.services[0].getSelf(), ProcessID: 1})
		}
		n.scheduler.RunFor(time.Second)
	}
	n.expectMissingLease(0, "another process")
	if n.scheduler.RunFor(8 * time.Second); !n.hasLease(0) || len(n.services[0].ListAlarms()) > 0 {
		t.Errorf("without the other process, lease = %v and alarms are %q; expected a lease and none", n.hasLease(0), n.services[0].ListAlarms())
	}
}

// incompatibleTransport fails every call as a peer with another wire version does.
type incompatibleTransport struct{ transport.Transport }

func (incompatibleTransport) Call(_ transport.Peer, _ transport.Class, _ transport.Message, _ time.Duration, done func(transport.Message, error)) {
	done(transport.Message{}, errors.Join(transport.ErrUnreachable, &transport.IncompatibleError{Reason: "a peer has another protocol version"}))
}

func TestEachCauseOfAMissingLeaseIsNamed(t *testing.T) {
	n := startTestNetwork(t, 16)
	first := n.addNewcomer(5)
	n.scheduler.RunFor(time.Second)
	n.changeState(first, identity.StateActive)
	n.admitMember(n.certificates[first].Position)
	n.scheduler.RunFor(time.Second)
	n.startMember(first + 1)
	n.isolate(0)
	n.isolate(1, 2)
	n.services[3].client.Client = rpc.NewClient(n.processes[3], incompatibleTransport{n.links.Attach(n.processes[3], n.keys[3], "")}, n.keys[3])
	n.scheduler.RunFor(9 * time.Second)
	n.expectMissingLease(0, "none of its contacts")
	n.expectMissingLease(1, "too few members of its panel")
	n.expectMissingLease(3, "another protocol version")
	n.expectMissingLease(first+1, "duplicate position")
	n.expectLeases("beside its duplicate", first, first+1, true)
}
