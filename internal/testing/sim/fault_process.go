package sim

import (
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

var processFaults = []fault{
	{"crash", func(s *simulation) { s.crashMembers(s.impairSome()) }},
	{"whole-network restart", func(s *simulation) { s.crashMembers(s.impair(s.drawMembers(len(s.members))...)) }},
	{"crash at a disk operation", (*simulation).crashAtDiskOperation},
	{"crash in a prune commit", (*simulation).crashInCommit},
	{"crash loop", (*simulation).runCrashLoop},
	{"pause", func(s *simulation) { s.pauseMembers(s.impairSome()) }},
	{"pruner frozen after its proofs", (*simulation).freezePruner},
	{"changed address", (*simulation).changeAddress},
	{"wall clock step", (*simulation).stepWallClocks},
}

func (s *simulation) crashMembers(members []*member) {
	isPowerLoss := s.drawChance(0.7)
	for _, m := range members {
		s.stopNode(m, isPowerLoss)
	}
	s.restartAfter(s.drawOutage(), members...)
}

// interruptAt calls interrupt just before the first disk operation of any member for which isMatch is true.
// It returns that member, or nil if there is none within a lease duration.
func (s *simulation) interruptAt(isMatch func(m *member, operation memfs.Operation, name string) bool, interrupt func(*member)) (victim *member) {
	candidates := s.selectMembers(func(m *member) bool { return m.disk.trigger == nil })
	fired := s.operator.NewSignal()
	for _, m := range candidates {
		m.disk.trigger = func(operation memfs.Operation, name string) {
			if victim == nil && isMatch(m, operation, name) {
				s.logEvent("interrupt %v before %s of %s", m, operation, name)
				victim = s.impair(m)[0]
				interrupt(m)
				fired.Notify()
			}
		}
	}
	fired.Wait(s.networkFile.LeaseDuration())
	for _, m := range candidates {
		m.disk.trigger = nil
	}
	return victim
}

// crashAt crashes a member at a matching disk operation, and restarts it.
func (s *simulation) crashAt(isMatch func(m *member, operation memfs.Operation, name string) bool) {
	if victim := s.interruptAt(isMatch, func(m *member) { s.stopNode(m, s.drawChance(0.7)) }); victim != nil {
		s.counts["targeted crashes"]++
		s.restartAfter(s.drawOutage(), victim)
	}
}

func (s *simulation) crashAtDiskOperation() {
	remainingCount := s.random.IntN(60)
	s.crashAt(func(_ *member, operation memfs.Operation, _ string) bool {
		if operation != memfs.OperationRead && operation != memfs.OperationStat {
			remainingCount--
		}
		return remainingCount < 0
	})
}

// isIntentWrite reports whether an operation of m appends to its prune log after it has challenged a group.
func (s *simulation) isIntentWrite(m *member, operation memfs.Operation, name string) bool {
	return operation == memfs.OperationWrite && strings.HasPrefix(name, prunelog.Directory) && m.run.hasChallenged
}

// crashInCommit crashes a pruner within a few disk operations of its log entry, which includes the reclamation of space.
func (s *simulation) crashInCommit() {
	s.operator.Go(func() { s.addMembers(1) })
	var pruner *member
	remainingCount := s.random.IntN(24)
	s.crashAt(func(m *member, operation memfs.Operation, name string) bool {
		if pruner == nil && s.isIntentWrite(m, operation, name) {
			pruner = m
		}
		if m == pruner {
			remainingCount--
		}
		return remainingCount < 0
	})
}

// runCrashLoop restarts a member more often than it can finish a recovery or a prune pass.
func (s *simulation) runCrashLoop() {
	m, uptime := s.impairOne(), drawOne(s, 20*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	for range 2 + s.random.IntN(5) {
		s.stopNode(m, s.drawChance(0.5))
		s.startNode(m)
		s.sleep(s.drawDuration(uptime))
	}
}

func (s *simulation) pauseMembers(members []*member) {
	var resumeFunctions []func()
	for _, m := range members {
		resumeFunctions = append(resumeFunctions, s.pauseNode(m))
	}
	s.sleep(s.drawOutage())
	for _, resume := range resumeFunctions {
		resume()
	}
}

// freezePruner pauses a pruner that has its proofs, and wipes some of its provers before it resumes.
func (s *simulation) freezePruner() {
	s.operator.Go(func() { s.addMembers(1) })
	var resume func()
	pruner := s.interruptAt(s.isIntentWrite, func(m *member) { resume = s.pauseNode(m) })
	if pruner == nil {
		return
	}
	s.counts["frozen pruners"]++
	provers := s.claimLosses(s.drawAdjacent(s.selectMembers(func(m *member) bool { return m.lastProofReceiver == pruner && !m.isRetired }), maxLossCount))
	for _, m := range provers {
		s.wipeDisk(m)
	}
	s.sleep(drawOne(s, s.drawDuration(2*s.networkFile.ProofLifetime()), s.drawOutage()))
	resume()
	s.restartAfter(s.drawDuration(time.Second), provers...)
}

func (s *simulation) changeAddress() {
	m := s.impairOne()
	m.address = s.drawAddress()
	s.crashMembers([]*member{m})
}

// stepWallClocks moves wall clocks by up to 100 days, which must change nothing.
func (s *simulation) stepWallClocks() {
	for _, m := range s.drawMembers(1 + s.random.IntN(len(s.members))) {
		if m.run != nil {
			m.run.process.StepWallClock(s.drawDuration(200*24*time.Hour) - 100*24*time.Hour)
		}
	}
	s.sleep(s.drawDuration(s.networkFile.LeaseDuration()))
}
