package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// damageLastPresentHolder saves a record on 5 members that are not founders, damages the copy of the nearest, and has the other 4 evicted.
// With isLate the damage follows that member's comparisons, and nobody can fetch the record before it.
func (f *guardFixture) damageLastPresentHolder(isLate bool) (tracked *trackedRecord, damaged *member, evicted []*member) {
	tracked = f.createRecord()
	var holders []*member
	for range writeQuorum {
		holders = append(holders, f.impair(f.admitMember(placement.Position(tracked.Key)))...)
	}
	f.restartAfter(0, holders...)
	f.checkConvergence()
	f.nearest = f.listNearest(tracked.Key, f.members)
	f.sleep(2 * f.networkFile.LeaseDuration())
	damaged, evicted = f.nearest[0], f.nearest[1:writeQuorum]
	f.dropRequests(wire.MethodWrite, func(_, receiver *member) bool { return !slices.Contains(holders, receiver) })
	f.callThrough(f.getFarthest(), f.writeRecord, tracked)
	for _, m := range evicted {
		f.stopNode(m, false)
	}
	if isLate {
		for _, m := range f.members {
			f.limitResponders(wire.MethodFetch, m)
		}
		f.sleep(3 * f.networkFile.DepartureTimeout())
	}
	f.damageCopy(damaged, tracked)
	f.removeFilters()
	f.sleep(7 * f.networkFile.DepartureTimeout())
	f.require(tracked.savedAt != 0 && len(f.listHolders(tracked.Key)) == len(evicted), "the record is on %v, expected it to be saved and on %v", f.listHolders(tracked.Key), evicted)
	return tracked, damaged, evicted
}

func TestDamagedHolderKeepsItsEvictedHolders(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 30, func(f *guardFixture) {
		tracked, damaged, evicted := f.damageLastPresentHolder(false)
		holders := f.requestSummary(damaged, tracked.Key).Report.FormerHolders
		for _, m := range evicted {
			f.require(holders.FindHolder(m.certificate.Position) != nil, "%v does not name %v as a former holder", damaged, m)
		}
	})
}

// The damaged member is the only one of the group with a history. A member without a lease reports the nearby evictions.
func TestDamagedHolderAccountsForNoEviction(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 30, func(f *guardFixture) {
		tracked, damaged, _ := f.damageLastPresentHolder(true)
		timeout, others := f.networkFile.DepartureTimeout(), f.listNearest(tracked.Key, f.selectMembers((*member).isServing))[1:groupSize]
		for _, m := range others {
			f.destroyMember(m)
		}
		f.revokeMembers(others)
		f.sleep(timeout)
		resume := f.expireLease(damaged)
		f.sleep(timeout / 4)
		resume()
		f.sleep(3 * timeout)
		f.stopNode(damaged, false)
		f.sleep(3 * timeout)
		f.readRepeatedly([]*trackedRecord{tracked}, timeout, time.Second)
		f.expectLossAlarm("after the evictions", timeout, true)
	})
}
