package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// countHandedOver sends receiver up to limit new records of a quarter of its allowance with the key of revoked, and counts those that it stores.
func (f *guardFixture) countHandedOver(revoked, receiver *member, limit int) (storedCount int) {
	for range limit {
		data := make([]byte, record.MaxSize/4)
		f.operator.FillRandom(data[:record.KeySize])
		f.trackRecord(record.New(data))
		if wire.Status(f.callHandler(revoked, receiver, transport.Message{Kind: uint8(wire.MethodHandOverRecord), Body: data}).Kind) == wire.StatusOK {
			storedCount++
		}
	}
	return storedCount
}

func (f *guardFixture) revokeFarthest() (revoked, receiver *member) {
	revoked, receiver = f.getFarthest(), f.nearest[0]
	f.stopNode(revoked, false)
	f.revokeThrough(receiver, []*member{revoked})
	f.sleep(2 * time.Second)
	return revoked, receiver
}

func TestRestartRenewsNoAllowance(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		revoked, receiver := f.revokeFarthest()
		expectStored := func(moment string, limit, expected int) {
			actual := f.countHandedOver(revoked, receiver, limit)
			f.require(actual == expected, "%s, %v has stored %d of %d records, expected %d", moment, receiver, actual, limit, expected)
		}
		restart := func(change func()) {
			f.stopNode(receiver, true)
			change()
			f.startNode(receiver)
			f.require(f.waitUntil(time.Minute, 100*time.Millisecond, receiver.isVoting), "%v does not vote after its restart", receiver)
		}
		expectStored("at first", 2, 2)
		restart(func() {})
		expectStored("after a power loss", 3, 1)
		restart(func() {
			f.require(receiver.disk.fs.Remove(membershipDirectory+"/hand-over") == nil, "%v has no allowance file", receiver)
		})
		expectStored("after the operator has deleted the file", 1, 1)
	})
}

func TestStolenKeyStoresNoRecord(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		revoked, receiver := f.revokeFarthest()
		f.require(f.countHandedOver(revoked, receiver, 1) == 1, "%v has refused a record after a plain revocation", receiver)
		for _, kind := range []identity.RevocationKind{identity.RevocationStolen, identity.RevocationLost, identity.RevocationStolenAndLost} {
			f.revokeWithKind(receiver, []*member{revoked}, kind)
			f.require(f.countHandedOver(revoked, receiver, 1) == 0, "%v has stored a record of the stolen key after kind %d", receiver, kind)
		}
		status := wire.Status(f.callHandler(revoked, receiver, wire.Encode(wire.MethodOfferRecords, &wire.KeyList{f.saved.Key})).Kind)
		f.require(status == wire.StatusUnknownPeer, "an offer has status %q, expected a refusal of the sender", status)
	})
}
