package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/server/node"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// startWideNetwork starts 24 founders on 32 rings with 80 ms round trips.
func (s *simulation) startWideNetwork() {
	s.options.RingCount = 32
	s.startRound()
	s.drawSettings()
	// A drawn tuning would send even the smallest records in many parts.
	s.networkFile.Hour, s.tuning = identity.Duration(time.Hour), node.Tuning{}
	for _, position := range placement.SpreadPositions(24) {
		s.impair(s.admitMember(position))
	}
	s.startFounders()
	s.checkConvergence()
	s.network.Conditions = simnet.Conditions{Delay: 40 * time.Millisecond}
}

func TestCatchUpOnManyRingsTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	const maxRoundTripCount, maxRequestsPerMember = 12, 2
	runSimpleScript(t, func(s *simulation) {
		s.startWideNetwork()
		returner, requestCount, queryCount, startedAt := s.members[0], 0, 0, time.Duration(0)
		returner.disk.syncLatency = time.Millisecond
		s.stopNode(returner, false)
		for range 200 {
			s.startCall(func(entry *member) { s.writeRecord(entry, s.createRecord()) })
		}
		s.waitForCalls()
		s.dropPackets(func(packet *simnet.Packet, sender, _ *member) bool {
			if request, err := wire.Decode[wire.Summarize](packet.Message); sender == returner && getMethod(packet) == wire.MethodSummarize && err == nil {
				requestCount, queryCount, startedAt = requestCount+1, queryCount+len(request.Queries), cmp.Or(startedAt, packet.SentAt)
			}
			return getMethod(packet) == wire.MethodWrite
		})
		s.tuning.Replication = replication.Options{} // With a drawn part size of 48 bytes, one record takes many round trips.
		s.startNode(returner)
		s.waitUntil(time.Minute, 10*time.Millisecond, returner.isVoting)
		roundTripCount, status := int((s.scheduler.Now()-startedAt)/(2*s.network.Conditions.Delay)), returner.run.node.GetStatus()
		t.Logf("%d records in %d round trips, after %d queries in %d requests", status.RecordCount, roundTripCount, queryCount, requestCount)
		if !status.Synchronized || status.RecordCount < 30 || queryCount < 6*200 || roundTripCount > maxRoundTripCount || requestCount > maxRequestsPerMember*len(s.members) {
			s.fail(checkScript, "expected a catch-up of 200 cells in at most %d round trips and %d requests per member", maxRoundTripCount, maxRequestsPerMember)
		}
	})
}

func TestHintStartsTheComparisonOfOneCell(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startWideNetwork()
		tracked := s.createRecord()
		group, queryCount := s.listNearest(tracked.Key, s.members), 0
		s.dropPackets(func(packet *simnet.Packet, _, receiver *member) bool {
			if request, err := wire.Decode[wire.Summarize](packet.Message); getMethod(packet) == wire.MethodSummarize && err == nil {
				queryCount += len(request.Queries)
			}
			return getMethod(packet) == wire.MethodWrite && receiver == group[0]
		})
		s.callThrough(group[1], s.writeRecord, tracked)
		if s.sleep(time.Minute); !group[0].disk.keys[tracked.Key] || queryCount != groupSize-1 {
			s.fail(checkScript, "the record is on %v after %d queries, expected the whole group after %d", s.listHolders(tracked.Key), queryCount, groupSize-1)
		}
	})
}

func TestDishonestSourceDoesNotHideAnEvictedGroup(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "nearby member", 26, func(f *guardFixture) {
		f.installDouble(f.nearest[2*groupSize+1], f.denyRecords)
		for _, m := range slices.Clone(f.getGroup()) {
			f.stopNode(m, false)
			f.setActive(m, false)
		}
		f.expectLossAlarm("after the evictions", 4*f.networkFile.DepartureTimeout(), true)
		f.sleep(f.networkFile.DepartureTimeout())
		f.requireVote(f.nearest[0], true, receiptVote)
		f.requireVote(f.nearest[0], false, absentVote)
	})
}

// Newcomers have empty stores, but have lost nothing.
func TestNewcomerIsNotSuspect(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "first report", guardMemberCount, func(f *guardFixture) {
		newcomer := f.admitAtKey()
		f.limitResponders(wire.MethodSummarize, newcomer)
		f.startNode(newcomer)
		f.sleep(settleDuration)
		disk := f.requestSummary(newcomer, f.saved.Key).Report.Disk
		f.require(disk == voting.DiskIntact, "the newcomer reports disk state %d, expected DiskIntact", disk)
	})
}
