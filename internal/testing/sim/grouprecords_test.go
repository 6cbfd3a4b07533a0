package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// The entry node hears of no change by gossip or by an exchange, so only the mismatch replies can correct its group.
func TestMismatchReplyCorrectsTheGroup(t *testing.T) {
	t.Parallel()
	for change, apply := range map[string]func(*guardFixture){
		"eviction": func(f *guardFixture) {
			f.stopNode(f.nearest[0], false)
			isEvicted := func() bool { return f.getKnownState(f.nearest[1], f.nearest[0]) == identity.StateDeparted }
			f.require(f.waitUntil(4*f.networkFile.DepartureTimeout(), time.Second, isEvicted), "%v is not evicted", f.nearest[0])
			f.sleep(settleDuration)
		},
		"leave": func(f *guardFixture) {
			f.announceState(f.nearest[0], identity.StateLeaving, f.nearest[1:len(f.nearest)-1]...)
			f.sleep(settleDuration)
		},
	} {
		for _, operation := range []string{"read", "write"} {
			runGuardTest(t, change+"/"+operation, 24, func(f *guardFixture) {
				entry, departing := f.getFarthest(), f.nearest[0]
				for _, method := range []wire.Method{wire.MethodGossip, wire.MethodCompareMembers, wire.MethodCompareTombstones} {
					f.dropRequests(method, func(sender, receiver *member) bool { return sender == entry || receiver == entry })
				}
				written := f.createRecordInGroup()
				apply(f)
				f.require(f.getKnownState(entry, departing) == identity.StateActive, "the entry node has learned of the %s before its request", change)
				if operation == "read" {
					f.callThrough(entry, func(entry *member, tracked *trackedRecord) {
						_, err := entry.run.node.ReadRecord(tracked.Key, api.AdmitAll)
						f.require(errors.Is(err, api.ErrNotFound), "the read of an unwritten key returned %v, expected %v", err, api.ErrNotFound)
					}, written)
				} else {
					f.callThrough(entry, f.writeRecord, written)
				}
				f.require(f.getKnownState(entry, departing) != identity.StateActive, "the entry node has not learned of the %s from its %s", change, operation)
			})
		}
	}
}

// The replier lags, so its records cannot end the mismatch.
func TestMismatchReplyOfALaggingMemberStartsAnExchange(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "leave", 24, func(f *guardFixture) {
		entry, leaver, written := f.getFarthest(), f.nearest[0], f.createRecordInGroup()
		f.dropGossip()
		f.announceState(leaver, identity.StateLeaving, entry)
		f.sleep(time.Second) // The relay is lost.
		f.removeFilters()
		f.dropAllRequests(wire.MethodHeartbeat)
		f.callThrough(entry, f.writeRecord, written)
		f.require(written.savedAt != 0, "the write was not saved, expected the group to learn of the leave")
	})
}
