package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/stripe"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

const (
	receiptDomain = "fenwick receipt v1\x00"
	// minUplinkBytes takes 0.8 s at 20 Mbit/s, which is well below firstAttemptTimeout.
	minUplinkBytes = 2 << 20
	// forwardingMemberCount is the network size up to which a node can keep a connection to every member.
	forwardingMemberCount = 200
	// maxForwardCount bounds the forwarded attempts of one write.
	maxForwardCount      = 2
	minForwardHedgeDelay = 50 * time.Millisecond
)

// WritePath selects how an entry node sends a small record to its close group.
type WritePath string

// The write paths.
const (
	WritePathFanout  WritePath = "fanout"
	WritePathForward WritePath = "forward"
)

// WriteRecord implements api.Node.
func (s *Service) WriteRecord(item record.Record) (api.WriteResult, error) {
	deadline := s.Runtime.Now().Add(requestTimeout)
	pending := s.pendingWrites.admitWrite(s.Membership.GetStanding().Ring.FindGroup(item.Key), len(item.Data), deadline.Add(admissionTimeout-requestTimeout))
	if pending == nil {
		return api.WriteResult{}, fmt.Errorf("write record %s: %w: earlier uploads to its group wait for the uplink or for the members' disks", item.Key, api.ErrBusy)
	}
	defer pending.release()
	return s.writeRecord(item, deadline, pending)
}

// writeRecord reports its requests and their replies to pending.
func (s *Service) writeRecord(item record.Record, deadline sched.Instant, pending *pendingWrite) (api.WriteResult, error) {
	needsScatter := len(item.Data) > s.getWholeSizeLimit()
	sentBytes, copyCount := len(item.Data)*quorum.GroupSize, 1
	if needsScatter {
		sentBytes, copyCount = len(item.Data), quorum.GroupSize
	}
	link, err := s.admitWrite(item.Key, sentBytes, copyCount, deadline)
	if err != nil {
		return api.WriteResult{}, err
	}
	defer func() { link.Release() }()
	s.Stage.YieldUplink(sentBytes)
	header := wire.Write{Key: item.Key}
	var receipts []wire.Receipt
	if !needsScatter {
		if receipts = s.forwardWrite(item, link); len(receipts) > 0 {
			link.Complete()
		}
		link.SetSuspended(false)
		for _, receipt := range receipts {
			pending.addReceipt(receipt.Signer)
		}
	}
	for retries, requiredCount := s.newRetrySchedule(deadline), quorum.Write; len(receipts) < requiredCount; {
		if needsScatter {
			var isDelivered bool
			header.Scatter, isDelivered = s.scatterRecord(item, deadline, link)
			needsScatter = !isDelivered
			link.Release()
		}
		view := s.Membership.GetStanding().View
		revoked := view.Revocations.FindHolders(item.Key)
		requiredCount = revoked.GetWriteQuorum()
		if requiredCount > quorum.GroupSize {
			return api.WriteResult{}, fmt.Errorf("write record %s: %w", item.Key, newRevokedHoldersError(revoked))
		}
		current := &attempt{group: view.Ring.FindGroup(item.Key), deadline: retries.getAttemptDeadline(), pending: pending}
		if !needsScatter {
			current.resendDeadline = deadline
			current.queuedDeadline = deadline
		}
		if current.isScattered = header.Scatter.Size > 0; !current.isScattered {
			current.turn = uplinkTurn{link: link, copyBytes: len(item.Data), startedAt: s.Runtime.Now()}
		}
		header.Group = current.group.ComputeID()
		if receipts = s.collectReceipts(view, current, header, item.Data); len(receipts) >= requiredCount {
			link.Complete()
			break
		}
		link.Release()
		cause := s.classifyFailure()
		var storing []placement.Position
		if s.Runtime.Now() >= deadline {
			storing = current.listStoringMembers(view.Self.Position())
		}
		if current.countStatus(wire.StatusFull) > quorum.MaxMissing {
			cause = api.ErrGroupFull
		} else if s.hasGroupChanged(current, item.Key) || retries.waitToRetry(current) {
			if header.Scatter.Size > 0 {
				continue
			}
			// A retry sends every copy again, so it takes another turn on the link.
			next, err := s.admitWrite(item.Key, sentBytes, copyCount, deadline)
			if err != nil {
				return api.WriteResult{}, err
			}
			link = next
			continue
		} else if len(receipts) >= quorum.Write {
			cause = newRevokedHoldersError(revoked)
		} else if current.isQueued || current.hasResponsiveQuorum(storing) && pending.hasProgressingQuorum() {
			cause = api.ErrBusy
		}
		failure := fmt.Errorf("write record %s: %w: %d of %d required receipts from %d members",
			item.Key, cause, len(receipts), requiredCount, len(current.group))
		return api.WriteResult{}, current.newQuorumError(failure, wire.StatusOK, storing...)
	}
	result := api.WriteResult{Key: item.Key, Size: len(item.Data), Replicas: make([]placement.Position, len(receipts))}
	for index := range receipts {
		result.Replicas[index] = receipts[index].Signer
	}
	return result, nil
}

// admitWrite waits for the turn of a write that has to end by deadline.
func (s *Service) admitWrite(key record.Key, sentBytes, copyCount int, deadline sched.Instant) (*stripe.Reservation, error) {
	link, err := s.uplink.Reserve(sentBytes, copyCount, deadline.Sub(s.Runtime.Now())-(requestTimeout-admissionTimeout))
	if err != nil {
		return nil, fmt.Errorf("write record %s: %w: %w", key, api.ErrBusy, err)
	}
	return link, nil
}

// hasGroupChanged reports whether failed ended in time, and key has another group by now. A retry then needs no delay.
func (s *Service) hasGroupChanged(failed *attempt, key record.Key) bool {
	return s.Runtime.Now() < failed.deadline && !slices.Equal(failed.group, s.Membership.GetStanding().Ring.FindGroup(key))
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

// collectReceipts asks the whole group to store data, and returns on a quorum of receipts or once none can be expected.
func (s *Service) collectReceipts(view *membership.View, current *attempt, header wire.Write, data []byte) []wire.Receipt {
	fanout := s.Client.NewFanout(transport.ClassWrite, requestTimeout)
	observeMissedWrite, pending := s.observeMissedWrites(header.Key), current.pending
	requiredCount := view.Revocations.FindHolders(header.Key).GetWriteQuorum()
	fanout.Quorum = min(requiredCount, len(current.group))
	fanout.Observe = func(reply rpc.Reply) {
		if pending.addReply(reply); !reply.IsInterim {
			observeMissedWrite(reply)
		}
	}
	sendRequest := func(member *identity.Member) {
		pending.addRequest(member.Position(), member.Position() == view.Self.Position())
		fanout.SendWithInterimReply(member, buildWrite(view, member, header, data))
	}
	for _, member := range view.GetMembers(current.group) {
		sendRequest(member)
	}
	for _, joiner := range view.GetMembers(listJoiners(view, current.group, header.Key)) {
		request := buildWrite(view, joiner, wire.Write{Key: header.Key, Mode: wire.WriteCopy, Scatter: header.Scatter}, data)
		s.Client.Send(joiner, transport.ClassWrite, request, requestTimeout, func(rpc.Reply) {})
	}
	var wholeReceivers []*identity.Member
	pendingResendCount, retryDeadline := 0, current.deadline
	receipts := make([]wire.Receipt, 0, requiredCount)
	for len(receipts) < requiredCount {
		reply, ok := s.receiveWriteReply(fanout, current, len(receipts))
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
			current.turn.addReceipt(reply.Elapsed)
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
			pending.addRequest(reply.Peer.Position(), false)
			fanout.Send(reply.Peer, buildWholeWrite(header, data))
		}
		if reply.GetStatus() != wire.StatusOK {
			continue
		}
		if position := reply.Peer.Position(); position != view.Self.Position() && !slices.Contains(current.slowMembers, position) {
			current.turn.addReceipt(reply.Elapsed)
		}
		receipt := wire.Receipt{Signer: reply.Peer.Position()}
		if header.Mode == wire.WriteSigned {
			signed, _ := rpc.Decode[wire.SignatureReply](reply)
			if signed == nil {
				continue
			}
			receipt.Signature = signed.Signature
		}
		receipts = append(receipts, receipt)
	}
	return receipts
}

// extendQueuedAttempt gives current more time if it has timed out on a saturated uplink or on slow disks, where a retry would queue behind its own copies.
func (s *Service) extendQueuedAttempt(current *attempt, key record.Key) bool {
	now := s.Runtime.Now()
	isLate := current.queuedDeadline != 0 && now >= current.deadline
	awaitsDisks := isLate && current.isAwaitingDisks(s.Membership.GetStanding().View, key)
	if current.isQueued = isLate && !current.isScattered && (s.uplink.IsSaturated() || s.getQueueingAllowance() > 0); !current.isQueued && !awaitsDisks || now >= current.queuedDeadline {
		return false
	}
	current.deadline = min(now.Add(firstAttemptTimeout), current.queuedDeadline)
	return true
}

// resetTransientFailures clears the replies of the members that an extended attempt must ask again, because the disks that it awaits may hang, and returns them.
// None has a receipt or a pending request, so no receipt counts twice. It returns none on a saturated uplink.
func (a *attempt) resetTransientFailures() (failed []placement.Position) {
	if a.isQueued {
		return nil
	}
	transientStatuses := []wire.Status{wire.StatusNoReply, wire.StatusNotVoting, wire.StatusViewMismatch, wire.StatusUnknownPeer, wire.StatusBusy}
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
	return storingCount+a.countStatus(wire.StatusOK) >= quorum.Write && slices.Equal(a.group, view.Ring.FindGroup(key))
}

// hasResponsiveQuorum reports whether a quorum has stored the record, has refused it for a full queue, or is in storing.
func (a *attempt) hasResponsiveQuorum(storing []placement.Position) bool {
	return a.countStatus(wire.StatusOK)+a.countStatus(wire.StatusBusy)+len(storing) >= quorum.Write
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
func (s *Service) receiveWriteReply(fanout *rpc.Fanout, current *attempt, receiptCount int) (rpc.Reply, bool) {
	if reply, ok := current.turn.receiveWhileSending(fanout, s.Runtime.Now(), current.deadline); ok {
		return reply, true
	}
	timeout := current.deadline.Sub(s.Runtime.Now())
	// Views converge, and a newcomer starts to give receipts, a few round trips after a take-over.
	if current.tableSync != nil || receiptCount+current.countStatus(wire.StatusNotVoting) >= quorum.Write {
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

// forwardWrite has one member write to the group, if that path applies, and returns the receipts that verify.
// It tries again after a stalled member or a view mismatch, because a direct write would cost up to 7 handshakes.
func (s *Service) forwardWrite(item record.Record, link *stripe.Reservation) []wire.Receipt {
	for range maxForwardCount {
		view := s.Membership.GetStanding().View
		group, members := s.chooseForwarders(view, item.Key)
		if len(members) == 0 {
			return nil
		}
		header := wire.Write{Key: item.Key, Group: group.ComputeID(), Mode: wire.WriteForward, Nonce: uint64(sched.DrawInt(s.Runtime, math.MaxInt))}
		request := buildWholeWrite(header, item.Data)
		request.OnSlowHandler = link.SetSuspended
		reply := s.callForwarders(members, request)
		if forwarded, _ := rpc.Decode[wire.ForwardReply](reply); forwarded != nil {
			return s.verifyReceipts(&header, members, forwarded.Receipts)
		}
		if tableSync := s.Membership.SyncTableOnMismatch(reply); tableSync != nil {
			tableSync.Wait(maxRetryDelay)
		} else if !s.Client.GetHealth(reply.Peer).IsStalled {
			return nil
		}
	}
	return nil
}

// callForwarders sends request to the first of members, and returns the first reply. A small record also goes to the second member
// if that reply is late, because noticing a paused forwarder takes 200 ms or more.
func (s *Service) callForwarders(members []*identity.Member, request transport.Message) rpc.Reply {
	// Under overload, a second request for a forwarder that is merely slow would double the load. So both waits follow the usual latency.
	lateDelay := 4 * s.Client.GetWriteLatency()
	timeout, hedgeDelay := min(max(retryTimeout, lateDelay), requestTimeout/3), max(minForwardHedgeDelay, lateDelay)
	fanout := s.Client.NewFanout(transport.ClassWrite, timeout)
	fanout.Send(members[0], request)
	if len(members) > 1 && len(request.Body) <= smallRecordSize && hedgeDelay < timeout {
		if reply, ok := fanout.ReceiveUnlessStalled(hedgeDelay); ok {
			return reply
		}
		fanout.Send(members[1], request)
		timeout -= hedgeDelay
	}
	if reply, ok := fanout.ReceiveUnlessStalled(timeout); ok {
		return reply
	}
	return rpc.Reply{Peer: members[0], Message: wire.StatusNoReply.NewReply()}
}

// chooseForwarders returns the group of key and its members, best first, or no member if the node writes directly.
func (s *Service) chooseForwarders(view *membership.View, key record.Key) (placement.Group, []*identity.Member) {
	path := s.Options.WritePath
	if path == WritePathFanout || path != WritePathForward && view.Ring.Len() <= forwardingMemberCount {
		return nil, nil
	}
	if view.Revocations.FindHolders(key).GetWriteQuorum() > quorum.Write {
		return nil, nil
	}
	group := view.Ring.FindGroup(key)
	members, connectedCount := s.rankMembers(view.GetMembers(group))
	if group.Contains(view.Self.Position()) || path != WritePathForward && connectedCount == len(members) {
		return nil, nil
	}
	return group, members
}

// verifyReceipts returns one valid receipt for header from each of members that has one in candidates.
func (s *Service) verifyReceipts(header *wire.Write, members []*identity.Member, candidates []wire.Receipt) (receipts []wire.Receipt) {
	message := s.buildReceiptMessage(header)
	for _, member := range members {
		index := slices.IndexFunc(candidates, func(receipt wire.Receipt) bool { return receipt.Signer == member.Position() })
		if index >= 0 && member.Certificate.PublicKey.Verify(message, candidates[index].Signature) {
			receipts = append(receipts, candidates[index])
		}
	}
	return receipts
}

func (s *Service) buildReceiptMessage(header *wire.Write) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat([]byte(receiptDomain), s.Network.Authority[:], header.Key[:], header.Group[:]), header.Nonce)
}

// HandleWrite answers wire.MethodWrite.
func (s *Service) HandleWrite(sender *identity.Member, header *wire.Write, data []byte) transport.Message {
	if header.Scatter.Size > 0 {
		return s.handleScatteredWrite(sender, *header)
	}
	standing := s.Membership.GetStanding()
	if header.Mode > wire.WriteCopy || sender.Position() != standing.Self.Position() && record.ComputeKey(data) != header.Key {
		return wire.StatusMalformed.NewReply()
	}
	group, isSameGroup := standing.MatchGroup(record.Span(header.Key), header.Group)
	switch {
	case !standing.Accepts(record.Span(header.Key)):
		return wire.StatusViewMismatch.NewReply()
	case header.Mode == wire.WriteForward && isSameGroup:
		header.Mode = wire.WriteSigned
		receipts := s.collectReceipts(standing.View, &attempt{group: group, deadline: s.Runtime.Now().Add(requestTimeout)}, *header, data)
		return wire.Encode(wire.StatusOK, &wire.ForwardReply{Receipts: receipts})
	case header.Mode == wire.WriteForward:
		return wire.StatusViewMismatch.NewReply()
	}
	status := s.storeClientRecords(record.Record{Key: header.Key, Data: data})
	if status == wire.StatusOK && header.Mode != wire.WriteCopy {
		status = s.decideReceipt(header.Key, header.Group)
	}
	if status == wire.StatusOK && header.Mode == wire.WriteSigned {
		return wire.Encode(wire.StatusOK, &wire.SignatureReply{Signature: s.Key.Sign(s.buildReceiptMessage(header))})
	}
	return status.NewReply()
}

func (s *Service) storeRecords(priority quota.Priority, records []record.Record) wire.Status {
	switch err := s.Store.Put(priority, records); {
	case err == nil:
		return wire.StatusOK
	case errors.Is(err, quota.ErrFull):
		if priority == quota.PriorityClient {
			for _, refused := range records {
				s.noteRefusedWrite(refused.Key)
			}
		}
		return wire.StatusFull
	default:
		return wire.StatusDiskFailed
	}
}
