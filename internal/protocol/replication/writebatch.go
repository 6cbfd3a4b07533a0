package replication

import (
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

// A batch is one attempt with one request for each member. Whatever it leaves undone takes the path of a single record,
// which has the retries and the errors. See journal/decisions/deposit-batches.md.
const (
	// batchAdmissionTimeout and batchTimeout fit into the 30 s of an api.Node beside requestTimeout.
	batchAdmissionTimeout = time.Second
	batchTimeout          = 3500 * time.Millisecond
	// A member reads its copies for a confirmation until confirmationReadTimeout. A confirmation has up to two rounds.
	confirmationReadTimeout = 7 * time.Second
	confirmationTimeout     = 2 * confirmationReadTimeout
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
func (s *Service) WriteRecords(items []record.Record) []api.WriteOutcome {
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
func (s *Service) attemptBatch(writes batchedWrites) {
	view, sentBytes := s.Membership.GetStanding().View, 0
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
	if s.collectBatchReceipts(s.Membership.GetStanding().View, writes, false, batchTimeout) {
		ticket.Complete()
	}
}

// ConfirmRecords implements api.Batches.
func (s *Service) ConfirmRecords(keys []record.Key) []bool {
	items := make([]record.Record, len(keys))
	for index, key := range keys {
		items[index].Key = key
	}
	writes := newBatchedWrites(items)
	view := s.Membership.GetStanding().View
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
func (s *Service) collectBatchReceipts(view *membership.View, writes batchedWrites, isConfirmation bool, timeout time.Duration) bool {
	writesByMember := map[placement.Position]batchedWrites{}
	for _, write := range writes {
		for _, position := range s.chooseBatchReceivers(view, write, isConfirmation) {
			writesByMember[position] = append(writesByMember[position], write)
		}
	}
	fanout := s.Client.NewFanout(transport.ClassWrite, timeout)
	fanout.Observe = func(reply rpc.Reply) {
		if position := reply.Peer.Position(); !isConfirmation && reply.GetStatus() != wire.StatusIncomplete && isMissed(reply) {
			s.noteMissedWrites(position, writesByMember[position].listKeys(position)...)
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
func (s *Service) chooseBatchReceivers(view *membership.View, write *batchedWrite, isConfirmation bool) (receivers []placement.Position) {
	askedCount := quorum.GroupSize
	if write.pendingCount = 0; write.group == nil {
		write.group, write.requiredCount = view.Ring.FindGroup(write.Key), view.Revocations.FindHolders(write.Key).GetWriteQuorum()
		if write.groupID, write.unasked = write.group.ComputeID(), write.group; isConfirmation {
			ranked, _ := s.rankMembers(view.GetMembers(write.group))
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

// HandleWriteBatch answers wire.MethodWriteBatch.
func (s *Service) HandleWriteBatch(sender *identity.Member, header *wire.WriteBatch, body []byte) transport.Message {
	if len(header.Entries) == 0 || len(header.Entries) > api.MaxBatchCount || len(header.Groups) != len(header.Entries) {
		return wire.StatusMalformed.NewReply()
	}
	var statuses []wire.Status
	if header.IsConfirmation {
		statuses = s.confirmCopies(header.Entries)
	} else if statuses = s.storeBatch(sender, header.Entries, body); statuses == nil {
		return wire.StatusMalformed.NewReply()
	}
	for index, entry := range header.Entries {
		if statuses[index] == wire.StatusOK {
			statuses[index] = s.decideReceipt(entry.Key, header.Groups[index])
		}
	}
	return wire.EncodeStatuses(statuses)
}

// storeBatch returns wire.StatusOK for each of entries that is durable, or nil unless body is their bytes.
func (s *Service) storeBatch(sender *identity.Member, entries wire.EntryList, body []byte) []wire.Status {
	records, err := wire.DecodeRecords(transport.Message{Header: wire.EncodeSizes(entries), Body: body})
	if err != nil || !slices.EqualFunc(records, entries, func(item record.Record, entry record.Entry) bool { return item.Key == entry.Key }) {
		return nil
	}
	view := s.Membership.GetStanding().View
	records = slices.DeleteFunc(records, func(item record.Record) bool { return !view.Accepts(record.Span(item.Key)) })
	status, _ := s.storeClientRecords(sender, records...)
	statuses := make([]wire.Status, len(entries))
	for index, entry := range entries {
		if statuses[index] = status; !view.Accepts(record.Span(entry.Key)) {
			statuses[index] = wire.StatusViewMismatch
		}
	}
	return statuses
}

// confirmCopies returns wire.StatusOK for each of entries that it has read intact from a working disk.
func (s *Service) confirmCopies(entries wire.EntryList) []wire.Status {
	statuses, keys := slices.Repeat([]wire.Status{wire.StatusNotHeld}, len(entries)), make([]record.Key, len(entries))
	for index, entry := range entries {
		keys[index] = entry.Key
	}
	if s.Store.CheckDeviceReads() != nil || !slices.ContainsFunc(keys, s.Store.Has) {
		return statuses
	}
	deadline := s.Runtime.Now().Add(confirmationReadTimeout)
	s.wholeReads.Acquire()
	defer s.wholeReads.Release()
	if s.Runtime.Now() >= deadline {
		return statuses
	}
	diskCheck := s.Store.BeginDiskCheck()
	s.CancelAudits(keys...)
	s.Store.ReadChunks(keys, func(indexes []int, _ [][]byte) bool {
		for _, index := range indexes {
			statuses[index] = wire.StatusOK
		}
		return s.Runtime.Now() < deadline
	})
	if diskCheck.Finish() != nil {
		return slices.Repeat([]wire.Status{wire.StatusDiskFailed}, len(entries))
	}
	return statuses
}

// storeClientRecords applies the exclusion rule to the ascending records, and stores them unless the disk's backlog is too long.
// creditBytes is that of flow.Backlog.RunWrite.
func (s *Service) storeClientRecords(sender *identity.Member, records ...record.Record) (status wire.Status, creditBytes int) {
	keys, size := make([]record.Key, len(records)), 0
	for index, item := range records {
		keys[index], size = item.Key, size+len(item.Data)
	}
	s.CancelAudits(keys...)
	creditBytes, isAdmitted := s.backlog.RunWrite(sender.Position(), size, func() { status = s.storeRecords(quota.PriorityClient, records) })
	if !isAdmitted {
		return wire.StatusNoCredit, 0
	}
	return status, creditBytes
}

// decideReceipt returns wire.StatusOK if the node, which has a durable copy of key, may give a receipt in the group with groupID.
// A member that changed its view before this check has the record in any key list that it gives to a new member.
func (s *Service) decideReceipt(key record.Key, groupID placement.GroupID) wire.Status {
	standing := s.Membership.GetStanding()
	switch _, isSameGroup := standing.MatchGroup(record.Span(key), groupID); {
	case !isSameGroup:
		return wire.StatusViewMismatch
	case !standing.MayGiveReceipt(s.Runtime.Now(), record.Span(key)):
		s.endSuspension(record.Span(key), "a write needs a receipt")
		return wire.StatusNotVoting
	}
	return wire.StatusOK
}
