package sim

import (
	"slices"
	"testing"
	"time"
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
	for seed := uint64(1); seed <= 16; seed += *scriptSeedCount {
		runPlan(t, "script", seed, func(s *simulation, _ struct{}) {
			if s.replaceMembersAfterEvictions(0, false) {
				s.fail(checkScript, "a possible-loss alarm stays, expected none")
			}
		}, struct{}{})
	}
}
