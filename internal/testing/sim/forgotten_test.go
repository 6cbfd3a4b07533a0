package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

type groupLoss struct {
	// evictedCount of the record's 7 holders are evicted before the loss.
	evictedCount int
	// loseDisk applies to each member of the later group. snapshot is from before the holders joined.
	loseDisk func(s *simulation, m *member, snapshot *memfs.FS)
}

// loseGroupAfterEviction leaves a saved record only on evicted members that no ledger names any more.
// They are not founders, so a node with an empty or old disk never learns of them.
func (s *simulation) loseGroupAfterEviction(plan groupLoss) {
	s.startNetworkAt(placement.SpreadPositions(30), time.Minute)
	tracked, timeout := s.createRecord(), s.networkFile.DepartureTimeout()
	snapshots := map[*member]*memfs.FS{}
	for _, m := range s.members {
		snapshots[m] = m.disk.fs.CloneDurable()
	}
	var holders []*member
	for range groupSize {
		holders = append(holders, s.impair(s.admitMember(placement.Position(tracked.Key)))...)
	}
	s.restartAfter(0, holders...)
	s.checkConvergence()
	s.callThrough(holders[0], s.writeRecord, tracked)
	s.checkConvergence()
	evicted := holders[:plan.evictedCount]
	for _, m := range evicted {
		s.stopNode(m, false)
	}
	s.sleep(7 * timeout)
	for _, m := range s.listNearest(tracked.Key, s.selectMembers((*member).isServing))[:groupSize] {
		plan.loseDisk(s, m, snapshots[m])
		s.startNode(m)
	}
	if retired := s.selectMembers(func(m *member) bool { return m.isRetired }); len(retired) > 0 {
		s.revokeMembers(retired)
	}
	s.readRepeatedly([]*trackedRecord{tracked}, 2*timeout, timeout/4)
	if remaining := s.listHolders(tracked.Key); tracked.savedAt == 0 || !slices.Equal(remaining, evicted) {
		s.fail(checkScript, "the record was saved at %v and is on %v, expected %v", tracked.savedAt, remaining, evicted)
	}
	s.expectLossAlarm("after the loss of the group", 2*timeout, true)
	s.restartAfter(0, evicted...)
	s.checkConvergence()
	s.expectLossAlarm("after the return", time.Second, false)
}

func TestLossOfAWholeGroupDoesNotHideEvictedHolders(t *testing.T) {
	t.Parallel()
	wipeDisk := func(s *simulation, m *member, _ *memfs.FS) { s.wipeDisk(m) }
	destroyMember := func(s *simulation, m *member, _ *memfs.FS) {
		s.wipeDisk(m)
		m.isRetired = true
	}
	for name, plan := range map[string]groupLoss{
		"empty disks":                {groupSize, wipeDisk},
		"snapshots":                  {groupSize, (*simulation).restoreSnapshot},
		"revocations after a repair": {1, destroyMember},
		"empty disks after a repair": {1, wipeDisk},
	} {
		runPlan(t, name, 1, (*simulation).loseGroupAfterEviction, plan)
	}
}

func TestForgedClaimExcusesNotFoundOnlyAsAThirdMemberWithoutTheRecord(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		for _, testCase := range []struct {
			name                                   string
			holderCount, impairedCount, forgerRank int
			expected                               bool
		}{
			{"successor, 7 holders", 7, 7, 7, false},
			{"successor, 6 holders", 6, 6, 7, false},
			{"successor, 5 holders", 5, 5, 7, false},
			{"successor, an unimpaired holder", 5, 4, 7, false},
			{"member that missed the write", 5, 5, 6, false},
			{"one of the 5 holders", 5, 5, 0, true},
		} {
			f.startRound()
			f.impair(f.nearest[:testCase.impairedCount]...)
			for rank, m := range f.nearest {
				if m.forgedKeys = nil; rank >= testCase.holderCount {
					delete(m.disk.keys, f.saved.Key)
				}
			}
			f.nearest[testCase.forgerRank].forgedKeys = record.RangeSet{record.FullRange}
			actual := f.isHiddenByForgery(f.saved)
			f.require(actual == testCase.expected, "%s: isHiddenByForgery = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	})
}
