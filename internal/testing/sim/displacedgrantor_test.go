package sim

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// Seven of 22 founders keep their leases behind a partition. Three are revoked, and newcomers on both sides of those take their panel points.
func TestNewcomersHideNoRevokedGrantor(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		const founderCount, activeCount = 22, 4
		stale, ring := []int{1, 2, 3, 4, 10, 13, 16}, placement.SpreadPositions(founderCount)
		for _, index := range stale {
			s.redrawPosition(ring, index, stale, 6, 6)
		}
		s.startNetworkAt(ring, time.Minute)
		s.sleep(2 * s.networkFile.LeaseDuration())
		s.separateMembers(stale)
		s.revokeThrough(s.members[0], []*member{s.members[10], s.members[13], s.members[16]})
		for _, offset := range []int{-1, 1, -2, 2} {
			for _, index := range stale[activeCount:] {
				position := ring[index]
				binary.BigEndian.PutUint16(position[:], binary.BigEndian.Uint16(position[:])+uint16(offset))
				s.startNode(s.admitMember(position))
				s.sleep(2 * time.Second)
			}
		}
		s.sleep(3 * s.networkFile.DepartureTimeout())
		fixture := &guardFixture{simulation: s}
		for _, m := range s.members[founderCount:] {
			fixture.require(fixture.getKnownState(s.members[0], m) == identity.StateActive, "newcomer %v is not active", m)
		}
		for _, m := range s.members[1:][:activeCount] {
			known := fixture.getKnownState(s.members[0], m)
			fixture.require(m.isVoting() && known == identity.StateActive, "%v has voting = %v and is %s on the other side, expected a voting active member", m, m.isVoting(), known)
		}
	})
}
