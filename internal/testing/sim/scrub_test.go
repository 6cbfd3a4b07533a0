package sim

import (
	"fmt"
	"testing"
	"time"
)

// No client reads the record, so only the scrub can find the damage, in whichever phase of its cycle it occurs.
func TestUnreadDamageIsRepairedWithin30Minutes(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 20*time.Second; delay += time.Second {
		runGuardTest(t, fmt.Sprint("damage after ", delay), guardMemberCount, func(f *guardFixture) {
			f.sleep(delay)
			damaged := f.getGroup()[:maxLossCount]
			for _, m := range damaged {
				f.damageLastCopy(m, f.saved)
			}
			timeout := f.networkFile.Scale(30 * time.Minute)
			f.require(f.waitUntil(timeout, 100*time.Millisecond, func() bool { return len(f.listHolders(f.saved.Key)) == groupSize }),
				"%v after the damage on %v, the record is on %v", timeout, damaged, f.listHolders(f.saved.Key))
		})
	}
}
