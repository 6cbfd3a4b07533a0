package sim

import (
	"testing"
	"time"
)

func TestRevocationClearsTheOwnLossAlarm(t *testing.T) {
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
