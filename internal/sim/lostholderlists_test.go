package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// See journal/emptied-group-forgets-distant-holders.md.
func TestKnownBugEmptiedGroupForgetsDistantHolders(t *testing.T) {
	runKnownBug(t, "emptied-group-forgets-distant-holders", groupSize, func(f *guardFixture) error {
		holders := f.joinAtOffsets(24, groupSize, defaultCapacityBytes)
		newcomers, lacking := f.joinFullWaves(f.saveDenseRecords(), 3, groupSize)
		group := newcomers[2*groupSize:]
		f.require(f.readThrough(f.members[0], lacking.Key) == nil, "%.8s is unreadable before the loss of the disks", lacking.Key)
		// A hand-off would end the symptom.
		f.dropAllRequests(wire.MethodPush)
		// In about a quarter of all starts, the group finds the holders by chance. It must not fetch the record then, so that the loss can be repeated.
		for _, method := range []wire.Method{wire.MethodFetch, wire.MethodRead} {
			f.dropRequests(method, func(sender, receiver *member) bool {
				return slices.Contains(group, sender) && slices.Contains(holders, receiver)
			})
		}
		const maxLossCount = 12
		var err error
		for lossCount := 0; lossCount < maxLossCount && !errors.Is(err, api.ErrNotFound); lossCount++ {
			for _, m := range group {
				f.wipeDisk(m)
			}
			for _, m := range group {
				f.startNode(m)
			}
			f.sleep(2 * settleDuration)
			f.inspectSyncedDisks()
			copies := f.listHolders(lacking.Key)
			f.require(len(copies) == len(holders) && !group[0].disk.keys[lacking.Key], "%.8s is on %v, expected %v", lacking.Key, copies, holders)

			// checkAbsentVote would end the run before the read returns. A member of the group cannot get the record, and so does not cache it.
			delete(f.recordsByKey, lacking.Key)
			err = f.readThrough(group[0], lacking.Key)
			f.recordsByKey[lacking.Key] = lacking
		}

		f.removeFilters()
		isHandedOver := f.waitUntil(10*f.networkFile.DepartureTimeout(), 100*time.Millisecond, func() bool { return group[0].disk.keys[lacking.Key] })
		f.require(isHandedOver, "%v has space, but has not received %.8s", group[0], lacking.Key)
		if errors.Is(err, api.ErrNotFound) {
			return fmt.Errorf("a saved record is on %v, and its read returned: %w", holders, err)
		}
		f.require(err == nil || errors.Is(err, api.ErrUnavailable), "the read returned %v", err)
		return nil
	})
}
