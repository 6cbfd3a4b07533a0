package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
)

// The silent members keep every cell incomplete, which is enough for receipts. See journal/bugs/uploads-fail-after-a-recovery.md.
func TestRecoveredMembersVoteOnAllRingsBesideSilentOnes(t *testing.T) {
	t.Parallel()
	const ringCount, voteTimeout = 32, 2 * time.Second
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(ringCount, groupSize+2, 10*time.Minute)
		f, founders := &guardFixture{simulation: s}, s.members[:groupSize]
		f.removeMemberTables(f.members)
		f.recoverNetwork(founders, authority.RecoveryOptions{})
		recoveredAt := f.scheduler.Now()
		f.waitUntil(time.Minute, 10*time.Millisecond, func() bool {
			return !slices.ContainsFunc(founders, func(m *member) bool { return !m.isVoting() })
		})
		elapsed := f.scheduler.Now() - recoveredAt
		f.require(elapsed <= voteTimeout, "all members vote %v after the recovery, expected at most %v", elapsed, voteTimeout)
		f.writeRecordsInBatches(ringCount, 100)
	})
}
