package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/sim/simnet"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// displaceAbsentHolders leaves a saved record on three stopped members, and starts two groups of newcomers between them and its key.
func (s *simulation) displaceAbsentHolders() {
	s.startRound()
	s.createNetwork()
	s.checkConvergence()
	tracked := s.createRecord()
	group := s.listNearest(tracked.Key, s.impair(s.members...))[:groupSize]
	skipped, wiped, holders := group[:2], group[2:4], group[4:]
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
	s.readRepeatedly([]*trackedRecord{tracked}, 3*timeout/2, timeout/4)
	s.restartAfter(0, holders...)
	s.checkConvergence()
}

func TestNewcomersDoNotHideAbsentHolders(t *testing.T) {
	for _, seed := range []uint64{3, 4} {
		if result := runScript(seed, Options{}, (*simulation).displaceAbsentHolders); result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}
