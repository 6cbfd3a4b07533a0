package sim

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// Each member that is told of a difference compares with the whole group.
func TestDifferenceIsReportedOnlyToTheMemberThatDiffers(t *testing.T) {
	t.Parallel()
	runOnQuietNetwork(t, coordinator.WritePathFanout, func(s *simulation) {
		tracked := s.createRecord()
		group := s.listNearest(tracked.Key, s.members)
		entry, lacking := group[0], group[1]
		entry.run.process.Go(func() { s.writeRecord(entry, tracked) })
		isReport := func(query wire.SummaryQuery) bool { return query.HasFoundDifference }
		reportCount := 0
		s.filterPackets(3*s.networkFile.DepartureTimeout(), func(packet *simnet.Packet) {
			method, receiver := getMethod(packet), s.membersByKey[packet.To]
			packet.IsDropped = method == wire.MethodHintRepair || method == wire.MethodWrite && receiver == lacking
			if method != wire.MethodSummarize || packet.Request != nil {
				return
			}
			request, err := wire.Decode[wire.Summarize](packet.Message)
			if err == nil && slices.ContainsFunc(request.Queries, isReport) {
				if reportCount++; receiver != lacking {
					t.Errorf("%v was told of a difference, expected only %v", receiver, lacking)
				}
			}
		})
		if holders := s.listHolders(tracked.Key); len(holders) != groupSize || reportCount == 0 {
			t.Errorf("after %d reports the record is on %v, expected a report and %d members", reportCount, holders, groupSize)
		}
	})
}
