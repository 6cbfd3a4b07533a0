package sim

import (
	"slices"
	"time"
)

const membershipDirectory = "membership"

// membershipFaults run only if Options.ForcedFaults names them.
var membershipFaults = []fault{
	{"stale membership and a new address", (*simulation).restartWithStaleMembership},
	{"damaged member tables", (*simulation).damageMemberTables},
	{"return after a turnover", (*simulation).returnAfterTurnover},
}

// restartWithStaleMembership starts members, which may have begun to leave, from a snapshot or an empty disk, at new addresses and perhaps behind a partition.
func (s *simulation) restartWithStaleMembership() {
	victims := s.claimSomeLosses()
	var restores []func()
	for _, m := range victims {
		snapshot := m.disk.fs.CloneDurable()
		restores = append(restores, drawOne(s, func() { s.restoreSnapshot(m, snapshot) }, func() { s.wipeDisk(m) }))
	}
	if s.drawChance(0.5) {
		s.askToLeave(s.selectRemovable(victims))
	}
	s.sleep(s.drawDuration(drawOne(s, 100*time.Millisecond, time.Second)))
	for index, m := range victims {
		restores[index]()
		m.address = s.drawAddress()
	}
	s.sleep(s.drawOutage())
	s.operator.Go(func() { s.restartAfter(s.drawDuration(time.Second), victims...) })
	if s.drawChance(0.7) {
		s.partitionMembers(slices.Concat(victims, s.impairSome()), s.drawOutage(), s.network.Partition)
	}
	s.restartAfter(time.Second, victims...)
}

// damageMemberTables flips a bit in most files of membership/ on up to 4 members.
func (s *simulation) damageMemberTables() {
	victims := s.claimManyLosses(s.drawMembers(1 + s.random.IntN(maxSurvivableLossCount)))
	for _, m := range victims {
		s.stopNode(m, true)
		for _, name := range listFiles(m.disk.fs, membershipDirectory) {
			if s.drawChance(0.7) {
				s.flipBit(m, name, func(content []byte) int { return s.random.IntN(len(content)) })
			}
		}
	}
	s.restartAfter(s.drawOutage(), victims...)
}

// returnAfterTurnover stops a member while others join and leave, and while the wall clocks advance by a year.
func (s *simulation) returnAfterTurnover() {
	absent := s.impairOne()
	s.stopNode(absent, true)
	for range 2 {
		s.addMembers(2 + s.random.IntN(5))
		s.removeMembers(2 + s.random.IntN(5))
		s.sleep(s.networkFile.DepartureTimeout())
		for _, m := range s.selectMembers((*member).isServing) {
			m.run.process.StepWallClock(365 * 24 * time.Hour)
		}
	}
	s.startNode(absent)
}
