package comparison

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// The periodic check finds missed writes whose hint was lost. The members of a group form a cycle, in the order of their ring.
// Each asks only the next checkedFollowerCount complete ones, and only about cells that have changed since they last agreed. If any member lacks a record,
// some honest holder asks one that lacks it, and that holder compares with the whole group and tells those that differ. A member that lacks space is left out, because it knows that it differs.
// See journal/decisions/periodic-check.md.

// checkedFollowerCount keeps the cycle whole if one member asks nobody, or claims to agree.
const checkedFollowerCount = 2

// cellVersion identifies the group of a cell and this node's keys in it.
type cellVersion struct {
	group       placement.GroupID
	fingerprint wire.Fingerprint
}

// Agreement is a cell whose version needs no check.
type Agreement struct {
	keys    record.Range
	version cellVersion
}

// agreementTable has the agreements since the last check began. The zero value has none.
type agreementTable struct {
	mutex      sync.Mutex // protects agreements
	agreements []Agreement
}

func (t *agreementTable) add(keys record.Range, version cellVersion) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.agreements = append(t.agreements, Agreement{keys, version})
}

// TakeAgreements returns the agreements since its last call.
func (s *Service) TakeAgreements() (agreements []Agreement) {
	s.agreements.mutex.Lock()
	defer s.agreements.mutex.Unlock()
	agreements, s.agreements.agreements = s.agreements.agreements, nil
	return agreements
}

// listOverlapping returns the agreements that overlap keys.
func (t *agreementTable) listOverlapping(keys record.Range) (overlapping []Agreement) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, agreed := range t.agreements {
		if _, overlaps := agreed.keys.Intersect(keys); overlaps {
			overlapping = append(overlapping, agreed)
		}
	}
	return overlapping
}

// isUnchangedSinceAgreement reports whether the node's records in keys are those of agreements with any groups.
func (s *Service) isUnchangedSinceAgreement(keys record.Range) bool {
	var unchanged record.RangeSet
	for _, agreed := range s.agreements.listOverlapping(keys) {
		if agreed.version.fingerprint == s.summarizeCell(agreed.keys).Fingerprint {
			unchanged = unchanged.Add(agreed.keys)
		}
	}
	return unchanged.Covers(keys)
}

// isAgreed reports whether keys is an unchanged cell of agreements, or what a join has left of one.
func (s *Service) isAgreed(agreements []Agreement, keys record.Range, group placement.GroupID) bool {
	return slices.ContainsFunc(agreements, func(agreed Agreement) bool {
		return agreed.version.group == group && record.RangeSet{agreed.keys}.Covers(keys) &&
			agreed.version.fingerprint == s.summarizeCell(agreed.keys).Fingerprint
	})
}

// cellCheck is the check of one cell. followers are the other members of its cycle, of which the one at index is being asked.
type cellCheck struct {
	version   cellVersion
	followers []*identity.Member
	index     int
	// agreedCount is the number of followers that have version.
	agreedCount int
}

// CheckCells checks the complete cells outside skipped whose version is not in previous. It adds the versions that the next members have to agreements.
func (s *Service) CheckCells(previous []Agreement, skipped record.RangeSet) {
	localState, results := s.Membership.GetLocalState(), sched.NewQueue[summary.Result](s.Runtime)
	checks := map[record.Range]*cellCheck{}
	for cell := range localState.Ring.SplitCells(localState.Ledger.ListKeys(voting.StateComplete).Subtract(s.shortage.listKeys()).Subtract(skipped)) {
		version := cellVersion{cell.Group.ComputeID(), s.summarizeCell(cell.Range).Fingerprint}
		if len(s.Unfetchable.List(cell.Range)) > 0 { // Fingerprints omit such a key, so only a comparison finds that nobody lists it any more.
			s.RequestComparison(record.RangeSet{cell.Range})
		} else if s.isAgreed(previous, cell.Range, version.group) {
			s.agreements.add(cell.Range, version)
		} else if followers := localState.GetMembers(localState.Ring.ListFollowers(cell.Range.First, localState.Self.Position())); len(followers) > 0 {
			checks[cell.Range] = &cellCheck{version: version, followers: followers}
			s.Summaries.Request(followers[0], wire.SummaryQuery{Range: cell.Range, Group: version.group, PartCount: 1}, results.Push)
		}
	}
	for len(checks) > 0 {
		result, _ := results.Pop(sched.Forever)
		check, answer := checks[result.Keys], result.Answer
		query := wire.SummaryQuery{Range: result.Keys, Group: check.version.group, PartCount: 1}
		isWholeCopy := answer != nil && answer.Agrees && answer.IsWholeCopy()
		isEqual := isWholeCopy && answer.Parts[0].Fingerprint == check.version.fingerprint
		if check.index++; isEqual {
			check.agreedCount++
		}
		switch {
		case isWholeCopy && !isEqual:
			s.noteDifference(result.Keys)
		case check.agreedCount < checkedFollowerCount && check.index < len(check.followers):
			s.Summaries.Request(check.followers[check.index], query, results.Push)
			continue
		case check.agreedCount == check.index:
			s.agreements.add(result.Keys, check.version)
		}
		delete(checks, result.Keys)
	}
}
