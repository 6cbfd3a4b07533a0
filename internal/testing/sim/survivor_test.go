package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// replaceAllButSurvivors destroys all but survivorCount of 7 founders, starts as many newcomers, and revokes the destroyed members.
func (s *simulation) replaceAllButSurvivors(survivorCount int) {
	s.startNetworkAt(placement.SpreadPositions(groupSize), time.Minute)
	s.runQuietRound(8)
	s.checkConvergence()
	s.startRound()
	lost := slices.Clone(s.impair(s.members...)[survivorCount:])
	for _, m := range lost {
		s.wipeDisk(m)
		m.isRetired = true
	}
	s.sleep(2 * s.networkFile.DepartureTimeout())
	for range lost {
		s.startNode(s.admitMember(s.drawBytes()))
	}
	s.sleep(s.networkFile.LeaseDuration())
	s.revokeWithKind(s.members[0], lost, identity.RevocationLost)
	s.checkConvergence()
	s.runQuietRound(1)
}

func TestFewSurvivorsRecoverAfterARevocation(t *testing.T) {
	t.Parallel()
	for survivorCount := 1; survivorCount <= 3; survivorCount++ {
		runPlan(t, fmt.Sprint(survivorCount, " survivors"), 1, (*simulation).replaceAllButSurvivors, survivorCount)
	}
}
