package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// No member is away, and the evicted ones were repaired 2 at a time. See journal/old-evictions-raise-a-false-alarm.md.
// The symptom depends on the newcomers' positions, so the test ends at the first seed that shows it, about one in four.
func TestEmptyDisksAndNewcomersRaiseNoAlarmForOldEvictions(t *testing.T) {
	t.Parallel()
	var symptom error
	for seed := uint64(1); seed <= 40 && symptom == nil; seed++ {
		result := runScript(seed, Options{}, func(s *simulation) {
			f := newGuardFixture(s, 17)
			for evicted := range slices.Chunk(slices.Clone(f.nearest[:6]), 2) {
				f.wipeDisk(evicted[0])
				f.wipeDisk(evicted[1])
				f.retireAndReplace(evicted, 0, 0)
				f.checkConvergence()
			}
			for _, m := range f.nearest[6:9] {
				f.wipeDisk(m)
			}
			f.restartAfter(0, f.nearest[6:9]...)
			f.growNetwork(3)
			f.sleep(6 * f.networkFile.DepartureTimeout())
			for _, m := range f.listRunning() {
				if alarms := strings.Join(m.run.node.GetStatus().Alarms, "; "); strings.Contains(alarms, "possible data loss") {
					symptom = fmt.Errorf("with seed %d, %v has the alarm %.80q", seed, m, alarms)
				}
			}
		})
		if result.Violation != nil {
			t.Fatal(result.Violation)
		}
	}
	knownbug.Expect(t, "old-evictions-raise-a-false-alarm", symptom)
}
