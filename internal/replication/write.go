package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	receiptDomain = "fenwick receipt v1\x00"
	// requestTimeout bounds a read or write whose peers are slow but respond.
	requestTimeout = 25 * time.Second
	// retryTimeout bounds the retries of a read or write, which outlast view changes and short catch-ups.
	retryTimeout        = 5 * time.Second
	firstAttemptTimeout = 4 * time.Second
	firstRetryDelay     = 5 * time.Millisecond
	maxRetryDelay       = 500 * time.Millisecond
	// forwardingMemberCount is the network size up to which a node can keep a connection to every member.
	forwardingMemberCount = 200
	// maxForwardCount bounds the forwarded attempts of one write.
	maxForwardCount      = 2
	minForwardHedgeDelay = 50 * time.Millisecond
)

// WritePath selects how an entry node reaches a close group.
type WritePath string

// The write paths.
const (
	WritePathFanout  WritePath = "fanout"
	WritePathForward WritePath = "forward"
)

// attempt is the outcome of one round of requests to a group that did not reach a quorum.
type attempt struct {
	group    placement.Group
	statuses [quorum.GroupSize]wire.Status // parallel to group; zero without a reply
	deadline sched.Instant
	// tableSync, if not nil, is notified once this node has exchanged tables with a member that has another view.
	tableSync sched.Signal
}

func (s *Service) recordReply(current *attempt, reply rpc.Reply) {
	if index := slices.Index(current.group, reply.Peer.Position()); index >= 0 {
		current.statuses[index] = reply.GetStatus()
		if tableSync := s.Membership.SyncTableOnMismatch(reply); tableSync != nil {
			current.tableSync = tableSync
		}
	}
}

func (a *attempt) countStatus(status wire.Status) (count int) {
	for _, other := range a.statuses {
		if other == status {
			count++
		}
	}
	return count
}

// describe lists the members whose status is not expected.
func (a *attempt) describe(expected wire.Status) string {
	var parts []string
	for index, position := range a.group {
		if status := a.statuses[index]; status == 0 {
			parts = append(parts, fmt.Sprintf("%.8s: %s", position, wire.StatusNoReply))
		} else if status != expected {
			parts = append(parts, fmt.Sprintf("%.8s: %s", position, status))
		}
	}
	return strings.Join(parts, "; ")
}

// getAttemptDeadline ends an attempt early enough for a retry, because its requests may have been lost on connections
// that work again. Each attempt gets longer, and a large write is not repeated while it may still be in transfer.
func (s *Service) getAttemptDeadline(startedAt sched.Instant, size int) sched.Instant {
	if now := s.Runtime.Now(); size <= smallRecordSize {
		return min(now.Add(firstAttemptTimeout+now.Sub(startedAt)), startedAt.Add(requestTimeout))
	}
	return startedAt.Add(requestTimeout)
}

// waitToRetry returns false if the request that started at startedAt must give up after its failed attempt.
func (s *Service) waitToRetry(failed *attempt, startedAt sched.Instant, attemptIndex int) bool {
	delay := min(firstRetryDelay<<min(attemptIndex, 10), maxRetryDelay)
	now, timeout := s.Runtime.Now(), retryTimeout
	if now >= failed.deadline {
		timeout = requestTimeout
	}
	if now.Sub(startedAt)+delay > timeout {
		return false
	}
	if failed.tableSync != nil && attemptIndex == 0 {
		failed.tableSync.Wait(maxRetryDelay)
	} else {
		sched.Sleep(s.Runtime, delay)
	}
	return true
}

// WriteRecord implements api.Node.
func (s *Service) WriteRecord(item record.Record) (api.WriteResult, error) {
	startedAt := s.Runtime.Now()
	for attemptIndex := 0; ; attemptIndex++ {
		var receipts []wire.Receipt
		if attemptIndex == 0 {
			receipts = s.forwardWrite(item)
		}
		view := s.Membership.GetStanding().View
		current := &attempt{group: view.Ring.FindGroup(item.Key)}
		header := wire.Write{Key: item.Key, Group: current.group.ComputeID()}
		if len(receipts) < quorum.Write {
			current.deadline = s.getAttemptDeadline(startedAt, len(item.Data))
			receipts = s.collectReceipts(view, current, header, item.Data)
		}
		if len(receipts) >= quorum.Write {
			result := api.WriteResult{Key: item.Key, Size: len(item.Data), Replicas: make([]placement.Position, len(receipts))}
			for index := range receipts {
				result.Replicas[index] = receipts[index].Signer
			}
			return result, nil
		}
		cause := api.ErrUnavailable
		if current.countStatus(wire.StatusFull) > quorum.MaxMissing {
			cause = api.ErrGroupFull
		} else if s.waitToRetry(current, startedAt, attemptIndex) {
			continue
		}
		return api.WriteResult{}, fmt.Errorf("write record %s: %w: %d of %d required receipts from %d members (%s)",
			item.Key, cause, len(receipts), quorum.Write, len(current.group), current.describe(wire.StatusOK))
	}
}

// collectReceipts sends data to the whole group, and returns on a quorum of receipts or once none can be expected.
func (s *Service) collectReceipts(view *membership.View, current *attempt, header wire.Write, data []byte) []wire.Receipt {
	request := wire.Encode(wire.MethodWrite, &header)
	request.Body = data
	fanout := s.Client.NewFanout(transport.ClassWrite, requestTimeout)
	fanout.Observe, fanout.Quorum = s.observeMissedWrites(header.Key), min(quorum.Write, len(current.group))
	for _, member := range view.GetMembers(current.group) {
		fanout.Send(member, request)
	}
	s.copyToJoiners(view, current.group, header.Key, data)
	receipts := make([]wire.Receipt, 0, quorum.Write)
	for len(receipts) < quorum.Write {
		reply, ok := fanout.ReceiveUnlessStalled(current.deadline.Sub(s.Runtime.Now()))
		if !ok && current.tableSync == nil {
			// A member may only look stalled, and a retry in the same view would queue the same bytes behind these.
			reply, ok = fanout.Receive(min(time.Second, current.deadline.Sub(s.Runtime.Now())))
		}
		if !ok {
			break
		}
		s.recordReply(current, reply)
		if reply.GetStatus() != wire.StatusOK {
			continue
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

// copyToJoiners sends a new record to the joining members that are about to take key over.
func (s *Service) copyToJoiners(view *membership.View, group placement.Group, key record.Key, data []byte) {
	if view.JoiningCount == 0 {
		return
	}
	for _, position := range view.GetFutureRing().FindGroup(key) {
		if !group.Contains(position) {
			request := wire.Encode(wire.MethodWrite, &wire.Write{Key: key, Mode: wire.WriteCopy})
			request.Body = data
			s.Client.Send(view.GetMember(position), transport.ClassWrite, request, requestTimeout, func(rpc.Reply) {})
		}
	}
}

// forwardWrite has one member write to the group, if that path applies, and returns the receipts that verify.
// It tries again after a stalled member or a view mismatch, because a direct write would cost up to 7 handshakes.
func (s *Service) forwardWrite(item record.Record) []wire.Receipt {
	for range maxForwardCount {
		view := s.Membership.GetStanding().View
		group, members := s.chooseForwarders(view, item.Key)
		if len(members) == 0 {
			return nil
		}
		header := wire.Write{Key: item.Key, Group: group.ComputeID(), Mode: wire.WriteForward, Nonce: uint64(sched.DrawInt(s.Runtime, math.MaxInt))}
		request := wire.Encode(wire.MethodWrite, &header)
		request.Body = item.Data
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
	s.CancelAudits(header.Key)
	if status := s.storeRecords(quota.PriorityClient, []record.Record{{Key: header.Key, Data: data}}); status != wire.StatusOK || header.Mode == wire.WriteCopy {
		return status.NewReply()
	}
	// A member that changed its view before this check has the record in any key list that it gives to a new member.
	standing = s.Membership.GetStanding()
	switch _, isSameGroup = standing.MatchGroup(record.Span(header.Key), header.Group); {
	case !isSameGroup:
		return wire.StatusViewMismatch.NewReply()
	case !standing.MayGiveReceipt(s.Runtime.Now(), record.Span(header.Key)):
		return wire.StatusNotVoting.NewReply()
	case header.Mode == wire.WriteSigned:
		return wire.Encode(wire.StatusOK, &wire.SignatureReply{Signature: s.Key.Sign(s.buildReceiptMessage(header))})
	}
	return wire.StatusOK.NewReply()
}

func (s *Service) storeRecords(priority quota.Priority, records []record.Record) wire.Status {
	switch err := s.Store.Put(priority, records); {
	case err == nil:
		return wire.StatusOK
	case errors.Is(err, quota.ErrFull):
		return wire.StatusFull
	default:
		return wire.StatusDiskFailed
	}
}
