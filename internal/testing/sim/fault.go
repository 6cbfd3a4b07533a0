package sim

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// fault is a disturbance that may overlap with any other. run returns once it has ended.
type fault struct {
	name string
	run  func(*simulation)
}

// drawOutage returns a duration that is brief, or on either side of the lease duration or the departure timeout.
func (s *simulation) drawOutage() time.Duration {
	timeout := s.networkFile.DepartureTimeout()
	return drawOne(s, s.drawDuration(200*time.Millisecond), s.drawDuration(timeout/4), s.drawDuration(timeout), timeout+s.drawDuration(timeout))
}

// drawAdjacent returns up to count consecutive elements of ring, wrapping around. With several rings, it usually returns
// the members nearest to a random key instead, because members with adjacent identities share panels but no groups.
func (s *simulation) drawAdjacent(ring []*member, count int) []*member {
	if len(ring) == 0 {
		return nil
	}
	if s.options.RingCount > 1 && s.drawChance(0.75) {
		return s.listNearest(s.drawBytes(), ring)[:min(count, len(ring))]
	}
	start := s.random.IntN(len(ring))
	return slices.Concat(ring[start:], ring[:start])[:min(count, len(ring))]
}

// drawMembers returns up to count members that are not retired, either adjacent or scattered.
func (s *simulation) drawMembers(count int) []*member {
	candidates := s.selectMembers(func(m *member) bool { return !m.isRetired })
	if s.drawChance(0.4) {
		s.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	}
	return s.drawAdjacent(candidates, count)
}

// impair records that a fault affects members, and returns them.
func (s *simulation) impair(members ...*member) []*member {
	for _, m := range members {
		s.round.isImpaired[m] = true
	}
	return members
}

// impairSome selects usually one or two members for a fault, and sometimes up to six.
func (s *simulation) impairSome() []*member {
	return s.impair(s.drawMembers(drawOne(s, 1, 1, 2, 2, 3, 1+s.random.IntN(6)))...)
}

// impairOne selects one member for a fault.
func (s *simulation) impairOne() *member { return s.impair(s.drawMembers(1)...)[0] }

// claimLosses returns those of candidates that may lose data or lie within the round's budget.
func (s *simulation) claimLosses(candidates []*member) (claimed []*member) {
	for _, m := range candidates {
		if s.round.hasLostData[m] || len(s.round.hasLostData) < maxLossCount {
			s.round.hasLostData[m], claimed = true, append(claimed, m)
		}
	}
	return s.impair(claimed...)
}

// claimManyLosses returns all of candidates, which are at most maxSurvivableLossCount, if the round's budget is unused.
// More than maxLossCount use it up, so that no other fault takes the last copy or lies about it.
func (s *simulation) claimManyLosses(candidates []*member) []*member {
	if len(candidates) <= maxLossCount || len(s.round.hasLostData) > 0 {
		return s.claimLosses(candidates)
	}
	for range maxLossCount {
		s.claimAnonymousLoss()
	}
	s.counts["rounds with more than 2 losses"]++
	return s.impair(candidates...)
}

// claimAnonymousLoss uses up one loss of the round's budget, for a fault that picks its own members.
func (s *simulation) claimAnonymousLoss() bool { return len(s.claimLosses([]*member{{}})) > 0 }

// filterPackets applies filter to every packet that is sent during duration.
func (s *simulation) filterPackets(duration time.Duration, applyTo func(*simnet.Packet)) {
	filter := &packetFilter{applyTo}
	s.round.filters = append(s.round.filters, filter)
	s.sleep(duration)
	s.round.filters = slices.DeleteFunc(s.round.filters, func(other *packetFilter) bool { return other == filter })
}

// restartAfter starts each of members after outage, and returns once it has.
func (s *simulation) restartAfter(outage time.Duration, members ...*member) {
	s.sleep(outage)
	for _, m := range members {
		s.sleep(s.drawDuration(50 * time.Millisecond))
		s.startNode(m)
	}
}
