package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

var waveMemberCount = flag.Int("sim.wave-members", 0, "number of founders in TestReturnWaveStartsFewExchanges, such as 300")

// While a tenth returns, nearly every neighbor has another view than a returner at some time.
func TestReturnWaveStartsFewExchanges(t *testing.T) {
	if *waveMemberCount == 0 {
		t.Skip("it needs -sim.wave-members, because a network of 300 takes over a minute")
	}
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(32, *waveMemberCount, 4*time.Minute)
		s.writeRandomRecords(4**waveMemberCount, 100)
		s.network.Conditions = simnet.Conditions{Delay: 40 * time.Millisecond}
		returners, timeout := s.impair(s.members[:*waveMemberCount/10]...), s.networkFile.DepartureTimeout()
		for _, returner := range returners {
			s.stopNode(returner, false)
		}
		s.sleep(2 * timeout)
		var duration time.Duration
		counts := s.countCalls(0, callCounts{}, func() {
			startedAt := s.scheduler.Now()
			for _, returner := range returners {
				s.startNode(returner)
			}
			isSynchronized := s.waitUntil(2*timeout, 200*time.Millisecond, func() bool {
				return len(s.selectMembers(func(m *member) bool {
					if !m.isServing() {
						return true
					}
					status := m.run.node.GetStatus()
					return !status.Synchronized || status.ActiveMemberCount != len(s.members)
				})) == 0
			})
			if duration = s.scheduler.Now() - startedAt; !isSynchronized {
				s.fail(checkScript, "the members are not synchronized after %v", duration)
			}
		})
		t.Logf("after %v: %v", duration, counts)
		if count := counts.byMethod[wire.MethodCompareMembers] / len(returners); count > 25 {
			t.Errorf("each returner caused %d exchanges, expected at most 25", count)
		}
	})
}
