package membership

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestExitIsDurableWhenPublished(t *testing.T) {
	for _, testCase := range []struct {
		name          string
		event         lifecycle.Event
		diskError     error
		expectedState identity.State
	}{
		{"leave", lifecycle.EventLeave, nil, identity.StateLeaving},
		{"step back", lifecycle.EventStepBack, nil, identity.StateJoining},
		{"failed save", lifecycle.EventLeave, syscall.EIO, identity.StateActive},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			n := startTestNetwork(t, 9)
			service, result := n.services[0], errors.New("ApplyEvent did not return")
			n.disks[0].SetInterceptor(func(memfs.Operation, string) error {
				if service.GetLocalState().Self.State != identity.StateActive {
					return syscall.EROFS // No save succeeds after the publication.
				}
				return testCase.diskError
			})
			n.processes[0].Go(func() { result = service.ApplyEvent(service.GetLocalState().Self, testCase.event) })
			n.scheduler.RunFor(time.Second)
			if state := service.GetLocalState().Self.State; !errors.Is(result, testCase.diskError) || state != testCase.expectedState {
				t.Fatalf("got state %v and error %v, expected %v and %v", state, result, testCase.expectedState, testCase.diskError)
			}
			n.disks[0].SetInterceptor(nil)
			n.restartAfterPowerLoss(0)
			if state := n.services[0].GetLocalState().Self.State; state != testCase.expectedState {
				t.Errorf("the state is %v after a power loss, expected %v", state, testCase.expectedState)
			}
		})
	}
}
