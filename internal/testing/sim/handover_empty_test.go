package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestLeaverWithoutDeletionsHandsOverAManifest(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "and its keepers pass it on", guardMemberCount, func(f *guardFixture) {
		pruner := f.getFarthest()
		for leaver, count := pruner, 0; count < 2; count++ {
			f.askToLeave([]*member{leaver})
			f.requireDeparture(leaver, time.Minute, true)
			keepers := f.listKeepers(pruner, ".manifest", nil)
			f.require(len(keepers) == 2, "%v keep the manifest of %v, expected 2 members", keepers, pruner)
			leaver = keepers[0]
		}
	})
	runGuardTest(t, "unless all members are full", guardMemberCount, func(f *guardFixture) {
		leaver := f.getFarthest()
		f.replaceReplies(wire.MethodOfferLog, leaver, wire.StatusFull.NewReply())
		f.askToLeave([]*member{leaver})
		f.requireDeparture(leaver, 20*time.Second, true)
	})
}
