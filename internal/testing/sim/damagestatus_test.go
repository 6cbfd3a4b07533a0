package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

func TestSurveyNamesTheCauseOfCellsThatNoMemberBlocks(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "damaged surplus", guardMemberCount, func(f *guardFixture) {
		pruner, entry := f.displaceHolder(), f.getFarthest()
		f.damageCopy(pruner, f.saved)
		f.removeFilters()
		f.dropRequests(wire.MethodRead, func(sender, receiver *member) bool { return sender == pruner })
		var survey api.NetworkStatus
		hasCause := f.waitUntil(10*f.networkFile.DepartureTimeout(), time.Second/4, func() bool {
			return slices.ContainsFunc(pruner.run.node.GetStatus().BlockedCells, func(cell api.BlockedCell) bool { return len(cell.Members) == 0 })
		})
		f.require(hasCause, "%v has the blocked cells %+v, expected one without a member", pruner, pruner.run.node.GetStatus().BlockedCells)
		f.callInProcess(entry, func() { survey = entry.run.node.SurveyNetwork() })
		f.require(slices.ContainsFunc(survey.Nodes, func(node api.NodeSummary) bool {
			return node.UnattributedCellCount == 1 && strings.HasPrefix(node.UnattributedReason, "local copies are damaged")
		}), "the survey has %+v, expected a node with 1 cell of damaged copies", survey.Nodes)
	})
}

func TestCountOfReplacedCopiesOutlastsRestarts(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		holder := f.nearest[0]
		requireCount := func(moment string, expected int64) {
			status := holder.run.node.GetStatus()
			hasNotice := slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Code == health.CodeReplacedRecords })
			f.require(status.DamagedCount == 0 && status.ReplacedCount == expected && hasNotice == (expected > 0),
				"%s, %d copies are damaged and %d replaced, with the problems %+v, expected 0 and %d", moment, status.DamagedCount, status.ReplacedCount, status.Problems, expected)
		}
		f.callThrough(f.getFarthest(), f.writeRecord, f.saved)
		requireCount("after a repeated upload", 0)

		earlierBytes := holder.run.node.GetStatus().Counters.FetchedBytes
		f.damageCopy(holder, f.saved)
		f.sleep(settleDuration)
		requireCount("after the repair", 1)
		fetchedBytes := holder.run.node.GetStatus().Counters.FetchedBytes - earlierBytes
		f.require(fetchedBytes == int64(len(f.saved.Data)), "the repair has fetched %d bytes, expected %d", fetchedBytes, len(f.saved.Data))
		f.stopCleanly(holder) // The simulator runs no monitor, which would save the count within seconds.
		f.restartAfter(0, holder)
		f.sleep(settleDuration)
		requireCount("after a restart", 1)

		f.dropRequests(wire.MethodRead, func(sender, _ *member) bool { return sender == holder })
		f.damageCopy(holder, f.saved)
		f.callThrough(f.getFarthest(), f.writeRecord, f.saved)
		f.sleep(settleDuration)
		requireCount("after an upload has replaced the copy", 2)
	})
}
