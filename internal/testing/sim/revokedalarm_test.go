package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestRevocationClearsTheOwnLossAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		revoked := f.nearest[1]
		f.destroyMember(f.nearest[0])
		f.restartAndSettle(f.nearest[1:]...)
		f.sleep(f.networkFile.Scale(30 * time.Minute))
		f.requireAlarm(revoked, "possible data loss", true)
		f.revokeThrough(f.getFarthest(), []*member{revoked})
		f.sleep(settleDuration)
		f.requireAlarm(revoked, "is handing its records over", true)
		f.requireAlarm(revoked, "possible data loss", false)
	})
}

func TestFirstRevokedStatusHasTheHandOverAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		var state identity.State
		var hasHandedOver bool
		f.callThrough(f.nearest[0], func(revoked *member, _ *trackedRecord) {
			requireSuccess(revoked.run.node.ApplyRevocations([]identity.Member{identity.NewRevocation(f.authority, revoked.certificate, identity.RevocationLost)}))
			state, hasHandedOver = revoked.run.node.GetStatus().State, revoked.hasHandedOver()
		}, nil)
		f.require(state == identity.StateRevoked && !hasHandedOver, "the state is %s with hasHandedOver = %t, expected %s with the alarm", state, hasHandedOver, identity.StateRevoked)
	})
}
