package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

const shortGroupFounderCount = 9

// leaveBesideLostMembers destroys 2 members, and has all others but one start a leave at the same time, which leaves 3 active.
// stalled has the leavers that are still joining 30 scaled minutes later.
func (f *guardFixture) leaveBesideLostMembers() (lost, stalled []*member) {
	lost, remaining, leavers := f.members[:maxLossCount], f.members[maxLossCount], slices.Clone(f.members[maxLossCount+1:])
	for _, m := range lost {
		f.destroyMember(m)
	}
	for _, m := range leavers {
		m.run.process.Go(func() {
			err := m.run.node.StartLeave()
			f.require(err == nil, "StartLeave() of %v returned %v, expected nil", m, err)
		})
	}
	f.sleep(settleDuration)
	f.startNewcomers(maxLossCount) // Once 7 are active, the last leavers can depart, and the lost members must be replaceable.
	f.sleep(f.networkFile.Scale(30 * time.Minute))
	return lost, slices.DeleteFunc(leavers, func(m *member) bool { return f.getKnownState(remaining, m) != identity.StateJoining })
}

// With a standard capacity, a joiner needs no size of its share.
func TestCanceledLeaversJoinAGroupWithOneResponsiveMember(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "standard capacity", shortGroupFounderCount, func(f *guardFixture) {
		f.networkFile.StandardCapacityBytes = defaultCapacityBytes
		_, stalled := f.leaveBesideLostMembers()
		f.require(len(stalled) == 0, "%v are joining, expected none", stalled)
		f.checkConvergence()
	})
}

// No eviction starts while under 7 members are active, so the size of a cell must not need 2 answers there.
func TestJoinersMeasureAGroupOfThree(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "no standard capacity", shortGroupFounderCount, func(f *guardFixture) {
		_, stalled := f.leaveBesideLostMembers()
		f.require(len(stalled) == 0, "%v are joining, expected none", stalled)
		f.checkConvergence()
	})
}

func TestSilentGroupOfThreeAdmitsNoSmallNewcomer(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "no standard capacity", groupSize, func(f *guardFixture) {
		f.writeRandomRecords(200, 5000)
		lost := slices.Clone(f.members[groupSize-4:])
		for _, m := range lost {
			f.destroyMember(m)
		}
		f.revokeMembers(lost)
		f.sleep(settleDuration)
		newcomer := f.admitSmallNewcomer()
		f.limitResponders(wire.MethodSummarize, newcomer)
		f.startNode(newcomer)
		f.sleep(time.Minute)
		f.removeFilters()
		f.sleep(time.Minute)
		err := newcomer.checkTooSmall()
		f.require(err == nil, "%v", err)
	})
}
