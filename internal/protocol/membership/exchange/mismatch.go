package exchange

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
)

// Most mismatches arise because the sender of a request has not yet heard of a change in a distant group. The reply then has that group's
// records, so the sender needs no exchange. It still starts one if its group differs afterwards, because the replier may be the one that lags.

// GroupRecordsInterval is the least time between two replies with records to one sender. A sender with repeated mismatches lags in many groups,
// or lacks the members' certificates, and one exchange then costs less than the records in each reply.
const GroupRecordsInterval = 5 * time.Second

// recentSenders has the senders that were last sent group records. One that another displaces from its slot only gets them again earlier.
type recentSenders struct {
	mutex sync.Mutex // protects slots
	// slots is indexed by the first byte of a public key.
	slots [256]struct {
		keyPrefix uint64
		nextAt    sched.Instant
	}
}

// admitSender reports whether sender may get group records at now, and then starts its next GroupRecordsInterval.
func (r *recentSenders) admitSender(sender identity.PublicKey, now sched.Instant) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slot, keyPrefix := &r.slots[sender[0]], binary.BigEndian.Uint64(sender[:])
	if slot.keyPrefix == keyPrefix && now < slot.nextAt {
		return false
	}
	slot.keyPrefix, slot.nextAt = keyPrefix, now.Add(GroupRecordsInterval)
	return true
}

// AddGroupRecords returns reply, which answers a request of sender about key, with wire.GroupRecords if it is a mismatch.
// Within GroupRecordsInterval of a reply with records, those have only the group's ID.
func (e *Exchanger) AddGroupRecords(reply transport.Message, sender identity.PublicKey, key record.Key) transport.Message {
	if wire.Status(reply.Kind) != wire.StatusViewMismatch {
		return reply
	}
	view := e.node.GetView()
	header := wire.GroupRecords{Key: key, Group: view.Ring.FindGroup(key).ComputeID()}
	var members []*identity.Member
	if e.recentSenders.admitSender(sender, e.client.Runtime.Now()) {
		members = view.ListAround(key)
	}
	for _, member := range members[:min(len(members), wire.MaxGroupRecordCount)] {
		if change, ok := wire.NewMemberChange(member); ok {
			header.Changes = append(header.Changes, change)
		}
	}
	return wire.Encode(wire.StatusViewMismatch, &header)
}

// SyncTableOnMismatch returns nil unless reply shows that the peer's table differs. It stores the records of reply, and calls SyncTable
// unless the node then has the peer's group. The returned signal is notified after that. It never blocks.
func (e *Exchanger) SyncTableOnMismatch(reply rpc.Reply) sched.Signal {
	status := reply.GetStatus()
	if status != wire.StatusViewMismatch && status != wire.StatusUnknownPeer {
		return nil
	}
	header, err := wire.Decode[wire.GroupRecords](reply.Message)
	if err != nil || len(header.Changes) > wire.MaxGroupRecordCount {
		return e.SyncTable(reply.Peer)
	}
	waiter := &exchangeWaiter{done: e.client.Runtime.NewSignal()}
	e.client.Runtime.Go(func() {
		if e.mergeGroupRecords(header, reply.Peer) {
			waiter.done.Notify()
		} else {
			e.joinExchange(reply.Peer, waiter)
		}
	})
	return waiter.done
}

// mergeGroupRecords reports whether the node has the group of header, which peer has sent.
func (e *Exchanger) mergeGroupRecords(header *wire.GroupRecords, peer *identity.Member) bool {
	hasGroup := func(view *memberview.View) bool { return view.Ring.FindGroup(header.Key).ComputeID() == header.Group }
	if hasGroup(e.node.GetView()) { // Another reply has brought the records.
		return true
	}
	members, _ := memberrpc.ExpandChanges(header.Changes, e.table.FindMember) // The exchange fetches the others.
	// As in an exchange, a tombstone counts only in place of a present record. Any other one may be old, and is for package catchup.
	e.node.MergePulled(slices.DeleteFunc(members, func(member identity.Member) bool {
		known := e.table.FindMember(member.Position())
		return !member.IsPresent() && (known == nil || !known.IsPresent())
	}), peer)
	return hasGroup(e.node.RefreshView())
}
