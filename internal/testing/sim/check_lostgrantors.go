package sim

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// revokeMembersWithoutGrantors marks the open bug of TestKnownBugLostMemberOutlastsItsGrantors in an aged network, and applies its remedy,
// so that the rest of the run is still checked. A lost member that at least a third of its possible grantors could witness is not revoked.
func (s *simulation) revokeMembersWithoutGrantors() {
	stalled := s.selectMembers(func(lost *member) bool {
		if s.options.OldDepartureCount == 0 || lost.lostAt == 0 || lost.converged.run == nil {
			return false
		}
		grantors := s.selectMembers(func(m *member) bool { return m != lost && m.converged.run != nil })
		intactCount := len(slices.DeleteFunc(slices.Clone(grantors), func(m *member) bool {
			return !m.isStaying() || m.wipedAt >= lost.lostAt && m.wipedAt < lost.lostAt+s.networkFile.DepartureTimeout()
		}))
		// An eviction that any member has, but that does not spread, is another bug.
		return 3*intactCount < min(len(grantors), quorum.PanelSize) && !slices.ContainsFunc(s.selectMembers((*member).isServing), func(viewer *member) bool {
			return !slices.ContainsFunc(viewer.run.node.ListMembers(), func(known api.Member) bool {
				return known.Position == lost.certificate.Position && known.State == identity.StateActive
			})
		})
	})
	if len(stalled) > 0 {
		s.useExemption(exemptLostGrantors)
		s.alarmRevokedAt = s.scheduler.Now()
		s.revokeMembers(stalled)
		s.scheduler.After(s.networkFile.LeaseDuration(), s.revokeOnAlarm) // No alarm is raised while a possible holder is silent.
	}
}
