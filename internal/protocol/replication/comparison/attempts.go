package comparison

import (
	"maps"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// The reasons of the members that Service.ListAwaitedMembers returns.
const (
	reasonNoReply         = "no reply"
	reasonNoUsableReply   = "no usable reply"
	reasonTableNotCurrent = "table not current"
	reasonUnreadable      = "unreadable data"
	reasonEvicted         = "evicted"
)

// attempt is a comparison whose verdict was not complete.
type attempt struct {
	group    placement.GroupID
	leasedAt sched.Instant
	isCopy   bool
	// silent has the possible holders that were no sources, if the comparison has failed for that.
	silent  []*identity.Member
	awaited []api.BlockingMember
	kept    []keptAnswer
}

// isCurrent reports whether a comparison of keys in localState would have the group and the lease of a.
func (a *attempt) isCurrent(localState *membership.LocalState, keys record.Range) bool {
	_, isSameGroup := localState.MatchGroup(keys, a.group)
	return isSameGroup && a.leasedAt == localState.LeasedAt && localState.Retained.Covers(keys)
}

// attemptTable has the latest attempt of each range. The ranges do not overlap. The zero value is empty.
type attemptTable struct {
	mutex    sync.Mutex // protects attempts
	attempts map[record.Range]*attempt
}

// replace removes the attempts that overlap keys, and adds latest unless it is nil.
func (t *attemptTable) replace(keys record.Range, latest *attempt) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.attempts[keys] == nil {
		maps.DeleteFunc(t.attempts, func(other record.Range, _ *attempt) bool { return record.RangeSet{keys}.Overlaps(other) })
	}
	if delete(t.attempts, keys); latest == nil {
		return
	} else if t.attempts == nil {
		t.attempts = map[record.Range]*attempt{}
	}
	t.attempts[keys] = latest
}

// find returns the attempt of exactly keys, or nil.
func (t *attemptTable) find(keys record.Range) *attempt {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.attempts[keys]
}

// listCurrent returns the attempts that are current in localState.
func (t *attemptTable) listCurrent(localState *membership.LocalState) map[record.Range]*attempt {
	t.mutex.Lock()
	current := maps.Clone(t.attempts)
	t.mutex.Unlock()
	maps.DeleteFunc(current, func(keys record.Range, last *attempt) bool { return !last.isCurrent(localState, keys) })
	return current
}

// removeOutside removes the attempts that retained does not cover.
func (t *attemptTable) removeOutside(retained record.RangeSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.attempts, func(keys record.Range, _ *attempt) bool { return !retained.Covers(keys) })
}

func (c *comparison) isSource(member *identity.Member) bool {
	return slices.ContainsFunc(c.answers, func(result sourceAnswer) bool { return result.member == member })
}

// noteAttempt records verdict for the status and for the next comparison.
func (c *comparison) noteAttempt(verdict voting.Verdict) {
	var latest *attempt
	if verdict.Outcome != voting.OutcomeComplete {
		latest = &attempt{group: c.groupID, leasedAt: c.localState.LeasedAt, isCopy: c.isCopy, awaited: c.describeAwaited(verdict), kept: c.listAnswersToKeep(verdict)}
		if verdict.HasTooManySilentHolders() {
			latest.silent = c.localState.GetMembers(verdict.Silent)
		}
	}
	c.service.attempts.replace(c.cell.Range, latest)
}

// describeAwaited returns the members that keep verdict from being complete.
func (c *comparison) describeAwaited(verdict voting.Verdict) (awaited []api.BlockingMember) {
	add := func(position placement.Position, reason string) {
		awaited = append(awaited, api.BlockingMember{Position: position, Reason: reason})
	}
	for _, member := range c.asked {
		if c.isSource(member) {
			continue
		} else if c.service.Client.GetHealth(member).IsStalled {
			add(member.Position(), reasonNoReply)
		} else {
			add(member.Position(), reasonNoUsableReply)
		}
	}
	if c.isNearbyCovered() && c.ownReport.Nearby.IsOmitted {
		add(c.localState.Self.Position(), reasonTableNotCurrent)
	} else if index := slices.IndexFunc(c.answers, sourceAnswer.omitsEvictions); c.isNearbyCovered() && index >= 0 {
		add(c.answers[index].member.Position(), reasonTableNotCurrent)
	}
	for _, position := range verdict.Unreadable {
		add(position, reasonUnreadable)
	}
	for _, tenure := range verdict.Evicted {
		if !tenure.IsMarker() {
			add(tenure.Position, reasonEvicted)
		}
	}
	return awaited
}

// ListAwaitedMembers returns the members for which the copies and the incomplete cells of localState wait, in any order and with repetitions.
func (s *Service) ListAwaitedMembers(localState *membership.LocalState) (awaited []api.BlockingMember) {
	for keys, last := range s.attempts.listCurrent(localState) {
		if state := localState.Ledger.GetState(keys); last.isCopy == (state == voting.StateOutside) && state != voting.StateComplete {
			awaited = append(awaited, last.awaited...)
		}
	}
	return awaited
}

// ListBlockedKeys returns the cells whose latest comparison has failed, and of whose possible holders more than quorum.MaxMissing still do not respond.
func (s *Service) ListBlockedKeys() record.RangeSet {
	var blocked []record.Range
	current := s.attempts.listCurrent(s.Membership.GetLocalState())
	// A check of health can send pings, whose order must not depend on that of the map.
	for _, keys := range record.ListSortedRanges(current) {
		if last := current[keys]; len(last.silent)-s.Client.CountResponsive(last.silent) > quorum.MaxMissing {
			blocked = append(blocked, keys)
		}
	}
	return record.RangeSet(nil).Add(blocked...)
}
