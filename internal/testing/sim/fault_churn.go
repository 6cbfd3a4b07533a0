package sim

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

var lightChurnFaults = []fault{
	{"joins", func(s *simulation) { s.addMembers(1 + s.random.IntN(3)) }},
	{"leaves", func(s *simulation) { s.removeMembers(drawOne(s, 1, 2, 3, 7)) }},
	{"permanent loss", (*simulation).loseMembers},
}

var heavyChurnFaults = []fault{
	{"many joins", func(s *simulation) { s.addMembers(4 + s.random.IntN(6)) }},
	{"replacement", func(s *simulation) {
		s.addMembers(1 + s.random.IntN(8))
		s.removeMembers(1 + s.random.IntN(8))
	}},
	{"replacement of every member", func(s *simulation) {
		replaced := s.selectMembers((*member).isStaying)
		if s.options.FounderCount > maxMemberCount { // Hundreds of leaves take minutes.
			replaced = s.drawAdjacent(replaced, maxMemberCount)
		}
		s.addMembers(maxMemberCount)
		s.askToLeave(s.selectRemovable(replaced))
	}},
}

// getMaxMemberCount returns the number of members from which no fault adds another.
func (s *simulation) getMaxMemberCount() int { return s.options.FounderCount + maxMemberCount }

// addMembers starts up to count new members, either at balanced positions or all next to one member.
func (s *simulation) addMembers(count int) {
	center, isAdjacent := drawOne(s, s.members...).certificate.Position, s.isClustered || s.drawChance(0.6)
	spacing := drawOne(s, time.Millisecond, 300*time.Millisecond)
	for range count {
		var positions []placement.Position
		for _, m := range s.selectMembers(func(m *member) bool { return !m.isRetired }) {
			positions = append(positions, m.certificate.Position)
		}
		if len(positions) >= s.getMaxMemberCount() {
			return
		}
		position := placement.ChoosePosition(positions)
		if isAdjacent {
			position = s.drawPositionNear(center)
		}
		s.startNode(s.admitMember(position))
		s.sleep(s.drawDuration(spacing))
	}
}

// drawRemovable returns up to count staying members, such that a full group stays.
func (s *simulation) drawRemovable(count int) []*member {
	staying := s.selectMembers((*member).isStaying)
	return s.selectRemovable(s.drawAdjacent(staying, count))
}

// removeMembers asks up to count adjacent members to leave.
func (s *simulation) removeMembers(count int) { s.askToLeave(s.drawRemovable(count)) }

func (s *simulation) askToLeave(members []*member) {
	for _, m := range members {
		s.logEvent("ask %v to leave", m)
		if m.isLeaving = true; m.run != nil {
			m.run.process.Go(func() { s.requestLeave(m) })
		}
	}
}

// loseMembers destroys members for good. Their panels evict them, or the authority revokes them.
func (s *simulation) loseMembers() {
	lost := s.claimLosses(s.drawRemovable(1 + s.random.IntN(maxLossCount)))
	for _, m := range lost {
		s.logEvent("lose %v for good", m)
		s.wipeDisk(m)
		m.isRetired, m.lostAt = true, s.scheduler.Now()
	}
	if s.drawChance(0.3) {
		s.sleep(s.drawOutage())
		s.revokeMembers(lost)
	}
}

// revokeMembers revokes members, and declares their disks lost.
func (s *simulation) revokeMembers(members []*member) {
	s.logEvent("revoke %v", members)
	var revocations []identity.Member
	for _, m := range members {
		revocations = append(revocations, identity.NewRevocation(s.authority, m.certificate, identity.RevocationLost))
	}
	s.startCall(func(entry *member) {
		if err := entry.run.node.ApplyRevocations(revocations); err != nil {
			s.fail(CheckAvailability, "%v refused valid revocations: %v", entry, err)
		}
	})
}
