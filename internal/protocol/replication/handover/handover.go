// Package handover gives the records of a revoked node to their groups, and receives those of other revoked nodes.
// Members that are revoked behind a partition keep their leases, and may have every copy of a saved record.
//
// Invariants: the revoked key may be stolen, so its node is no source, gives no vote and reads nothing, and each member verifies the hashes
// and bounds what it accepts. The node's alarm clears only once every record that its store may have is on a full group.
package handover

import (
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
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/alarm"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
)

const (
	concurrentHandOverCount = 16

	usedAllowanceFormat = "; member %s accepts no more, because this key has used its hand-over allowance: " +
		"if that lasts, have its operator stop it, delete membership/hand-over and start it"
	stolenKeyText = "this node's key is revoked as stolen, so no member accepts its records, some of which may have no other copy; keep its disk"
	// unreadableHandOverText replaces alarm.HandOverText once only unreadable data remains.
	unreadableHandOverText = "this node is revoked and is handing its records over, but cannot read a part of its disk, which may have records with no other copy; " +
		"it goes on trying, so repair the disk, or keep it when you stop the node"
	// The next two replace alarm.HandOverText once every indexed record is handed over.
	missingHandOverFormat = "this node is revoked and is handing its records over, but has lost data that may have no other copy (%s); " +
		"put the file back if you have it, and in any case restart the node"
	restoredHandOverFormat = "this node is revoked and is handing its records over, but its store may have records that only a restart finds (%v); restart the node"
)

// Config holds the dependencies of a Service.
type Config struct {
	Runtime       sched.Runtime
	Network       *identity.Network
	Key           identity.PrivateKey
	Client        *rpc.Client
	Membership    *membership.Service
	Store         *replica.GatedStore
	Governor      *qos.Governor
	Alarms        *alarm.Set
	CapacityBytes int64
}

// Service is both sides of a hand-over. A sender's state is a handOverProgress, and a receiver's the saved membership.HandOverAllowances.
type Service struct{ Config }

// RunHandOver waits for the node's revocation, and keeps an alarm until each member of their groups has confirmed its records.
func (s *Service) RunHandOver() {
	for changed := s.Membership.Subscribe(); !s.Membership.IsKeyRevoked(s.Key.Public()); {
		changed.Wait(sched.Forever)
	}
	s.Alarms.SetAlarm(alarm.KindHandOver, alarm.HandOverText)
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
			s.Alarms.SetAlarm(alarm.KindHandOver, unreadableHandOverText)
			sched.Sleep(s.Runtime, s.Network.MaxRetryDelay())
		}
		s.Alarms.SetAlarm(alarm.KindHandOver, alarm.HandOverText)
	}
	if s.describeUnindexedData() == "" {
		s.retryHandOverStep(view, func(view *membership.View, _ sched.Instant) bool {
			return s.Membership.AcknowledgeRevocation(view, identity.StageHandedOver)
		})
	}
	for ; ; sched.Sleep(s.Runtime, s.Network.LeaseDuration()) { // The operator can put a file back at any time.
		s.clearMemberAlarms() // A comparison from before the revocation may have raised one since.
		s.Alarms.SetAlarm(alarm.KindHandOver, s.describeUnindexedData())
	}
}

// clearMemberAlarms clears the alarms of repairs and joins, which a revoked node never continues.
func (s *Service) clearMemberAlarms() {
	for _, kind := range []alarm.Kind{alarm.KindPossibleLoss, alarm.KindUnreachable, alarm.KindFull, alarm.KindTooSmall} {
		s.Alarms.ClearCellAlarm(kind, record.RangeSet{record.FullRange})
	}
}

// describeUnindexedData returns an alarm if the store may lack records that the operator can put back, or has put back since the start.
func (s *Service) describeUnindexedData() string {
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
func (s *Service) retryHandOverStep(previous *membership.View, step func(view *membership.View, requestedAt sched.Instant) bool) *membership.View {
	backoff := sched.Backoff{First: s.Network.MaxRetryDelay(), Max: max(s.Network.LeaseDuration()/4, s.Network.MaxRetryDelay())}
	for ; ; sched.Sleep(s.Runtime, sched.AddJitter(s.Runtime, backoff.NextDelay())) {
		requestedAt := s.Runtime.Now()
		view := s.Membership.BuildHandOverView(previous) // This also notifies the other revoked members.
		if view != nil {
			previous = view
		}
		if s.Membership.IsKeyStolen(s.Key.Public()) {
			s.Alarms.SetAlarm(alarm.KindHandOver, stolenKeyText)
		} else if view != nil && step(view, requestedAt) {
			return view
		}
	}
}

// handOverIndexedRecords returns a view from after earliestEnd in which every record that the index had at the call is on a full group.
func (s *Service) handOverIndexedRecords(previous *membership.View, earliestEnd sched.Instant) *membership.View {
	progress, isAcknowledged := &handOverProgress{confirmed: map[placement.Position]record.RangeSet{}}, false
	return s.retryHandOverStep(previous, func(view *membership.View, requestedAt sched.Instant) bool {
		isAcknowledged = isAcknowledged || s.Membership.AcknowledgeRevocation(view, identity.StageNotified)
		if s.handOverLastCopies(view, progress) && s.runHandOverPass(view, progress) && requestedAt >= earliestEnd {
			return true
		}
		text := alarm.HandOverText
		if member := progress.exhausted.Swap(nil); member != nil {
			text += fmt.Sprintf(usedAllowanceFormat, member.Position())
		}
		s.Alarms.SetAlarm(alarm.KindHandOver, text)
		return false
	})
}

// handOverLastCopies sends the records that no answering member of their group has, and reports whether a member has taken each.
// It precedes the other records, which a member can also fetch from its group, and which could use up the allowance.
func (s *Service) handOverLastCopies(view *membership.View, progress *handOverProgress) bool {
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
func (s *Service) runHandOverPass(view *membership.View, progress *handOverProgress) bool {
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
func (s *Service) handOverRange(keys record.Range, sendPage func(wire.KeyList) (isRefused, isUnreadable bool)) (accepted record.RangeSet, isRefused bool) {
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
func (s *Service) handOverPage(member *identity.Member, page wire.KeyList, progress *handOverProgress) (isRefused, isUnreadable bool) {
	missing, ok := s.offerRecords(member, page)
	if !ok {
		return true, false
	}
	return s.sendRecords(member, missing, progress)
}

// offerRecords returns the keys of page that member lacks, and false if it has not accepted the offer.
func (s *Service) offerRecords(member *identity.Member, page wire.KeyList) (missingKeys wire.KeyList, ok bool) {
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
func (s *Service) sendRecords(member *identity.Member, keys wire.KeyList, progress *handOverProgress) (isRefused, isUnreadable bool) {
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
