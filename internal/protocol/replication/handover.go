package replication

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
)

// Members that are revoked behind a partition keep their leases, and may have every copy of a saved record. So a revoked node
// hands its records over to their groups. Its key may be stolen: it is no source, gives no vote and reads nothing, and each member
// verifies the hashes and bounds what it accepts.
const (
	// revokedShareDivisor gives the part of its capacity that a member accepts from one revoked member.
	revokedShareDivisor     = 32
	concurrentHandOverCount = 16

	handOverText        = "this node is revoked and is handing its records over, some of which may have no other copy; keep it running until this alarm clears"
	usedAllowanceFormat = "; member %s accepts no more, because this key has used its hand-over allowance: " +
		"if that lasts, have its operator stop it, delete membership/hand-over and start it"
	stolenKeyText = "this node's key is revoked as stolen, so no member accepts its records, some of which may have no other copy; keep its disk"
	// unreadableHandOverText replaces handOverText once only unreadable data remains.
	unreadableHandOverText = "this node is revoked and is handing its records over, but cannot read a part of its disk, which may have records with no other copy; " +
		"it goes on trying, so repair the disk, or keep it when you stop the node"
	// The next two replace handOverText once every indexed record is handed over.
	missingHandOverFormat = "this node is revoked and is handing its records over, but has lost data that may have no other copy (%s); " +
		"put the file back if you have it, and in any case restart the node"
	restoredHandOverFormat = "this node is revoked and is handing its records over, but its store may have records that only a restart finds (%v); restart the node"
)

// HandOver gives the records of a revoked node to their groups, and receives those of other revoked nodes.
type HandOver struct {
	*Config
	alarms *alarmSet
}

// HandleRevokedRequest answers a request of the revoked member with senderKey.
func (s *HandOver) HandleRevokedRequest(senderKey identity.PublicKey, request transport.Message) transport.Message {
	if s.Membership.IsKeyStolen(senderKey) {
		return wire.StatusUnknownPeer.NewReply()
	}
	switch wire.Method(request.Kind) {
	case wire.MethodOfferRecords:
		return wire.Handle(request, s.handleOffer)
	case wire.MethodHandOverRecord:
		return s.handleHandOver(senderKey, record.New(request.Body))
	}
	return wire.StatusUnknownPeer.NewReply()
}

func (s *HandOver) handleOffer(offered *wire.KeyList) transport.Message {
	keys := *offered
	switch {
	case len(keys) == 0:
		return wire.StatusMalformed.NewReply()
	case s.Store.GetFailure() != nil:
		return wire.StatusDiskFailed.NewReply()
	case !s.Membership.GetLocalState().Accepts(record.Span(keys...)):
		return wire.StatusViewMismatch.NewReply()
	}
	missing := proof.NewBitmap(len(keys))
	for index, key := range keys {
		if !s.hasIntactEntry(key) {
			missing.Set(index)
		}
	}
	return wire.Encode(wire.StatusOK, &missing)
}

func (s *HandOver) hasIntactEntry(key record.Key) bool {
	entry, isStored := s.Store.FindEntry(key)
	return isStored && !entry.Damaged
}

func (s *HandOver) handleHandOver(senderKey identity.PublicKey, item record.Record) transport.Message {
	// A record also takes an entry in the index and a header on the disk.
	const minChargedBytes = 256
	chargedBytes, limit := int64(max(len(item.Data), minChargedBytes)), max(s.CapacityBytes/revokedShareDivisor, record.MaxSize)
	switch {
	case !s.Membership.GetLocalState().Accepts(record.Span(item.Key)):
		return wire.StatusViewMismatch.NewReply()
	case s.hasIntactEntry(item.Key):
		return wire.StatusOK.NewReply()
	}
	allowances := s.Membership.GetAllowances()
	if err := allowances.ChargeBytes(senderKey, chargedBytes, limit); errors.Is(err, membership.ErrAllowanceUsed) {
		return wire.StatusRefused.NewReply()
	} else if err != nil {
		return wire.StatusDiskFailed.NewReply()
	}
	status := s.Store.PutRecords(quota.PriorityRepair, []record.Record{item})
	if status != wire.StatusOK {
		allowances.RefundBytes(senderKey, chargedBytes)
	}
	return status.NewReply()
}

// runHandOver waits for the node's revocation, and keeps an alarm until each member of their groups has confirmed its records.
func (s *HandOver) runHandOver() {
	for changed := s.Membership.Subscribe(); !s.Membership.IsKeyRevoked(s.Key.Public()); {
		changed.Wait(sched.Forever)
	}
	s.alarms.setAlarm(alarmHandOver, handOverText)
	s.clearMemberAlarms()
	// The other members on its side of a partition may learn of their revocations only through their heartbeats to this node.
	earliestEnd := s.Runtime.Now().Add(s.Network.LeaseDuration())
	var view *membership.View
	for {
		hadUnreadableData := s.Store.HasUnreadableData()
		recordCount, _ := s.Store.CountRange(record.FullRange)
		view = s.handOverIndexedRecords(view, earliestEnd)
		if !hadUnreadableData {
			break
		}
		for count := recordCount; count == recordCount && s.Store.HasUnreadableData(); count, _ = s.Store.CountRange(record.FullRange) {
			s.alarms.setAlarm(alarmHandOver, unreadableHandOverText)
			sched.Sleep(s.Runtime, s.getMaxRetryDelay())
		}
		s.alarms.setAlarm(alarmHandOver, handOverText)
	}
	if s.describeUnindexedData() == "" {
		s.retryHandOverStep(view, func(view *membership.View, _ sched.Instant) bool {
			return s.Membership.AcknowledgeRevocation(view, identity.StageHandedOver)
		})
	}
	for ; ; sched.Sleep(s.Runtime, s.Network.LeaseDuration()) { // The operator can put a file back at any time.
		s.clearMemberAlarms() // A comparison from before the revocation may have raised one since.
		s.alarms.setAlarm(alarmHandOver, s.describeUnindexedData())
	}
}

// clearMemberAlarms clears the alarms of repairs and joins, which a revoked node never continues.
func (s *HandOver) clearMemberAlarms() {
	for _, kind := range []alarmKind{alarmPossibleLoss, alarmUnreachable, alarmFull, alarmTooSmall} {
		s.alarms.clearCellAlarm(kind, record.RangeSet{record.FullRange})
	}
}

// describeUnindexedData returns an alarm if the store may lack records that the operator can put back, or has put back since the start.
func (s *HandOver) describeUnindexedData() string {
	if err := s.Store.CheckRestoredData(); err != nil {
		return fmt.Sprintf(restoredHandOverFormat, err)
	} else if missing := s.Store.ListMissingData(); len(missing) > 0 {
		return fmt.Sprintf(missingHandOverFormat, missing[0])
	}
	return ""
}

// handOverProgress is the state of one call of handOverIndexedRecords.
type handOverProgress struct {
	// copied has the keys in which some member has each record, and confirmed those in which a given member has them all.
	copied    record.RangeSet
	confirmed map[placement.Position]record.RangeSet
	// exhausted, if not nil, is a member that has refused a record in this pass because the allowance is used.
	exhausted atomic.Pointer[identity.Member]
}

// retryHandOverStep calls step with a member's view, and the time at which that was requested, until step returns true. It returns the last view.
// previous is an earlier one, or nil. With a stolen key it raises an alarm and never returns.
func (s *HandOver) retryHandOverStep(previous *membership.View, step func(view *membership.View, requestedAt sched.Instant) bool) *membership.View {
	backoff := sched.Backoff{First: s.getMaxRetryDelay(), Max: max(s.Network.LeaseDuration()/4, s.getMaxRetryDelay())}
	for ; ; sched.Sleep(s.Runtime, sched.AddJitter(s.Runtime, backoff.NextDelay())) {
		requestedAt := s.Runtime.Now()
		view := s.Membership.BuildHandOverView(previous) // This also notifies the other revoked members.
		if view != nil {
			previous = view
		}
		if s.Membership.IsKeyStolen(s.Key.Public()) {
			s.alarms.setAlarm(alarmHandOver, stolenKeyText)
		} else if view != nil && step(view, requestedAt) {
			return view
		}
	}
}

// handOverIndexedRecords returns a view from after earliestEnd in which every record that the index had at the call is on a full group.
func (s *HandOver) handOverIndexedRecords(previous *membership.View, earliestEnd sched.Instant) *membership.View {
	progress, isAcknowledged := &handOverProgress{confirmed: map[placement.Position]record.RangeSet{}}, false
	return s.retryHandOverStep(previous, func(view *membership.View, requestedAt sched.Instant) bool {
		isAcknowledged = isAcknowledged || s.Membership.AcknowledgeRevocation(view, identity.StageNotified)
		if s.handOverLastCopies(view, progress) && s.runHandOverPass(view, progress) && requestedAt >= earliestEnd {
			return true
		}
		text := handOverText
		if member := progress.exhausted.Swap(nil); member != nil {
			text += fmt.Sprintf(usedAllowanceFormat, member.Position())
		}
		s.alarms.setAlarm(alarmHandOver, text)
		return false
	})
}

// handOverLastCopies sends the records that no answering member of their group has, and reports whether a member has taken each.
// It precedes the other records, which a member can also fetch from its group, and which could use up the allowance.
func (s *HandOver) handOverLastCopies(view *membership.View, progress *handOverProgress) bool {
	isFinished := true
	for cell := range view.Ring.SplitCells(record.RangeSet{record.FullRange}.Subtract(progress.copied)) {
		accepted, isRefused := s.handOverRange(cell.Range, func(page wire.KeyList) (isRefused, isUnreadable bool) {
			var receivers []*identity.Member
			for _, member := range view.GetMembers(cell.Group) {
				if missing, ok := s.offerRecords(member, page); ok && len(missing) == 0 {
					return false, false
				} else if ok {
					page, receivers = missing, append(receivers, member)
				}
			}
			for _, member := range receivers {
				if isRefused, isUnreadable = s.sendRecords(member, page, progress); !isRefused {
					return false, isUnreadable
				}
			}
			return true, false
		})
		progress.copied, isFinished = progress.copied.Add(accepted...), isFinished && !isRefused
	}
	return isFinished
}

// runHandOverPass offers each member the keys of its groups that are not in progress.confirmed, and adds those that it then has.
// It reports whether every record is on a full group.
func (s *HandOver) runHandOverPass(view *membership.View, progress *handOverProgress) bool {
	confirmed, isFinished := progress.confirmed, true
	hasRefused := map[placement.Position]bool{}
	for cell := range view.Ring.SplitCells(record.RangeSet{record.FullRange}) {
		if count, _ := s.Store.CountRange(cell.Range); count == 0 {
			continue
		}
		isFinished = isFinished && len(cell.Group) == quorum.GroupSize
		for _, member := range view.GetMembers(cell.Group) {
			position := member.Position()
			for _, keys := range (record.RangeSet{cell.Range}).Subtract(confirmed[position]) {
				if !hasRefused[position] {
					accepted, isRefused := s.handOverRange(keys, func(page wire.KeyList) (bool, bool) { return s.handOverPage(member, page, progress) })
					confirmed[position], hasRefused[position] = confirmed[position].Add(accepted...), isRefused
				}
			}
			isFinished = isFinished && confirmed[position].Covers(cell.Range)
		}
	}
	return isFinished
}

// handOverRange calls sendPage for the records in keys, until a page is refused. accepted is the keys of the pages that were sent whole.
func (s *HandOver) handOverRange(keys record.Range, sendPage func(wire.KeyList) (isRefused, isUnreadable bool)) (accepted record.RangeSet, isRefused bool) {
	for remainder, hasRemainder := keys, true; hasRemainder && !isRefused; {
		var page wire.KeyList
		for _, entry := range s.Store.AppendEntries(nil, remainder, wire.MaxListCount) {
			page = append(page, entry.Key)
		}
		pageKeys, isUnreadable := remainder, false
		if len(page) == wire.MaxListCount {
			pageKeys.Last = page[len(page)-1]
		}
		if len(page) > 0 {
			isRefused, isUnreadable = sendPage(page)
		}
		if !isRefused && !isUnreadable {
			accepted = accepted.Add(pageKeys)
		}
		remainder, hasRemainder = remainder.After(pageKeys.Last)
	}
	return accepted, isRefused
}

// handOverPage sends member the records of page that it lacks. isUnreadable reports that this node cannot read one of those.
func (s *HandOver) handOverPage(member *identity.Member, page wire.KeyList, progress *handOverProgress) (isRefused, isUnreadable bool) {
	missing, ok := s.offerRecords(member, page)
	if !ok {
		return true, false
	}
	return s.sendRecords(member, missing, progress)
}

// offerRecords returns the keys of page that member lacks, and false if it has not accepted the offer.
func (s *HandOver) offerRecords(member *identity.Member, page wire.KeyList) (missingKeys wire.KeyList, ok bool) {
	fanout := s.Client.NewFanout(transport.ClassHandoff, summary.Timeout)
	fanout.Send(member, wire.Encode(wire.MethodOfferRecords, &page))
	reply, _ := fanout.ReceiveUnlessStalled(summary.Timeout)
	s.Membership.SyncTableOnMismatch(reply)
	missing, _ := rpc.Decode[proof.Bitmap](reply)
	if missing == nil {
		return nil, false
	}
	for index, key := range page {
		if missing.Get(index) {
			missingKeys = append(missingKeys, key)
		}
	}
	return missingKeys, true
}

// sendRecords sends member the records with keys, until it refuses one.
func (s *HandOver) sendRecords(member *identity.Member, keys wire.KeyList, progress *handOverProgress) (isRefused, isUnreadable bool) {
	var refusedCount, unreadableCount atomic.Int32
	tasks := sched.NewTaskGroup(s.Runtime, concurrentHandOverCount)
	for _, key := range keys {
		if refusedCount.Load() > 0 {
			break
		}
		tasks.Go(func() {
			data, err := s.Store.Get(key)
			if err != nil || record.ComputeKey(data) != key {
				unreadableCount.Add(1)
				return
			}
			s.Governor.Pace(qos.ClassHandoff, len(data))
			request := transport.Message{Kind: uint8(wire.MethodHandOverRecord), Body: data}
			status := s.Client.Call(member, transport.ClassHandoff, request, coordinator.RequestTimeout).GetStatus()
			if status == wire.StatusRefused {
				progress.exhausted.Store(member)
			}
			if status != wire.StatusOK {
				refusedCount.Add(1)
			}
		})
	}
	tasks.Wait()
	return refusedCount.Load() > 0, unreadableCount.Load() > 0
}
