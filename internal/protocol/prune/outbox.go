package prune

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// flushDelay lets the audits that one change of view starts share their requests.
const flushDelay = 2 * time.Millisecond

// outgoingItem is one item of a wire.List.
type outgoingItem[Header any] struct {
	member *identity.Member
	class  transport.Class
	header Header
	// byteCount is what the member reads before it can reply, and keyCount is the number of keys in header.
	byteCount, keyCount int
	timeout             time.Duration
	// deliver gets the reply to this item. It must not block.
	deliver func(rpc.Reply)
}

// outbox sends all items of one method that are due for a member in one request. It is safe for concurrent use.
// See journal/decisions/grouped-audits.md.
type outbox[Header any] struct {
	runtime sched.Runtime
	client  *rpc.Client
	method  wire.Method

	mutex sync.Mutex // protects lists
	// lists has the items of each unsent request. A task sends them flushDelay after the first.
	lists [][]outgoingItem[Header]
}

// canAppend reports whether added can share the request of list. A reply waits for all items, so together they read no
// more than a small challenge does.
func canAppend[Header any](list []outgoingItem[Header], added outgoingItem[Header]) bool {
	if list[0].class != added.class || list[0].member.Position() != added.member.Position() {
		return false
	}
	byteCount, keyCount := added.byteCount, added.keyCount
	for _, item := range list {
		byteCount, keyCount = byteCount+item.byteCount, keyCount+item.keyCount
	}
	return byteCount <= qos.TurnBytes && keyCount <= proof.MaxBatchCount && len(list) < wire.MaxListItemCount
}

// addItem never blocks.
func (o *outbox[Header]) addItem(added outgoingItem[Header]) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.lists) == 0 {
		o.runtime.Go(o.flushAfterDelay)
	}
	index := slices.IndexFunc(o.lists, func(list []outgoingItem[Header]) bool { return canAppend(list, added) })
	if index < 0 {
		index, o.lists = len(o.lists), append(o.lists, nil)
	}
	o.lists[index] = append(o.lists[index], added)
}

func (o *outbox[Header]) flushAfterDelay() {
	sched.Sleep(o.runtime, flushDelay)
	o.mutex.Lock()
	lists := o.lists
	o.lists = nil
	o.mutex.Unlock()
	for _, list := range lists {
		o.sendItems(list...)
	}
}

// sendItems sends items, which have one member and class, at once. It never blocks.
func (o *outbox[Header]) sendItems(items ...outgoingItem[Header]) {
	headers, timeout := make([]Header, len(items)), time.Duration(0)
	for index, item := range items {
		headers[index], timeout = item.header, max(timeout, item.timeout)
	}
	o.client.Send(items[0].member, items[0].class, wire.EncodeList(o.method, headers...), timeout, func(reply rpc.Reply) {
		for index, message := range wire.SplitReplies(reply.Message, len(items)) {
			reply.Peer, reply.Message = items[index].member, message
			items[index].deliver(reply)
		}
	})
}

// sendQuery never blocks. A query whose reply may be held delays no other.
func (s *Service) sendQuery(member *identity.Member, query wire.QueryProver, timeout time.Duration, deliver func(rpc.Reply)) {
	item := outgoingItem[wire.QueryProver]{
		member: member, class: getQueryClass(query), header: query, keyCount: len(query.Keys), timeout: timeout, deliver: deliver,
	}
	if query.HoldTime > 0 {
		s.queries.sendItems(item)
	} else {
		s.queries.addItem(item)
	}
}

// getQueryClass gives priority only to a query whose prompt reply steers a challenge.
func getQueryClass(query wire.QueryProver) transport.Class {
	if len(query.Keys) > 0 || query.Cancel || query.HoldTime > 0 {
		return transport.ClassAudit
	}
	return transport.ClassControl
}

// sendChallenge never blocks. A challenge that the member may refuse at once does not wait for others.
func (s *Service) sendChallenge(member *identity.Member, challenge wire.Challenge, byteCount int, deliver func(rpc.Reply)) {
	item := outgoingItem[wire.Challenge]{
		member: member, class: transport.ClassAudit, header: challenge,
		byteCount: byteCount, keyCount: len(challenge.Keys), timeout: challenge.Timeout, deliver: deliver,
	}
	if challenge.MaxDelay > 0 || byteCount > qos.TurnBytes {
		s.challenges.sendItems(item)
	} else {
		s.challenges.addItem(item)
	}
}
