package comparison

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
)

// A member that lacks a record cannot know that, and may ask nobody. So a node that finds a difference compares with the whole group,
// and then has the members compare whose keys are not its own. See journal/decisions/churn-cost.md.

// differenceSet has the keys in which the node has found a difference, and has not begun that comparison. The zero value has none.
type differenceSet struct {
	mutex sync.Mutex // protects keys
	keys  record.RangeSet
}

func (d *differenceSet) add(keys record.Range) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.keys = d.keys.Add(keys)
}

// take removes keys, and reports whether the set had any of them.
func (d *differenceSet) take(keys record.Range) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.keys.Overlaps(keys) {
		return false
	}
	d.keys = d.keys.Subtract(record.RangeSet{keys})
	return true
}

// noteDifference never blocks.
func (s *Service) noteDifference(keys record.Range) {
	s.differences.add(keys)
	s.RequestComparison(record.RangeSet{keys})
}

// reportDifference has each other member compare the cell, unless its answer had the keys that the node has now. It never blocks.
func (c *comparison) reportDifference() {
	fingerprint := c.service.summarizeCell(c.cell.Range).Fingerprint
	query := wire.SummaryQuery{Range: c.cell.Range, Group: c.groupID, HasFoundDifference: true}
	for _, member := range c.fetcher.sources {
		isEqual := slices.ContainsFunc(c.answers, func(result sourceAnswer) bool {
			return result.member == member && result.answer.Parts[0].Fingerprint == fingerprint
		})
		if !isEqual {
			c.service.Summaries.Request(member, query, func(summary.Result) {})
		}
	}
}

// noteAgreement follows a complete comparison. If the whole group has the node's keys, the cell needs no periodic check.
// With isSampled, every member compares, so a majority suffices: two majorities share a member, and a group that differs has one that finds that.
// A member may have compared before a write that it has missed, so all but entrants still check the cells with recent writes.
// A source that differs then counts as a difference, because the other members' samples may omit this node.
func (c *comparison) noteAgreement(isSampled bool) {
	s, equalCount := c.service, 1
	version := cellVersion{c.groupID, s.summarizeCell(c.cell.Range).Fingerprint}
	for _, result := range c.answers {
		switch {
		case !c.cell.Group.Contains(result.member.Position()) || !result.answer.IsWholeCopy():
		case result.answer.Parts[0].Fingerprint == version.fingerprint:
			equalCount++
		case isSampled:
			s.noteDifference(c.cell.Range)
			return
		}
	}
	if equalCount == len(c.cell.Group) || isSampled && 2*equalCount > len(c.cell.Group) && (!c.ownReport.HasHistory || s.isUnchangedSinceAgreement(c.cell.Range)) {
		s.agreements.add(c.cell.Range, version)
	}
}
