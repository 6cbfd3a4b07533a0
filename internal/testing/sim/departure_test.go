package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// A departure that no member has saved ends in an eviction, after which the leaver counts as a holder that may return.
func TestLeaverWaitsUntilItsDepartureIsSaved(t *testing.T) {
	t.Parallel()
	for name, isHealed := range map[string]bool{"outage ends": true, "outage lasts": false} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			leaver, timeout := f.getFarthest(), f.networkFile.DepartureTimeout()
			hasDeparted := func() bool { return leaver.isRetired || f.getKnownState(leaver, leaver) == identity.StateDeparted }
			f.dropPackets(func(_ *simnet.Packet, sender, _ *member) bool { return sender == leaver && hasDeparted() })
			f.askToLeave([]*member{leaver})
			f.require(f.waitUntil(time.Minute, time.Millisecond, hasDeparted), "%v has not departed", leaver)
			f.requireDeparture(leaver, timeout*3/4, false)
			if !isHealed {
				f.requireDeparture(leaver, 2*timeout, true)
				return
			}
			f.removeFilters()
			f.requireDeparture(leaver, timeout, true)
			f.require(slices.ContainsFunc(f.selectMembers((*member).isServing), func(m *member) bool { return f.getKnownState(m, leaver) == identity.StateDeparted }),
				"no member has the departure of %v", leaver)
		})
	}
}
