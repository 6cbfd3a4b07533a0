package coordinator

import (
	"fmt"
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
	"github.com/fenwick-commons/fenwick/internal/rules/writequorum"
)

// A batch is one attempt with one request for each member. Whatever it leaves undone takes the path of a single record,
// which has the retries and the errors. See journal/decisions/deposit-batches.md.
const (
	// batchAdmissionTimeout and batchTimeout count towards the RequestTimeout of the batch.
	batchAdmissionTimeout = time.Second
	batchTimeout          = 3500 * time.Millisecond
)

// batchedWrite is one distinct record of a batch.
type batchedWrite struct {
	record.Record
	group    placement.Group
	groupID  placement.GroupID
	receipts writequorum.ReceiptTally
	// unasked are the members of group that have had no request, and pendingCount is the number of the others that have not replied.
	unasked      []placement.Position
	pendingCount int
}

func (w *batchedWrite) canBeSaved() bool {
	return !w.isSaved() && w.receipts.IsQuorum(w.receipts.CountReceipts()+w.pendingCount+len(w.unasked))
}

func (w *batchedWrite) isSaved() bool { return w.receipts.IsSaved() }

// takeUnasked returns the first count of the unasked members, or all of them, which then count as pending.
func (w *batchedWrite) takeUnasked(count int) (receivers []placement.Position) {
	count = min(count, len(w.unasked))
	receivers, w.unasked, w.pendingCount = w.unasked[:count], w.unasked[count:], w.pendingCount+count
	return receivers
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

// startAttempt discards the replies so far, and takes each record's group from view.
func (writes batchedWrites) startAttempt(view *membership.View) {
	var groupID placement.GroupID
	for index, write := range writes {
		group := view.Ring.FindGroup(write.Key)
		if index == 0 || !slices.Equal(group, writes[index-1].group) {
			groupID = group.ComputeID()
		}
		receipts := writequorum.NewReceiptTally(group, view.Revocations.FindHolders(write.Key))
		*write = batchedWrite{Record: write.Record, group: group, groupID: groupID, receipts: receipts, unasked: group}
	}
}

func (writes batchedWrites) findIndex(key record.Key) int {
	index, _ := slices.BinarySearchFunc(writes, key, func(write *batchedWrite, key record.Key) int { return write.Key.Compare(key) })
	return index
}

// WriteRecords implements api.Batches.
func (s *Writer) WriteRecords(items []record.Record) []api.WriteOutcome {
	deadline, writes := s.Runtime.Now().Add(RequestTimeout), newBatchedWrites(items)
	s.attemptBatch(writes)
	hasSavedRecord := slices.ContainsFunc(writes, (*batchedWrite).isSaved)
	distinct, tasks := make([]api.WriteOutcome, len(writes)), sched.NewTaskGroup(s.Runtime, len(writes))
	for index, write := range writes {
		if write.isSaved() {
			distinct[index].Result = api.WriteResult{Key: write.Key, Size: len(write.Data), Replicas: write.receipts.ListMembers()}
			continue
		}
		if hasSavedRecord { // A stalled group must not delay the other records' results, or keep their share of the gateway's budget.
			if distinct[index].Err = s.checkGroupResponds(write); distinct[index].Err != nil {
				continue
			}
		}
		tasks.Go(func() { distinct[index].Result, distinct[index].Err = s.writeRecord(write.Record, deadline) })
	}
	tasks.Wait()
	outcomes := make([]api.WriteOutcome, len(items))
	for index, item := range items {
		outcomes[index] = distinct[writes.findIndex(item.Key)]
	}
	return outcomes
}

// checkGroupResponds returns an error if the attempt of write has failed, and too few members of its group answer pings for a quorum.
func (s *Writer) checkGroupResponds(write *batchedWrite) error {
	view := s.Membership.GetLocalState().View
	if !slices.Equal(write.group, view.Ring.FindGroup(write.Key)) {
		return nil
	}
	failed := s.pollGroup(view, write.group)
	for index, position := range write.group {
		if write.receipts.HasReceipt(position) {
			failed.statuses[index] = wire.StatusOK
		}
	}
	responsiveCount := failed.countStatus(wire.StatusOK)
	if write.receipts.IsQuorum(responsiveCount) {
		return nil
	}
	cause := s.classifyFailure()
	if revoked := write.receipts.ListBlockingRevocations(responsiveCount); revoked != nil {
		cause = newRevokedHoldersError(revoked)
	}
	failure := fmt.Errorf("write record %s: %w: %d of %d required members respond", write.Key, cause, responsiveCount, write.receipts.GetRequiredCount())
	return failed.newQuorumError(failure, wire.StatusOK)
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
	if s.collectBatchReceipts(s.Membership.GetLocalState().View, writes) {
		ticket.Complete()
	}
}

// collectBatchReceipts sets the receipts of writes. It returns false if it has stopped waiting for a reply that could save one.
func (s *Writer) collectBatchReceipts(view *membership.View, writes batchedWrites) bool {
	writesByMember := map[placement.Position]batchedWrites{}
	writes.startAttempt(view)
	for _, write := range writes {
		for _, position := range append(listJoiners(view, write.group, write.Key), write.takeUnasked(quorum.GroupSize)...) {
			writesByMember[position] = append(writesByMember[position], write)
		}
	}
	fanout := s.Client.NewFanout(transport.ClassWrite, batchTimeout)
	fanout.Observe = func(reply rpc.Reply) {
		if position := reply.Peer.Position(); reply.GetStatus() != wire.StatusIncomplete && isMissed(reply) {
			s.hints.noteMissedWrites(position, writesByMember[position].listKeys(position)...)
		}
	}
	for _, member := range view.GetMembers(slices.SortedFunc(maps.Keys(writesByMember), placement.Position.Compare)) {
		fanout.Send(member, writesByMember[member.Position()].buildRequest(false))
	}
	for deadline := s.Runtime.Now().Add(batchTimeout); slices.ContainsFunc(writes, (*batchedWrite).canBeSaved); {
		reply, ok := fanout.ReceiveUnlessStalled(fanout.LimitOptionalWait(deadline.Sub(s.Runtime.Now())))
		if !ok {
			return false
		}
		writesByMember[reply.Peer.Position()].addReply(reply)
	}
	return true
}

// addReply counts the reply to the request for writes, and returns its status for each.
func (writes batchedWrites) addReply(reply rpc.Reply) []wire.Status {
	position, statuses := reply.Peer.Position(), wire.DecodeStatuses(reply.GetStatus(), reply.Body, len(writes))
	for index, status := range statuses {
		if write := writes[index]; write.group.Contains(position) {
			if write.pendingCount--; status == wire.StatusOK {
				write.receipts.AddReceipt(position)
			}
		}
	}
	return statuses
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
