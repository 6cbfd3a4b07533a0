package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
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

// The possible holders of a cell are the union of all sources' lists, so only a checkpoint dismisses the leavers.
func TestOneOutdatedListRevivesNoResolvedLeavers(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		err := f.destroyAfterFinishedLeaves(true)
		f.require(err == nil, "%v", err)
	})
}

// The member learns only of the end of the leave, so no former holder stands for the records that the leaver may have had.
func TestUnseenLeaveIsCoveredOnlyAfterAComparison(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		claimant, leaver := f.nearest[0], f.admitAtKey()
		leaver.isRetired = true
		tombstone := f.signRecord(leaver, identity.StateDeparted)
		isCovered := func() bool {
			request := wire.Encode(wire.MethodVerifyCheckpoints, &wire.VerifyCheckpoints{Range: record.Span(f.saved.Key)})
			coverage := decodeReply[wire.VerifiedCheckpoints](f, f.callHandler(f.nearest[1], claimant, request)).Coverage
			return coverage.ListKeys(voting.Tenure{Position: tombstone.Position(), Incarnation: tombstone.Incarnation}).Contains(f.saved.Key)
		}
		f.dropAllRequests(wire.MethodSummarize)
		f.callHandler(f.nearest[1], claimant, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{tombstone}}))
		f.sleep(f.networkFile.DepartureTimeout())
		f.require(!isCovered(), "%v covers the leave without a comparison", claimant)
		f.removeFilters()
		f.require(f.waitUntil(time.Minute, time.Second, isCovered), "%v does not cover the leave after a comparison", claimant)
	})
}
