package sim

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// partitionAfterRepairedEviction evicts and repairs a destroyed member. It then partitions minorityCount members of the saved record's group
// from the others until they are evicted. They return with their disks, and no process restarts.
func (f *guardFixture) partitionAfterRepairedEviction(minorityCount int) error {
	timeout, destroyed := f.networkFile.DepartureTimeout(), f.nearest[0]
	f.evictAndRepairMember(destroyed)
	f.sleep(4 * timeout)
	err := f.describeUndecidedRead(destroyed)
	f.require(err == nil, "before the partition: %v", err)
	minority := f.nearest[:minorityCount]
	f.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
		return slices.Contains(minority, sender) != slices.Contains(minority, receiver)
	})
	f.waitForEvictions(f.getFarthest(), minority)
	f.removeFilters()
	f.sleep(6 * timeout)
	for _, m := range minority {
		state := f.getKnownState(f.getFarthest(), m)
		f.require(state == identity.StateActive, "%v has state %v after the partition, expected %v", m, state, identity.StateActive)
	}
	return f.describeUndecidedRead(destroyed)
}

func TestSmallPartitionAfterARepairedEvictionRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 2*groupSize+1, func(f *guardFixture) {
		err := f.partitionAfterRepairedEviction(2)
		f.require(err == nil, "%v", err)
	})
}

func TestPartitionAfterARepairedEvictionRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 2*groupSize+1, func(f *guardFixture) {
		err := f.partitionAfterRepairedEviction(5)
		f.require(err == nil, "%v", err)
	})
}
