package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
)

// A batch is one attempt with one request for each member. Whatever it leaves undone takes the path of a single record,
// which has the retries and the errors. See journal/decisions/deposit-batches.md.
const (
	// batchAdmissionTimeout and batchTimeout fit into the 30 s of an api.Node beside RequestTimeout.
	batchAdmissionTimeout = time.Second
	batchTimeout          = 3500 * time.Millisecond
	// A confirmation has up to two rounds.
	confirmationTimeout = 2 * replica.ConfirmationReadTimeout
)

// batchedWrite is one distinct record of a batch.
type batchedWrite struct {
	record.Record
	group   placement.Group
	groupID placement.GroupID
	// requiredCount is zero for a record that takes no part in the attempt.
	requiredCount int
	replicas      []placement.Position
	// unasked are the members of group that have had no request, and pendingCount is the number of those in the round that have not replied.
	unasked      []placement.Position
	pendingCount int
}

func (w *batchedWrite) canBeSaved() bool {
	return !w.isSaved() && len(w.replicas)+w.pendingCount+len(w.unasked) >= w.requiredCount
}

func (w *batchedWrite) isUndecided() bool { return w.pendingCount > 0 && w.canBeSaved() }

func (w *batchedWrite) isSaved() bool {
	return w.requiredCount > 0 && len(w.replicas) >= w.requiredCount
}

// batchedWrites is ascending by key.
type batchedWrites []*batchedWrite

func newBatchedWrites(items []record.Record) batchedWrites {
	writes := make(batchedWrites, len(items))
	for index, item := range items {
		writes[index] = &batchedWrite{Record: item}
	}
	slices.SortFunc(writes, func(a, b *batchedWrite) int { return a.Key.Compare(b.Key) })
	return slices.CompactFunc(writes, func(a, b *batchedWrite) bool { return a.Key == b.Key })
}

func (writes batchedWrites) findIndex(key record.Key) int {
	index, _ := slices.BinarySearchFunc(writes, key, func(write *batchedWrite, key record.Key) int { return write.Key.Compare(key) })
	return index
}

// WriteRecords implements api.Batches.
func (s *Writer) WriteRecords(items []record.Record) []api.WriteOutcome {
	writes := newBatchedWrites(items)
	s.attemptBatch(writes)
	distinct, tasks := make([]api.WriteOutcome, len(writes)), sched.NewTaskGroup(s.Runtime, len(writes))
	for index, write := range writes {
		if write.isSaved() {
			distinct[index].Result = api.WriteResult{Key: write.Key, Size: len(write.Data), Replicas: write.replicas}
			continue
		}
		tasks.Go(func() { distinct[index].Result, distinct[index].Err = s.WriteRecord(write.Record) })
	}
	tasks.Wait()
	outcomes := make([]api.WriteOutcome, len(items))
	for index, item := range items {
		outcomes[index] = distinct[writes.findIndex(item.Key)]
	}
	return outcomes
}

// attemptBatch sends those of writes that would go directly to their groups, unless the uplink is too slow for all of them at once.
func (s *Writer) attemptBatch(writes batchedWrites) {
	view, sentBytes := s.Membership.GetLocalState().View, 0
	writes = slices.DeleteFunc(slices.Clone(writes), func(write *batchedWrite) bool {
		return s.shouldForward(view, write.Record) || len(write.Data) > s.getWholeSizeLimit()
	})
	if len(writes) < 2 {
		return
	}
	for _, write := range writes {
		sentBytes += len(write.Data) * quorum.GroupSize
	}
	ticket, err := s.uplink.AdmitMessage(sentBytes, s.Runtime.Now().Add(batchAdmissionTimeout))
	if err != nil {
		return
	}
	defer ticket.Close()
	s.Stage.YieldUplink(sentBytes)
	if s.collectBatchReceipts(s.Membership.GetLocalState().View, writes, false, batchTimeout) {
		ticket.Complete()
	}
}

// ConfirmRecords implements api.Batches.
func (s *Writer) ConfirmRecords(keys []record.Key) []bool {
	items := make([]record.Record, len(keys))
	for index, key := range keys {
		items[index].Key = key
	}
	writes := newBatchedWrites(items)
	view := s.Membership.GetLocalState().View
	for range 2 {
		s.collectBatchReceipts(view, writes, true, confirmationTimeout)
	}
	isSaved := make([]bool, len(keys))
	for index, key := range keys {
		isSaved[index] = writes[writes.findIndex(key)].isSaved()
	}
	return isSaved
}

// collectBatchReceipts sets the replicas of writes. It returns false if it has stopped waiting for a reply that could save one.
func (s *Writer) collectBatchReceipts(view *membership.View, writes batchedWrites, isConfirmation bool, timeout time.Duration) bool {
	writesByMember := map[placement.Position]batchedWrites{}
	for _, write := range writes {
		for _, position := range s.chooseBatchReceivers(view, write, isConfirmation) {
			writesByMember[position] = append(writesByMember[position], write)
		}
	}
	fanout := s.Client.NewFanout(transport.ClassWrite, timeout)
	fanout.Observe = func(reply rpc.Reply) {
		if position := reply.Peer.Position(); !isConfirmation && reply.GetStatus() != wire.StatusIncomplete && isMissed(reply) {
			s.hints.noteMissedWrites(position, writesByMember[position].listKeys(position)...)
		}
	}
	for _, member := range view.GetMembers(slices.SortedFunc(maps.Keys(writesByMember), placement.Position.Compare)) {
		fanout.Send(member, writesByMember[member.Position()].buildRequest(isConfirmation))
	}
	for deadline := s.Runtime.Now().Add(timeout); slices.ContainsFunc(writes, (*batchedWrite).isUndecided); {
		reply, ok := fanout.ReceiveUnlessStalled(fanout.LimitOptionalWait(deadline.Sub(s.Runtime.Now())))
		if !ok {
			return false
		}
		position := reply.Peer.Position()
		requested := writesByMember[position]
		for index, status := range wire.DecodeStatuses(reply.GetStatus(), reply.Body, len(requested)) {
			if write := requested[index]; write.group.Contains(position) {
				if write.pendingCount--; status == wire.StatusOK {
					write.replicas = append(write.replicas, position)
				}
			}
		}
	}
	return true
}

// chooseBatchReceivers returns the members that a round asks for write, none of which it has asked before.
// A confirmation costs each a seek, so its first round asks only a quorum.
func (s *Writer) chooseBatchReceivers(view *membership.View, write *batchedWrite, isConfirmation bool) (receivers []placement.Position) {
	askedCount := quorum.GroupSize
	if write.pendingCount = 0; write.group == nil {
		write.group, write.requiredCount = view.Ring.FindGroup(write.Key), view.Revocations.FindHolders(write.Key).GetWriteQuorum()
		if write.groupID, write.unasked = write.group.ComputeID(), write.group; isConfirmation {
			ranked, _ := s.RankMembers(view.GetMembers(write.group))
			write.unasked, askedCount = nil, write.requiredCount
			for _, member := range ranked {
				write.unasked = append(write.unasked, member.Position())
			}
		}
	} else if !write.canBeSaved() {
		return nil
	}
	write.pendingCount = min(askedCount, len(write.unasked))
	receivers, write.unasked = write.unasked[:write.pendingCount], write.unasked[write.pendingCount:]
	if !isConfirmation {
		return append(listJoiners(view, write.group, write.Key), receivers...)
	}
	return receivers
}

// listKeys returns the keys of the writes whose group has the member at position.
func (writes batchedWrites) listKeys(position placement.Position) (keys []record.Range) {
	for _, write := range writes {
		if write.group.Contains(position) {
			keys = append(keys, record.Span(write.Key))
		}
	}
	return keys
}

func (writes batchedWrites) buildRequest(isConfirmation bool) transport.Message {
	header, contents := wire.WriteBatch{IsConfirmation: isConfirmation}, make([][]byte, len(writes))
	for index, write := range writes {
		header.Entries = append(header.Entries, record.Entry{Key: write.Key, Size: uint32(len(write.Data))})
		header.Groups, contents[index] = append(header.Groups, write.groupID), write.Data
	}
	request := wire.Encode(wire.MethodWriteBatch, &header)
	request.Body = slices.Concat(contents...)
	return request
}
