package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

var eventMemberCount = flag.Int("sim.event-members", 24, "number of founders in TestMembershipEventCostsWhatItChanges")

// callCounts has the requests of all members during an interval.
type callCounts struct {
	byMethod map[wire.Method]int
	// queryCount is the number of queries in the requests of wire.MethodSummarize.
	queryCount int
}

func (c callCounts) String() string {
	totalCount := 0
	for _, count := range c.byMethod {
		totalCount += count
	}
	return fmt.Sprintf("%d calls with %d queries; by method: %v", totalCount, c.queryCount, c.byMethod)
}

// countCalls returns the requests during duration from the call of start, less those of idle.
func (s *simulation) countCalls(duration time.Duration, idle callCounts, start func()) callCounts {
	counts := callCounts{byMethod: map[wire.Method]int{}, queryCount: -idle.queryCount}
	for method, count := range idle.byMethod {
		counts.byMethod[method] = -count
	}
	s.dropPackets(func(packet *simnet.Packet, _, _ *member) bool {
		if packet.Request != nil {
			return false
		}
		counts.byMethod[getMethod(packet)]++
		if getMethod(packet) == wire.MethodSummarize {
			request, _ := wire.Decode[wire.Summarize](packet.Message)
			counts.queryCount += len(request.Queries)
		}
		return false
	})
	start()
	s.sleep(duration)
	s.round.filters = nil
	return counts
}

// An event changes 7 cells on each of 32 rings. With -sim.event-members 400, nearly all pairs of neighbors are distinct.
func TestMembershipEventCostsWhatItChanges(t *testing.T) {
	t.Parallel()
	const changedCellCount = 32 * groupSize
	runSimpleScript(t, func(s *simulation) {
		s.startRingNetwork(32, *eventMemberCount, 2*time.Minute)
		s.writeRandomRecords(8**eventMemberCount, 100)
		duration := 3 * s.networkFile.DepartureTimeout()
		s.sleep(duration)
		idle := s.countCalls(duration, callCounts{}, func() {})
		t.Logf("idle: %v", idle)
		newcomer := s.impair(s.admitOnEveryRing(placement.Position(s.drawBytes())))[0]
		newcomer.disk.syncLatency = time.Millisecond
		for _, event := range []struct {
			name                                  string
			maxQueriesPerCell, maxGossipPerMember int
			start                                 func()
		}{
			{"join", 52, 9, func() { s.startNode(newcomer) }},
			{"eviction", 30, 5, func() { s.stopNode(newcomer, false) }},
			{"return", 52, 8, func() { s.startNode(newcomer) }},
		} {
			counts := s.countCalls(duration, idle, event.start)
			t.Logf("%s: %v", event.name, counts)
			if counts.queryCount < changedCellCount || counts.queryCount > event.maxQueriesPerCell*changedCellCount {
				t.Errorf("the %s caused %d queries, expected 1 to %d for each of %d cells", event.name, counts.queryCount, event.maxQueriesPerCell, changedCellCount)
			}
			// Each member should need about one request for each peer that it asks.
			maxRequestCount := min(len(s.members)*len(s.members)*5/4, 14*changedCellCount)
			if count := counts.byMethod[wire.MethodSummarize]; count > maxRequestCount {
				t.Errorf("the %s caused %d requests for summaries, expected at most %d", event.name, count, maxRequestCount)
			}
			if count := counts.byMethod[wire.MethodGossip]; count > event.maxGossipPerMember*len(s.members) {
				t.Errorf("the %s caused %d gossip calls, expected at most %d for each member", event.name, count, event.maxGossipPerMember)
			}
		}
	})
}

// The cells of a member that is missing after a restart of all others wait for that member or for the authority.
func TestStalledCellBacksOff(t *testing.T) {
	t.Parallel()
	for name, resolve := range map[string]func(*guardFixture, *member){
		"return":     func(f *guardFixture, absent *member) { f.startNode(absent) },
		"revocation": func(f *guardFixture, absent *member) { f.revokeMembers([]*member{absent}) },
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			absent, timeout := f.nearest[0], f.networkFile.DepartureTimeout()
			f.stopNode(absent, false)
			f.restartAndSettle(f.nearest[1:]...)
			early := f.countCalls(timeout/2, callCounts{}, func() {}).queryCount
			f.sleep(10 * timeout)
			late := f.countCalls(8*timeout, callCounts{}, func() {}).queryCount
			t.Logf("%d queries in half a departure timeout, and later %d in 8", early, late)
			f.require(f.hasLossAlarm() && late <= early, "expected a possible-loss alarm and at most %d queries, but counted %d", early, late)
			resolve(f, absent)
			f.require(f.waitUntil(timeout*3/4, time.Second, func() bool { return !f.hasLossAlarm() }), "the alarm has outlasted the %s", name)
		})
	}
}
