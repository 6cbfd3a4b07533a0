package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestPeriodicCheckWaitsForACongestion(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(4, 10, time.Minute)
		period, delay, summaryCount := 3*s.networkFile.DepartureTimeout(), time.Duration(0), 0
		s.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
			if packet.Class == transport.ClassControl {
				packet.Delay += delay
			}
			if getMethod(packet) == wire.MethodSummarize {
				summaryCount++
			}
		}}}
		s.sleep(period)
		delay = 150 * time.Millisecond
		s.sleep(s.networkFile.DepartureTimeout())
		s.writeRandomRecords(5, 100)
		summaryCount = 0
		if s.sleep(period); summaryCount > 0 {
			s.fail(checkScript, "%d summary messages during a congestion, expected none", summaryCount)
		}
		delay = 0
		if s.sleep(period); summaryCount == 0 {
			s.fail(checkScript, "no changed cell was checked within %v of the congestion's end", period)
		}
	})
}
