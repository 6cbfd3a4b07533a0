package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

const panelSize = 16

// listPanel returns the indexes in ring of the panel of ring[subject], as docs/protocol.md defines it.
func listPanel(ring []placement.Position, subject int) (panel []int) {
	for point := range byte(panelSize) {
		key, nearest := sha256.Sum256(append(ring[subject][:], point+1)), -1
		for index, position := range ring {
			if index != subject && !slices.Contains(panel, index) && (nearest < 0 || placement.IsNearer(key, position, ring[nearest])) {
				nearest = index
			}
		}
		panel = append(panel, nearest)
	}
	return panel
}

// redrawPosition changes the low bytes of ring[subject], which select its panel, until between minCount and maxCount of that panel are in side.
func (s *simulation) redrawPosition(ring []placement.Position, subject int, side []int, minCount, maxCount int) {
	for ; ; s.operator.FillRandom(ring[subject][8:]) {
		count := len(slices.DeleteFunc(listPanel(ring, subject), func(index int) bool { return !slices.Contains(side, index) }))
		if minCount <= count && count <= maxCount {
			return
		}
	}
}

type oneSidedGrowth struct {
	// waveSize newcomers start at the same time.
	waveSize int
	// shouldRestart restarts the growing side after each wave.
	shouldRestart bool
}

// growUntilSplit cuts off 7 of 22 founders: 5 of one close group, and 2 others. Each has the other 6 in its panel, so they keep their leases.
// The other side admits newcomers around those 2, which replace them in the panels. Then each side writes, and the other one reads.
func (s *simulation) growUntilSplit(plan oneSidedGrowth) {
	const founderCount, newcomerCount = 22, 12
	stale, ring := []int{1, 2, 3, 4, 5, 11, 16}, placement.SpreadPositions(founderCount)
	for index := range newcomerCount {
		position := ring[stale[5+index%2]]
		binary.BigEndian.PutUint16(position[:], binary.BigEndian.Uint16(position[:])+uint16((index/4+1)*(index/2%2*2-1)))
		ring = append(ring, position)
	}
	for index := range ring {
		if slices.Contains(stale, index) {
			s.redrawPosition(ring[:founderCount], index, stale, 6, 6)
		} else {
			s.redrawPosition(ring[:max(founderCount, index+1)], index, stale, 0, 4)
		}
	}
	s.startNetworkAt(ring[:founderCount], time.Minute)
	isGrowing, timeout := func(m *member) bool { return !slices.Contains(stale, m.index) }, s.networkFile.DepartureTimeout()
	s.separateMembers(stale)
	for wave := range slices.Chunk(ring[founderCount:], plan.waveSize) {
		for _, position := range wave {
			s.startNode(s.admitMember(position))
		}
		if s.sleep(timeout / 4); plan.shouldRestart {
			s.restartMembers(s.selectMembers(isGrowing))
		}
	}
	s.sleep(3 * timeout)
	s.writeAndReadAcrossPartition()
}

// separateMembers cuts the members at indexes off from all others, including those that join later.
func (s *simulation) separateMembers(indexes []int) {
	s.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
		return slices.Contains(indexes, sender.index) != slices.Contains(indexes, receiver.index)
	})
}

// writeAndReadAcrossPartition writes to the group of the first 7 members through each of the first 2, reads through the other, and heals the partition.
// No voting member may be evicted in the view of the first one.
func (s *simulation) writeAndReadAcrossPartition() {
	for _, m := range s.selectMembers((*member).isVoting) {
		if state := (&guardFixture{simulation: s}).getKnownState(s.members[0], m); state == identity.StateDeparted || state == "" && s.snapshotFloor > 0 {
			s.fail(checkScript, "%v votes, although it is evicted on the other side", m)
		}
	}
	for _, entries := range [][2]int{{0, 1}, {1, 0}} {
		tracked := s.createRecordNear(s.members[:groupSize])
		s.callThrough(s.members[entries[0]], s.writeRecord, tracked)
		s.callThrough(s.members[entries[1]], s.readRecord, tracked)
	}
	s.round.filters = nil
	s.checkConvergence()
}

func TestJoinsDuringPartitionDoNotSplitTheNetwork(t *testing.T) {
	t.Parallel()
	runPlan(t, "small waves", 1, (*simulation).growUntilSplit, oneSidedGrowth{waveSize: 4})
	runPlan(t, "one wave and a restart", 1, (*simulation).growUntilSplit, oneSidedGrowth{waveSize: 12, shouldRestart: true})
}

// supporterEviction is what the majority does after the evictions.
type supporterEviction struct{ shouldRestart, shouldRetire bool }

// evictSupporters cuts off 12 of 28 founders. Five of one close group have the other 11 in their panels, which is a lease without any leased grant.
// The remaining 7 have no lease and are evicted, so that members of the majority replace them in the panels of the five.
func (s *simulation) evictSupporters(plan supporterEviction) {
	stale, ring := []int{1, 2, 3, 4, 5, 9, 12, 15, 18, 20, 23, 25}, placement.SpreadPositions(28)
	for index := range ring {
		if slices.Contains(stale[:writeQuorum], index) {
			s.redrawPosition(ring, index, stale, 11, 11)
		} else {
			s.redrawPosition(ring, index, stale, 0, 5)
		}
	}
	s.startNetworkAt(ring, time.Minute)
	s.sleep(2 * s.networkFile.LeaseDuration())
	s.separateMembers(stale)
	if s.sleep(2 * s.networkFile.DepartureTimeout()); plan.shouldRestart {
		s.restartMembers(s.selectMembers(func(m *member) bool { return !slices.Contains(stale, m.index) }))
	}
	for round := 0; plan.shouldRetire && round < 3; round++ {
		s.forceSnapshot(s.members[0])
		s.sleep(3 * s.networkFile.DepartureTimeout())
	}
	if plan.shouldRetire && s.members[0].knows(s.members[stale[writeQuorum]]) {
		s.fail(checkScript, "%v has not retired the evicted supporters", s.members[0])
	}
	s.sleep(3 * s.networkFile.DepartureTimeout())
	s.writeAndReadAcrossPartition()
}

func TestEvictionsDuringPartitionDoNotSplitTheNetwork(t *testing.T) {
	t.Parallel()
	runPlan(t, "no restart", 1, (*simulation).evictSupporters, supporterEviction{})
	runPlan(t, "restart", 1, (*simulation).evictSupporters, supporterEviction{shouldRestart: true})
}

func TestRetirementDuringPartitionDoesNotSplitTheNetwork(t *testing.T) {
	t.Parallel()
	runPlan(t, "script", 1, (*simulation).evictSupporters, supporterEviction{shouldRetire: true})
}

// evictSupportersThatAnswerPings cuts off 21 of 56 founders, but delivers every ping. The 11 unleased ones are evicted.
// The 5 supporters keep their leases on the grants of those, and give support to 5 members of one group.
func (s *simulation) evictSupportersThatAnswerPings() {
	voters, supporters, unleased := []int{1, 2, 3, 4, 5}, []int{12, 21, 30, 39, 48}, []int{9, 15, 18, 24, 27, 33, 36, 42, 45, 51, 54}
	stale, ring := slices.Concat(voters, supporters, unleased), placement.SpreadPositions(56)
	countOnPanel := func(subject int, side []int) int {
		return len(slices.DeleteFunc(listPanel(ring, subject), func(index int) bool { return !slices.Contains(side, index) }))
	}
	for index := range ring {
		switch {
		case slices.Contains(voters, index):
			for countOnPanel(index, supporters) < len(supporters) || countOnPanel(index, voters) > 0 || countOnPanel(index, unleased) == 0 {
				s.operator.FillRandom(ring[index][8:])
			}
		case slices.Contains(supporters, index):
			for countOnPanel(index, unleased) < 8 || countOnPanel(index, stale) != 11 {
				s.operator.FillRandom(ring[index][8:])
			}
		default:
			s.redrawPosition(ring, index, stale, 0, 3)
		}
	}
	s.startNetworkAt(ring, time.Minute)
	s.sleep(2 * s.networkFile.LeaseDuration())
	s.dropPackets(func(packet *simnet.Packet, sender, receiver *member) bool {
		return slices.Contains(stale, sender.index) != slices.Contains(stale, receiver.index) && getMethod(packet) != wire.MethodPing
	})
	s.sleep(10 * s.networkFile.DepartureTimeout())
	s.writeAndReadAcrossPartition()
}

func TestPingsAcrossPartitionDoNotSplitTheNetwork(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, (*simulation).evictSupportersThatAnswerPings)
}

// 12 of 28 founders are cut off, and 11 of them are evicted. The last keeps its lease on their grants, and is then the only silent member.
func TestOnlySilentMemberIsNotEvictedWithALease(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		stale, ring := []int{1, 3, 5, 7, 9, 12, 15, 18, 20, 23, 25, 27}, placement.SpreadPositions(28)
		for index := range ring {
			s.redrawPosition(ring, index, stale, 0, 5)
		}
		s.redrawPosition(ring, stale[0], stale, 11, 11)
		s.startNetworkAt(ring, time.Minute)
		s.sleep(2 * s.networkFile.LeaseDuration())
		s.separateMembers(stale)
		s.sleep(8 * s.networkFile.DepartureTimeout())
		activeCount, lacksLease := s.members[0].run.node.GetStatus().ActiveMemberCount, s.members[stale[0]].run.node.GetStatus().LacksLease
		if expected := len(ring) - len(stale) + 1; activeCount != expected || lacksLease {
			s.fail(checkScript, "%d members are active and LacksLease = %t, expected %d with the lease holder", activeCount, lacksLease, expected)
		}
	})
}
