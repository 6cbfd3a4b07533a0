package sim

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// requestConfirmations asks voter for keys, all under groupID, and returns whether it confirms each.
func (f *guardFixture) requestConfirmations(voter *member, groupID placement.GroupID, keys ...record.Key) (isConfirmed []bool) {
	request := wire.WriteBatch{Groups: slices.Repeat([]placement.GroupID{groupID}, len(keys)), IsConfirmation: true}
	for _, key := range keys {
		request.Entries = append(request.Entries, record.Entry{Key: key})
	}
	reply := f.callHandler(f.getFarthest(), voter, wire.Encode(wire.MethodWriteBatch, &request))
	for _, status := range wire.DecodeStatuses(wire.Status(reply.Kind), reply.Body, len(keys)) {
		isConfirmed = append(isConfirmed, status == wire.StatusOK)
	}
	return isConfirmed
}

func TestRunOfABatchGetsTheReceiptsOfItsKeys(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		voter, second := f.nearest[0], f.createRecordInGroup()
		f.callThrough(voter, f.writeRecord, second)
		f.writeRandomRecords(40, 100)
		f.sleep(settleDuration)
		f.inspectSyncedDisks()
		inCell := slices.SortedFunc(slices.Values([]record.Key{f.saved.Key, second.Key}), record.Key.Compare)
		expect := func(name string, groupID placement.GroupID, keys []record.Key, expected ...bool) {
			actual := f.requestConfirmations(voter, groupID, keys...)
			f.require(slices.Equal(actual, expected), "%s: the confirmations are %v, expected %v", name, actual, expected)
		}
		expect("one cell", f.computeGroupID(), inCell, true, true)
		expect("another group", placement.GroupID{}, inCell, false, false)

		var outside record.Key
		for key := range voter.disk.keys {
			if key.Compare(outside) > 0 && slices.ContainsFunc(f.listNearest(key, f.members)[:groupSize], func(m *member) bool { return !slices.Contains(f.nearest[:groupSize], m) }) {
				outside = key
			}
		}
		f.require(outside.Compare(inCell[1]) > 0, "%v has no record in a later cell", voter)
		expect("two cells", f.computeGroupID(), append(inCell, outside), true, true, false)
		expect("unsorted keys", f.computeGroupID(), []record.Key{inCell[0], outside, inCell[1]}, false, false, false)
		f.expireLease(voter)
		expect("no lease", f.computeGroupID(), inCell, false, false)
	})
}
