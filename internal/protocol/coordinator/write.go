package coordinator

import (
	"cmp"
	"fmt"
	"slices"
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
	// initialUplinkBytes takes 0.8 s at 20 Mbit/s, which is well below firstAttemptTimeout.
	initialUplinkBytes = 2 << 20
	// progressTimeout is the time without a receipt after which a failed write reports a member's disk as hung.
	progressTimeout = RequestTimeout / 2
)

// Writer writes records to their groups, for its own clients and for the entry nodes that forward to it.
type Writer struct {
	*peerClient
	*uplinkState
	relay *Relay
	hints *HintSender
	// forwards admits forwarded writes from their start to their receipts.
	forwards *flow.Link
}

// CheckAdmission implements api.Node. The key is not known yet, so it counts one copy on the uplink, and no group's queue.
func (s *Writer) CheckAdmission(size int) error {
	deadline := s.Runtime.Now().Add(admissionTimeout)
	if err := cmp.Or(s.forwards.CheckRequestAdmission(deadline), s.uplink.CheckAdmission(size, deadline)); err != nil {
		return fmt.Errorf("%w: %w", api.ErrBusy, err)
	}
	return nil
}

// WriteRecord implements api.Node.
func (s *Writer) WriteRecord(item record.Record) (api.WriteResult, error) {
	return s.writeRecord(item, s.Runtime.Now().Add(RequestTimeout))
}

func (s *Writer) writeRecord(item record.Record, deadline sched.Instant) (api.WriteResult, error) {
	receipts, err := s.forwardWrite(item, deadline)
	if err == nil && !receipts.IsSaved() {
		receipts, err = s.writeToGroup(item, deadline)
	}
	if err != nil {
		return api.WriteResult{}, fmt.Errorf("write record %s: %w", item.Key, err)
	}
	return api.WriteResult{Key: item.Key, Size: len(item.Data), Replicas: receipts.ListMembers()}, nil
}

// writeToGroup returns a quorum of receipts for item, which it sends to each member or scatters.
func (s *Writer) writeToGroup(item record.Record, deadline sched.Instant) (writequorum.ReceiptTally, error) {
	isLarge := len(item.Data) > s.getWholeSizeLimit()
	header, usesParts, needsScatter := wire.Write{Key: item.Key}, isLarge, isLarge
	ticket, err := s.admitWrite(item, usesParts, getAdmissionDeadline(deadline))
	if err != nil {
		return writequorum.ReceiptTally{}, err
	}
	defer func() { ticket.Close() }()
	for retries, isAdmitted := s.newRetrySchedule(deadline), true; ; isAdmitted = usesParts {
		if needsScatter {
			var isDelivered bool
			header.Scatter, isDelivered = s.scatterRecord(item, deadline, ticket, nil)
			ticket.ReleaseLink()
			usesParts = header.Scatter.Size > 0
			needsScatter, isAdmitted = !isDelivered, usesParts
		}
		if !isAdmitted { // Each round of whole copies is admitted like a new write.
			ticket.Close()
			next, err := s.admitWrite(item, false, getAdmissionDeadline(deadline))
			if err != nil {
				return writequorum.ReceiptTally{}, err
			}
			ticket = next
		}
		view := s.Membership.GetLocalState().View
		current := &attempt{group: view.Ring.FindGroup(item.Key), deadline: retries.getAttemptDeadline(), ticket: ticket, isScattered: usesParts}
		current.receipts = writequorum.NewReceiptTally(current.group, view.Revocations.FindHolders(item.Key))
		if revoked := current.receipts.ListBlockingRevocations(quorum.GroupSize); revoked != nil {
			return current.receipts, newRevokedHoldersError(revoked)
		}
		if !needsScatter {
			current.resendDeadline = deadline
			current.queuedDeadline = deadline
		}
		if isLarge && !usesParts {
			current.deadline = deadline // Whole copies of a large record show no progress.
		}
		header.Group = current.group.ComputeID()
		s.collectReceipts(view, current, header, item.Data)
		receipts := current.receipts
		if receipts.IsSaved() {
			ticket.Complete()
			return receipts, nil
		}
		ticket.ReleaseLink()
		cause := s.classifyFailure()
		var storing []placement.Position
		if s.Runtime.Now() >= deadline {
			storing = current.listStoringMembers(view.Self.Position())
		}
		if current.countStatus(wire.StatusFull) > quorum.MaxMissing {
			cause = api.ErrGroupFull
		} else if current.countStatus(wire.StatusNoCredit) > quorum.MaxMissing {
			cause = api.ErrBusy
		} else if s.hasGroupChanged(current, item.Key) || retries.waitToRetry(current) {
			continue
		} else if revoked := receipts.ListBlockingRevocations(receipts.CountReceipts()); revoked != nil {
			cause = newRevokedHoldersError(revoked)
		} else if current.isQueued || s.isQueuedOnPaths(view, current, deadline) ||
			current.hasResponsiveQuorum(storing) && ticket.HasProgressingQuorum(s.Runtime.Now().Add(-progressTimeout)) {
			cause = api.ErrBusy
		}
		failure := fmt.Errorf("%w: %d of %d required receipts from %d members", cause, receipts.CountReceipts(), receipts.GetRequiredCount(), len(current.group))
		return receipts, current.newQuorumError(failure, wire.StatusOK, storing...)
	}
}

// getAdmissionDeadline returns the time by which a request that must end at deadline has to be expected to end.
func getAdmissionDeadline(deadline sched.Instant) sched.Instant {
	return deadline.Add(admissionTimeout - RequestTimeout)
}

// admitWrite waits until the uplink and a quorum of the group have room for item.
func (s *Writer) admitWrite(item record.Record, isScattered bool, deadline sched.Instant) (*flow.Ticket, error) {
	view := s.Membership.GetLocalState().View
	write := flow.Write{Group: view.Ring.FindGroup(item.Key), Self: view.Self.Position(), Size: len(item.Data), IsScattered: isScattered}
	ticket, err := s.uplink.AdmitWrite(write, deadline)
	if err != nil {
		members := view.GetMembers(write.Group)
		if s.Client.CountResponsive(members) < len(members)-quorum.MaxMissing {
			return nil, s.pollGroup(view, write.Group).newQuorumError(fmt.Errorf("%w: %w", s.classifyFailure(), err), wire.StatusOK)
		}
		return nil, fmt.Errorf("%w: %w", api.ErrBusy, err)
	}
	if isScattered {
		s.Stage.YieldUplink(write.Size)
	} else {
		s.Stage.YieldUplink(write.Size * quorum.GroupSize)
	}
	return ticket, nil
}

// isQueuedOnPaths reports whether failed has lasted until the write's deadline for lack of copies that are still on their way.
func (s *Writer) isQueuedOnPaths(view *membership.View, failed *attempt, deadline sched.Instant) bool {
	return s.Runtime.Now() >= deadline && failed.receipts.IsQuorum(failed.countStatus(wire.StatusOK)+s.countUnanswered(view, failed))
}

// hasGroupChanged reports whether failed ended in time, and key has another group by now. A retry then needs no delay.
func (s *Writer) hasGroupChanged(failed *attempt, key record.Key) bool {
	return s.Runtime.Now() < failed.deadline && !slices.Equal(failed.group, s.Membership.GetLocalState().Ring.FindGroup(key))
}

// buildWrite returns the request for member. It has data as its body unless member has been sent the parts.
func buildWrite(view *membership.View, member *identity.Member, header wire.Write, data []byte) transport.Message {
	if header.Scatter.Size > 0 && member.Position() != view.Self.Position() {
		return wire.Encode(wire.MethodWrite, &header)
	}
	return buildWholeWrite(header, data)
}

func buildWholeWrite(header wire.Write, data []byte) transport.Message {
	header.Scatter = wire.Scatter{}
	request := wire.Encode(wire.MethodWrite, &header)
	request.Body = data
	return request
}

// collectReceipts asks the whole group to store data, and returns once current.receipts is a quorum or none can be expected.
// In the mode wire.WriteTagged, it returns the receipts with their tags.
func (s *Writer) collectReceipts(view *membership.View, current *attempt, header wire.Write, data []byte) []wire.Receipt {
	fanout := s.Client.NewFanout(transport.ClassWrite, RequestTimeout)
	observeMissedWrite, ticket := s.hints.observeMissedWrites(header.Key), current.ticket
	fanout.Quorum = min(current.receipts.GetRequiredCount(), len(current.group))
	fanout.Observe = func(reply rpc.Reply) {
		ticket.AddReply(reply)
		if !reply.IsInterim {
			observeMissedWrite(reply)
		}
	}
	sendRequest := func(member *identity.Member) {
		ticket.AddRequest(member.Position())
		fanout.SendWithInterimReply(member, buildWrite(view, member, header, data))
	}
	for _, member := range view.GetMembers(current.group) {
		sendRequest(member)
	}
	for _, joiner := range view.GetMembers(listJoiners(view, current.group, header.Key)) {
		request := buildWrite(view, joiner, wire.Write{Key: header.Key, Mode: wire.WriteCopy, Scatter: header.Scatter}, data)
		s.Client.Send(joiner, transport.ClassWrite, request, RequestTimeout, func(rpc.Reply) {})
	}
	var wholeReceivers []*identity.Member
	pendingResendCount, retryDeadline := 0, current.deadline
	tagged := []wire.Receipt{}
	for !current.receipts.IsSaved() {
		reply, ok := s.receiveWriteReply(fanout, current)
		if !ok && s.extendQueuedAttempt(current, header.Key) {
			for _, member := range view.GetMembers(current.resetTransientFailures()) {
				wholeReceivers = slices.DeleteFunc(wholeReceivers, func(other *identity.Member) bool { return other == member })
				sendRequest(member)
			}
			continue
		} else if !ok {
			break
		}
		if reply.IsInterim {
			current.slowMembers = append(current.slowMembers, reply.Peer.Position())
			continue
		}
		s.recordReply(current, reply)
		if slices.Contains(wholeReceivers, reply.Peer) {
			if pendingResendCount--; pendingResendCount == 0 {
				current.deadline = retryDeadline // The requests to other members may need a retry.
			}
		} else if reply.GetStatus() == wire.StatusIncomplete && current.resendDeadline != 0 {
			// No relay can be relied on, so the member gets the whole record, and the time for it.
			wholeReceivers, current.deadline = append(wholeReceivers, reply.Peer), current.resendDeadline
			pendingResendCount++
			ticket.AddRequest(reply.Peer.Position())
			fanout.Send(reply.Peer, buildWholeWrite(header, data))
		}
		if reply.GetStatus() != wire.StatusOK {
			continue
		}
		if header.Mode != wire.WriteTagged {
			current.receipts.AddReceipt(reply.Peer.Position())
		} else if decoded, _ := rpc.Decode[wire.WriteReply](reply); decoded != nil && current.receipts.AddReceipt(reply.Peer.Position()) {
			tagged = append(tagged, wire.Receipt{Member: reply.Peer.Position(), Tag: decoded.Tag})
		}
	}
	return tagged
}

// extendQueuedAttempt gives current more time if it has timed out on a saturated uplink or on slow disks, where a retry would queue behind its own copies.
func (s *Writer) extendQueuedAttempt(current *attempt, key record.Key) bool {
	now := s.Runtime.Now()
	isLate := current.queuedDeadline != 0 && now >= current.deadline
	awaitsDisks := isLate && current.isAwaitingDisks(s.Membership.GetLocalState().View, key)
	current.isQueued = isLate && !current.isScattered && (current.ticket.IsQueued() || s.getQueueingAllowance() > 0)
	if !current.isQueued && !awaitsDisks || now >= current.queuedDeadline {
		return false
	}
	current.deadline = min(now.Add(firstAttemptTimeout), current.queuedDeadline)
	return true
}

// resetTransientFailures clears the replies of the members that an extended attempt must ask again, because the disks that it awaits may hang, and returns them.
// None has a receipt or a pending request. It returns none on a saturated uplink.
func (a *attempt) resetTransientFailures() (failed []placement.Position) {
	if a.isQueued {
		return nil
	}
	transientStatuses := []wire.Status{wire.StatusNoReply, wire.StatusNotVoting, wire.StatusViewMismatch, wire.StatusUnknownPeer, wire.StatusBusy, wire.StatusNoCredit}
	for index, position := range a.group {
		if slices.Contains(transientStatuses, a.statuses[index]) {
			a.statuses[index], failed = 0, append(failed, position)
		}
	}
	a.slowMembers = slices.DeleteFunc(a.slowMembers, func(position placement.Position) bool { return slices.Contains(failed, position) })
	return failed
}

// isAwaitingDisks reports whether key still has the attempt's group in view, and a quorum of it has stored the record or is storing it.
func (a *attempt) isAwaitingDisks(view *membership.View, key record.Key) bool {
	storingCount := 0
	for index, position := range a.group {
		if a.statuses[index] == 0 && (position == view.Self.Position() || slices.Contains(a.slowMembers, position)) {
			storingCount++
		}
	}
	return a.receipts.IsQuorum(storingCount+a.countStatus(wire.StatusOK)) && slices.Equal(a.group, view.Ring.FindGroup(key))
}

// hasResponsiveQuorum reports whether a quorum has stored the record, has refused it for a full queue, or is in storing.
func (a *attempt) hasResponsiveQuorum(storing []placement.Position) bool {
	return a.receipts.IsQuorum(a.countStatus(wire.StatusOK) + a.countStatus(wire.StatusBusy) + a.countStatus(wire.StatusNoCredit) + len(storing))
}

// listStoringMembers returns the members that have reported their copy and given no other reply.
// It accepts wire.StatusNoReply, because the requests can time out at the same instant as the write.
func (a *attempt) listStoringMembers(self placement.Position) (storing []placement.Position) {
	for index, position := range a.group {
		if status := a.statuses[index]; (status == 0 || status == wire.StatusNoReply) && (position == self || slices.Contains(a.slowMembers, position)) {
			storing = append(storing, position)
		}
	}
	return storing
}

// receiveWriteReply returns the next reply of current, or false once a retry is better than waiting.
func (s *Writer) receiveWriteReply(fanout *rpc.Fanout, current *attempt) (rpc.Reply, bool) {
	timeout := current.deadline.Sub(s.Runtime.Now())
	if current.countStatus(wire.StatusNoCredit) > quorum.MaxMissing {
		return rpc.Reply{}, false
	}
	// Views converge, and a newcomer starts to give receipts, a few round trips after a take-over.
	if current.tableSync != nil || current.receipts.IsQuorum(current.receipts.CountReceipts()+current.countStatus(wire.StatusNotVoting)) {
		return fanout.ReceiveUnlessStalled(fanout.LimitOptionalWait(timeout))
	}
	if reply, ok := fanout.ReceiveUnlessStalled(timeout); ok {
		return reply, true
	}
	// A member may only look stalled, and a retry in the same view would queue the same bytes behind these.
	return fanout.Receive(min(time.Second, current.deadline.Sub(s.Runtime.Now())))
}

// listJoiners returns the joining members that are about to take key over from group.
func listJoiners(view *membership.View, group placement.Group, key record.Key) []placement.Position {
	if view.JoiningCount == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(view.GetFutureRing().FindGroup(key)), group.Contains)
}

// HandleWrite answers wire.MethodWrite.
func (s *Writer) HandleWrite(sender *identity.Member, header *wire.Write, data []byte) transport.Message {
	if header.Scatter.Size > 0 {
		return s.relay.handleScatteredWrite(sender, *header)
	}
	if header.Mode != wire.WriteForward {
		return s.Replica.HandleWrite(sender, header, data)
	}
	localState := s.Membership.GetLocalState()
	if status := replica.CheckWrite(localState, sender, header, data); status != wire.StatusOK {
		return status.NewReply()
	}
	group, isSameGroup := localState.MatchGroup(record.Span(header.Key), header.Group)
	if !isSameGroup {
		return wire.StatusViewMismatch.NewReply()
	}
	return s.handleForwardedWrite(localState.View, group, *header, data)
}
