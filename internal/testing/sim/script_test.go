package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

var (
	logScripts      = flag.Bool("sim.log", false, "print the log of each scripted run")
	minBaseCount    = flag.Int("sim.min-base", 0, "fewest records that get a base in each scripted run; by default that of a real node")
	scriptSeedCount = flag.Uint64("sim.script-seeds", 1, "number of consecutive seeds for each scripted run")
)

// runPlan runs script with plan in a parallel subtest, once for each seed from firstSeed on.
func runPlan[Plan any](t *testing.T, name string, firstSeed uint64, script func(*simulation, Plan), plan Plan) {
	for seed := firstSeed; seed < firstSeed+*scriptSeedCount; seed++ {
		t.Run(fmt.Sprintf("%s/seed %d", name, seed), func(t *testing.T) {
			t.Parallel()
			options := Options{MinBaseCount: *minBaseCount}
			if *logScripts {
				options.Log = t.Output()
			}
			if result := runScript(seed, options, func(s *simulation) { script(s, plan) }); result.Violation != nil {
				t.Error(result.Violation)
			}
		})
	}
}

// checkScript names a failed expectation of a script.
const checkScript Check = "script"

// runSimpleScript runs a script that has no plan.
func runSimpleScript(t *testing.T, script func(*simulation)) {
	runPlan(t, "script", 1, func(s *simulation, _ struct{}) { script(s) }, struct{}{})
}

// dropPackets drops the packets for which shouldDrop is true, in place of any earlier filter.
func (s *simulation) dropPackets(shouldDrop func(packet *simnet.Packet, sender, receiver *member) bool) {
	s.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
		packet.IsDropped = shouldDrop(packet, s.membersByKey[packet.From], s.membersByKey[packet.To])
	}}}
}

// startNetworkAt starts founders at positions, and waits until they vote. An hour of one minute gives a departure timeout of 10 s.
func (s *simulation) startNetworkAt(positions []placement.Position, hour time.Duration) {
	s.startRound()
	s.drawSettings()
	s.networkFile.Hour = identity.Duration(hour)
	for _, position := range positions {
		s.impair(s.admitMember(position))
	}
	s.startFounders()
	s.checkConvergence()
}

// createRecordNear returns a new record whose close group among the founders is group.
func (s *simulation) createRecordNear(group []*member) *trackedRecord {
	for founders := s.members[:len(s.networkFile.Founders)]; ; {
		tracked := s.createRecord()
		if !slices.ContainsFunc(s.listNearest(tracked.Key, founders)[:groupSize], func(m *member) bool { return !slices.Contains(group, m) }) {
			return tracked
		}
	}
}

// restartMembers cuts the power of members, and returns once they serve again.
func (s *simulation) restartMembers(members []*member) {
	for _, m := range members {
		s.stopNode(m, true)
	}
	s.restartAfter(0, members...)
	s.waitUntil(time.Minute, 10*time.Millisecond, func() bool { return !slices.ContainsFunc(members, func(m *member) bool { return !m.isServing() }) })
}
