package comparison

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/alarm"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// comparison is one comparison of a cell: it fetches the records that the store lacks, and collects the sources' reports for a verdict.
type comparison struct {
	service *Service
	// localState and startedAt are from before the first request.
	localState *membership.LocalState
	startedAt  sched.Instant
	cell       placement.Cell
	groupID    placement.GroupID
	// matchedView is the latest view in which cell was found to have its group.
	matchedView *membership.View
	// noteVerdict is nil in a copy.
	noteVerdict VerdictFunc
	// isCopy ends the comparison as soon as it is complete. The node compares with every member after it has taken the cell over.
	isCopy  bool
	fetcher *fetcher
	// sample, unless nil, has the only members of the group to ask for as long as they may suffice.
	sample []*identity.Member
	// ownReport is this node's report, and answers has those of the other sources.
	ownReport voting.Report
	answers   []sourceAnswer
	// kept has the answers of earlier attempts.
	kept []keptAnswer
	// asked has the members that were asked.
	asked []*identity.Member
	// hasAskedNearby reports that asked includes every member near the cell.
	hasAskedNearby bool
	// distant is set with hasAskedNearby and with the checkpoints. hasAskedDistant reports that asked includes its present members.
	distant         memberview.DistantMembers
	hasAskedDistant bool
	// adoptable has the former holders that the possible holders have named. Other nearby members also name those that the group has resolved.
	adoptable voting.HolderList
	// denied has the keys that each member has listed, and that nobody has supplied.
	denied map[*identity.Member][]record.Key
	// unreadable has those of denied whose copy on that member may be intact.
	unreadable map[*identity.Member][]record.Key
	// postponed has the members of the group for which mayPostpone holds.
	postponed []sourceAnswer
	// checkpoints has the node's own, and claims those of other members, once the verdict has needed them.
	checkpoints voting.Checkpoints
	claims      map[placement.Position]cellreport.CoverageList
	// covered has the fingerprints of the cell that need no further comparison.
	covered []wire.Fingerprint
}

// VerdictFunc takes the verdict on cell before it is applied. The members of missing were asked, and are no sources.
type VerdictFunc func(cell placement.Cell, verdict voting.Verdict, missing []*identity.Member)

type sourceAnswer struct {
	member *identity.Member
	answer *wire.SummaryAnswer
	// intactSince is the voting.ComputeIntactSince of answer.
	intactSince sched.Instant
}

// newSourceAnswer requires that result has just arrived.
func (c *comparison) newSourceAnswer(member *identity.Member, result summary.Result) sourceAnswer {
	if result.Answer == nil {
		return sourceAnswer{member: member}
	}
	return sourceAnswer{member, result.Answer, voting.ComputeIntactSince(c.service.Runtime.Now(), result.Answer.IntactDuration)}
}

func (a sourceAnswer) omitsEvictions() bool { return a.answer.Report.Nearby.IsOmitted }

// newComparison returns nil if cell no longer has its group, or the node has no lease.
func (s *Service) newComparison(cell placement.Cell, class transport.Class) *comparison {
	localState, report := s.buildReport(cell.Range)
	groupID := cell.Group.ComputeID()
	if _, isSameGroup := localState.MatchGroup(cell.Range, groupID); !isSameGroup || !localState.HasLease(s.Runtime.Now()) {
		return nil
	}
	c := &comparison{service: s, localState: localState, startedAt: s.Runtime.Now(), cell: cell, groupID: groupID, matchedView: localState.View, ownReport: report}
	c.denied, c.unreadable = map[*identity.Member][]record.Key{}, map[*identity.Member][]record.Key{}
	c.fetcher = s.newFetcher(class, cell.Range, c.listUnasked(localState.GetMembers(cell.Group)))
	return c
}

// CompareCell compares a cell of the node's range, and returns true if the comparison was complete and the cell lacks no space.
// sample is nil, or a result of SelectSamples.
func (s *Service) CompareCell(cell placement.Cell, sample []*identity.Member, noteVerdict VerdictFunc) bool {
	if s.isBlockedBySpace(cell) {
		return false
	}
	defer s.admitComparison(s.Membership.GetLocalState().Ledger.GetState(cell.Range))()
	c := s.newComparison(cell, transport.ClassRepair)
	if c == nil {
		return false
	}
	c.sample, c.kept, c.noteVerdict = sample, c.loadKeptAnswers(), noteVerdict
	hasDifference := sample == nil && s.differences.take(cell.Range)
	isComplete := c.run() == voting.OutcomeComplete
	if hasDifference {
		c.reportDifference()
	} else if isComplete {
		c.noteAgreement(sample != nil)
	}
	return isComplete && !s.shortage.listKeys().Overlaps(cell.Range)
}

// CopyResult is the end of a CopyCell.
type CopyResult uint8

// The results of a copy. After CopyFull the store has every record for which it has space.
const (
	CopyFailed CopyResult = iota
	CopyFull
	CopyFinished
)

// CopyCell fetches a cell that the node is about to take over. Any number of calls may run at a time.
// sample is nil, or the members to ask first.
func (s *Service) CopyCell(cell placement.Cell, sample []*identity.Member) CopyResult {
	defer s.admitComparison(voting.StateOutside)()
	c := s.newComparison(cell, transport.ClassHandoff)
	if c == nil {
		return CopyFailed
	}
	c.isCopy, c.sample = true, sample
	if len(c.fetcher.sources) > 0 {
		// The member that this node displaces has to read the cell anyway, for its audit.
		c.fetcher.preferred = slices.MaxFunc(c.fetcher.sources, func(a, b *identity.Member) int {
			if a.Certificate.GetRingPositions().IsNearer(cell.Range.Interpolate(1, 2), b.Certificate.GetRingPositions()) {
				return -1
			}
			return 1
		})
	}
	switch {
	case c.run() == voting.OutcomeFailed:
		return CopyFailed
	case c.fetcher.isFull:
		return CopyFull
	}
	return CopyFinished
}

// run asks the group first, then the former holders, every nearby member and the distant ones, until the verdict is complete.
func (c *comparison) run() voting.Outcome {
	verdict := c.askMembers(c.localState.GetMembers(c.cell.Group), c.mayPostpone)
	if len(c.postponed) > 0 {
		if c.coverSavedRecords() {
			return c.finishWithoutVerdict()
		}
		verdict = c.evaluate()
		c.adoptable = verdict.FormerHolders
	}
	for verdict.Outcome != voting.OutcomeComplete && c.isGroupCurrent() && c.fetcher.isRetained() {
		members := c.listUnasked(c.localState.GetMembers(verdict.Silent))
		// The nearby members cannot replace a silent or evicted holder, and the comparison after the take-over fetches their records.
		isCopyFinished := c.isCopy && verdict.Outcome != voting.OutcomeFailed && len(verdict.Silent)+len(verdict.Evicted) > 0
		if len(members) == 0 && (c.hasAskedNearby || isCopyFinished || verdict.HasTooManySilentHolders()) {
			break
		} else if len(members) == 0 {
			members, c.hasAskedNearby = slices.Concat(c.localState.ListNearby(c.cell.Range.First, nil), c.localState.ListNearby(c.cell.Range.Last, nil)), true
			c.findDistant(voting.FallbackSearchRadius)
		}
		c.sample = nil // A complete sample would keep askMembers from asking them, although the verdict needs more.
		verdict = c.askMembers(members, nil)
	}
	if c.needsCheckpoints(verdict) && c.isGroupCurrent() {
		verdict = c.consultCheckpoints()
	}
	if verdict.NeedsDistantSources && !c.distant.IsTruncated && !c.isCopy && c.isGroupCurrent() && c.fetcher.isRetained() {
		verdict = c.askDistantMembers()
	}
	return c.applyVerdict(verdict)
}

// isNearbyCovered reports whether every member near the cell, and every other that was asked, is a source.
func (c *comparison) isNearbyCovered() bool {
	return c.hasAskedNearby && len(c.listSourceAnswers()) == len(c.asked)
}

// askForOmittedEvictions replaces each answer whose nearby evictions did not fit into a shared request, or preceded a current table.
func (c *comparison) askForOmittedEvictions() {
	if latest := c.service.Membership.GetLocalState(); c.ownReport.Nearby.IsOmitted && latest.View == c.localState.View {
		c.ownReport.Nearby = latest.ReportNearbyEvictions(c.cell.Range)
	}
	if c.ownReport.Nearby.IsOmitted {
		return
	}
	query := wire.SummaryQuery{Range: c.cell.Range, Group: c.groupID, PartCount: 1, NeedsEveryEviction: true}
	results := sched.NewQueue[summary.Result](c.service.Runtime)
	for index, earlier := range c.answers {
		if !earlier.omitsEvictions() {
			continue
		}
		c.service.Summaries.RequestImmediately(earlier.member, query, results.Push)
		result, _ := results.Pop(sched.Forever)
		replacement := c.newSourceAnswer(earlier.member, result)
		if !c.trySource(replacement) {
			break
		}
		if c.answers[index] = replacement; replacement.omitsEvictions() { // Its table is not current, so rule 3 cannot hold.
			break
		}
	}
}

// findDistant updates distant with the checkpoints so far, once the comparison has reached the nearby members.
func (c *comparison) findDistant(maxRadius int) {
	if c.hasAskedNearby {
		c.distant = c.localState.ListDistant(c.cell.Range, c.buildSurvey().IsCovered, maxRadius)
	}
}

// hasUnaskedDistant reports whether a present member that has not been asked may be within the search radius.
func (c *comparison) hasUnaskedDistant() bool {
	return c.distant.IsTruncated || !c.hasAskedDistant && slices.ContainsFunc(c.distant.Present, func(member *identity.Member) bool {
		return member.Position() != c.localState.Self.Position() && !slices.Contains(c.asked, member)
	})
}

// askDistantMembers makes those with records in the cell adoptable, so that reads find what does not fit into this node.
func (c *comparison) askDistantMembers() voting.Verdict {
	nearbyCount := len(c.answers)
	c.hasAskedDistant = true
	verdict := c.askMembers(c.distant.Present, nil)
	for _, result := range c.answers[nearbyCount:] {
		if result.answer.Parts[0].Count > 0 {
			tenure := voting.Tenure{Position: result.member.Position(), Incarnation: result.member.Incarnation}
			c.adoptable = append(c.adoptable, voting.NamedHolder{Tenure: tenure, Keys: c.cell.Range})
		}
	}
	return verdict
}

// isGroupCurrent is false once the cell has another group. Members that know it do not count, so a retry in the new view is faster than a wait.
func (c *comparison) isGroupCurrent() bool {
	if view := c.service.Membership.GetLocalState().View; view != c.matchedView {
		if _, isSameGroup := view.MatchGroup(c.cell.Range, c.groupID); !isSameGroup {
			return false
		}
		c.matchedView = view
	}
	return true
}

// listUnasked returns the distinct members of candidates that have not been asked, without this node.
func (c *comparison) listUnasked(candidates []*identity.Member) []*identity.Member {
	members := make([]*identity.Member, 0, len(candidates))
	for _, member := range candidates {
		if member.Position() != c.localState.Self.Position() && !slices.Contains(c.asked, member) && !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	return members
}

// askMembers asks members for a summary at once, and compares with each in the order of their replies, unless mayPostpone is set and accepts it.
// With a sample, it asks the other members only once that has proved insufficient.
func (c *comparison) askMembers(members []*identity.Member, mayPostpone func(sourceAnswer) bool) voting.Verdict {
	s := c.service
	results := sched.NewQueue[sourceAnswer](s.Runtime)
	query := wire.SummaryQuery{Range: c.cell.Range, Group: c.groupID, PartCount: 1}
	probeGroup := s.NewGroupProbe()
	deliver := func(result summary.Result) {
		if result.Answer != nil && !result.Answer.IsDeferred {
			c.fetcher.observeReply(result.Reply)
		}
		probeGroup(result.Answer)
		results.Push(c.newSourceAnswer(result.Reply.Peer, result))
	}
	var pending []*identity.Member
	var isFinished atomic.Bool // In an overload, the queries of the members that the verdict did without may still be queued.
	defer isFinished.Store(true)
	sendQueries := func(candidates []*identity.Member) {
		unasked := c.listUnasked(candidates)
		for _, member := range unasked {
			s.Summaries.RequestUnlessCanceled(member, query, &isFinished, deliver)
		}
		c.asked, pending = append(c.asked, unasked...), append(pending, unasked...)
	}
	addSource := c.addSource
	if mayPostpone != nil {
		addSource = c.addSampledSource
	}
	askAll := func() {
		c.sample = nil
		sendQueries(members)
	}
	sendQueries(c.sample)
	if c.sample == nil {
		askAll()
	}
	for outcome := c.evaluateOutcome(); !c.isCopy || outcome != voting.OutcomeComplete; {
		if c.sample != nil && len(pending) == 0 && !c.buildSurvey().HasCompleteSample() {
			askAll()
		}
		timeout, isSampleDue := c.getReplyTimeout(outcome, pending), c.sample != nil && len(pending) > 0
		if isSampleDue {
			timeout = s.getSampleTimeout()
		}
		// A silent member must not delay a repair that the postponed ones can complete.
		isCoverDue := mayPostpone != nil && timeout > summary.StragglerDelay && len(c.postponed) > 0 && c.needsVerdict()
		if isCoverDue {
			timeout = summary.StragglerDelay
		}
		result, ok := results.Pop(timeout)
		if isSampleDue && (!ok || c.needsWholeGroup(result.answer) || c.mayPostpone(result)) {
			askAll()
		}
		if !ok && isSampleDue {
			continue
		} else if !ok && isCoverDue {
			c.coverUntilComplete()
			outcome = c.evaluateOutcome()
			continue
		} else if !ok {
			break
		}
		pending = slices.DeleteFunc(pending, func(member *identity.Member) bool { return member == result.member })
		if mayPostpone != nil && mayPostpone(result) {
			c.postponeMember(result)
		} else if addSource(result) && !c.hasAskedNearby && outcome != voting.OutcomeComplete { // The nearby members matter only all together.
			outcome = c.evaluateOutcome()
		}
	}
	if c.isNearbyCovered() && c.evaluateOutcome() != voting.OutcomeComplete {
		c.askForOmittedEvictions()
	}
	verdict := c.evaluate()
	if !c.hasAskedNearby {
		c.adoptable = verdict.FormerHolders
	}
	return verdict
}

// addSource compares with the member of result, and reports whether that has made it a source.
func (c *comparison) addSource(result sourceAnswer) bool {
	if !c.trySource(result) {
		return false
	}
	c.answers = append(c.answers, result)
	return true
}

// trySource fetches what the member of result has, and reports whether its report may count.
func (c *comparison) trySource(result sourceAnswer) bool {
	answer := result.answer
	return answer != nil && c.coverMember(result.member, answer.Parts[0], answer.DiskEpoch) && answer.Agrees
}

// getReplyTimeout returns how long the replies of pending are worth waiting for.
func (c *comparison) getReplyTimeout(outcome voting.Outcome, pending []*identity.Member) time.Duration {
	// An incomplete comparison is enough for receipts, so only its repetition waits for slow members.
	isDecided := outcome == voting.OutcomeComplete || outcome == voting.OutcomeIncomplete && !c.localState.Ledger.GetState(c.cell.Range).IsCompared()
	switch {
	case len(pending) == 0 || c.isCopy && outcome == voting.OutcomeComplete || !isDecided && !c.isGroupCurrent():
		return 0
	case !isDecided: // Each request has its own timeout, which starts when it leaves this node's queue.
		return sched.Forever
	case c.service.Client.CountResponsive(pending) == 0:
		return 0
	}
	return summary.StragglerDelay
}

// evaluateOutcome returns the outcome so far, without the cost of a verdict while the sources are too few.
func (c *comparison) evaluateOutcome() voting.Outcome {
	if len(c.answers) < quorum.Intersecting {
		return voting.OutcomeFailed
	}
	return c.evaluate().Outcome
}

// evaluate returns the verdict on the sources so far.
func (c *comparison) evaluate() voting.Verdict {
	verdict := c.buildSurvey().Evaluate()
	verdict.AddUnanswered(c.localState.Unanswered)
	return verdict
}

func (c *comparison) buildSurvey() *voting.Survey {
	s := c.service
	sources := append(make([]voting.Source, 0, 2*quorum.GroupSize), voting.Source{Position: c.localState.Self.Position(), Report: c.ownReport})
	sources = slices.Grow(sources, len(c.answers))
	hasUnreadableCopy := false
	if s.Replacer.HasDamagedCopy(c.cell.Range) {
		sources[0].Report.MarkLostRecord()
	}
	answers := c.listSourceAnswers()
	for _, result := range answers {
		source := voting.Source{Position: result.member.Position(), Report: result.answer.Report}
		// The source lacks a record that may be saved, and this node does not know that record.
		if len(result.answer.Unfetchable) >= replica.MaxReportedUnfetchableCount || slices.ContainsFunc(result.answer.Unfetchable, func(key record.Key) bool {
			return !s.Store.Has(key) && !slices.Contains(c.fetcher.unfetched, key)
		}) || c.hasLostRecord(result.member) {
			source.Report.MarkLostRecord()
		}
		if !s.hasRecords(c.unreadable[result.member]) {
			source.Report.HasUnreadableData, hasUnreadableCopy = true, true
		}
		sources = append(sources, source)
	}
	return &voting.Survey{
		Keys: c.cell.Range, Group: c.cell.Group, Sources: sources, Checkpoints: c.listCheckpoints(),
		FindPresence:    s.newPresenceFinder(c.cell.Range),
		IsNearer:        s.Membership.IsNearer,
		IsNearbyCovered: c.hasAskedNearby && len(answers) == len(c.asked) && !hasUnreadableCopy,

		HasUnaskedDistant: c.hasUnaskedDistant(), DistantPresent: c.distant.Present, DistantEvicted: c.distant.Evicted, Marker: c.localState.Retirement.Mark.Marker,
	}
}

// hasLostRecord reports whether member has listed a record that nobody has supplied. It may have given a receipt for that record.
func (c *comparison) hasLostRecord(member *identity.Member) bool {
	return !c.service.hasRecords(c.denied[member])
}

func (s *Service) hasRecords(keys []record.Key) bool {
	return !slices.ContainsFunc(keys, func(key record.Key) bool { return !s.Store.Has(key) })
}

// applyVerdict publishes the result of the comparison.
func (c *comparison) applyVerdict(verdict voting.Verdict) voting.Outcome {
	s, keys := c.service, c.cell.Range
	finished := voting.Comparison{Keys: keys, Epoch: c.localState.Ledger.GetEpoch(), Outcome: verdict.Outcome}
	finished.IsActive = c.localState.Self.GetState() == identity.StateActive
	finished.IsFirstTenure = verdict.RulesOutFormerHolder(c.localState.Self.Position())
	finished.LacksOnlySpace = verdict.Outcome == voting.OutcomeComplete && c.fetcher.isFull
	if c.noteAttempt(verdict); !c.isCopy {
		c.noteVerdict(c.cell, verdict, slices.DeleteFunc(slices.Clone(c.asked), c.isSource))
	}
	isExhaustive := c.sample == nil && verdict.Outcome != voting.OutcomeFailed && len(c.answers) == len(c.asked) && !c.fetcher.isStopped()
	s.Unfetchable.Update(keys, c.fetcher.unfetched, isExhaustive, s.Membership.GetLocalState().Retained)
	if verdict.Outcome == voting.OutcomeComplete && !c.fetcher.isStopped() { // A stopped fetcher takes members as sources without their lists.
		s.Unfetchable.ResolveKeys(c.fetcher.unfetched)
	}
	if verdict.Outcome == voting.OutcomeFailed || c.fetcher.isDiskFailed || c.fetcher.isAbandoned.Load() {
		return voting.OutcomeFailed
	}
	// The cell must stop counting as a copy before the ledger shows it as compared.
	c.updateShortage(verdict.Outcome == voting.OutcomeComplete && !c.isCopy)
	// Before the confirmation of a take-over, the sources can restart without it, and then save records in the old group.
	if c.fetcher.isFull || c.localState.Unconfirmed.Overlaps(keys) {
		finished.Outcome = voting.OutcomeIncomplete
	}
	if s.catalogRecords(finished) != nil {
		return voting.OutcomeFailed
	}
	finished.StoreGeneration = s.Store.GetGeneration()
	var adopted voting.HolderList
	// A node that is complete already goes on voting absent.
	isComplete := c.localState.Ledger.GetState(keys) == voting.StateComplete
	isUndecided := verdict.Outcome == voting.OutcomeIncomplete && !isComplete
	// A full node lacks the records of the former holders as an undecided one does, and outlasts the members that name them.
	if isUndecided || finished.LacksOnlySpace && !isComplete {
		adopted = slices.DeleteFunc(c.adoptable, func(named voting.NamedHolder) bool { return !c.isCredible(named.Tenure) })
	}
	if finished.LacksOnlySpace {
		adopted = voting.SelectRecoverable(adopted, s.newPresenceFinder(keys))
	}
	s.Membership.ApplyComparison(finished, adopted)
	c.updateAlarms(verdict, isUndecided)
	return finished.Outcome
}

// updateShortage records whether the cell lacks space. With isOtherwiseComplete, nothing else calls for another comparison.
func (c *comparison) updateShortage(isOtherwiseComplete bool) {
	s := c.service
	if s.shortage.applyComparison(c.cell.Range, c.fetcher.isFull); c.fetcher.isFull && isOtherwiseComplete {
		retryAt := s.Runtime.Now().Add(sched.AddJitter(s.Runtime, s.Network.DepartureTimeout()))
		s.shortage.blockCell(c.cell.Range, blockedCell{group: c.groupID, size: c.fetcher.missingSize, retryAt: retryAt})
	}
}

func (c *comparison) updateAlarms(verdict voting.Verdict, isUndecided bool) {
	s, keys := c.service, c.cell.Range
	// Silent members answer or are evicted without an operator. After a start, other members may be about to complete the cell.
	isOperatorNeeded := isUndecided && len(verdict.Silent) == 0 && s.Runtime.Now().Sub(c.localState.LeasedAt) >= s.Network.LeaseDuration()
	if isOperatorNeeded && len(verdict.Evicted) > 0 {
		s.Alarms.RaiseCellAlarm(alarm.KindPossibleLoss, keys, s.Alarms.DescribeMissingHolders(keys, verdict.Evicted))
	} else if isOperatorNeeded && len(verdict.Unreadable) > 0 {
		s.Alarms.RaiseCellAlarm(alarm.KindPossibleLoss, keys, fmt.Sprintf("possible data loss: member %s cannot read a part of its disk, which may have the only copies of records with keys from %s to %s; "+
			"a read that finds no copy there is unavailable until that disk is readable or replaced", verdict.Unreadable[0], keys.First, keys.Last))
	} else if !isUndecided || len(verdict.Evicted)+len(verdict.Unreadable) == 0 {
		s.Alarms.ClearCellAlarm(alarm.KindPossibleLoss, record.RangeSet{keys})
	}
	if c.fetcher.isFull {
		s.Alarms.RaiseCellAlarm(alarm.KindFull, keys, "the disk is too full to hold every record of this node's range")
	} else {
		s.Alarms.ClearCellAlarm(alarm.KindFull, record.RangeSet{keys})
	}
}

// isCredible reports whether tenure is of a real member. A position that a dishonest source has made up could never be revoked.
func (c *comparison) isCredible(tenure voting.Tenure) bool {
	if known := c.service.Membership.FindMember(tenure.Position); known != nil && known.Incarnation >= tenure.Incarnation {
		return true
	}
	reporterCount := 0
	for _, result := range c.answers {
		if named := result.answer.Report.FormerHolders.FindHolder(tenure.Position); named != nil && named.Tenure.Incarnation >= tenure.Incarnation {
			reporterCount++
		}
	}
	return reporterCount >= quorum.Intersecting
}
