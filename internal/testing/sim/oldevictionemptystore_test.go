package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// countUnavailableUnwrittenKeys reads the unwritten key at the position of each active member, and counts the unavailable ones.
func (f *guardFixture) countUnavailableUnwrittenKeys() (count int) {
	for _, m := range f.nearest {
		err := f.readThrough(f.getFarthest(), record.Key(m.certificate.Position))
		if errors.Is(err, api.ErrUnavailable) {
			count++
		} else {
			f.require(errors.Is(err, api.ErrNotFound), "the read at the position of %v returned %v, expected %v or %v", m, err, api.ErrNotFound, api.ErrUnavailable)
		}
	}
	return count
}

// restartAfterRepairedEviction writes extraRecordCount records, evicts and repairs a destroyed member, and restarts all others.
func (f *guardFixture) restartAfterRepairedEviction(extraRecordCount int) error {
	timeout, destroyed := f.networkFile.DepartureTimeout(), f.nearest[0]
	for range extraRecordCount {
		f.callThrough(f.nearest[0], f.writeRecord, f.createRecord())
	}
	f.evictAndRepairMember(destroyed)
	f.sleep(4 * timeout)
	f.require(f.countUnavailableUnwrittenKeys() == 0 && !f.hasLossAlarm(), "an unavailable key or a possible-loss alarm precedes the restart")
	hasEmptyStore := slices.ContainsFunc(f.nearest, func(m *member) bool { return m.run.node.GetStatus().RecordCount == 0 })
	f.require(hasEmptyStore == (extraRecordCount == 0), "hasEmptyStore = %t with extraRecordCount = %d", hasEmptyStore, extraRecordCount)
	f.restartAndSettle(f.nearest...)
	f.sleep(3*timeout + f.networkFile.Scale(30*time.Minute))
	f.require(f.readThrough(f.getFarthest(), f.saved.Key) == nil, "the saved record is unreadable")
	unavailableCount := f.countUnavailableUnwrittenKeys()
	if !f.hasLossAlarm() {
		f.require(unavailableCount == 0, "%d unwritten keys are unavailable without a possible-loss alarm, expected 0", unavailableCount)
		return nil
	}
	f.revokeMembers([]*member{destroyed})
	f.sleep(timeout)
	f.require(f.countUnavailableUnwrittenKeys() == 0 && !f.hasLossAlarm(), "an unavailable key or a possible-loss alarm remains after the revocation of %v", destroyed)
	return fmt.Errorf("until a revocation, a possible-loss alarm is raised and %d of %d unwritten keys are unavailable", unavailableCount, len(f.nearest))
}

func TestRestartOfNonEmptyStoresAfterAnOldEvictionRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 2*groupSize, func(f *guardFixture) {
		err := f.restartAfterRepairedEviction(40)
		f.require(err == nil, "%v", err)
	})
}

func TestRestartOfEmptyStoresAfterAnOldEvictionRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 2*groupSize, func(f *guardFixture) {
		err := f.restartAfterRepairedEviction(0)
		f.require(err == nil, "%v", err)
	})
}
