package coordinator

import (
	"fmt"
	"maps"
	"slices"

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

// requestSmallRecords asks one holder for each of the ascending keys, and returns what arrives within batchTimeout.
func (s *Reader) requestSmallRecords(keys []record.Key) map[record.Key]api.ReadOutcome {
	view, received := s.Membership.GetLocalState().View, make(map[record.Key]api.ReadOutcome, len(keys))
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
			for _, late := range fanout.ListPending() {
				s.markUnlessStalled(late)
			}
			return received
		}
		entries, _ := rpc.Decode[wire.EntryList](reply)
		if reply.GetStatus() == wire.StatusNoReply {
			s.markUnlessStalled(reply.Peer)
		}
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

// markUnlessStalled makes the next batches avoid a holder that has not replied although it answers pings, because its disk may hang.
func (s *Reader) markUnlessStalled(holder *identity.Member) {
	if !s.Client.GetHealth(holder).IsStalled {
		s.Client.MarkLate(holder)
	}
}

// assignHolders prefers this node, then a member that already has keys, and then the fastest one. It leaves out a key that would need a handshake.
func (s *Reader) assignHolders(view *membership.View, keys []record.Key) map[placement.Position]wire.KeyList {
	keysByHolder := map[placement.Position]wire.KeyList{}
	hasRoom := func(position placement.Position) bool { return len(keysByHolder[position]) < replica.MaxReadBatchCount }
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
