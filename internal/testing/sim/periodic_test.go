package sim

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestPeriodicComparisonCoversOnlyChangedCells(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startWideNetwork()
		repairTimeout := 3 * s.networkFile.DepartureTimeout()
		s.sleep(repairTimeout)
		tracked := s.createRecord()
		group, queryCount := s.listNearest(tracked.Key, s.members), 0
		var entry *member
		for _, candidate := range s.members {
			if !slices.Contains(group[:groupSize], candidate) {
				entry = candidate
			}
		}
		s.dropPackets(func(packet *simnet.Packet, sender, receiver *member) bool {
			if request, err := wire.Decode[wire.Summarize](packet.Message); getMethod(packet) == wire.MethodSummarize && err == nil {
				queryCount += len(request.Queries)
			}
			return receiver == group[0] && (getMethod(packet) == wire.MethodWrite || getMethod(packet) == wire.MethodHintRepair && sender == entry)
		})
		s.callThrough(entry, s.writeRecord, tracked)
		const maxQueryCount = 3 * groupSize * (groupSize - 1)
		if s.sleep(repairTimeout); !group[0].disk.keys[tracked.Key] || queryCount > maxQueryCount {
			s.fail(checkScript, "the record is on %v after %d queries, expected the whole group after at most %d", s.listHolders(tracked.Key), queryCount, maxQueryCount)
		}
		s.sleep(repairTimeout)
		queryCount = 0
		if s.sleep(repairTimeout); queryCount > 0 {
			s.fail(checkScript, "%d queries while no cell changes, expected none", queryCount)
		}
	})
}
