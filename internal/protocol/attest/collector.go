package attest

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
	"github.com/fenwick-commons/fenwick/internal/rules/writequorum"
)

const (
	// Rounds begin until roundStartTimeout after the start of a collection, and each lasts at most roundTimeout. With notaryTimeout, that is 25 s.
	roundStartTimeout = 14 * time.Second
	roundTimeout      = 8 * time.Second
	// minSpareTimeout is the least wait for the signatures beyond the quorum, which keep a receipt valid if a key is stolen.
	minSpareTimeout     = 50 * time.Millisecond
	maxConcurrentRounds = 64
	// A collection ends after maxIdlePassCount consecutive passes without a new signature, which take about 3 s.
	maxIdlePassCount = 6
	firstRetryDelay  = 100 * time.Millisecond
)

// Collector is the entry node's side.
type Collector struct {
	Runtime    sched.Runtime
	Authority  identity.PublicKey
	Client     *rpc.Client
	Membership *membership.Service
	// ListNotaries returns the present notaries.
	ListNotaries func() []*identity.Member
}

// pendingRecord is the state of one key. One round at a time modifies it.
type pendingRecord struct {
	key     record.Key
	group   placement.Group
	revoked revocation.Holders
	// attestations is parallel to group.
	attestations []attestation
}

// attestation is the verified signature of member, or the reason for the lack of one if member is nil.
type attestation struct {
	member    *identity.Member
	size      uint32
	signature receipt.Signature
	reason    string
}

// listSigned returns the attestations that have the most frequent size, so that a member that lies about it is left out.
func (p *pendingRecord) listSigned() (signed []attestation) {
	for _, candidate := range p.attestations {
		agreeing := slices.DeleteFunc(slices.Clone(p.attestations), func(other attestation) bool {
			return other.member == nil || other.size != candidate.size
		})
		if len(agreeing) > len(signed) {
			signed = agreeing
		}
		if 2*len(signed) > len(p.attestations) {
			break
		}
	}
	return signed
}

func (p *pendingRecord) tallySignatures() writequorum.ReceiptTally {
	receipts := writequorum.NewReceiptTally(p.group, p.revoked)
	for _, signed := range p.listSigned() {
		receipts.AddReceipt(signed.member.Position())
	}
	return receipts
}

func (p *pendingRecord) isComplete() bool { return p.tallySignatures().IsSaved() }

// needsReplies reports whether a round must wait for its last pendingCount members: they can complete p, or are too many to do without.
func (p *pendingRecord) needsReplies(pendingCount int) bool {
	receipts := p.tallySignatures()
	return !receipts.IsSaved() && (pendingCount > quorum.MaxMissing || receipts.IsQuorum(receipts.CountReceipts()+pendingCount))
}

func (p *pendingRecord) describeFailure() string {
	var reasons []string
	for index, current := range p.attestations {
		if current.member == nil {
			reasons = append(reasons, fmt.Sprintf("%.8s: %s", p.group[index], current.reason))
		}
	}
	receipts := p.tallySignatures()
	return fmt.Sprintf("%d of %d required signatures (%s)", receipts.CountReceipts(), receipts.GetRequiredCount(), strings.Join(reasons, "; "))
}

func (p *pendingRecord) listAwaitedMembers() (positions []placement.Position) {
	for index, current := range p.attestations {
		if current.member == nil {
			positions = append(positions, p.group[index])
		}
	}
	return positions
}

// isStalled reports whether too few members of the group of p answer pings for a quorum.
func (c *Collector) isStalled(p *pendingRecord) bool {
	view := c.Membership.GetLocalState().View
	return slices.Equal(p.group, view.Ring.FindGroup(p.key)) && !p.tallySignatures().IsQuorum(c.Client.CountResponsive(view.GetMembers(p.group)))
}

// CollectReceipts implements api.Node.
func (c *Collector) CollectReceipts(keys []record.Key) receipt.Document {
	deadline := c.Runtime.Now().Add(roundStartTimeout)
	var records []*pendingRecord
	for _, key := range slices.Compact(slices.SortedFunc(slices.Values(keys), record.Key.Compare)) {
		records = append(records, &pendingRecord{key: key})
	}
	delays := sched.Backoff{First: firstRetryDelay, Max: roundTimeout}
	for pending, idlePassCount := slices.Clone(records), 0; ; idlePassCount++ {
		previousCount := countSignatures(pending)
		c.runPass(pending, deadline)
		if countSignatures(pending) > previousCount {
			idlePassCount = 0
			delays.Reset()
		}
		pending = slices.DeleteFunc(pending, (*pendingRecord).isComplete)
		if slices.ContainsFunc(records, (*pendingRecord).isComplete) { // A stalled group must not delay the other records' receipts.
			pending = slices.DeleteFunc(pending, c.isStalled)
		}
		if len(pending) == 0 || idlePassCount+1 >= maxIdlePassCount || c.Runtime.Now() >= deadline {
			return c.buildDocument(keys, records, deadline.Add(roundTimeout+notaryTimeout))
		}
		sched.Sleep(c.Runtime, delays.NextDelay())
	}
}

func countSignatures(records []*pendingRecord) (count int) {
	for _, current := range records {
		count += len(current.listSigned())
	}
	return count
}

// runPass runs a round for each cell of the current view that has some of the ascending records pending.
func (c *Collector) runPass(pending []*pendingRecord, deadline sched.Instant) {
	view, tasks := c.Membership.GetLocalState().View, sched.NewTaskGroup(c.Runtime, maxConcurrentRounds)
	for len(pending) > 0 {
		cell, count := view.Ring.FindCell(record.Range{First: pending[0].key, Last: record.FullRange.Last}), 0
		for ; count < len(pending) && cell.Range.Contains(pending[count].key); count++ {
			current := pending[count]
			current.revoked = view.Revocations.FindHolders(current.key)
			if !slices.Equal(current.group, cell.Group) {
				current.group = cell.Group
				current.attestations = slices.Repeat([]attestation{{reason: wire.StatusNoReply.String()}}, len(cell.Group))
			}
		}
		batch := pending[:count]
		pending = pending[count:]
		tasks.Go(func() {
			if c.Runtime.Now() < deadline {
				c.runRound(view, batch)
			}
		})
	}
	tasks.Wait()
}

// runRound asks each member of the group of batch for the signatures that it has not given yet.
func (c *Collector) runRound(view *membership.View, batch []*pendingRecord) {
	group, startedAt := batch[0].group, c.Runtime.Now()
	fanout := c.Client.NewFanout(transport.ClassWrite, roundTimeout)
	for index, position := range group {
		request := wire.Attest{Group: group.ComputeID()}
		for _, current := range batch {
			if current.attestations[index].member == nil {
				request.Keys = append(request.Keys, current.key)
			}
		}
		if len(request.Keys) > 0 {
			fanout.Send(view.GetMember(position), wire.Encode(wire.MethodAttest, &request))
		}
	}
	for deadline, isDecided := startedAt.Add(roundTimeout), false; ; {
		timeout := deadline.Sub(c.Runtime.Now())
		if isDecided {
			timeout = fanout.LimitOptionalWait(timeout)
		}
		reply, ok := fanout.ReceiveUnlessStalled(timeout)
		if !ok {
			return
		}
		c.Membership.SyncTableOnMismatch(reply)
		c.addReply(batch, slices.Index(group, reply.Peer.Position()), reply)
		if !isDecided && !slices.ContainsFunc(batch, func(current *pendingRecord) bool { return current.needsReplies(fanout.CountPending()) }) {
			deadline, isDecided = c.limitSpareWait(startedAt, deadline), true
		}
	}
}

// limitSpareWait returns the new deadline of a round since startedAt that has the replies that it needs.
func (c *Collector) limitSpareWait(startedAt, deadline sched.Instant) sched.Instant {
	now := c.Runtime.Now()
	return min(deadline, now.Add(max(minSpareTimeout, now.Sub(startedAt))))
}

// addReply verifies the signatures of the member at memberIndex in the group of batch.
func (c *Collector) addReply(batch []*pendingRecord, memberIndex int, reply rpc.Reply) {
	decoded, status := rpc.Decode[wire.AttestReply](reply)
	attestationByKey := map[record.Key]wire.Attestation{}
	if decoded != nil {
		for _, received := range decoded.Attestations {
			attestationByKey[received.Key] = received
		}
	}
	for _, current := range batch {
		result := &current.attestations[memberIndex]
		received, isReceived := attestationByKey[current.key]
		switch {
		case result.member != nil:
		case decoded == nil:
			result.reason = status.String()
		case !isReceived:
			result.reason = "lacks the record, or did not read it in time"
		case !reply.Peer.Certificate.PublicKey.Verify(
			receipt.BuildMessage(c.Authority, current.key, received.Size, decoded.SignedAt), received.Signature):
			result.reason = "sent an invalid signature"
		default:
			signature := receipt.Signature{Signer: reply.Peer.Position(), SignedAt: decoded.SignedAt, Signature: received.Signature}
			*result = attestation{member: reply.Peer, size: received.Size, signature: signature}
		}
	}
}

// buildDocument returns a document with an element for each of keys, from the ascending records, which it has the notaries countersign.
func (c *Collector) buildDocument(keys []record.Key, records []*pendingRecord, deadline sched.Instant) receipt.Document {
	document := receipt.Document{Version: receipt.FormatVersion, Network: c.Authority, Certificates: []identity.Certificate{}}
	hasCertificate := map[placement.Position]bool{}
	document.Records = make([]receipt.Record, len(keys))
	var claimed []claimedRecord
	for position, key := range keys {
		item := &document.Records[position]
		item.Key = key
		index, _ := slices.BinarySearchFunc(records, key, func(current *pendingRecord, key record.Key) int { return current.key.Compare(key) })
		if !records[index].isComplete() {
			item.Error, item.AwaitedMembers = records[index].describeFailure(), records[index].listAwaitedMembers()
			continue
		}
		var signers []identity.PublicKey
		for _, signed := range records[index].listSigned() {
			item.Size, item.Signatures = signed.size, append(item.Signatures, signed.signature)
			signers = append(signers, signed.member.Certificate.PublicKey)
			if !hasCertificate[signed.signature.Signer] {
				hasCertificate[signed.signature.Signer] = true
				document.Certificates = append(document.Certificates, signed.member.Certificate.WithoutRings())
			}
		}
		claimed = append(claimed, claimedRecord{item, receipt.NewClaim(item, signers)})
	}
	c.collectCountersignatures(claimed, deadline)
	return document
}
