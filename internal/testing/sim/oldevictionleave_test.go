package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// leaveAfterJoins has 6 of 14 members evicted and repaired, 2 at a time. 4 departure timeouts later 3 newcomers join, and then 4 members leave.
// No active newcomer gets a summary before the leaves have begun. It reports whether a possible-loss alarm stays.
func (s *simulation) leaveAfterJoins() bool {
	f := newGuardFixture(s, 14)
	timeout, leavers := f.networkFile.DepartureTimeout(), f.nearest[10:]
	for evicted := range slices.Chunk(f.nearest[:6], 2) {
		f.wipeDisk(evicted[0])
		f.wipeDisk(evicted[1])
		f.retireAndReplace(evicted, 0, 0)
		f.checkConvergence()
	}
	f.sleep(4 * timeout)
	f.addFilter(wire.MethodSummarize, func(packet *simnet.Packet, _, receiver *member) {
		if packet.Request != nil && !slices.Contains(f.nearest, receiver) && f.getKnownState(receiver, receiver) == identity.StateActive {
			packet.Message = wire.StatusRefused.NewReply()
		}
	})
	f.growNetwork(3)
	f.require(!f.hasLossAlarm(), "a possible-loss alarm precedes the leaves")
	f.askToLeave(leavers)
	f.sleep(200 * time.Millisecond)
	f.removeFilters()
	f.sleep(6 * timeout)
	f.require(!slices.ContainsFunc(leavers, func(m *member) bool { return !m.isRetired }), "not all of %v have left", leavers)
	return f.hasLossAlarm()
}

func TestCopiesOfNewcomersResolveOldEvictionsAfterLeaves(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 100; seed += *scriptSeedCount {
		runPlan(t, "script", seed, func(s *simulation, _ struct{}) {
			if s.leaveAfterJoins() {
				s.fail(checkScript, "a possible-loss alarm stays, expected none")
			}
		}, struct{}{})
	}
}
