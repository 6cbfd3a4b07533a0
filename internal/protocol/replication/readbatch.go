package replication

import (
	"fmt"
	"maps"
	"slices"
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
)

const (
	// A member ends its reply to a batch of reads at maxReadBatchBytes or after batchReadTimeout.
	maxReadBatchBytes = 256 << 10
	batchReadTimeout  = time.Second
	// maxReadBatchCount is the most keys in one request. A hard disk reads them within batchReadTimeout.
	maxReadBatchCount = 64
)

// ReadRecords implements api.Batches. Only a single read can show that a record is absent.
func (s *Service) ReadRecords(keys []record.Key) []api.ReadOutcome {
	distinctKeys := slices.Compact(slices.SortedFunc(slices.Values(keys), record.Key.Compare))
	received := s.requestSmallRecords(distinctKeys)
	distinct, tasks := make([]api.ReadOutcome, len(distinctKeys)), sched.NewTaskGroup(s.Runtime, len(distinctKeys))
	for index, key := range distinctKeys {
		var isReceived bool
		if distinct[index], isReceived = received[key]; !isReceived {
			tasks.Go(func() {
				distinct[index].Data, distinct[index].Err = s.ReadRecord(key, func(size int) error { return checkBatchRecordSize(key, size) })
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

// requestSmallRecords asks one holder for each of the ascending keys, and returns what arrives within batchTimeout.
func (s *Service) requestSmallRecords(keys []record.Key) map[record.Key]api.ReadOutcome {
	view, received := s.Membership.GetStanding().View, make(map[record.Key]api.ReadOutcome, len(keys))
	keysByHolder := s.assignHolders(view, keys)
	fanout := s.Client.NewFanout(transport.ClassRead, batchTimeout)
	for _, member := range view.GetMembers(slices.SortedFunc(maps.Keys(keysByHolder), placement.Position.Compare)) {
		if assigned := keysByHolder[member.Position()]; len(assigned) > 1 {
			fanout.Send(member, wire.Encode(wire.MethodReadBatch, &assigned))
		}
	}
	for deadline := s.Runtime.Now().Add(batchTimeout); ; {
		reply, ok := fanout.ReceiveUnlessStalled(deadline.Sub(s.Runtime.Now()))
		if !ok {
			return received
		}
		entries, _ := rpc.Decode[wire.EntryList](reply)
		if entries == nil {
			continue
		}
		body := reply.Body
		for _, entry := range *entries {
			if err := checkBatchRecordSize(entry.Key, int(entry.Size)); err != nil {
				if slices.Contains(keysByHolder[reply.Peer.Position()], entry.Key) {
					received[entry.Key] = api.ReadOutcome{Err: err}
				}
				continue
			}
			data := body[:min(int(entry.Size), len(body))]
			if body = body[len(data):]; record.ComputeKey(data) == entry.Key {
				received[entry.Key] = api.ReadOutcome{Data: data}
			}
		}
	}
}

// assignHolders prefers this node, then a member that already has keys, and then the fastest one. It leaves out a key that would need a handshake.
func (s *Service) assignHolders(view *membership.View, keys []record.Key) map[placement.Position]wire.KeyList {
	keysByHolder := map[placement.Position]wire.KeyList{}
	hasRoom := func(position placement.Position) bool { return len(keysByHolder[position]) < maxReadBatchCount }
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
		ranked, _ := s.rankMembers(view.GetMembers(group))
		if index = slices.IndexFunc(ranked, func(member *identity.Member) bool {
			return hasRoom(member.Position()) && s.Client.IsConnected(member) && !s.Client.GetHealth(member).IsStalled
		}); index >= 0 {
			keysByHolder[ranked[index].Position()] = wire.KeyList{key}
		}
	}
	return keysByHolder
}

// HandleReadBatch answers wire.MethodReadBatch. An omission says nothing about a record.
func (s *Service) HandleReadBatch(keys *wire.KeyList) transport.Message {
	if len(*keys) > maxReadBatchCount {
		return wire.StatusMalformed.NewReply()
	}
	var entries wire.EntryList
	var body []byte
	standing, startedAt := s.Membership.GetStanding(), s.Runtime.Now()
	for _, key := range *keys {
		now := s.Runtime.Now()
		if len(body) >= maxReadBatchBytes || now.Sub(startedAt) >= batchReadTimeout {
			break
		}
		entry, isStored := s.findEntry(key)
		if !isStored || isCatchingUp(standing, now, record.Span(key)) {
			continue
		}
		if entry.Size > api.MaxBatchRecordSize {
			entries = append(entries, entry)
		} else if data, err := s.readStore(key); err == nil {
			entries, body = append(entries, entry), append(body, data...)
		}
	}
	s.Stage.YieldUplink(len(body))
	reply := wire.Encode(wire.StatusOK, &entries)
	reply.Body = body
	return reply
}
