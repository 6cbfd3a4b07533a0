package sim

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestOneMemberCannotBreakThePeriodicCheck(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "the predecessor asks nobody", guardMemberCount, func(f *guardFixture) {
		cycle := slices.SortedFunc(slices.Values(f.getGroup()), func(a, b *member) int { return a.certificate.Position.Compare(b.certificate.Position) })
		passive, skipped, tracked, repairTimeout := cycle[2], cycle[3], f.createRecordInGroup(), 3*f.networkFile.DepartureTimeout()
		f.sleep(repairTimeout)
		f.dropRequests(wire.MethodSummarize, func(sender, _ *member) bool { return sender == passive })
		f.dropAllRequests(wire.MethodHintRepair)
		f.dropRequests(wire.MethodWrite, func(_, receiver *member) bool { return receiver == skipped })
		f.callThrough(f.getFarthest(), f.writeRecord, tracked)
		f.require(len(f.listHolders(tracked.Key)) < groupSize, "%v has not missed the write", skipped)
		f.sleep(repairTimeout)
		f.require(len(f.listHolders(tracked.Key)) == groupSize, "the record is on %v after %v, expected %d members", f.listHolders(tracked.Key), repairTimeout, groupSize)
	})
}
