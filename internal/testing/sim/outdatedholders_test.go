package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// destroyAfterFinishedLeaves lets 4 members leave, and the group resolve that. With hasOutdatedMember, one member cannot compare meanwhile.
// It then destroys another while all leases of the group lapse, and returns the result of describeUndecidedRead.
func (f *guardFixture) destroyAfterFinishedLeaves(hasOutdatedMember bool) error {
	leavers := slices.Clone(f.nearest[:writeQuorum-1])
	if hasOutdatedMember {
		f.limitResponders(wire.MethodSummarize, f.nearest[groupSize-1])
	}
	f.askToLeave(leavers)
	f.require(f.waitUntil(5*time.Minute, time.Second, func() bool {
		return !slices.ContainsFunc(leavers, func(m *member) bool { return !m.isRetired })
	}), "not all of %v have left", leavers)
	for _, m := range leavers {
		f.setActive(m, false)
	}
	f.sleep(f.networkFile.DepartureTimeout())
	destroyed, _ := f.destroyNearestDuringRestarts(0)
	f.removeFilters()
	return f.describeUndecidedRead(destroyed)
}

func TestResolvedLeaversAreNoFaultyHolders(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		err := f.destroyAfterFinishedLeaves(false)
		f.require(err == nil, "%v", err)
	})
}

// The possible holders of a cell are the union of all sources' lists, whatever the other sources have resolved.
func TestKnownBugOneOutdatedListRevivesResolvedLeavers(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "outdated-former-holders", 24, func(f *guardFixture) error { return f.destroyAfterFinishedLeaves(true) })
}
