package coordinator

import (
	"maps"
	"slices"
	"time"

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

const (
	// confirmationTimeout bounds a whole confirmation.
	confirmationTimeout = 2 * replica.ConfirmationReadTimeout
	// The hedge of a confirmation starts at twice the time in which most members have replied, within these bounds.
	minConfirmationHedgeDelay = 250 * time.Millisecond
	maxConfirmationHedgeDelay = replica.ConfirmationReadTimeout / 2
	// maxConfirmationAttemptCount bounds the attempts for a record whose group changes.
	maxConfirmationAttemptCount = 3
)

// ConfirmRecords implements api.Batches.
func (s *Writer) ConfirmRecords(keys []record.Key) []bool {
	items := make([]record.Record, len(keys))
	for index, key := range keys {
		items[index].Key = key
	}
	writes, deadline := newBatchedWrites(items), s.Runtime.Now().Add(confirmationTimeout)
	for range maxConfirmationAttemptCount {
		view := s.Membership.GetLocalState().View
		pending := slices.DeleteFunc(slices.Clone(writes), func(write *batchedWrite) bool {
			return write.isSaved() || write.group != nil && slices.Equal(write.group, view.Ring.FindGroup(write.Key))
		})
		if len(pending) == 0 || s.Runtime.Now() >= deadline {
			break
		}
		attempt := confirmation{writer: s, view: view, writes: pending, fanout: s.Client.NewFanout(transport.ClassWrite, confirmationTimeout)}
		attempt.collectReceipts(deadline)
		if attempt.tableSync != nil && slices.ContainsFunc(pending, func(write *batchedWrite) bool { return !write.isSaved() }) {
			attempt.tableSync.Wait(maxRetryDelay)
		}
	}
	isSaved := make([]bool, len(keys))
	for index, key := range keys {
		isSaved[index] = writes[writes.findIndex(key)].isSaved()
	}
	return isSaved
}

// confirmation is one attempt of ConfirmRecords, in one view.
type confirmation struct {
	writer *Writer
	view   *membership.View
	writes batchedWrites
	fanout *rpc.Fanout
	// requests has the records of each request, by its ID.
	requests []batchedWrites
	// tableSync is the exchange of tables with the first member that has another view, or nil.
	tableSync sched.Signal
}

// collectReceipts sets the receipts of the writes. A confirmation costs each member a seek, so it first asks only a quorum.
// It asks the others once that has replied, has stalled or is late. The first requests stay pending meanwhile.
func (c *confirmation) collectReceipts(deadline sched.Instant) {
	s, startedAt := c.writer, c.writer.Runtime.Now()
	c.writes.startAttempt(c.view)
	for index, write := range c.writes {
		if index > 0 && write.groupID == c.writes[index-1].groupID { // Adjacent records on the same members share their seeks.
			write.unasked = c.writes[index-1].unasked
			continue
		}
		ranked, _ := s.RankMembers(c.view.GetMembers(write.group))
		write.unasked = nil
		for _, member := range ranked {
			write.unasked = append(write.unasked, member.Position())
		}
	}
	c.sendRequests(func(write *batchedWrite) int { return write.receipts.GetRequiredCount() })
	for hedgeAt := min(startedAt.Add(maxConfirmationHedgeDelay), deadline); c.receiveReply(hedgeAt); {
		if 2*c.fanout.CountPending() < len(c.requests) {
			hedgeAt = min(hedgeAt, startedAt.Add(max(minConfirmationHedgeDelay, 2*s.Runtime.Now().Sub(startedAt))))
		}
	}
	c.sendRequests(func(*batchedWrite) int { return quorum.GroupSize })
	for c.receiveReply(deadline) {
	}
}

// sendRequests asks getCount further members for each record that can still be saved.
func (c *confirmation) sendRequests(getCount func(*batchedWrite) int) {
	writesByMember := map[placement.Position]batchedWrites{}
	for _, write := range c.writes {
		if write.canBeSaved() {
			for _, position := range write.takeUnasked(getCount(write)) {
				writesByMember[position] = append(writesByMember[position], write)
			}
		}
	}
	for _, member := range c.view.GetMembers(slices.SortedFunc(maps.Keys(writesByMember), placement.Position.Compare)) {
		requested := writesByMember[member.Position()]
		c.fanout.SendWithID(int32(len(c.requests)), member, requested.buildRequest(true))
		c.requests = append(c.requests, requested)
	}
}

// receiveReply counts one reply. It returns false at deadline, or if no pending reply of a responsive member can save a record.
func (c *confirmation) receiveReply(deadline sched.Instant) bool {
	if !slices.ContainsFunc(c.writes, func(write *batchedWrite) bool { return write.pendingCount > 0 && write.canBeSaved() }) {
		return false
	}
	reply, ok := c.fanout.ReceiveUnlessStalled(c.fanout.LimitOptionalWait(max(0, deadline.Sub(c.writer.Runtime.Now()))))
	if ok && slices.Contains(c.requests[reply.RequestID].addReply(reply), wire.StatusViewMismatch) && c.tableSync == nil {
		c.tableSync = c.writer.Membership.SyncTable(reply.Peer)
	}
	return ok
}
