package replication

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/voting"
)

// A member with room keeps an upload that the others have refused. Those must not fetch it into the space that is reserved for repairs.
// At most quorum.MaxMissing complete members lack a saved record, so a complete node has every saved one once it has the records of that many others.

// mayPostpone reports whether the comparison of the cell with a member can wait for the other replies: the node only looks for missed writes,
// and has no room for uploads of the size of that member's excess.
func (c *cellSync) mayPostpone(result sourceAnswer) bool {
	s := c.service
	if result.answer == nil || c.isCopy || c.ownReport.Disk != voting.DiskComplete || len(c.ownReport.FormerHolders) > 0 {
		return false
	}
	remote, local := result.answer.Parts[0], s.summarizeCell(c.cell.Range)
	size := estimateMissingSize(remote, local)
	return size > 0 && (remote.Bytes-local.Bytes > s.Store.GetUploadBytes() || !s.hasSpaceFor(size))
}

// coverSavedRecords compares with the postponed members, those with the fewest records first, until the node has every saved record.
// It returns true if that leaves members out, and so allows no verdict.
func (c *cellSync) coverSavedRecords() bool {
	isComplete := func(result sourceAnswer) bool {
		return result.answer.Agrees && result.answer.Report.Disk == voting.DiskComplete && len(result.answer.Unfetchable) == 0
	}
	slices.SortStableFunc(c.postponed, func(a, b sourceAnswer) int { return cmp.Compare(a.answer.Parts[0].Count, b.answer.Parts[0].Count) })
	for _, result := range c.postponed {
		if len(slices.DeleteFunc(slices.Clone(c.answers), func(covered sourceAnswer) bool { return !isComplete(covered) || c.hasLostRecord(covered.member) })) >= quorum.MaxMissing {
			return true
		}
		c.addSource(result)
	}
	return false
}

// finishWithoutVerdict ends a comparison for which coverSavedRecords was true. The ledger stays as it is.
func (c *cellSync) finishWithoutVerdict() voting.Outcome {
	if c.service.updateUnfetchable(c.cell.Range, c.fetcher.unfetched, false); c.fetcher.isDiskFailed || !c.fetcher.isRetained() {
		return voting.OutcomeFailed
	}
	c.updateShortage(true)
	c.updateAlarms(voting.Verdict{}, false)
	return voting.OutcomeComplete
}
