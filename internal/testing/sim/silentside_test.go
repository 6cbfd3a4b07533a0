package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// replacementPlan loses lostCount of memberCount members after oldCount others were evicted, and starts newcomerCount members at once.
type replacementPlan struct {
	memberCount, oldCount, lostCount, newcomerCount int
	// revokedCount members are revoked just after the loss: the old ones first, and then lost ones.
	revokedCount int
	// laterCount more members are lost before the first eviction is due.
	laterCount int
}

func (s *simulation) replaceLostMembers(plan replacementPlan) {
	s.startNetworkAt(placement.SpreadPositions(plan.memberCount+plan.oldCount), 3*time.Minute)
	founders := slices.Clone(s.members)
	// Every third member is lost, because a newcomer cannot take a cell over from a group with many lost members.
	slices.SortStableFunc(founders, func(a, b *member) int { return a.index%3 - b.index%3 })
	founders = slices.Concat(founders[len(founders)-plan.oldCount:], founders[:len(founders)-plan.oldCount])
	s.retireAndReplace(founders[:plan.oldCount], 0, 0)
	s.sleep(2 * s.networkFile.LeaseDuration())
	lostEnd := plan.oldCount + plan.lostCount
	for _, m := range founders[plan.oldCount:lostEnd] {
		s.stopNode(m, false)
		m.isRetired = true
	}
	if plan.revokedCount > 0 {
		s.revokeWithKind(founders[lostEnd], founders[:plan.revokedCount], identity.RevocationLost)
	}
	s.startNewcomers(plan.newcomerCount)
	s.sleep(s.networkFile.DepartureTimeout() * 2 / 3)
	for _, m := range s.members[len(founders):] {
		if state := m.run.node.GetStatus().State; state != identity.StateActive {
			s.fail(checkScript, "newcomer %v is %s before the evictions, expected active", m, state)
		}
	}
	s.retireAndReplace(founders[lostEnd:][:plan.laterCount], 0, 0)
}

func TestRevocationsAndJoinsDoNotBlockEvictions(t *testing.T) {
	t.Parallel()
	for name, plan := range map[string]replacementPlan{
		"revoked lost member":      {memberCount: 17, lostCount: 5, revokedCount: 1, newcomerCount: 8},
		"old evictions":            {memberCount: 17, oldCount: 2, lostCount: 5, revokedCount: 3, newcomerCount: 8},
		"revoked evicted members":  {memberCount: 16, oldCount: 3, lostCount: 2, revokedCount: 3, newcomerCount: 8},
		"further loss after joins": {memberCount: 17, oldCount: 3, lostCount: 4, revokedCount: 3, newcomerCount: 12, laterCount: 3},
	} {
		runPlan(t, name, 1, (*simulation).replaceLostMembers, plan)
	}
}

func TestNewcomersDoNotWaitForFiveLostMembers(t *testing.T) {
	t.Parallel()
	for name, plan := range map[string]replacementPlan{
		"17 members":    {memberCount: 17, lostCount: 5, newcomerCount: 7, laterCount: 2},
		"15 members":    {memberCount: 15, lostCount: 5, newcomerCount: 6, laterCount: 1},
		"old evictions": {memberCount: 18, oldCount: 3, lostCount: 5, newcomerCount: 7, laterCount: 1},
	} {
		runPlan(t, name, 1, (*simulation).replaceLostMembers, plan)
	}
}
