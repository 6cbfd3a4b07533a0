package replication

import (
	"errors"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/proof"
	"github.com/fenwick-commons/fenwick/internal/qos"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// Members that are revoked behind a partition keep their leases, and may have every copy of a saved record. So a revoked node
// hands its records over to their groups. Its key may be stolen: it is no source, gives no vote and reads nothing, and each member
// verifies the hashes and bounds what it accepts.
const (
	// revokedShareDivisor gives the part of its capacity that a member accepts from one revoked member.
	revokedShareDivisor     = 32
	concurrentHandOverCount = 16

	handOverText = "this node is revoked and is handing its records over, some of which may have no other copy; keep it running until this alarm clears"
	// unreadableHandOverText replaces handOverText once only unreadable data remains.
	unreadableHandOverText = "this node is revoked and is handing its records over, but cannot read a part of its disk, which may have records with no other copy; " +
		"it goes on trying, so repair the disk, or keep it when you stop the node"
)

// HandleRevokedRequest answers a request of the revoked member with senderKey.
func (s *Service) HandleRevokedRequest(senderKey identity.PublicKey, request transport.Message) transport.Message {
	switch wire.Method(request.Kind) {
	case wire.MethodOfferRecords:
		return wire.Handle(request, s.handleOffer)
	case wire.MethodHandOverRecord:
		return s.handleHandOver(senderKey, record.New(request.Body))
	}
	return wire.StatusUnknownPeer.NewReply()
}

func (s *Service) handleOffer(offered *wire.KeyList) transport.Message {
	keys := *offered
	switch {
	case len(keys) == 0:
		return wire.StatusMalformed.NewReply()
	case s.Store.GetFailure() != nil:
		return wire.StatusDiskFailed.NewReply()
	case !s.Membership.GetStanding().Accepts(record.Span(keys...)):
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

func (s *Service) hasIntactEntry(key record.Key) bool {
	entry, isStored := s.findEntry(key)
	return isStored && !entry.Damaged
}

func (s *Service) handleHandOver(senderKey identity.PublicKey, item record.Record) transport.Message {
	// A record also takes an entry in the index and a header on the disk.
	const minChargedBytes = 256
	chargedBytes, limit := int64(max(len(item.Data), minChargedBytes)), max(s.CapacityBytes/revokedShareDivisor, record.MaxSize)
	switch {
	case !s.Membership.GetStanding().Accepts(record.Span(item.Key)):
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
	status := s.storeRecords(quota.PriorityRepair, []record.Record{item})
	if status != wire.StatusOK {
		allowances.RefundBytes(senderKey, chargedBytes)
	}
	return status.NewReply()
}

// runHandOver waits for the node's revocation, and returns once each member of their groups has confirmed its records.
func (s *Service) runHandOver() {
	for changed := s.Membership.Subscribe(); !s.Membership.IsKeyRevoked(s.Key.Public()); {
		changed.Wait(sched.Forever)
	}
	s.setAlarm(alarmHandOver, handOverText)
	// The other members on its side of a partition may learn of their revocations only through their heartbeats to this node.
	earliestEnd := s.Runtime.Now().Add(s.Network.LeaseDuration())
	for {
		hadUnreadableData := s.Store.HasUnreadableData()
		recordCount, _ := s.Store.CountRange(record.FullRange)
		if s.handOverIndexedRecords(); !hadUnreadableData {
			break
		}
		for count := recordCount; count == recordCount && s.Store.HasUnreadableData(); count, _ = s.Store.CountRange(record.FullRange) {
			s.setAlarm(alarmHandOver, unreadableHandOverText)
			sched.Sleep(s.Runtime, s.getMaxRetryDelay())
		}
		s.setAlarm(alarmHandOver, handOverText)
	}
	sched.Sleep(s.Runtime, max(earliestEnd.Sub(s.Runtime.Now()), 0))
	s.setAlarm(alarmHandOver, "")
}

// handOverIndexedRecords returns once every record that the index had at the call is on a full group.
func (s *Service) handOverIndexedRecords() {
	confirmed := map[placement.Position]record.RangeSet{}
	backoff := sched.Backoff{First: s.getMaxRetryDelay(), Max: max(s.Network.LeaseDuration()/4, s.getMaxRetryDelay())}
	for !s.runHandOverPass(confirmed) {
		sched.Sleep(s.Runtime, sched.AddJitter(s.Runtime, backoff.NextDelay()))
	}
}

// runHandOverPass offers each member the keys of its groups that are not in confirmed, and adds those that it then has.
// It reports whether every record is on a full group.
func (s *Service) runHandOverPass(confirmed map[placement.Position]record.RangeSet) bool {
	published := s.Membership.GetStanding().View
	view, isFinished := s.Membership.BuildHandOverView(), true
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
					accepted, isRefused := s.handOverRange(member, keys)
					confirmed[position], hasRefused[position] = confirmed[position].Add(accepted...), isRefused
				}
			}
			isFinished = isFinished && confirmed[position].Covers(cell.Range)
		}
	}
	return isFinished && s.Membership.GetStanding().View == published
}

// handOverRange sends member the records in keys that it lacks, until it refuses one. accepted is the keys in which it has them all.
func (s *Service) handOverRange(member *identity.Member, keys record.Range) (accepted record.RangeSet, isRefused bool) {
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
			isRefused, isUnreadable = s.handOverPage(member, page)
		}
		if !isRefused && !isUnreadable {
			accepted = accepted.Add(pageKeys)
		}
		remainder, hasRemainder = remainder.After(pageKeys.Last)
	}
	return accepted, isRefused
}

// handOverPage sends member the records of page that it lacks. isUnreadable reports that this node cannot read one of those.
func (s *Service) handOverPage(member *identity.Member, page wire.KeyList) (isRefused, isUnreadable bool) {
	fanout := s.Client.NewFanout(transport.ClassHandoff, summaryTimeout)
	fanout.Send(member, wire.Encode(wire.MethodOfferRecords, &page))
	reply, _ := fanout.ReceiveUnlessStalled(summaryTimeout)
	s.Membership.SyncTableOnMismatch(reply)
	missing, _ := rpc.Decode[proof.Bitmap](reply)
	if missing == nil {
		return true, false
	}
	var refusedCount, unreadableCount atomic.Int32
	tasks := sched.NewTaskGroup(s.Runtime, concurrentHandOverCount)
	for index, key := range page {
		if !missing.Get(index) || refusedCount.Load() > 0 {
			continue
		}
		tasks.Go(func() {
			data, err := s.Store.Get(key)
			if err != nil || record.ComputeKey(data) != key {
				unreadableCount.Add(1)
				return
			}
			s.Governor.Pace(qos.ClassHandoff, len(data))
			request := transport.Message{Kind: uint8(wire.MethodHandOverRecord), Body: data}
			if s.Client.Call(member, transport.ClassHandoff, request, requestTimeout).GetStatus() != wire.StatusOK {
				refusedCount.Add(1)
			}
		})
	}
	tasks.Wait()
	return refusedCount.Load() > 0, unreadableCount.Load() > 0
}
