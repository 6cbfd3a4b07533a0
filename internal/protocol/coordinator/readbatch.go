package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
)

// ReadRecords implements api.Batches. Only a single read can show that a record is absent.
func (s *Reader) ReadRecords(keys []record.Key) []api.ReadOutcome {
	distinctKeys := slices.Compact(slices.SortedFunc(slices.Values(keys), record.Key.Compare))
	startedAt := s.Runtime.Now()
	received := s.requestSmallRecords(distinctKeys)
	distinct, tasks := make([]api.ReadOutcome, len(distinctKeys)), sched.NewTaskGroup(s.Runtime, len(distinctKeys))
	for index, key := range distinctKeys {
		var isReceived bool
		if distinct[index], isReceived = received[key]; !isReceived {
			tasks.Go(func() {
				distinct[index].Data, distinct[index].Err = s.readForClient(key, func(size int) error { return checkBatchRecordSize(key, size) }, startedAt)
			})
		}
	}
	tasks.Wait()
	outcomes := make([]api.ReadOutcome, len(keys))
	for index, key := range keys {
		distinctIndex, _ := slices.BinarySearchFunc(distinctKeys, key, record.Key.Compare)
		outcomes[index] = distinct[distinctIndex]
	}
	return outcomes
}

func checkBatchRecordSize(key record.Key, size int) error {
	if size > api.MaxBatchRecordSize {
		return fmt.Errorf("read record %s: %w: it has %d bytes, the limit is %d bytes", key, api.ErrTooLargeForBatch, size, api.MaxBatchRecordSize)
	}
	return nil
}

// A holder whose reply is late may have a slow uplink, or this node a slow downlink. So the hedge asks other holders for one key,
// and for batchHedgeFactor times as many after each prompt round. The late reply stays in use. See journal/bugs/slow-holder-delays-batch-reads.md.
const (
	// These are beyond DialRoundTripCount round trips, which also cover a slow start. batchHedgeDelay does not count the holder's time on its disk.
	batchHedgeDelay, promptBatchHedgeLatency = 500 * time.Millisecond, 200 * time.Millisecond
	batchHedgeFactor                         = 4
	batchPollInterval                        = 100 * time.Millisecond
)

// batchRequest is one request of wire.MethodReadBatch.
type batchRequest struct {
	holder *identity.Member
	keys   wire.KeyList
	sentAt sched.Instant
	// waitingSince is when the request was sent or its slow handler returned, and zero while that runs.
	waitingSince        atomic.Int64
	isHedge, isAnswered bool
}

// batchRead is the requests for the small records of one batch.
type batchRead struct {
	service  *Reader
	view     *membership.View
	fanout   *rpc.Fanout
	requests []*batchRequest
	received map[record.Key]api.ReadOutcome
	isHedged map[record.Key]bool
	// hedgeKeyCount is the size of the next round of hedges, or zero after one that was not prompt.
	hedgeKeyCount int
}

// requestSmallRecords asks one holder for each of the ascending keys, and returns what arrives within batchTimeout.
func (s *Reader) requestSmallRecords(keys []record.Key) map[record.Key]api.ReadOutcome {
	b := batchRead{
		service: s, view: s.Membership.GetLocalState().View, fanout: s.Client.NewFanout(transport.ClassRead, batchTimeout),
		received: make(map[record.Key]api.ReadOutcome, len(keys)), isHedged: map[record.Key]bool{}, hedgeKeyCount: 1,
	}
	b.sendRequests(keys, false)
	for deadline := s.Runtime.Now().Add(batchTimeout); s.Runtime.Now() < deadline && b.isAnyReplyNeeded(); {
		if reply, ok := b.fanout.Receive(min(deadline.Sub(s.Runtime.Now()), batchPollInterval)); ok {
			b.addReply(reply)
		}
		b.hedgeLateRequests()
	}
	for _, request := range b.requests {
		if !request.isAnswered && (!request.isHedge || b.isLate(request)) {
			s.markUnlessStalled(request.holder)
		}
	}
	return b.received
}

// sendRequests asks holders without an unanswered request for keys. Unless it is a hedge, a holder's only key is left to a single read.
func (b *batchRead) sendRequests(keys []record.Key, isHedge bool) {
	s := b.service
	keysByHolder := s.assignHolders(b.view, keys, b.fanout.ListPending())
	for _, member := range b.view.GetMembers(slices.SortedFunc(maps.Keys(keysByHolder), placement.Position.Compare)) {
		request := &batchRequest{holder: member, keys: keysByHolder[member.Position()], sentAt: s.Runtime.Now(), isHedge: isHedge}
		if len(request.keys) == 1 && !isHedge {
			continue
		}
		message := wire.Encode(wire.MethodReadBatch, &request.keys)
		message.OnSlowHandler = func(isRunning bool) {
			if isRunning {
				request.waitingSince.Store(0)
			} else {
				request.waitingSince.Store(int64(s.Runtime.Now()))
			}
		}
		if member.Position() != b.view.Self.Position() {
			request.waitingSince.Store(int64(s.Runtime.Now()))
		}
		for _, key := range request.keys {
			b.isHedged[key] = isHedge
		}
		b.requests = append(b.requests, request)
		b.fanout.SendWithID(int32(len(b.requests)-1), member, message)
	}
}

func (b *batchRead) isLate(request *batchRequest) bool {
	s, waitingSince := b.service, sched.Instant(request.waitingSince.Load())
	return waitingSince != 0 && s.Runtime.Now().Sub(waitingSince) >= batchHedgeDelay+DialRoundTripCount*s.Client.GetBaseRoundTrip()
}

// isAnyReplyNeeded reports whether a holder that has not stalled owes a key. Prompt hedges replace a request even if they omit some keys.
func (b *batchRead) isAnyReplyNeeded() (isNeeded bool) {
	for _, request := range b.requests {
		if !request.isAnswered && slices.ContainsFunc(request.keys, func(key record.Key) bool {
			_, isReceived := b.received[key]
			return !isReceived && (request.isHedge || !b.isHedged[key] || b.hedgeKeyCount == 0)
		}) && !b.service.Client.CheckHealth(request.holder, transport.ClassRead, request.sentAt).IsStalled {
			isNeeded = true // CheckHealth must ping the other silent holders too.
		}
	}
	return isNeeded
}

// hedgeLateRequests starts the next round of hedges, once the last has ended.
func (b *batchRead) hedgeLateRequests() {
	var keys []record.Key
	for _, request := range b.requests {
		if request.isHedge && !request.isAnswered {
			return
		}
		if !request.isAnswered && b.isLate(request) {
			keys = append(keys, slices.DeleteFunc(slices.Clone(request.keys), func(key record.Key) bool { return b.isHedged[key] })...)
		}
	}
	if keys = keys[:min(len(keys), b.hedgeKeyCount)]; len(keys) > 0 {
		slices.SortFunc(keys, record.Key.Compare)
		b.sendRequests(keys, true)
		b.hedgeKeyCount = min(batchHedgeFactor*b.hedgeKeyCount, replica.MaxReadBatchCount)
	}
}

func (b *batchRead) addReply(reply rpc.Reply) {
	s, request := b.service, b.requests[reply.RequestID]
	request.isAnswered = true
	entries, _ := rpc.Decode[wire.EntryList](reply)
	if reply.GetStatus() == wire.StatusNoReply {
		s.markUnlessStalled(reply.Peer)
	}
	if request.isHedge && (entries == nil || reply.Elapsed > promptBatchHedgeLatency+DialRoundTripCount*s.Client.GetBaseRoundTrip()) {
		b.hedgeKeyCount = 0
	}
	if entries == nil {
		return
	}
	body := reply.Body
	for _, entry := range *entries {
		if err := checkBatchRecordSize(entry.Key, int(entry.Size)); err != nil {
			if _, isReceived := b.received[entry.Key]; !isReceived && slices.Contains(request.keys, entry.Key) {
				b.received[entry.Key] = api.ReadOutcome{Err: err}
			}
			continue
		}
		data := body[:min(int(entry.Size), len(body))]
		if body = body[len(data):]; record.ComputeKey(data) == entry.Key {
			b.received[entry.Key] = api.ReadOutcome{Data: data}
		}
	}
}

// markUnlessStalled makes the next requests avoid a holder that has not replied although it answers pings, because its disk may hang or its uplink be slow.
func (s *peerClient) markUnlessStalled(holder *identity.Member) {
	if !s.Client.GetHealth(holder).IsStalled {
		s.Client.MarkLate(holder)
	}
}

// assignHolders prefers this node, then a member that already has keys, and then the fastest one. It leaves out a key that would need a handshake, and the members in excluded.
func (s *Reader) assignHolders(view *membership.View, keys []record.Key, excluded []*identity.Member) map[placement.Position]wire.KeyList {
	keysByHolder := map[placement.Position]wire.KeyList{}
	hasRoom := func(position placement.Position) bool {
		return len(keysByHolder[position]) < replica.MaxReadBatchCount && (len(excluded) == 0 || !slices.Contains(excluded, view.GetMember(position)))
	}
	for _, key := range keys {
		group, self := view.Ring.FindGroup(key), view.Self.Position()
		index := slices.IndexFunc(group, func(position placement.Position) bool { return position == self && hasRoom(self) })
		if index < 0 {
			index = slices.IndexFunc(group, func(position placement.Position) bool { return len(keysByHolder[position]) > 0 && hasRoom(position) })
		}
		if index >= 0 {
			keysByHolder[group[index]] = append(keysByHolder[group[index]], key)
			continue
		}
		ranked, _ := s.RankMembers(view.GetMembers(group))
		if index = slices.IndexFunc(ranked, func(member *identity.Member) bool {
			health := s.Client.GetHealth(member)
			return hasRoom(member.Position()) && s.Client.IsConnected(member) && !health.IsStalled && !health.IsLate
		}); index >= 0 {
			keysByHolder[ranked[index].Position()] = wire.KeyList{key}
		}
	}
	return keysByHolder
}
