package coordinator

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/rules/writequorum"
)

const (
	// forwardingMemberCount is the network size up to which a node can keep a connection to every member.
	forwardingMemberCount = 200
	// maxForwardCount bounds the forwarded attempts of one write, and the forwarders of one attempt. One of so many members is not faulty.
	maxForwardCount = quorum.MaxMissing + 1
	// A write is hedged after minForwardHedgeDelay if its forwarder is silent, and after minRunningHedgeDelay if that has reported it.
	minForwardHedgeDelay = 50 * time.Millisecond
	minRunningHedgeDelay = 500 * time.Millisecond
	// hedgeRetryInterval is the time after which a write whose hedge was not allowed asks again.
	hedgeRetryInterval = 100 * time.Millisecond
	// forwardTimeout leaves the entry node the time for one attempt of its own.
	forwardTimeout = RequestTimeout - firstAttemptTimeout
)

// WritePath selects how an entry node sends a record to its close group.
type WritePath string

// The write paths.
const (
	WritePathFanout  WritePath = "fanout"
	WritePathForward WritePath = "forward"
)

// forwardWrite has one member write to the group, if that path applies, and returns the receipts that verify.
func (s *Writer) forwardWrite(item record.Record, deadline sched.Instant) (receipts writequorum.ReceiptTally, err error) {
	if !s.shouldForward(s.Membership.GetLocalState().View, item) {
		return receipts, nil
	}
	if len(item.Data) > s.getWholeSizeLimit() { // Its time on the link would be taken for a standing queue.
		return s.tryForwarders(item, deadline, s.probeForwarder)
	}
	ticket, err := s.forwards.AdmitRequest(len(item.Data), getAdmissionDeadline(deadline))
	if err != nil {
		return receipts, fmt.Errorf("%w: %w", api.ErrBusy, err)
	}
	defer ticket.Close()
	receipts, err = s.tryForwarders(item, deadline, func(*identity.Member, *flow.Ticket) func(bool) bool {
		return func(bool) bool { return ticket.TryHedge() }
	})
	if receipts.IsSaved() {
		ticket.Complete()
	}
	return receipts, err
}

// hedgePolicy is called once a write has been sent to forwarder. tryHedge reports whether that write, which is late, may go to a further member.
// hasArrived states that a forwarder has reported the write.
type hedgePolicy func(forwarder *identity.Member, uplinkTicket *flow.Ticket) (tryHedge func(hasArrived bool) bool)

// probeForwarder is the hedgePolicy of large records, whose transfer can outlast the hedge delay. A ping overtakes the record,
// so until the record has arrived, only a forwarder that has not answered the ping gets a hedge.
func (s *Writer) probeForwarder(forwarder *identity.Member, uplinkTicket *flow.Ticket) (tryHedge func(hasArrived bool) bool) {
	var hasAnswered atomic.Bool
	s.Client.Send(forwarder, transport.ClassControl, wire.MethodPing.NewRequest(), firstAttemptTimeout, func(reply rpc.Reply) {
		hasAnswered.Store(reply.GetStatus() != wire.StatusNoReply)
	})
	return func(hasArrived bool) bool {
		if hasArrived {
			return uplinkTicket.TryExclusiveHedge()
		}
		return !hasAnswered.Load() && uplinkTicket.TryHedge()
	}
}

// tryForwarders tries another member after a stalled or overloaded one or a view mismatch, because a direct write would cost up to 7 handshakes.
func (s *Writer) tryForwarders(item record.Record, deadline sched.Instant, prepareHedge hedgePolicy) (receipts writequorum.ReceiptTally, _ error) {
	var overloaded []placement.Position // The members that have refused. None is asked again.
	for range maxForwardCount {
		view := s.Membership.GetLocalState().View
		if !s.shouldForward(view, item) {
			return receipts, nil
		}
		group := view.Ring.FindGroup(item.Key)
		members, _ := s.RankMembers(view.GetMembers(group))
		candidates := slices.DeleteFunc(slices.Clone(members), func(member *identity.Member) bool { return slices.Contains(overloaded, member.Position()) })
		if len(candidates) == 0 {
			return receipts, nil
		}
		ticket, err := s.uplink.AdmitMessage(len(item.Data), getAdmissionDeadline(deadline))
		if err != nil {
			return receipts, fmt.Errorf("%w: %w", api.ErrBusy, err)
		}
		s.Stage.YieldUplink(len(item.Data))
		header := wire.Write{Key: item.Key, Group: group.ComputeID(), Mode: wire.WriteForward, Nonce: uint64(sched.DrawInt(s.Runtime, math.MaxInt))}
		header.Origin, header.Verifier = s.SignOrigin(item.Key, members), s.Key.Public()
		reply, earlierRefusers := s.callForwarders(candidates, header, item.Data, ticket, deadline, prepareHedge)
		overloaded = append(overloaded, earlierRefusers...)
		if reply.GetStatus() != wire.StatusNoReply {
			ticket.Complete()
		}
		ticket.Close()
		if forwarded, _ := rpc.Decode[wire.ForwardReply](reply); forwarded != nil {
			// A revocation that has arrived meanwhile counts too.
			receipts = writequorum.NewReceiptTally(group, s.Membership.GetLocalState().Revocations.FindHolders(item.Key))
			s.addVerifiedReceipts(&receipts, &header, members, forwarded.Receipts)
			return receipts, nil
		}
		tableSync := s.Membership.SyncTableOnMismatch(reply)
		switch {
		case reply.GetStatus() == wire.StatusNoCredit && len(overloaded) >= quorum.MaxMissing:
			return receipts, fmt.Errorf("%w: %d members of its group have refused to forward it, because their links or the group's disks are overloaded",
				api.ErrBusy, len(overloaded)+1)
		case reply.GetStatus() == wire.StatusNoCredit:
			overloaded = append(overloaded, reply.Peer.Position())
		case tableSync != nil:
			tableSync.Wait(maxRetryDelay)
		case !s.Client.GetHealth(reply.Peer).IsStalled:
			return receipts, nil
		}
	}
	return receipts, nil
}

// handleForwardedWrite writes data to group for another node. It makes one attempt, so that node has the retries and the errors.
func (s *Writer) handleForwardedWrite(view *membership.View, group placement.Group, header wire.Write, data []byte) transport.Message {
	item, deadline := record.Record{Key: header.Key, Data: data}, s.Runtime.Now().Add(forwardTimeout)
	isLarge := len(data) > s.getWholeSizeLimit()
	ticket, err := s.admitWrite(item, isLarge, getAdmissionDeadline(deadline))
	if errors.Is(err, api.ErrBusy) {
		return wire.StatusNoCredit.NewReply()
	} else if err != nil {
		return wire.StatusBusy.NewReply()
	}
	defer ticket.Close()
	current := &attempt{group: group, resendDeadline: deadline, queuedDeadline: deadline, ticket: ticket, isScattered: isLarge}
	current.receipts = writequorum.NewReceiptTally(group, view.Revocations.FindHolders(item.Key))
	if isLarge {
		scatter, isDelivered := s.scatterRecord(item, deadline, ticket, header.SilentForwarder)
		if ticket.ReleaseLink(); !isDelivered || scatter.Size == 0 {
			return wire.StatusIncomplete.NewReply()
		}
		header.Scatter = scatter
	}
	header.Mode, current.deadline = wire.WriteTagged, s.Runtime.Now().Add(firstAttemptTimeout)
	receipts := s.collectReceipts(view, current, header, data)
	if current.countStatus(wire.StatusNoCredit) > quorum.MaxMissing {
		return wire.StatusNoCredit.NewReply()
	}
	if current.receipts.IsSaved() {
		ticket.Complete()
	}
	return wire.Encode(wire.StatusOK, &wire.ForwardReply{Receipts: receipts})
}

// callForwarders sends header and data to the first of members, and returns the first reply. It also goes to the second member
// if the first neither replies nor reports that it has the record, because noticing a paused forwarder takes 200 ms or more.
// A forwarder that has the record may have a slow uplink, so a write that stays unanswered goes to up to maxForwardCount members.
// A refusal does not end the wait while another forwarder is pending: its sender is added to earlierRefusers.
func (s *Writer) callForwarders(
	members []*identity.Member, header wire.Write, data []byte, ticket *flow.Ticket, deadline sched.Instant, prepareHedge hedgePolicy,
) (_ rpc.Reply, earlierRefusers []placement.Position) {
	request, startedAt := buildWholeWrite(header, data), s.Runtime.Now()
	var runningCount atomic.Int32
	var reportedAt atomic.Int64 // The first report, or zero.
	request.OnSlowHandler = func(isRunning bool) {
		if isRunning {
			runningCount.Add(1)
			reportedAt.CompareAndSwap(0, int64(s.Runtime.Now()))
			ticket.Complete() // The forwarder admits the record to its own link.
		} else {
			runningCount.Add(-1)
		}
	}
	// Under overload, a second request for a forwarder that is merely slow would double the load. So all waits follow the usual latency.
	lateDelay := 4 * s.Client.GetWriteLatency()
	timeout, hedgeDelay := min(max(retryTimeout, lateDelay), RequestTimeout/3), max(minForwardHedgeDelay, lateDelay)
	runningHedgeDelay := min(max(minRunningHedgeDelay, lateDelay), RequestTimeout/3)
	fanout := s.Client.NewFanout(transport.ClassWrite, RequestTimeout)
	fanout.Send(members[0], request)
	tryHedge := prepareHedge(members[0], ticket)
	dialTime := s.estimateDialTime(members[0])
	hedgeDelay += dialTime
	unasked, sentAt := slices.Clone(members[1:]), startedAt
	sendHedge := func() {
		header.SilentForwarder = new(members[0].Position())
		request.Header = buildWholeWrite(header, nil).Header
		index := max(slices.IndexFunc(unasked, func(member *identity.Member) bool { return !s.Client.GetHealth(member).IsLate }), 0)
		fanout.Send(unasked[index], request)
		unasked, sentAt = slices.Delete(unasked, index, index+1), s.Runtime.Now()
	}
	if len(unasked) > 0 && hedgeDelay < timeout {
		if reply, ok := fanout.ReceiveUnlessStalled(min(hedgeDelay, deadline.Sub(startedAt))); ok {
			return reply, nil
		}
		if runningCount.Load() == 0 && tryHedge(false) || s.Client.GetHealth(members[0]).IsStalled {
			sendHedge()
		}
	}
	var overdue []*identity.Member
	for timeoutAt := min(startedAt.Add(timeout), deadline); ; {
		wakeAt, canHedge := timeoutAt, len(unasked) > 0 && fanout.CountPending()+len(earlierRefusers) < maxForwardCount
		if canHedge {
			wakeAt = min(wakeAt, max(sentAt.Add(runningHedgeDelay), s.Runtime.Now().Add(hedgeRetryInterval)))
		}
		if reply, ok := fanout.ReceiveUnlessStalled(wakeAt.Sub(s.Runtime.Now())); ok {
			if reply.GetStatus() == wire.StatusNoCredit && fanout.CountPending() > 0 {
				earlierRefusers = append(earlierRefusers, reply.Peer.Position())
				continue
			}
			if reply.GetStatus() == wire.StatusOK && reply.Elapsed < runningHedgeDelay { // The group is prompt, so the earlier forwarders are the cause.
				for _, forwarder := range overdue {
					s.Client.MarkLate(forwarder)
				}
			}
			return reply, earlierRefusers
		}
		now, areAllStalled, areAllLate := s.Runtime.Now(), true, true
		for _, forwarder := range fanout.ListPending() {
			health := s.Client.CheckHealth(forwarder, transport.ClassWrite, startedAt)
			areAllStalled, areAllLate = areAllStalled && health.IsStalled, areAllLate && (health.IsLate || health.IsStalled)
		}
		if areAllStalled || now >= deadline || now >= timeoutAt && runningCount.Load() == 0 {
			return rpc.Reply{Peer: fanout.ListPending()[0], Message: wire.StatusNoReply.NewReply()}, earlierRefusers
		} else if now >= timeoutAt {
			timeoutAt = min(now.Add(firstAttemptTimeout), deadline)
		}
		// Each copy for the group may take as long as the first hop did, so busy links and processors cause no hedge.
		arrivedAt := sched.Instant(reportedAt.Load()).Add(-transport.ProgressInterval)
		isOverdue := reportedAt.Load() != 0 && now.Sub(arrivedAt) >= quorum.GroupSize*(arrivedAt.Sub(startedAt)-dialTime)
		// TryRepeat charges the further copy to the uplink.
		if canHedge && now.Sub(sentAt) >= runningHedgeDelay && (areAllLate || isOverdue && tryHedge(true)) && ticket.TryRepeat() {
			overdue = slices.Clone(fanout.ListPending())
			sendHedge()
		}
	}
}

// shouldForward is false if the node writes item directly.
func (s *Writer) shouldForward(view *membership.View, item record.Record) bool {
	path := s.Options.WritePath
	if path == WritePathFanout || path != WritePathForward && view.Ring.Len() <= forwardingMemberCount {
		return false
	}
	// A larger record would take longer on one connection than the handshakes that it saves. See journal/decisions/cold-connections.md.
	_, scaledSize := s.choosePartSize()
	if len(item.Data) > max(2*scaledSize, replica.SmallRecordSize) {
		return false
	}
	group := view.Ring.FindGroup(item.Key)
	if len(group) == 0 || group.Contains(view.Self.Position()) || writequorum.NewReceiptTally(group, view.Revocations.FindHolders(item.Key)).IsQuorumRaised() {
		return false
	}
	return path == WritePathForward || slices.ContainsFunc(view.GetMembers(group), func(member *identity.Member) bool { return !s.Client.IsConnected(member) })
}

// addVerifiedReceipts adds to receipts each of members that has a valid one for header in candidates.
func (s *Writer) addVerifiedReceipts(receipts *writequorum.ReceiptTally, header *wire.Write, members []*identity.Member, candidates []wire.Receipt) {
	message := replica.BuildReceiptMessage(s.Network, header)
	for _, member := range members {
		index := slices.IndexFunc(candidates, func(receipt wire.Receipt) bool { return receipt.Member == member.Position() })
		if index >= 0 && s.Authenticator.VerifyTag(member.Certificate.PublicKey, message, candidates[index].Tag) {
			receipts.AddReceipt(member.Position())
		}
	}
}
