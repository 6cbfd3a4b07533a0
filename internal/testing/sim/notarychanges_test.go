package sim

import (
	"bytes"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/health"
	"github.com/fenwick-commons/fenwick/internal/server/logkeeper"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

// startPruning returns just after the first deletion that a newcomer causes, before its head is due.
func (f *guardFixture) startPruning() {
	f.sleep(settleDuration)
	f.joinAtKey()
	f.require(f.waitUntil(2*settleDuration, 10*time.Millisecond, func() bool { return f.counts["deletions"] > 0 }), "no member has pruned after a join")
	f.sleep(200 * time.Millisecond) // The outcome becomes durable.
}

func (f *guardFixture) requireAllGroupsVerified() {
	f.sleep(2 * f.networkFile.DepartureTimeout())
	report := f.checkAccusations()
	f.require(report.DeletionCount > 0 && report.VerifiedGroupCount == report.DeletionCount, "%d of %d deletions are verified", report.VerifiedGroupCount, report.DeletionCount)
}

func TestCleanStopReportsTheHead(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "without a return", guardMemberCount, func(f *guardFixture) {
		f.startPruning()
		pruners := f.selectMembers(func(m *member) bool { return len(m.confirmedNonces) > 0 })
		f.require(len(pruners) > 0 && f.checkAccusations().VerifiedGroupCount == 0, "the pruners are %v, expected one whose head no notary has", pruners)
		f.stopCleanly(pruners...)
		f.requireAllGroupsVerified()
	})
}

func TestRollingRestartOfNotariesKeepsGroupsVerified(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "before the head", guardMemberCount, func(f *guardFixture) {
		f.startPruning()
		for _, notary := range f.members[:notaryCount] {
			f.stopCleanly(notary)
			f.startNode(notary)
			f.sleep(300 * time.Millisecond)
		}
		f.requireAllGroupsVerified()
	})
}

func TestNetworkWithoutANotaryIsNotHealthy(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "revoked roles", guardMemberCount, func(f *guardFixture) {
		for index, notary := range f.members[:notaryCount] {
			f.revokeNotaries([]*member{notary})
			problems := f.members[notaryCount].run.node.GetStatus().Problems
			isWarned := slices.ContainsFunc(problems, func(problem api.Problem) bool { return problem.Code == health.CodeNoNotary })
			f.require(isWarned == (index == notaryCount-1), "after %d revocations the problems are %v", index+1, problems)
		}
	})
}

func TestLeavingNotaryHandsItsLogsOver(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "two keepers", guardMemberCount, func(f *guardFixture) {
		f.sleep(settleDuration)
		notary, others := f.members[0], f.members[1:]
		f.askToLeave([]*member{notary})
		f.checkConvergence()
		paths := listFiles(notary.disk.fs.CloneDurable(), networklog.Directory)
		f.require(len(paths) > 0, "%v has no network log", notary)
		for _, name := range paths {
			expected, _ := vfs.ReadFile(notary.disk.fs.CloneDurable(), name)
			copyCount := 0
			for _, keeper := range others {
				durable := keeper.disk.fs.CloneDurable()
				directories, _ := durable.List(logkeeper.Directory) // A member that keeps no log has no such directory.
				for _, directory := range directories {
					if kept, err := vfs.ReadFile(durable, path.Join(logkeeper.Directory, directory, path.Base(name))); err == nil && bytes.Equal(kept, expected) {
						copyCount++
					}
				}
			}
			f.require(copyCount == 2, "%s has %d whole copies, expected 2", name, copyCount)
		}
	})
}
