package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestMembershipFaults(t *testing.T) {
	t.Parallel()
	for _, forced := range membershipFaults {
		for seed := uint64(1); seed <= 4; seed++ {
			t.Run(fmt.Sprintf("%s/seed %d", forced.name, seed), func(t *testing.T) {
				t.Parallel()
				if result := Run(seed, Options{ForcedFaults: []string{forced.name}}); result.Violation != nil {
					t.Error(result.Violation)
				}
			})
		}
	}
}

func TestEmptiedFoundersGiveNoAbsentVote(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(groupSize), time.Minute)
		founders, tracked := slices.Clone(s.members), s.createRecord()
		others := s.joinMembers(17)
		s.callThrough(founders[0], s.writeRecord, tracked)
		for _, m := range founders {
			s.stopNode(m, false)
			s.waitForRunningMembers()
		}
		for _, m := range founders {
			s.wipeDisk(m)
		}
		s.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
			return slices.Contains(others, sender) != slices.Contains(others, receiver)
		})
		s.restartAfter(0, founders...)
		s.sleep(s.networkFile.DepartureTimeout())
		s.callThrough(founders[0], s.readRecord, tracked)
		s.round.filters = nil
		s.checkConvergence()
	})
}
