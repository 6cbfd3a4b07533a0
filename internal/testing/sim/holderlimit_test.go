package sim

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

func TestGroupResolvesMoreFormerHoldersThanAReportHolds(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		f.dropAllRequests(wire.MethodSummarize)
		for index := range voting.MaxFormerHolderCount + 1 {
			position := placement.Position(f.saved.Key)
			position[len(position)-2], position[len(position)-1] = byte(index>>8), byte(index)
			leaver := f.impair(f.admitMember(position))[0]
			leaver.isRetired = true
			f.announceState(leaver, identity.StateLeaving, f.getGroup()...)
			f.announceState(leaver, identity.StateDeparted, f.getGroup()...)
		}
		f.sleep(settleDuration)
		for _, m := range f.getGroup()[:groupSize-1] {
			answer := f.requestSummary(m, f.saved.Key)
			f.require(answer.HasValidReport(&wire.SummaryQuery{Range: record.Span(f.saved.Key)}) && answer.Report.Disk == voting.DiskSuspect,
				"%v reports %d former holders and Disk = %d, expected a valid count and DiskSuspect", m, len(answer.Report.FormerHolders), answer.Report.Disk)
		}
		f.removeFilters()
		f.sleep(5 * f.networkFile.DepartureTimeout())
		for _, m := range f.getGroup() {
			report := f.requestSummary(m, f.saved.Key).Report
			f.require(report.Disk == voting.DiskComplete && len(report.FormerHolders) == 0,
				"%v reports %d former holders and Disk = %d, expected 0 and DiskComplete", m, len(report.FormerHolders), report.Disk)
		}
	})
}
