package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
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
