package comparison

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Checkpointer is the subset of checkpoint.Service that comparisons call.
type Checkpointer interface {
	VerifyCoverage(record.Range) cellreport.CoverageList
	InheritCoverage(cell record.Range, epoch voting.Epoch, isCovered func(voting.Tenure) bool)
}

// needsCheckpoints reports whether a checkpoint can change the outcome of verdict, or a copy needs one before its take-over.
func (c *comparison) needsCheckpoints(verdict voting.Verdict) bool {
	mayInherit := c.isCopy && verdict.Outcome == voting.OutcomeIncomplete && c.localState.MayNeedCheckpoints()
	hasUnaskedHolder := len(verdict.Evicted)+len(verdict.Gone) > 0 || verdict.NeedsDistantSources
	return mayInherit || verdict.Outcome != voting.OutcomeComplete && hasUnaskedHolder && len(c.answers) >= quorum.Intersecting
}

// consultCheckpoints returns the verdict with the node's own checkpoints, and with those of the group if it still needs them.
// A copy fails while the node has no support: it could inherit no checkpoint, and its take-over may displace the third member with one.
func (c *comparison) consultCheckpoints() voting.Verdict {
	if c.isCopy && !c.service.Membership.GetLocalState().HasSupport(c.service.Runtime.Now()) {
		return voting.Verdict{Outcome: voting.OutcomeFailed}
	}
	c.checkpoints = voting.Checkpoints{Own: c.service.Checkpoints.VerifyCoverage(c.cell.Range), ResolveTenure: c.service.Membership.ResolveTenure}
	c.findDistant(voting.FallbackSearchRadius)
	// An incomplete comparison is enough for receipts, so only its repetition waits for the disks of other members.
	verdict := c.evaluate()
	if !c.needsCheckpoints(verdict) || !c.isCopy && !c.localState.Ledger.GetState(c.cell.Range).IsCompared() {
		return verdict
	}
	c.askForCheckpoints(slices.Concat(verdict.Evicted, verdict.Gone))
	c.findDistant(memberview.UnlimitedRadius)
	if verdict = c.evaluate(); verdict.Outcome != voting.OutcomeComplete && len(c.claims) > 0 && c.fetcher.hasEveryRecord() {
		c.service.Checkpoints.InheritCoverage(c.cell.Range, c.localState.Ledger.GetEpoch(), c.buildSurvey().IsCovered)
	}
	return verdict
}

// askForCheckpoints sets claims to the checkpoints of the sources in the group, and fetches the records that those list.
// Except in a copy, it leaves out a member that names all of evicted as former holders in the whole cell, and so has resolved none.
func (c *comparison) askForCheckpoints(evicted []voting.Tenure) {
	fanout := c.service.Client.NewFanout(transport.ClassRepair, summary.Timeout)
	request := wire.Encode(wire.MethodVerifyCheckpoints, &wire.VerifyCheckpoints{Range: c.cell.Range})
	for _, result := range c.answers {
		mayCover := func(tenure voting.Tenure) bool {
			named := result.answer.Report.FormerHolders.FindHolder(tenure.Position)
			return named == nil || named.Keys != c.cell.Range
		}
		if c.cell.Group.Contains(result.member.Position()) && !c.hasLostRecord(result.member) && (c.isCopy || len(evicted) == 0 || slices.ContainsFunc(evicted, mayCover)) {
			fanout.Send(result.member, request)
		}
	}
	c.claims = map[placement.Position]cellreport.CoverageList{}
	for reply, ok := fanout.ReceiveUnlessStalled(summary.Timeout); ok; reply, ok = fanout.ReceiveUnlessStalled(summary.Timeout) {
		verified, _ := rpc.Decode[wire.VerifiedCheckpoints](reply)
		if verified == nil || len(verified.Coverage) == 0 || len(verified.Coverage) > wire.MaxCoverageCount {
			continue
		}
		if c.coverMember(reply.Peer, verified.Summary, verified.DiskEpoch) {
			c.claims[reply.Peer.Position()] = verified.Coverage
		}
	}
}

// listCheckpoints returns the checkpoints so far, without those of members that could not supply one of their records.
func (c *comparison) listCheckpoints() voting.Checkpoints {
	checkpoints := c.checkpoints
	if len(c.claims) == 0 {
		return checkpoints
	}
	checkpoints.Claimed = map[placement.Position]cellreport.CoverageList{}
	for _, result := range c.answers {
		if position := result.member.Position(); !c.hasLostRecord(result.member) {
			checkpoints.Claimed[position] = c.claims[position]
		}
	}
	return checkpoints
}

// HandleVerifyCheckpoints answers wire.MethodVerifyCheckpoints.
func (s *SummaryServer) HandleVerifyCheckpoints(request *wire.VerifyCheckpoints) transport.Message {
	before, keys := s.Membership.GetLocalState(), request.Range
	switch {
	case !keys.IsValid():
		return wire.StatusMalformed.NewReply()
	case s.Store.GetFailure() != nil:
		return wire.StatusDiskFailed.NewReply()
	case !before.Responsibility.Covers(keys) || before.Ring.FindCell(keys).Range != keys:
		return wire.StatusViewMismatch.NewReply()
	}
	coverage := s.Checkpoints.VerifyCoverage(keys)
	reply := wire.VerifiedCheckpoints{Coverage: coverage[:min(len(coverage), wire.MaxCoverageCount)], Summary: s.summarizer.summarizeCell(keys)}
	reply.DiskEpoch = s.Membership.GetDiskEpoch()
	// After a loss or an exit from the group, the summary may lack a key that the check has found.
	if s.Membership.GetLocalState().Ledger.GetEpoch() != before.Ledger.GetEpoch() {
		return wire.StatusBusy.NewReply()
	}
	return wire.Encode(wire.StatusOK, &reply)
}
