package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

type displacement struct {
	seed uint64
	// wipedCount of the five holders lose their disks. The others are stopped for at least timeoutCount departure timeouts.
	wipedCount   int
	timeoutCount float64
	// shouldRestart restarts every running node before the stopped holders return.
	shouldRestart bool
}

// displaceAbsentHolders leaves a saved record on stopped members only, and starts two groups of newcomers between them and its key.
func (s *simulation) displaceAbsentHolders(plan displacement) {
	s.startRound()
	s.createNetwork()
	s.checkConvergence()
	tracked := s.createRecord()
	group := s.listNearest(tracked.Key, s.impair(s.members...))[:groupSize]
	skipped, wiped, holders := group[:2], group[2:2+plan.wipedCount], group[2+plan.wipedCount:]
	s.startCall(func(entry *member) { s.writeRecord(entry, tracked) })
	s.filterPackets(50*time.Millisecond+8*s.network.Conditions.Delay, func(packet *simnet.Packet) {
		packet.IsDropped = packet.IsDropped || getMethod(packet) == wire.MethodWrite && slices.Contains(skipped, s.membersByKey[packet.To])
	})
	for _, m := range holders {
		s.stopNode(m, false)
	}
	for _, m := range wiped {
		s.wipeDisk(m)
		s.startNode(m)
	}
	for range 2 * groupSize {
		s.startNode(s.admitMember(placement.Position(tracked.Key)))
	}
	timeout := s.networkFile.DepartureTimeout()
	s.readRepeatedly([]*trackedRecord{tracked}, time.Duration(plan.timeoutCount*float64(timeout)), timeout/4)
	if plan.shouldRestart {
		running := s.selectMembers((*member).isServing)
		for _, m := range running {
			s.stopNode(m, false)
		}
		s.restartAfter(0, running...)
		s.readRepeatedly([]*trackedRecord{tracked}, 3*timeout, timeout/4)
	}
	s.restartAfter(0, holders...)
	s.checkConvergence()
}

func TestNewcomersDoNotHideAbsentHolders(t *testing.T) {
	t.Parallel()
	for _, plan := range []displacement{{3, 2, 1.5, false}, {4, 2, 1.5, false}, {3, 2, 1.5, true}, {3, 0, 3, true}} {
		runPlan(t, fmt.Sprintf("%+v", plan), plan.seed, (*simulation).displaceAbsentHolders, plan)
	}
}
