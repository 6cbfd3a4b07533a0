package replication

import (
	"cmp"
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
	reasonStillJoining    = "still joining"
	reasonNoPingReply     = "no reply before the activation"
	reasonNoConfirmation  = "no confirmation"
	reasonEvicted         = "evicted"
)

// maxAwaitedCount bounds the result of Service.ListAwaitedMembers.
const maxAwaitedCount = 64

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

// ListAwaitedMembers returns the members for which the node's join, confirmations and incomplete cells wait, ascending by position.
func (s *Service) ListAwaitedMembers() (awaited []api.BlockingMember) {
	localState := s.config.Membership.GetLocalState()
	for keys, last := range s.comparisons.attempts.listCurrent(localState) {
		if state := localState.Ledger.GetState(keys); last.isCopy == (state == voting.StateOutside) && state != voting.StateComplete {
			awaited = append(awaited, last.awaited...)
		}
	}
	for reason, positions := range map[string][]placement.Position{
		reasonStillJoining:   s.Joiner.listAwaitedJoiners(localState.View),
		reasonNoPingReply:    s.config.Membership.ListUnreachedMembers(),
		reasonNoConfirmation: s.config.Membership.ListUnawareMembers(),
	} {
		for _, position := range positions {
			awaited = append(awaited, api.BlockingMember{Position: position, Reason: reason})
		}
	}
	slices.SortFunc(awaited, func(a, b api.BlockingMember) int {
		return cmp.Or(a.Position.Compare(b.Position), cmp.Compare(a.Reason, b.Reason))
	})
	awaited = slices.Compact(awaited)
	return awaited[:min(len(awaited), maxAwaitedCount)]
}

// ListBlockedKeys returns the cells whose latest comparison has failed, and of whose possible holders more than quorum.MaxMissing still do not respond.
func (s *Service) ListBlockedKeys() record.RangeSet {
	var blocked []record.Range
	current := s.comparisons.attempts.listCurrent(s.config.Membership.GetLocalState())
	for _, keys := range listSortedRanges(current) {
		if last := current[keys]; len(last.silent)-s.config.Client.CountResponsive(last.silent) > quorum.MaxMissing {
			blocked = append(blocked, keys)
		}
	}
	return record.RangeSet(nil).Add(blocked...)
}
