package sim

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// A displaced member compares nothing outside its range, so it names itself as a former holder although the group has resolved it.
func TestKnownBugDisplacedMemberCountsAnEarlierCrash(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K74", guardMemberCount, func(f *guardFixture) error { return f.loseMemberAfterADisplacement(true) })
}

func TestDisplacedMemberWithoutACrashRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		err := f.loseMemberAfterADisplacement(false)
		f.require(err == nil, "%v", err)
	})
}

// loseMemberAfterADisplacement has a newcomer displace the 7th member, which with hasCrashed has not caught up since a crash.
// After the convergence, one member is destroyed, 3 crash, the leases of the others lapse, and 2 join.
// It returns the result of describeUndecidedRead.
func (f *guardFixture) loseMemberAfterADisplacement(hasCrashed bool) error {
	displaced := f.nearest[groupSize-1]
	f.limitResponders(wire.MethodSummarize, displaced)
	if hasCrashed {
		f.restartAndSettle(displaced)
	}
	f.joinAtKey()
	f.removeFilters()
	f.checkConvergence()
	destroyed, restarted, lapsed := f.nearest[0], f.nearest[1:writeQuorum-1], f.nearest[writeQuorum-1:groupSize]
	for _, m := range f.nearest {
		f.limitResponders(wire.MethodSummarize, m)
	}
	f.destroyMember(destroyed)
	f.restartMembers(restarted)
	for _, m := range lapsed {
		m.run.process.Pause()
	}
	f.sleep(f.networkFile.LeaseDuration())
	for _, m := range lapsed {
		m.run.process.Resume()
	}
	f.waitForEvictions(displaced, []*member{destroyed})
	f.setActive(destroyed, false)
	for offset := range byte(2) { // They leave 2 members that have been in the group since a complete comparison.
		position := placement.Position(f.saved.Key)
		position[len(position)-1] ^= 1 + offset
		newcomer := f.impair(f.admitMember(position))[0]
		f.startNode(newcomer)
		f.setActive(newcomer, true)
	}
	f.sleep(settleDuration)
	f.removeFilters()
	return f.describeUndecidedRead(destroyed)
}
