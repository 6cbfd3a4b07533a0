package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/test/knownbug"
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
	for seed := uint64(1); seed <= 8; seed += *scriptSeedCount {
		runPlan(t, "script", seed, func(s *simulation, _ struct{}) {
			if s.leaveAfterJoins() {
				s.fail(checkScript, "a possible-loss alarm stays, expected none")
			}
		}, struct{}{})
	}
}

// The symptom depends on the newcomers' positions, so the test ends at the first seed that shows it, about one in twelve.
func TestKnownBugLeavesJustAfterJoinsNearOldEvictions(t *testing.T) {
	t.Parallel()
	var symptom error
	for seed := uint64(9); seed <= 100 && symptom == nil; seed++ {
		result := runScript(seed, Options{}, func(s *simulation) {
			if s.leaveAfterJoins() {
				symptom = fmt.Errorf("with seed %d, a possible-loss alarm stays", seed)
			}
		})
		if result.Violation != nil {
			t.Fatal(result.Violation)
		}
	}
	knownbug.Expect(t, "leaves-before-first-comparisons", symptom)
}
