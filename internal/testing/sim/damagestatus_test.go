package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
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
