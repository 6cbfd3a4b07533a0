package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// stepBackFixture is a network of 8 members, of which emptied is about to step back.
type stepBackFixture struct {
	*guardFixture
	emptied, gateway *member
	// isGossipDropped applies to the member records from and to emptied, including its heartbeats as a joiner.
	isGossipDropped bool
}

func newStepBackFixture(s *simulation) *stepBackFixture {
	s.startSlowCopyNetwork(groupSize+1, 800_000)
	f := &stepBackFixture{guardFixture: &guardFixture{simulation: s}, emptied: s.members[0], gateway: s.members[1]}
	s.wipeDisk(f.emptied)
	s.startNode(f.emptied)
	s.sleep(s.networkFile.DepartureTimeout() / 2)
	f.isGossipDropped = true
	for _, method := range []wire.Method{wire.MethodGossip, wire.MethodCompareMembers} {
		f.dropRequests(method, func(sender, receiver *member) bool {
			return f.isGossipDropped && (sender == f.emptied || receiver == f.emptied)
		})
	}
	f.addFilter(wire.MethodHeartbeat, func(packet *simnet.Packet, sender, _ *member) {
		if f.isGossipDropped && sender == f.emptied && packet.Request == nil {
			heartbeat, err := wire.Decode[wire.Heartbeat](packet.Message)
			packet.IsDropped = packet.IsDropped || err == nil && heartbeat.Sender.State == identity.StateJoining
		}
	})
	return f
}

func (f *stepBackFixture) waitForState(viewer, subject *member, expected identity.State, timeout time.Duration) bool {
	return f.waitUntil(timeout, 10*time.Millisecond, func() bool { return viewer.isServing() && f.getKnownState(viewer, subject) == expected })
}

// waitForStepBack returns once emptied is joining, and requires that gateway lists it as active.
func (f *stepBackFixture) waitForStepBack() {
	f.require(f.waitForState(f.emptied, f.emptied, identity.StateJoining, time.Minute), "%v has not stepped back", f.emptied)
	f.require(f.getKnownState(f.gateway, f.emptied) == identity.StateActive, "%v knows of the step back, expected an outdated table", f.gateway)
}

// requireQuorums requires that a write succeeds, and reads a saved record under the simulator's checks.
func (f *stepBackFixture) requireQuorums() {
	tracked := f.trackRecord(record.New(fmt.Append(nil, f.scheduler.Now())))
	f.callThrough(f.gateway, f.writeRecord, tracked)
	f.require(tracked.savedAt != 0, "a write through %v failed", f.gateway)
	f.callThrough(f.gateway, f.readRecord, tracked)
}

func runStepBackRace(t *testing.T, script func(*stepBackFixture) error) {
	runSimpleScript(t, func(s *simulation) {
		f := newStepBackFixture(s)
		err := script(f)
		f.require(err == nil, "%v", err)
	})
}

// "fenwick revoke" counts the members in the gateway's table after SyncMembers.
func TestSyncMembersFindsAMissedStepBack(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		f := newStepBackFixture(s)
		f.waitForStepBack()
		f.isGossipDropped = false
		for _, method := range []wire.Method{wire.MethodGossip, wire.MethodCompareMembers} {
			f.dropRequests(method, func(sender, _ *member) bool { return sender != f.gateway })
		}
		state, err := identity.State(""), errors.New("no result")
		f.callThrough(f.gateway, func(entry *member, _ *trackedRecord) {
			err = entry.run.node.SyncMembers()
			state = f.getKnownState(entry, f.emptied)
		}, nil)
		f.require(err == nil && state == identity.StateJoining, "SyncMembers returned %v with %v in state %s, expected joining", err, f.emptied, state)
	})
}

func TestUnannouncedStepBackPreventsALeave(t *testing.T) {
	t.Parallel()
	runStepBackRace(t, func(f *stepBackFixture) error {
		leaver, err := f.members[4], errors.New("no result")
		f.waitForStepBack()
		f.isGossipDropped = false
		f.callThrough(leaver, func(entry *member, _ *trackedRecord) { err = entry.run.node.StartLeave() }, nil)
		if errors.Is(err, api.ErrRefused) {
			return nil
		}
		f.require(err == nil, "StartLeave returned %v, expected nil or %v", err, api.ErrRefused)
		f.require(f.waitForState(f.gateway, leaver, identity.StateJoining, time.Minute), "%v has not canceled its leave", leaver)
		activeCount := leaver.run.node.GetStatus().ActiveMemberCount
		f.requireQuorums()
		f.removeFilters()
		f.checkConvergence()
		return fmt.Errorf("the leave of %v was accepted and then canceled, which left %d active members", leaver, activeCount)
	})
}

// evictAfterStepBack isolates a member from all but emptied, and drops the requests for its eviction until delay after the step back.
// It returns an error if that member is evicted. A delay of zero keeps the step back unknown to the signers.
func (f *stepBackFixture) evictAfterStepBack(delay time.Duration) (symptom error) {
	isolated, isEvictionDropped := f.members[4], true
	f.round.filters = append(f.round.filters, &packetFilter{func(packet *simnet.Packet) {
		sender, receiver := f.membersByKey[packet.From], f.membersByKey[packet.To]
		isExempt := sender == f.emptied || receiver == f.emptied
		packet.IsDropped = packet.IsDropped || (sender == isolated || receiver == isolated) && !isExempt
	}})
	f.dropRequests(wire.MethodEvict, func(_, _ *member) bool { return isEvictionDropped })
	f.waitForStepBack()
	f.isGossipDropped = delay == 0
	f.sleep(delay)
	isEvictionDropped = false
	isEvicted := f.waitForState(f.gateway, isolated, identity.StateDeparted, 3*f.networkFile.DepartureTimeout())
	f.isGossipDropped = false
	f.require(f.waitForState(f.gateway, f.emptied, identity.StateJoining, time.Minute), "%v lacks the step back of %v", f.gateway, f.emptied)
	if isEvicted {
		symptom = fmt.Errorf("the eviction of %v left %d active members", isolated, f.gateway.run.node.GetStatus().ActiveMemberCount)
	}
	f.requireQuorums()
	f.removeFilters()
	f.checkConvergence()
	return symptom
}

func TestAnnouncedStepBackPreventsAnEviction(t *testing.T) {
	t.Parallel()
	runStepBackRace(t, func(f *stepBackFixture) error { return f.evictAfterStepBack(f.networkFile.DepartureTimeout()) })
}

func TestUnannouncedStepBackPreventsAnEviction(t *testing.T) {
	t.Parallel()
	runStepBackRace(t, func(f *stepBackFixture) error { return f.evictAfterStepBack(0) })
}
