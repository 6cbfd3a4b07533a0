package comparison

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Rule 3 needs an answer from every nearby member, and some member is often paused. So a comparison keeps the answers
// from outside the group for its repetitions. voting.CombinedSurvey decides whether they still count.

// keptAnswer is that of a source whose records in the cell were all stored.
type keptAnswer struct {
	sourceAnswer
	comparison *voting.EarlierComparison
	// epoch is from before the request.
	epoch voting.Epoch
}

// loadKeptAnswers returns the answers of earlier attempts since which the node has neither lost nor pruned a record of the cell.
func (c *comparison) loadKeptAnswers() []keptAnswer {
	last := c.service.attempts.find(c.cell.Range)
	if last == nil || !last.isCurrent(c.localState, c.cell.Range) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(last.kept), func(kept keptAnswer) bool {
		return !c.localState.Ledger.MayInherit(c.cell.Range, kept.epoch) || c.startedAt.Sub(kept.comparison.StartedAt) >= c.service.Network.DepartureTimeout()
	})
}

// listAnswersToKeep returns the latest answer of each member outside the group.
func (c *comparison) listAnswersToKeep(verdict voting.Verdict) []keptAnswer {
	kept := slices.DeleteFunc(slices.Clone(c.kept), func(earlier keptAnswer) bool { return c.isSource(earlier.member) })
	if c.isCopy || !c.hasAskedNearby || !c.fetcher.hasEveryRecord() {
		return kept
	}
	earlier := &voting.EarlierComparison{StartedAt: c.startedAt, Members: slices.Concat(verdict.Evicted, c.distant.Evicted)}
	for _, member := range slices.Concat(c.asked, c.distant.Present) {
		earlier.Members = append(earlier.Members, membertable.GetTenure(member))
	}
	for _, result := range c.answers {
		if !c.cell.Group.Contains(result.member.Position()) && !result.omitsEvictions() && !result.answer.Report.HasUnreadableData && len(result.answer.Unfetchable) == 0 {
			kept = append(kept, keptAnswer{result, earlier, c.localState.Ledger.GetEpoch()})
		}
	}
	return kept
}

// listSourceAnswers returns answers, and a kept answer for every other asked member if each has one that counts.
// A former holder must answer anew, because the group may have saved records on it since.
func (c *comparison) listSourceAnswers() []sourceAnswer {
	if !c.hasAskedNearby || len(c.answers) == len(c.asked) {
		return c.answers
	}
	kept := slices.DeleteFunc(slices.Clone(c.kept), func(earlier keptAnswer) bool {
		return !slices.Contains(c.asked, earlier.member) || c.isSource(earlier.member) || c.isNamed(earlier.sourceAnswer)
	})
	if len(c.answers)+len(kept) != len(c.asked) || !c.fetcher.hasEveryRecord() {
		return c.answers
	}
	s, combined := c.service, slices.Clone(c.answers)
	survey := voting.CombinedSurvey{
		Now: s.Runtime.Now(), MaxAge: s.Network.DepartureTimeout(), IntactSince: c.localState.IntactSince, FindPresence: s.newPresenceFinder(c.cell.Range),
	}
	for _, earlier := range kept {
		combined = append(combined, earlier.sourceAnswer)
	}
	for _, result := range combined {
		survey.IntactSince, survey.Asked = max(survey.IntactSince, result.intactSince), append(survey.Asked, result.member.Position())
	}
	if slices.ContainsFunc(kept, func(earlier keptAnswer) bool { return !survey.MayUse(earlier.comparison) }) {
		return c.answers
	}
	return combined
}

// isNamed reports whether this node or a source names the member of result as a former holder.
func (c *comparison) isNamed(result sourceAnswer) bool {
	position := result.member.Position()
	return c.ownReport.FormerHolders.FindHolder(position) != nil || slices.ContainsFunc(c.answers, func(other sourceAnswer) bool {
		return other.answer.Report.FormerHolders.FindHolder(position) != nil
	})
}
