package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// replaceMembersAfterEvictions has 6 members evicted and repaired, 2 at a time. After delay 3 more lose their disks, and 3 newcomers join.
// It reports whether a possible-loss alarm stays.
func (s *simulation) replaceMembersAfterEvictions(delay time.Duration, isDestroyed bool) bool {
	f := newGuardFixture(s, 17)
	for evicted := range slices.Chunk(slices.Clone(f.nearest[:6]), 2) {
		f.wipeDisk(evicted[0])
		f.wipeDisk(evicted[1])
		f.retireAndReplace(evicted, 0, 0)
		f.checkConvergence()
	}
	if delay > 0 {
		f.sleep(delay)
	}
	for _, m := range f.nearest[6:9] {
		f.wipeDisk(m)
		m.isRetired = isDestroyed
	}
	if !isDestroyed {
		f.restartAfter(0, f.nearest[6:9]...)
	}
	f.growNetwork(3)
	f.sleep(6 * f.networkFile.DepartureTimeout())
	return f.hasLossAlarm()
}

// The result depends on the newcomers' positions.
func TestNewcomersRaiseNoAlarmForOldEvictions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		for name, isDestroyed := range map[string]bool{"destroyed members": true, "empty disks": false} {
			runPlan(t, name, seed+1, func(s *simulation, isDestroyed bool) {
				if s.replaceMembersAfterEvictions(settleDuration, isDestroyed) {
					s.fail(checkScript, "a possible-loss alarm stays, expected none")
				}
			}, isDestroyed)
		}
	}
}

// Unless the members that stay compare their cells promptly after each of the last 2 evictions, 5 holders are faulty at once.
func TestEmptyDisksJustAfterTwoEvictionsRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 40; seed += *scriptSeedCount {
		runPlan(t, "script", seed, func(s *simulation, _ struct{}) {
			if s.replaceMembersAfterEvictions(0, false) {
				s.fail(checkScript, "a possible-loss alarm stays, expected none")
			}
		}, struct{}{})
	}
}

// The disks are emptied before the comparisons that follow the last eviction, which wait for up to 2 s from 1,000 members on.
// The test ends at the first seed that shows the symptom, about one in six. See journal/bugs/k74-undecided-cells.md.
func TestKnownBugEmptyDisksJustAfterTwoEvictions(t *testing.T) {
	t.Parallel()
	var symptom error
	for seed := uint64(1); seed <= 40 && symptom == nil; seed++ {
		result := runScript(seed, Options{}, func(s *simulation) {
			f := newGuardFixture(s, 17)
			for evicted := range slices.Chunk(slices.Clone(f.nearest[:4]), 2) {
				f.wipeDisk(evicted[0])
				f.wipeDisk(evicted[1])
				f.retireAndReplace(evicted, 0, 0)
				f.checkConvergence()
			}
			destroyed, emptied, viewer := f.nearest[4:6], f.nearest[6:9], f.nearest[9]
			for _, m := range destroyed {
				f.wipeDisk(m)
				m.isRetired = true
			}
			isPresent := func(m *member) bool { return f.getKnownState(viewer, m) != identity.StateDeparted }
			areEvicted := func() bool { return !slices.ContainsFunc(destroyed, isPresent) }
			f.require(f.waitUntil(5*time.Minute, 20*time.Millisecond, areEvicted), "%v are not evicted", destroyed)
			for _, m := range emptied {
				f.wipeDisk(m)
			}
			f.restartAfter(0, emptied...)
			f.growNetwork(3)
			f.sleep(6 * f.networkFile.DepartureTimeout())
			if f.hasLossAlarm() {
				symptom = fmt.Errorf("with seed %d, a possible-loss alarm stays", seed)
			}
		})
		if result.Violation != nil {
			t.Fatal(result.Violation)
		}
	}
	knownbug.Expect(t, "K74", symptom)
}
