package sim

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

const membershipDirectory = "membership"

// membershipFaults run only if Options.ForcedFaults names them.
var membershipFaults = []fault{
	{"stale membership and a new address", (*simulation).restartWithStaleMembership},
	{"damaged member tables", (*simulation).damageMemberTables},
	{"return after a turnover", (*simulation).returnAfterTurnover},
	{"damaged member tables and a new address", (*simulation).damageTablesAndMove},
	{"revocation during a partition", (*simulation).revokeBehindPartition},
	{"recovery from the ledger", (*simulation).recoverFromLedger},
	{"recovery with declared losses", (*simulation).recoverWithDefaults},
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
	s.restartAroundPartition(victims)
}

// restartAroundPartition starts victims after an outage, and usually cuts them off with some others meanwhile.
func (s *simulation) restartAroundPartition(victims []*member) {
	s.sleep(s.drawOutage())
	s.operator.Go(func() { s.restartAfter(s.drawDuration(time.Second), victims...) })
	if s.drawChance(0.7) {
		s.partitionMembers(slices.Concat(victims, s.impairSome()), s.drawOutage(), s.network.Partition)
	}
	s.restartAfter(time.Second, victims...)
}

// damageMemberTables flips a bit in most files of membership/ on up to 4 members.
func (s *simulation) damageMemberTables() {
	victims := s.stopWithDamagedTables()
	s.restartAfter(s.drawOutage(), victims...)
}

// damageTablesAndMove is damageMemberTables, and starts the members at new addresses and perhaps behind a partition.
func (s *simulation) damageTablesAndMove() {
	victims := s.stopWithDamagedTables()
	for _, m := range victims {
		m.address = s.drawAddress()
	}
	s.restartAroundPartition(victims)
}

func (s *simulation) stopWithDamagedTables() []*member {
	victims := s.claimManyLosses(s.drawMembers(1 + s.random.IntN(maxSurvivableLossCount)))
	for _, m := range victims {
		s.stopNode(m, true)
		for _, name := range listFiles(m.disk.fs, membershipDirectory) {
			if s.drawChance(0.7) {
				s.flipBit(m, name, func(content []byte) int { return s.random.IntN(len(content)) })
			}
		}
	}
	return victims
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

// revokeBehindPartition cuts off up to half of the members, and revokes up to 2 of them through the other side, which newcomers may join.
// The revoked members run until after the heal. With 3 in a group, the two sides could miss each other's records.
func (s *simulation) revokeBehindPartition() {
	side := s.impair(s.drawMembers(1 + s.random.IntN(len(s.selectMembers((*member).isStaying))/2))...)
	isOnSide := func(key identity.PublicKey) bool { return slices.Contains(side, s.membersByKey[key]) }
	s.logEvent("cut off %v from all current and future members", side)
	timeout := s.networkFile.DepartureTimeout()
	var revoked []*member
	tasks := sched.NewTaskGroup(s.operator, 1)
	tasks.Go(func() {
		s.sleep(s.drawDuration(drawOne(s, time.Second, timeout)))
		candidates := slices.DeleteFunc(slices.Clone(side), func(m *member) bool { return !m.isStaying() })
		revoked = s.claimLosses(s.selectRemovable(s.drawAdjacent(candidates, 1+s.random.IntN(maxLossCount))))
		var revocations []identity.Member
		for _, m := range revoked {
			m.isRetired, revocations = true, append(revocations, identity.NewRevocation(s.authority, m.certificate, identity.RevocationPlain))
		}
		if entries := s.selectMembers(func(m *member) bool { return m.isServing() && !slices.Contains(side, m) }); len(entries) > 0 {
			entry := drawOne(s, entries...)
			s.logEvent("revoke %v through %v", revoked, entry)
			node := entry.run.node
			entry.run.process.Go(func() {
				if err := node.ApplyRevocations(revocations); err != nil {
					s.fail(CheckAvailability, "%v refused valid revocations: %v", entry, err)
				}
			})
		}
		s.addMembers(drawOne(s, 0, 2, 8))
	})
	s.filterPackets(timeout+s.drawDuration(3*timeout), func(packet *simnet.Packet) {
		packet.IsDropped = packet.IsDropped || isOnSide(packet.From) != isOnSide(packet.To)
	})
	tasks.Wait()
	s.sleep(s.drawOutage())
	for _, m := range revoked {
		s.wipeDisk(m)
	}
}
