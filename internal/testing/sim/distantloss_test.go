package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// wipeAndRestart gives group empty disks, and returns a departure timeout after it votes again.
func (f *guardFixture) wipeAndRestart(group []*member) {
	for _, m := range group {
		f.wipeDisk(m)
	}
	f.startAndWaitForVotes(group)
	f.sleep(f.networkFile.DepartureTimeout())
}

// requireOverdueSnapshot publishes the next snapshot although full groups lack checkpoints, as a registrar does once it is overdue.
func (f *guardFixture) requireOverdueSnapshot() {
	f.require(f.waitUntil(6*f.networkFile.DepartureTimeout(), time.Second, func() (isPublished bool) {
		return f.callAnyMember(func(entry *member) {
			if draft, err := entry.run.node.PrepareSnapshot(); err == nil && draft.IsFinished {
				isPublished = entry.run.node.PublishStatements([]identity.Statement{f.signDraft(draft)}) == nil
			}
		}) && isPublished
	}), "no snapshot was published")
	f.sleep(settleDuration)
}

// The first comparison after a start searches only voting.FallbackSearchRadius members, all of which answer.
func TestTruncatedSearchCompletesNoCell(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		_, tracked, newcomers := f.evictHolderBehindNewcomers()
		for range voting.FallbackSearchRadius - len(newcomers) + 2 {
			f.joinAtOffset(30, defaultCapacityBytes)
		}
		f.sleep(5 * f.networkFile.DepartureTimeout())
		f.wipeAndRestart(newcomers[:groupSize])
		for _, m := range newcomers[:groupSize] { // Until now, the lack of tombstones has kept each first comparison incomplete.
			f.stopNode(m, false)
			f.startAndWaitForVotes([]*member{m})
			f.require(f.requestSummary(m, tracked.Key).Report.Disk != voting.DiskComplete, "%v has completed the cell without its evicted holder", m)
		}
		f.requireRead("with an evicted holder", f.members[0], tracked.Key, api.ErrUnavailable)
	})
}

// The emptied group cannot know that the distant member's records were repaired.
func TestKnownBugEmptiedGroupRevivesADistantEviction(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K109", groupSize, func(f *guardFixture) error {
		holder, tracked, newcomers := f.evictHolderBehindNewcomers()
		f.wipeAndRestart(newcomers[:groupSize])
		return f.findRevivedEviction(holder, tracked)
	})
}

// The holders answer every request, but their own offers and queries do not reach the group. See journal/bugs/recovery-search-radius.md.
func TestKnownBugAcceptedLossForgetsHoldersBehind64Members(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "recovery-search-radius", groupSize, func(f *guardFixture) error {
		f.requireSnapshot()
		f.joinAtOffsets(24, groupSize, defaultCapacityBytes)
		_, lacking := f.joinFullWaves(f.saveDenseRecords(), 2, groupSize)
		for range voting.FallbackSearchRadius - 2*groupSize + 2 {
			f.joinAtOffset(20, denseRecordSize)
		}
		f.inspectSyncedDisks()
		holders, nearest := f.listHolders(lacking.Key), f.listNearest(lacking.Key, f.members)
		hasNearHolder := slices.ContainsFunc(nearest[:voting.FallbackSearchRadius+1], func(m *member) bool { return slices.Contains(holders, m) })
		f.require(len(holders) > 0 && !hasNearHolder, "%.8s is on %v, expected only members behind the search radius", lacking.Key, holders)
		f.requireOverdueSnapshot()
		f.acceptLoss(record.RangeSet{record.FullRange})
		f.sleep(settleDuration)
		for _, m := range nearest[:groupSize] {
			m.capacityBytes = defaultCapacityBytes
		}
		for _, method := range []wire.Method{wire.MethodPush, wire.MethodQueryProver, wire.MethodAwaitProver} {
			f.dropRequests(method, func(sender, _ *member) bool { return slices.Contains(holders, sender) })
		}
		delete(f.recordsByKey, lacking.Key) // checkAbsentVote would end the run before the read returns.
		f.wipeAndRestart(nearest[:groupSize])
		if err := f.readThrough(f.members[0], lacking.Key); errors.Is(err, api.ErrNotFound) {
			return fmt.Errorf("a saved record is on %v, and its read returned: %w", holders, err)
		}
		return nil
	})
}
