package sim

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// bootstrapPlan cuts off and revokes sideCount founders.
type bootstrapPlan struct {
	sideCount int
	// isPeerNewcomer makes the bootstrap peer a member that has joined the other side since, instead of one of its founders.
	isPeerNewcomer bool
}

// reconnectThroughBootstrapPeer gives every member a new address during a partition, and one revoked member a bootstrap peer on the other side.
func (s *simulation) reconnectThroughBootstrapPeer(plan bootstrapPlan) {
	revoked, others := s.startPartitioned(plan.sideCount+groupSize, plan.sideCount, false)
	s.revokeThrough(others[0], revoked)
	s.sleep(3 * s.networkFile.DepartureTimeout())
	for _, m := range s.members {
		m.address, m.hasNoBootstrap = s.drawAddress(), true
		s.restartMembers([]*member{m})
		s.sleep(s.networkFile.LeaseDuration())
	}
	peer := others[0]
	if plan.isPeerNewcomer {
		peer = s.impair(s.admitMember(s.drawBytes()))[0]
		peer.extraBootstrap, peer.hasNoBootstrap = []transport.Peer{others[0].getPeer()}, true
		s.startNode(peer)
	}
	revoked[0].extraBootstrap = []transport.Peer{peer.getPeer()}
	s.restartMembers(revoked[:1])
	s.sleep(s.networkFile.LeaseDuration())
	tracked := s.saveRecordOn(revoked)
	s.round.filters = nil
	s.destroyAfterHandOver(revoked)
	s.callThrough(others[0], s.readRecord, tracked)
}

func TestRevokedSideWithLeasesDialsItsBootstrapPeer(t *testing.T) {
	t.Parallel()
	script := (*simulation).reconnectThroughBootstrapPeer
	runPlan(t, "silent founder", 1, script, bootstrapPlan{sideCount: 5})
	runPlan(t, "newcomer", 1, script, bootstrapPlan{sideCount: 5, isPeerNewcomer: true})
	runPlan(t, "evicted founder", 1, script, bootstrapPlan{sideCount: 21})
}
