package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sim/simnet"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

func TestDrainingPiecesOverlapWithTheNext(t *testing.T) {
	const fetchDelay, expectedCount = 2 * time.Second, 4
	runSimpleScript(t, func(s *simulation) {
		positions := placement.SpreadPositions(10)
		s.startNetworkAt(positions, time.Minute)
		for range 200 {
			s.callThrough(s.members[0], func(entry *member, tracked *trackedRecord) { s.writeRecord(entry, tracked) }, s.createRecord())
		}
		s.tuning.Replication.StepBytes = 0
		s.startNode(s.admitMember(placement.ChoosePosition(positions, nil)))
		measuredRanges := map[record.Range]bool{}
		s.filterPackets(fetchDelay, func(packet *simnet.Packet) {
			if method := getMethod(packet); method == wire.MethodFetch {
				packet.Delay = fetchDelay
			} else if method == wire.MethodSummarize && packet.Request == nil {
				if request, err := wire.Decode[wire.Summarize](packet.Message); err == nil && request.PartCount == 0 {
					measuredRanges[request.Range] = true
				}
			}
		})
		if len(measuredRanges) != expectedCount {
			t.Errorf("%d pieces started before the first fetch returned, expected %d", len(measuredRanges), expectedCount)
		}
		s.checkConvergence()
	})
}
