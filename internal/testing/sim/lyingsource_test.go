package sim

import (
	"errors"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// The 7 holders of a record are evicted, and their successors are destroyed and revoked. So no ledger names the holders any more.
func TestLiarsAccountForNoForgottenEviction(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 30, func(f *guardFixture) {
		tracked, timeout := f.createRecord(), f.networkFile.DepartureTimeout()
		var holders []*member
		for range groupSize {
			holders = append(holders, f.impair(f.admitMember(placement.Position(tracked.Key)))...)
		}
		f.restartAfter(0, holders...)
		f.checkConvergence()
		f.callThrough(holders[0], f.writeRecord, tracked)
		f.checkConvergence()
		for _, m := range holders {
			f.stopNode(m, false)
		}
		f.sleep(7 * timeout)
		f.nearest = f.listNearest(tracked.Key, f.selectMembers((*member).isServing))
		for _, m := range f.getGroup() {
			f.destroyMember(m)
		}
		for _, m := range f.nearest[groupSize:][:maxLossCount] {
			f.installDouble(m, f.claimContinuity)
		}
		f.revokeMembers(f.getGroup())
		f.sleep(2 * timeout)
		err := f.readThrough(f.getFarthest(), tracked.Key)
		f.require(errors.Is(err, api.ErrUnavailable), "the read returned %v while the record is on %v, expected %v", err, f.listHolders(tracked.Key), api.ErrUnavailable)
	})
}
