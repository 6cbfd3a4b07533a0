package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestOutdatedTableCancelsNoLeave(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "with a revocation from the network file", groupSize+1, func(f *guardFixture) {
		leaver, entry, revoked := f.nearest[0], f.nearest[1], f.nearest[2]
		f.dropAllRequests(wire.MethodChallenge)
		f.askToLeave([]*member{leaver})
		f.sleep(time.Second)
		f.stopNode(leaver, false)
		newcomer := f.joinAtKey()
		f.revokeWithKind(entry, []*member{revoked}, identity.RevocationLost)
		f.destroyMember(revoked)
		f.networkFile.Revocations = append(f.networkFile.Revocations, identity.NewRevocation(f.authority, revoked.certificate, identity.RevocationLost))
		f.require(f.getKnownState(entry, leaver) == identity.StateLeaving, "%v is %s, expected it to be leaving", leaver, f.getKnownState(entry, leaver))

		f.dropRequests(wire.MethodHeartbeat, func(sender, receiver *member) bool { return sender == newcomer && receiver == leaver })
		f.addFilter(wire.MethodGossip, func(packet *simnet.Packet, _, receiver *member) {
			if receiver == leaver {
				packet.Delay += 500 * time.Millisecond
			}
		})
		f.startNode(leaver)
		isCanceled := f.waitUntil(settleDuration, time.Millisecond, func() bool {
			return leaver.isServing() && f.getKnownState(leaver, leaver) != identity.StateLeaving
		})
		f.require(!isCanceled, "%v has canceled its leave, although %d others are active", leaver, groupSize)
		f.removeFilters()
		f.requireDeparture(leaver, time.Minute, true)
	})
}
