package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/storage/checkpointlog"
)

// The holder joins after the loss was accepted, so the authority cannot have meant it.
func TestAcceptedLossWaivesNoLaterEviction(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		f.requireSnapshot()
		f.requireSnapshot()
		f.sleep(settleDuration)
		f.acceptLoss(record.RangeSet{record.FullRange})
		_, tracked, newcomers := f.evictHolderBehindNewcomers()
		for _, m := range newcomers[:groupSize] {
			f.wipeDisk(m)
		}
		f.startAndWaitForVotes(newcomers[:groupSize])
		f.sleep(f.networkFile.DepartureTimeout())
		f.requireRead("with an evicted holder", f.members[0], tracked.Key, api.ErrUnavailable)
		f.expectLossAlarm("with an evicted holder", f.networkFile.DepartureTimeout(), true)
	})
}

// The eviction precedes the latest snapshot, which omits it but does not retire it.
func TestAcceptedLossWaivesAnEarlierDistantEviction(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		f.requireSnapshot()
		_, tracked, newcomers := f.evictHolderBehindNewcomers()
		f.requireSnapshot()
		f.sleep(settleDuration)
		for _, m := range newcomers[:groupSize] {
			f.wipeDisk(m)
		}
		f.startAndWaitForVotes(newcomers[:groupSize])
		f.sleep(f.networkFile.DepartureTimeout())
		unwritten := tracked.Key
		unwritten[len(unwritten)-1]++
		f.requireRead("before the accepted loss", f.members[0], unwritten, api.ErrUnavailable)
		for _, lost := range f.recordsByKey {
			lost.savedAt = 0 // The authority declares it lost.
		}
		f.acceptLoss(record.RangeSet{record.FullRange})
		f.expectNoLossAlarm(2 * f.networkFile.DepartureTimeout())
		f.requireRead("after the accepted loss", f.members[0], unwritten, api.ErrNotFound)
	})
}

// restartWithLateMembers crashes and restarts all members but lost, which is stopped. late start once observer has their evictions.
func (f *guardFixture) restartWithLateMembers(lost *member, late []*member, observer *member) {
	running := slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m == lost })
	for _, m := range running {
		f.stopNode(m, false)
	}
	for _, m := range running {
		if !slices.Contains(late, m) {
			f.startNode(m)
		}
	}
	f.sleep(settleDuration)
	f.waitForEvictions(observer, late)
	f.startAndWaitForVotes(late)
	f.sleep(4 * f.networkFile.DepartureTimeout())
}

// A group of newcomers has 7 founders as its other nearby members. Those and the next 4 start only after their evictions,
// which keep the cell incomplete. The old eviction is behind all of them.
func TestLateFoundersReviveNoDistantEviction(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 36, func(f *guardFixture) {
		founders := slices.Clone(f.members)
		f.impair(founders...)
		f.joinAtOffsets(0, groupSize, defaultCapacityBytes)
		unwritten := f.saveDenseRecords()[0].Key
		unwritten[len(unwritten)-1]++
		founders = f.listNearest(unwritten, founders)
		late, lost := founders[:11], founders[17]
		f.stopNode(lost, false)
		f.waitForEvictions(founders[0], []*member{lost})
		f.sleep(5 * f.networkFile.DepartureTimeout())
		f.restartWithLateMembers(lost, late, founders[11])
		f.requireRead("after the return of the founders", founders[11], unwritten, api.ErrNotFound)
		f.expectNoLossAlarm(f.networkFile.DepartureTimeout())
	})
}

// evictHolderBeyondCheckpoints is evictHolderBehindNewcomers, but the nearest newcomers join last, so that no checkpoint of theirs has the eviction.
func (f *guardFixture) evictHolderBeyondCheckpoints() (holder *member, tracked *trackedRecord, newcomers []*member) {
	holder, tracked = f.evictHolder()
	distant := f.joinAtOffsets(groupSize, 24, defaultCapacityBytes)
	newcomers = slices.Concat(f.joinAtOffsets(0, groupSize, defaultCapacityBytes), distant)
	f.sleep(5 * f.networkFile.DepartureTimeout())
	return holder, tracked, newcomers
}

// findRevivedEviction returns an error if an alarm names evicted, and an unwritten key beside tracked is unavailable.
func (f *guardFixture) findRevivedEviction(evicted *member, tracked *trackedRecord) error {
	unwritten := tracked.Key
	unwritten[len(unwritten)-1]++
	err := f.readThrough(f.members[0], unwritten)
	if errors.Is(err, api.ErrNotFound) {
		return nil
	}
	f.require(errors.Is(err, api.ErrUnavailable) && slices.ContainsFunc(f.selectMembers((*member).isServing), func(m *member) bool {
		return strings.Contains(strings.Join(m.run.node.GetStatus().Alarms, ""), evicted.certificate.Position.String())
	}), "the read returned %v, expected ErrUnavailable and an alarm that names %v", err, evicted)
	return fmt.Errorf("an alarm names %v, whose records were repaired: %w", evicted, err)
}

// Only 3 of the 21 nearest members keep their activations.
func TestReturnOfMostNearbyMembersRevivesNoEviction(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 30, func(f *guardFixture) {
		holder, tracked, newcomers := f.evictHolderBeyondCheckpoints()
		f.restartWithLateMembers(holder, newcomers[:18], f.members[0])
		err := f.findRevivedEviction(holder, tracked)
		f.require(err == nil, "%v", err)
	})
}

// removeActivations rewrites the checkpoints of m, which is stopped, as aa26e3ce has saved them.
func (f *guardFixture) removeActivations(m *member) {
	account, err := quota.Open(m.disk.fs, m.capacityBytes)
	requireSuccess(err)
	log := checkpointlog.New(m.disk.fs, account, f.networkFile.Authority)
	requireSuccess(log.Load())
	checkpoints := log.ReadCheckpoints(record.FullRange, func(record.Range) []record.Key { return nil })
	for index := range checkpoints {
		coverage := &checkpoints[index].Coverage
		coverage.Evicted = slices.DeleteFunc(slices.Clone(coverage.Evicted), voting.Tenure.IsActivation)
	}
	requireSuccess(log.Append(slices.Values(checkpoints), record.RangeSet{record.FullRange}))
}

// The whole group crashes before it has saved a checkpoint with activations.
func TestKnownBugCrashAtTheUpgradeRevivesAnEviction(t *testing.T) {
	t.Parallel()
	runKnownBugScript(t, "upgrade-revives-distant-evictions", groupSize, time.Minute, func(f *guardFixture) error {
		holder, tracked, newcomers := f.evictHolderBeyondCheckpoints()
		for _, m := range newcomers[:groupSize] {
			f.stopNode(m, false)
			f.removeActivations(m)
		}
		f.startAndWaitForVotes(newcomers[:groupSize])
		f.sleep(4 * f.networkFile.DepartureTimeout())
		return f.findRevivedEviction(holder, tracked)
	})
}
