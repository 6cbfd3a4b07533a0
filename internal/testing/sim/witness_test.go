package sim

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

const supportedFounderCount = 22

// staleSupporters has the indexes of 5 members of one close group, each with the other 6 on its panel, and of 2 that are evicted without them.
var staleSupporters = []int{1, 2, 3, 4, 5, 11, 16}

// drawEvictedSupporters returns the positions of supportedFounderCount founders, and of 4 newcomers next to the last 2 of staleSupporters.
func (s *simulation) drawEvictedSupporters() []placement.Position {
	const founderCount, newcomerCount = supportedFounderCount, 4
	stale, ring := staleSupporters, placement.SpreadPositions(founderCount)
	for index := range newcomerCount {
		position := ring[stale[writeQuorum+index%2]]
		binary.BigEndian.PutUint16(position[:], binary.BigEndian.Uint16(position[:])+uint16(index/2*2-1))
		ring = append(ring, position)
	}
	for index := range ring {
		if slices.Contains(stale[:writeQuorum], index) {
			s.redrawPosition(ring[:founderCount], index, stale, 6, 6)
		} else {
			s.redrawPosition(ring[:max(founderCount, index+1)], index, stale, 0, 4)
		}
	}
	return ring
}

// displaceEvictedSupporters cuts off 7 of 22 founders. Five of one close group keep their leases through each other and the remaining 2,
// which are evicted. Only 5 active members are then unaware of the newcomers that take the positions of those 2 on the panels.
func (s *simulation) displaceEvictedSupporters() {
	const founderCount = supportedFounderCount
	stale, ring := staleSupporters, s.drawEvictedSupporters()
	s.startNetworkAt(ring[:founderCount], time.Minute)
	s.sleep(2 * s.networkFile.LeaseDuration())
	s.separateMembers(stale)
	s.waitForActiveCount(s.members[:1], founderCount-2)
	for _, position := range ring[founderCount:] {
		s.startNode(s.admitMember(position))
	}
	s.sleep(4 * s.networkFile.DepartureTimeout())
	if !s.members[1].isVoting() {
		s.fail(checkScript, "%v does not vote behind the partition", s.members[1])
	}
	s.writeAndReadAcrossPartition()
}

func TestJoinsAfterEvictionsDoNotSplitTheNetwork(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, (*simulation).displaceEvictedSupporters)
}

func TestNewcomersDoNotBlockTheEvictionOfLostMembers(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 14, func(f *guardFixture) {
		f.sleep(f.networkFile.LeaseDuration())
		for _, m := range f.members[:4] {
			f.stopNode(m, false)
		}
		for range 3 {
			f.startNode(f.admitMember(f.drawBytes()))
		}
		f.waitForActiveCount(f.members[4:5], 17)
		f.waitForActiveCount(f.members[4:5], 13)
	})
}
