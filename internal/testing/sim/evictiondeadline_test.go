package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// P7 allows 3 departure timeouts. Here 6 members of the destroyed member's panel are down for longer, and then return.
func TestKnownBugStoppedPanelMembersDelayAnEviction(t *testing.T) {
	t.Parallel()
	var symptom error
	result := runScript(1, Options{}, func(s *simulation) {
		s.startNetworkAt(s.drawEvictedSupporters()[:supportedFounderCount], time.Minute)
		s.sleep(2 * s.networkFile.LeaseDuration())
		for _, index := range staleSupporters {
			s.stopNode(s.members[index], false)
		}
		s.sleep(3 * s.networkFile.DepartureTimeout())
		f, destroyed := &guardFixture{simulation: s}, s.members[staleSupporters[0]]
		if f.getKnownState(s.members[0], destroyed) == identity.StateActive {
			symptom = fmt.Errorf("%v is active 3 departure timeouts after its loss, expected an eviction", destroyed)
		}
		for _, index := range staleSupporters[1:] {
			s.startNode(s.members[index])
		}
		s.sleep(3 * s.networkFile.DepartureTimeout())
		if state := f.getKnownState(s.members[0], destroyed); state != identity.StateDeparted {
			s.fail(checkScript, "%v has the state %v after its panel has returned, expected an eviction", destroyed, state)
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	knownbug.Expect(t, "lost-members-stay-active", symptom)
}
