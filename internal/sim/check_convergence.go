package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/placement"
)

// minConvergenceTimeout applies to an hour below 4 minutes. Request timeouts of up to 30 s do not scale,
// so one lost request could otherwise use up the 30 scaled minutes.
const minConvergenceTimeout = 2 * time.Minute

// checkConvergence checks P6 once faults have stopped: within 30 scaled minutes every leave has finished,
// every other member votes, and each record is on exactly its 7 nearest members.
func (s *simulation) checkConvergence() {
	startedAt, timeout := s.scheduler.Now(), max(s.networkFile.Scale(30*time.Minute), minConvergenceTimeout)
	if s.waitUntil(timeout, 300*time.Millisecond, func() bool { return s.describeDivergence() == "" }) {
		s.logEvent("converged after %v", s.scheduler.Now()-startedAt)
		return
	}
	for _, m := range s.selectMembers((*member).isServing) {
		s.logEvent("status of %v: %+v", m, m.run.node.GetStatus())
	}
	s.fail(CheckConvergence, "%v after the last fault, %s", timeout, s.describeDivergence())
}

// describeDivergence returns the first difference from the final state, or "".
func (s *simulation) describeDivergence() string {
	s.inspectSyncedDisks()
	staying := s.selectMembers((*member).isStaying)
	for _, m := range s.members {
		if m.isLeaving && !m.isRetired {
			return fmt.Sprintf("%v has not finished leaving", m)
		}
	}
	for _, tracked := range s.records {
		// A member that has exited may keep a record that arrived in its last moment, for which it gave no receipt.
		holders := slices.DeleteFunc(s.listHolders(tracked.Key), func(m *member) bool { return m.isRetired })
		if len(holders) == 0 && tracked.savedAt == 0 {
			continue
		}
		nearest := slices.SortedFunc(slices.Values(staying), func(a, b *member) int {
			if placement.IsNearer(tracked.Key, a.certificate.Position, b.certificate.Position) {
				return -1
			}
			return 1
		})[:groupSize]
		if len(holders) != groupSize || slices.ContainsFunc(holders, func(m *member) bool { return !slices.Contains(nearest, m) }) {
			return fmt.Sprintf("record %.8s (saved at %v) is on %v, expected %v", tracked.Key, tracked.savedAt, holders, nearest)
		}
	}
	for _, m := range staying {
		if !m.isServing() {
			return fmt.Sprintf("%v has not started", m)
		}
		if status := m.run.node.GetStatus(); !status.Voting || !status.Synchronized || status.ActiveMemberCount != len(staying) || status.UnreclaimedBytes != 0 {
			return fmt.Sprintf("%v has status %+v, expected it to vote, synchronized, among %d members, with all space reclaimed", m, status, len(staying))
		}
	}
	return ""
}
