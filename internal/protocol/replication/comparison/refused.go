package comparison

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// A member with room keeps an upload that the others have refused. Those must not fetch it into the space that is reserved for repairs.
// At most quorum.MaxMissing complete members lack a saved record, so a complete node has every saved one once it has the records of that many others.

// mayPostpone reports whether the comparison of the cell with a member can wait for the other replies: the node has no room for uploads
// of the size of that member's excess, or that is a sole source.
func (c *comparison) mayPostpone(result sourceAnswer) bool {
	s := c.service
	if c.isFromSoleSource(result) {
		return true
	} else if result.answer == nil || c.isCopy {
		return false
	}
	remote, local := result.answer.Parts[0], s.summarizeCell(c.cell.Range)
	size := estimateMissingSize(remote, local)
	return size > 0 && (remote.Bytes-local.Bytes > s.Store.GetUploadBytes() || !s.Intake.HasSpaceFor(size))
}

// needsVerdict is false if the node only looks for missed writes.
func (c *comparison) needsVerdict() bool {
	return c.ownReport.Disk != voting.DiskComplete || len(c.ownReport.FormerHolders) > 0 || !c.localState.Ledger.IsResolved(c.cell.Range)
}

// postponeMember keeps postponed in ascending order of the members' record counts.
func (c *comparison) postponeMember(result sourceAnswer) {
	c.postponed = append(c.postponed, result)
	slices.SortStableFunc(c.postponed, func(a, b sourceAnswer) int { return cmp.Compare(a.answer.Parts[0].Count, b.answer.Parts[0].Count) })
}

// coverUntilComplete compares with the postponed members until the outcome is complete. The verdict takes the others for silent.
func (c *comparison) coverUntilComplete() {
	for ; len(c.postponed) > 0 && c.evaluateOutcome() != voting.OutcomeComplete; c.postponed = c.postponed[1:] {
		c.addSource(c.postponed[0])
	}
}

// coverSavedRecords compares with the postponed members until the node has every saved record.
// It returns true if that leaves members out without a verdict.
func (c *comparison) coverSavedRecords() bool {
	if c.needsVerdict() {
		c.coverUntilComplete()
		return false
	}
	isComplete := func(result sourceAnswer) bool {
		return result.answer.Agrees && result.answer.Report.Disk == voting.DiskComplete && len(result.answer.Unfetchable) == 0
	}
	for _, result := range c.postponed {
		if len(slices.DeleteFunc(slices.Clone(c.answers), func(covered sourceAnswer) bool { return !isComplete(covered) || c.hasLostRecord(covered.member) })) >= quorum.MaxMissing {
			return true
		}
		c.addSource(result)
	}
	return false
}

// finishWithoutVerdict ends a comparison for which coverSavedRecords was true. The ledger stays as it is.
func (c *comparison) finishWithoutVerdict() voting.Outcome {
	c.service.Unfetchable.Update(c.cell.Range, c.fetcher.unfetched, false, c.service.Membership.GetLocalState().Retained)
	if c.fetcher.isDiskFailed || !c.fetcher.isRetained() {
		return voting.OutcomeFailed
	}
	if !c.fetcher.isStopped() {
		c.service.Unfetchable.ResolveKeys(c.fetcher.unfetched)
	}
	c.updateShortage(true)
	c.updateAlarms(voting.Verdict{}, false)
	return voting.OutcomeComplete
}
