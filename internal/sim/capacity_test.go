package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/record"
)

func TestNewcomerThatCannotHoldItsShareEntersNoGroup(t *testing.T) {
	runGuardTest(t, "no standard capacity", guardMemberCount, func(f *guardFixture) {
		for range 200 {
			data := make([]byte, 5000)
			f.operator.FillRandom(data)
			f.callThrough(f.nearest[0], f.writeRecord, f.trackRecord(record.New(data)))
		}
		newcomer := f.admitMember(placement.Position{0x31})
		newcomer.capacityBytes = 256 << 10
		f.startNode(newcomer)
		f.sleep(3 * f.networkFile.LeaseDuration())
		status := newcomer.run.node.GetStatus()
		hasAlarm := slices.ContainsFunc(status.Alarms, func(alarm string) bool { return strings.Contains(alarm, "too small for the node's certificate") })
		f.require(hasAlarm && len(status.Responsibility) == 0, "%v has alarms %q and keys %v, expected that it is too small and has none", newcomer, status.Alarms, status.Responsibility)
		f.setCapacity([]*member{newcomer}, defaultCapacityBytes)
		f.checkConvergence()
	})
}
