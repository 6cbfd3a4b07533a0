package attest

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/writequorum"
)

const (
	// The requests to notaries of one collection take at most notaryTimeout, and claimTimeout for each record: the time of its
	// 80 to 320 bytes for each notary on a slow uplink, beside other collections.
	notaryTimeout = 3 * time.Second
	claimTimeout  = 60 * time.Millisecond
	// minSpareNotaryTimeout covers the handshake with a distant notary, although the first reply may be the node's own.
	minSpareNotaryTimeout = time.Second
	// maxNotaryRoundCount rounds give a notary's view the time to converge, and a stalled one the time to recover.
	maxNotaryRoundCount = 4
)

// findGroupSigners returns the signers of claim that are in its record's close group in view, or zero unless they are a write quorum.
func findGroupSigners(view *membership.View, claim receipt.Claim) (signers receipt.SignerMask) {
	group := view.Ring.FindGroup(claim.Key)
	receipts := writequorum.NewReceiptTally(group, view.Revocations.FindHolders(claim.Key))
	for _, member := range view.GetMembers(group) {
		// One key counts once, even if it has two positions in the group.
		if index := slices.Index(claim.Signers, member.Certificate.PublicKey); index >= 0 && signers&(1<<index) == 0 {
			signers |= 1 << index
			receipts.AddReceipt(member.Position())
		}
	}
	if !receipts.IsSaved() {
		return 0
	}
	return signers
}

// HandleCountersign answers wire.MethodCountersign. It uses no disk.
func (s *Signer) HandleCountersign(request *wire.Countersign) transport.Message {
	localState := s.config.GetLocalState()
	claims, isValid := request.ExpandClaims()
	switch {
	case !isValid:
		return wire.StatusMalformed.NewReply()
	case !s.config.IsNotary():
		return wire.StatusRefused.NewReply()
	case !localState.HasLease(s.config.Runtime.Now()): // Its table may be outdated.
		return wire.StatusNotVoting.NewReply()
	}
	reply := wire.CountersignReply{SignedAt: s.config.Runtime.WallTime().Unix(), Results: make([]wire.CountersignResult, len(claims))}
	for index, claim := range claims {
		if signers := findGroupSigners(localState.View, claim); signers != 0 {
			signature := s.config.Key.Sign(claim.BuildMessage(s.config.Authority, reply.SignedAt, signers))
			reply.Results[index] = wire.CountersignResult{GroupSigners: signers, Signature: signature}
		}
	}
	return wire.Encode(wire.StatusOK, &reply)
}

// claimedRecord is a record with a quorum of signatures.
type claimedRecord struct {
	*receipt.Record
	claim receipt.Claim
}

func (r claimedRecord) isNotarized() bool { return len(r.Countersignatures) > 0 }

// collectCountersignatures sets the countersignatures of each of records, or its NotaryError.
func (c *Collector) collectCountersignatures(records []claimedRecord, deadline sched.Instant) {
	deadline = min(deadline, c.Runtime.Now().Add(notaryTimeout+time.Duration(len(records))*claimTimeout))
	delays := sched.Backoff{First: firstRetryDelay, Max: notaryTimeout}
	notaries, failure := c.ListNotaries(), receipt.NoNotaryError
	for roundCount := 0; len(records) > 0 && len(notaries) > 0 && roundCount < maxNotaryRoundCount && c.Runtime.Now() < deadline; roundCount++ {
		if roundCount > 0 {
			sched.Sleep(c.Runtime, min(delays.NextDelay(), deadline.Sub(c.Runtime.Now())))
		}
		failure = c.askNotaries(notaries, records, deadline)
		records = slices.DeleteFunc(records, claimedRecord.isNotarized)
	}
	for _, current := range records {
		current.NotaryError = failure
		for _, notary := range notaries {
			current.AwaitedMembers = append(current.AwaitedMembers, notary.Position())
		}
	}
}

// askNotaries runs one round, and returns why a record may have no countersignature. Once each has one, it waits briefly for
// the other notaries, which keep the receipt notarized if that one is revoked.
func (c *Collector) askNotaries(notaries []*identity.Member, records []claimedRecord, deadline sched.Instant) (failure string) {
	var claims []receipt.Claim
	for _, current := range records {
		claims = append(claims, current.claim)
	}
	startedAt, message := c.Runtime.Now(), wire.Encode(wire.MethodCountersign, wire.NewCountersign(claims))
	fanout, reasons := c.Client.NewFanout(transport.ClassWrite, max(deadline.Sub(startedAt), notaryTimeout)), make([]string, len(notaries))
	describe := func(notary *identity.Member, reason any) {
		reasons[slices.Index(notaries, notary)] = fmt.Sprintf("%.8s: %s", notary.Position(), reason)
	}
	for _, notary := range notaries {
		describe(notary, wire.StatusNoReply)
		fanout.Send(notary, message)
	}
	for isComplete := false; ; {
		timeout := max(0, deadline.Sub(c.Runtime.Now()))
		if isComplete {
			timeout = fanout.LimitOptionalWait(timeout)
		}
		reply, ok := fanout.ReceiveUnlessStalled(timeout)
		if !ok {
			return "no notary has countersigned (" + strings.Join(reasons, "; ") + ")"
		}
		describe(reply.Peer, c.addCountersignatures(records, reply))
		if !isComplete && !slices.ContainsFunc(records, func(current claimedRecord) bool { return !current.isNotarized() }) {
			deadline, isComplete = max(c.limitSpareWait(startedAt, deadline), min(startedAt.Add(minSpareNotaryTimeout), deadline)), true
		}
	}
}

// addCountersignatures adds the valid ones of reply to records, and returns the reason for any that it lacks.
func (c *Collector) addCountersignatures(records []claimedRecord, reply rpc.Reply) (reason string) {
	decoded, status := rpc.Decode[wire.CountersignReply](reply)
	if decoded == nil {
		return status.String()
	}
	for index, result := range decoded.Results[:min(len(decoded.Results), len(records))] {
		received := receipt.Countersignature{
			Notary: reply.Peer.Certificate.PublicKey, SignedAt: decoded.SignedAt, GroupSigners: result.GroupSigners, Signature: result.Signature,
		}
		if current := records[index]; result.GroupSigners != 0 && current.claim.Verify(c.Authority, received) {
			current.Countersignatures = append(current.Countersignatures, received)
		}
	}
	return "sees another close group"
}
