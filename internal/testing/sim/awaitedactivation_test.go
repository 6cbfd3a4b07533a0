package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestJoinerNamesTheMembersThatItAwaits(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 16, func(f *guardFixture) {
		silent := f.nearest[11:]
		newcomer := f.impair(f.admitMember(f.drawPositionNear(f.nearest[0].certificate.Position)))[0]
		isCut := true
		f.dropPackets(func(packet *simnet.Packet, sender, receiver *member) bool {
			return sender == newcomer && slices.Contains(silent, receiver) && (isCut && getMethod(packet) != wire.MethodSummarize || getMethod(packet) == wire.MethodGossip)
		})
		f.addFilter(wire.MethodExcludeLeases, func(packet *simnet.Packet, _, _ *member) { packet.IsDropped = true })
		requireAwaited := func(state identity.State, reason string) {
			var status api.Status
			f.require(f.waitUntil(time.Minute, 100*time.Millisecond, func() bool {
				if !newcomer.isServing() {
					return false
				}
				status = newcomer.run.node.GetStatus()
				return status.State == state && !slices.ContainsFunc(silent, func(m *member) bool {
					return !slices.Contains(status.AwaitedMembers, api.BlockingMember{Position: m.certificate.Position, Reason: reason})
				})
			}), "the newcomer is %s and awaits %v, expected %v with reason %q", status.State, status.AwaitedMembers, silent, reason)
			f.require(strings.Contains(status.NotSynchronizedReason, "activation"), "the reason is %q, expected the activation", status.NotSynchronizedReason)
		}
		f.startNode(newcomer)
		requireAwaited(identity.StateJoining, "no reply before the activation")
		isCut = false
		requireAwaited(identity.StateActive, "no confirmation")
		f.removeFilters()
		f.checkConvergence()
	})
}
