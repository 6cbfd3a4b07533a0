package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// joinMembers returns count new members at balanced positions, once the network has converged.
func (s *simulation) joinMembers(count int) (joined []*member) {
	for range count {
		var positions []placement.Position
		for _, m := range s.selectMembers(func(*member) bool { return true }) {
			positions = append(positions, m.certificate.Position)
		}
		joined = append(joined, s.impair(s.admitMember(placement.ChoosePosition(positions)))...)
	}
	s.restartAfter(0, joined...)
	s.waitForRunningMembers()
	return joined
}

// waitForRunningMembers returns once the running members have finished their joins and leaves, and have evicted the others.
func (s *simulation) waitForRunningMembers() {
	if !s.waitUntil(3*time.Minute, 300*time.Millisecond, func() bool {
		running := s.selectMembers(func(m *member) bool { return m.run != nil })
		return !slices.ContainsFunc(running, func(m *member) bool {
			return m.isLeaving || !m.isVoting() || !m.run.node.GetStatus().Synchronized || m.run.node.GetStatus().ActiveMemberCount != len(running)
		})
	}) {
		s.fail(checkScript, "the running members have not converged")
	}
}

// evictBeforeTurnover evicts a member that is no founder, and then replaces all others in two generations. Wall clocks advance by a year in between.
func (s *simulation) evictBeforeTurnover() (absent *member) {
	s.startNetworkAt(placement.SpreadPositions(groupSize), time.Minute)
	founders, generation := slices.Clone(s.members), s.joinMembers(8)
	absent, generation = generation[0], generation[1:]
	s.sleep(2 * s.networkFile.LeaseDuration())
	s.stopNode(absent, false)
	s.waitForRunningMembers()
	s.askToLeave(generation)
	s.waitForRunningMembers()
	for _, m := range founders {
		m.run.process.StepWallClock(365 * 24 * time.Hour)
		m.run.process.Go(func() { _ = m.run.node.SaveState() })
	}
	absent.isRetired = true // No newcomer then has it as a bootstrap peer.
	s.joinMembers(8)
	absent.isRetired = false
	s.askToLeave(founders)
	s.waitForRunningMembers()
	return absent
}

func TestOldTableRevivesNobody(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		absent := s.evictBeforeTurnover()
		observer := s.selectMembers((*member).isServing)[0]
		s.startNode(absent)
		if s.waitUntil(s.networkFile.DepartureTimeout(), 10*time.Millisecond, func() bool {
			return slices.ContainsFunc(observer.run.node.ListMembers(), func(known api.Member) bool {
				return known.State != identity.StateDeparted && s.membersByPosition[known.Position].isRetired
			})
		}) {
			s.fail(checkScript, "%v counts a member that has left", observer)
		}
		s.checkConvergence()
	})
}

func TestReturnerFindsANetworkOfNewcomers(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		absent := s.evictBeforeTurnover()
		absent.hasNoBootstrap = true
		s.startNode(absent)
		if !s.waitUntil(time.Minute, 100*time.Millisecond, absent.isVoting) {
			s.fail(checkScript, "%v has not found the network", absent)
		}
	})
}

func TestNewcomersRememberAnEvictedHolder(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startNetworkAt(placement.SpreadPositions(groupSize), time.Minute)
		founders, tracked := slices.Clone(s.members), s.createRecord()
		holder := s.impair(s.admitMember(placement.Position(tracked.Key)))[0]
		s.startNode(holder)
		s.checkConvergence()
		s.callThrough(holder, s.writeRecord, tracked)
		s.checkConvergence()
		s.stopNode(holder, false)
		s.waitForRunningMembers()
		newcomers := s.joinMembers(10)
		s.askToLeave(founders)
		s.waitForRunningMembers()
		timeout, group := s.networkFile.DepartureTimeout(), s.listNearest(tracked.Key, newcomers)[:groupSize]
		s.sleep(4 * timeout)
		for _, m := range group {
			s.wipeDisk(m)
		}
		s.restartAfter(0, group...)
		s.readRepeatedly([]*trackedRecord{tracked}, 2*timeout, timeout/4)
		s.expectLossAlarm("after the loss of the group", 2*timeout, true)
		s.startNode(holder)
		s.checkConvergence()
	})
}
