package sim

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// startPartitioned starts founderCount members, and cuts the first sideCount off from all current and future members.
// With shouldMove, those have other addresses than in the network file.
func (s *simulation) startPartitioned(founderCount, sideCount int, shouldMove bool) (side, others []*member) {
	s.startNetworkAt(placement.SpreadPositions(founderCount), time.Minute)
	s.runQuietRound(8)
	s.startRound()
	s.impair(s.members...)
	if shouldMove {
		for _, m := range s.members[:sideCount] {
			m.address = s.drawAddress()
			s.restartMembers([]*member{m})
			s.sleep(time.Second)
		}
	}
	s.sleep(2 * s.networkFile.LeaseDuration())
	s.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
		return (sender.index < sideCount) != (receiver.index < sideCount)
	})
	return slices.Clone(s.members[:sideCount]), slices.Clone(s.members[sideCount:])
}

func (s *simulation) saveRecordOn(side []*member) *trackedRecord {
	tracked := s.createRecordWith(side[:writeQuorum])
	if s.callThrough(side[0], s.writeRecord, tracked); tracked.savedAt == 0 {
		s.fail(checkScript, "%v have not saved the record", side)
	}
	return tracked
}

// turnoverPlan changes the other side of a partition after it has revoked the first sideCount founders.
type turnoverPlan struct{ founderCount, sideCount, newcomerCount, leaverCount, lostCount int }

func (s *simulation) replaceMembersAfterRevocation(plan turnoverPlan) {
	side, others := s.startPartitioned(plan.founderCount, plan.sideCount, true)
	timeout := s.networkFile.DepartureTimeout()
	s.revokeThrough(others[0], side)
	s.sleep(3 * timeout)
	tracked := s.saveRecordOn(side)
	for range plan.newcomerCount {
		others = append(others, s.impair(s.admitMember(s.drawBytes()))...)
		newcomer := others[len(others)-1]
		// A bootstrap peer on the revoked side would tell it that address.
		newcomer.hasNoBootstrap, newcomer.extraBootstrap = true, []transport.Peer{others[0].getPeer()}
		s.startNode(newcomer)
	}
	s.sleep(3 * timeout)
	leavers, lost := others[:plan.leaverCount], others[plan.leaverCount:][:plan.lostCount]
	s.askToLeave(leavers)
	if !s.waitUntil(12*timeout, time.Second, func() bool { return !slices.ContainsFunc(leavers, (*member).isServing) }) {
		s.fail(checkScript, "not all of %v have left", leavers)
	}
	for _, m := range lost {
		s.wipeDisk(m)
		m.isRetired = true
	}
	s.sleep(3 * timeout)
	s.restartMembers(others[plan.leaverCount+plan.lostCount:])
	s.round.filters = nil
	s.destroyAfterHandOver(side)
	s.checkConvergence()
	s.callThrough(others[len(others)-1], s.readRecord, tracked)
}

func TestHandOverFollowsMembershipChanges(t *testing.T) {
	t.Parallel()
	script := (*simulation).replaceMembersAfterRevocation
	runPlan(t, "leaves", 1, script, turnoverPlan{founderCount: 12, sideCount: 5, newcomerCount: 2, leaverCount: 2})
	runPlan(t, "eviction", 1, script, turnoverPlan{founderCount: 12, sideCount: 5, newcomerCount: 2, lostCount: 1})
	runPlan(t, "full turnover", 1, script, turnoverPlan{founderCount: 12, sideCount: 5, newcomerCount: 8, leaverCount: 7})
	runPlan(t, "full turnover of evicted members", 1, script, turnoverPlan{founderCount: 28, sideCount: 21, newcomerCount: 8, leaverCount: 7})
}

// disputePlan lets a majority evict evictedCount members, which then revoke all but keptCount of it.
type disputePlan struct{ evictedCount, keptCount int }

func (s *simulation) revokeEvictionSigners(plan disputePlan) {
	evicted, majority := s.startPartitioned(4*plan.evictedCount+1, plan.evictedCount, false)
	s.sleep(6 * s.networkFile.DepartureTimeout())
	if count := majority[0].run.node.GetStatus().ActiveMemberCount; count != len(majority) {
		s.fail(checkScript, "the majority has %d active members, expected %d", count, len(majority))
	}
	s.random.Shuffle(len(majority), func(a, b int) { majority[a], majority[b] = majority[b], majority[a] })
	revoked := majority[plan.keptCount:]
	s.revokeThrough(evicted[0], revoked)
	s.sleep(s.networkFile.DepartureTimeout())
	s.round.filters = nil
	s.destroyAfterHandOver(revoked)
	s.checkConvergence()
	s.runQuietRound(1)
}

func TestTiedEvictionDisputeIsResolved(t *testing.T) {
	t.Parallel()
	for _, plan := range []disputePlan{{4, 3}, {4, 4}, {5, 2}, {5, 4}, {5, 5}, {6, 5}, {6, 6}} {
		runPlan(t, fmt.Sprintf("%d against %d", plan.evictedCount, plan.keptCount), 1, (*simulation).revokeEvictionSigners, plan)
	}
}

// The successors of the revoked members lack more than the allowance, and cannot fetch it from the other holders.
func TestAllowanceGoesToLastCopiesFirst(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(12), time.Minute)
		side, entry := slices.Clone(s.members[6:][:writeQuorum]), s.members[0]
		createRecordAt := func(firstByte byte, size int) *trackedRecord {
			data := make([]byte, size)
			prefix, suffix := sha256.New(), data[size-record.KeySize:]
			for prefix.Write(data[:size-record.KeySize]); ; {
				s.operator.FillRandom(suffix)
				digest, _ := prefix.(hash.Cloner).Clone()
				if digest.Write(suffix); digest.Sum(nil)[0] == firstByte {
					return s.trackRecord(record.New(data))
				}
			}
		}
		// Each remaining member is outside one of these two groups, and accepts 64 such records from a revoked one, which sends 16 at a time.
		for range 64 + 16 {
			s.callThrough(entry, s.writeRecord, createRecordAt(0x8a, record.MaxSize/64))
			s.callThrough(entry, s.writeRecord, createRecordAt(0xca, record.MaxSize/64))
		}
		last := createRecordAt(0xcb, 100)
		s.impair(s.members...)
		s.sleep(2 * s.networkFile.LeaseDuration())
		isPartitioned := true
		s.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
			return (isPartitioned || sender != side[0] && receiver != side[0]) && slices.Contains(side, sender) != slices.Contains(side, receiver)
		})
		for _, m := range s.members {
			(&guardFixture{simulation: s}).limitResponders(wire.MethodFetch, m)
		}
		s.revokeThrough(entry, side)
		s.sleep(time.Second)
		if s.callThrough(side[0], s.writeRecord, last); last.savedAt == 0 {
			s.fail(checkScript, "%v have not saved the record", side)
		}
		isPartitioned = false
		if !s.waitUntil(3*s.networkFile.DepartureTimeout(), 100*time.Millisecond, func() bool {
			return strings.Contains(strings.Join(side[0].run.node.GetStatus().Alarms, ""), "allowance")
		}) {
			s.fail(checkScript, "no alarm of %v names the allowance", side[0])
		}
		if holders := s.listHolders(last.Key); len(holders) <= len(side) {
			s.fail(checkScript, "only the revoked %v have the record", holders)
		}
	})
}

func TestLeaveIsRefusedUntilTheNodeKnowsItsRecord(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		subject := f.impair(f.getFarthest())[0]
		startLeave := func() (err error) {
			f.callThrough(subject, func(*member, *trackedRecord) { err = subject.run.node.StartLeave() }, nil)
			return err
		}
		f.wipeDisk(subject)
		f.separateMembers([]int{subject.index})
		f.restartMembers([]*member{subject})
		err := startLeave()
		f.require(errors.Is(err, api.ErrRefused), "StartLeave on an empty disk returned %v, expected %v", err, api.ErrRefused)
		f.round.filters = nil
		f.restartMembers([]*member{subject})
		subject.isLeaving = true
		err = startLeave()
		f.require(err == nil, "StartLeave just after a start returned %v, expected no error", err)
	})
}
