package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// leaveAfterOldEvictions repairs 6 evictions, lets 3 members join, and asks 4 others to leave as soon as those are active.
func (f *guardFixture) leaveAfterOldEvictions() {
	f.network.Conditions.Delay = 25 * time.Millisecond
	viewer, evicted := f.members[0], slices.Clone(f.members[4:])
	joinMembers := func(prefixes ...byte) (newcomers []*member) {
		for _, prefix := range prefixes {
			founders := f.networkFile.Founders
			f.networkFile.Founders = nil // drawPrefixes then assigns every ring, so each ring keeps 7 members.
			newcomers = append(newcomers, f.impair(f.admitMember(placement.Position{prefix}))...)
			f.networkFile.Founders = founders
			f.startNode(newcomers[len(newcomers)-1])
		}
		f.require(f.waitUntil(time.Minute, 10*time.Millisecond, func() bool {
			return !slices.ContainsFunc(newcomers, func(m *member) bool { return f.getKnownState(viewer, m) != identity.StateActive })
		}), "not all of %v are active", newcomers)
		return newcomers
	}
	leavers := joinMembers(0x1a, 0x4d, 0x80, 0xcd)
	f.checkConvergence()
	for pair := range slices.Chunk(evicted, 2) {
		f.destroyMember(pair[0])
		f.destroyMember(pair[1])
		f.waitForEvictions(viewer, pair)
		f.checkConvergence()
	}
	f.sleep(4 * f.networkFile.DepartureTimeout())
	f.require(!f.hasLossAlarm(), "a possible-loss alarm is raised before the leaves")
	joinMembers(0x9a, 0xb3, 0xee)
	f.askToLeave(leavers)
	for _, leaver := range leavers {
		f.requireDeparture(leaver, 2*time.Minute, true)
	}
	f.sleep(f.networkFile.Scale(30 * time.Minute))
}

func TestLeavesAfterOldEvictionsRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.options.RingCount = 4
		f := newGuardFixture(s, 10)
		f.leaveAfterOldEvictions()
		f.require(!f.hasLossAlarm(), "a possible-loss alarm is raised")
	})
}
