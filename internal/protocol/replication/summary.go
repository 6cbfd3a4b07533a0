package replication

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// HandleSummarize answers wire.MethodSummarize.
func (s *Service) HandleSummarize(sender *identity.Member, request *wire.Summarize) transport.Message {
	if len(request.Queries) > wire.MaxQueryCount || slices.ContainsFunc(request.Queries, func(query wire.SummaryQuery) bool {
		return !query.Range.IsValid() || query.PartCount < 0 || query.PartCount > splitCount ||
			query.NeedsEveryEviction && len(request.Queries) > 1
	}) {
		return wire.StatusMalformed.NewReply()
	}
	if s.Store.GetFailure() != nil {
		return wire.StatusDiskFailed.NewReply()
	}
	answers := s.answerQueries(sender, request.Queries)
	if s.Membership.SaveRemovals() != nil {
		for index := range answers {
			answers[index].Agrees = false
		}
	}
	return wire.Encode(wire.StatusOK, &wire.SummarizeReply{Answers: answers})
}

func (s *Service) answerQueries(sender *identity.Member, queries []wire.SummaryQuery) []wire.SummaryAnswer {
	s.answerMutex.Lock()
	defer s.answerMutex.Unlock()
	answers := make([]wire.SummaryAnswer, len(queries))
	for index := range queries {
		answers[index] = s.answerQuery(sender, &queries[index])
	}
	return answers
}

// answerQuery reads the standing before the index: every write that this node confirmed in an earlier view is then in the summary.
func (s *Service) answerQuery(sender *identity.Member, query *wire.SummaryQuery) (answer wire.SummaryAnswer) {
	answer.IsDeferred = s.Membership.GetStanding().Ledger.GetState(query.Range).IsDeferred()
	if !query.IsReportRequested() {
		isCorrupt := query.Range.First == query.Range.Last && s.isIrreparable(query.Range.First)
		return wire.SummaryAnswer{IsDeferred: answer.IsDeferred, IsCorrupt: isCorrupt, Parts: s.summarizer.summarizeParts(query), DiskEpoch: s.Membership.GetDiskEpoch()}
	}
	standing, report := s.buildReport(query.Range)
	if voting.LimitFormerHolders(&report, s.newPresenceFinder(query.Range)) {
		report.Nearby = standing.ListNearbyEvictions(query.Range)
	}
	report.Nearby = report.Nearby.Limit(query.GetEvictionLimit())
	_, isSameGroup := standing.MatchGroup(query.Range, query.Group)
	answer.Report, answer.Unfetchable = report, s.unfetchable.list(query.Range)
	answer.Parts = s.summarizer.summarizeParts(query)
	answer.LacksSpace = s.ListShortKeys().Overlaps(query.Range)
	answer.LacksSpace = answer.LacksSpace || s.replacements.hasUnreplacedCopy(query.Range)
	answer.DiskEpoch = s.Membership.GetDiskEpoch()
	if query.PartCount == 0 && answer.IsDeferred {
		answer.RepairDelay = max(standing.Ledger.GetDeadline(query.Range.First), standing.Ledger.GetDeadline(query.Range.Last)).Sub(s.Runtime.Now())
	} else if query.PartCount == 0 {
		answer.RepairDelay = s.Membership.ComputeRepairDelay(standing.Self)
	}
	if query.RemainingDelay > 0 && standing.Responsibility.Overlaps(query.Range) {
		delay := min(query.RemainingDelay, s.Network.Scale(voting.MaxRepairDelay))
		isActive := func(position placement.Position) bool {
			member := standing.GetMember(position)
			return member != nil && member.State == identity.StateActive
		}
		deferred := memberRange{sender.Position(), query.Range}
		answer.InheritedDelay = s.deadlines.exchangeDeadline(deferred, s.Runtime.Now(), delay, deadlineTimeoutCount*s.Network.DepartureTimeout(), isActive)
	}
	answer.IsJoinBlocked = s.isJoinBlocked(standing)
	answer.MayVote = standing.MayVote(s.Runtime.Now(), query.Range)
	answer.IsCaughtUp = standing.HasLease(s.Runtime.Now()) && !standing.Ledger.IsCatchingUp()
	// Before its first lease, the node's table may lack former holders.
	answer.Agrees = isSameGroup && standing.LeasedAt != 0 && !s.Membership.GetStanding().Ledger.IsDistrustedSince(standing.Ledger.GetEpoch())
	if query.HasFoundDifference && answer.Agrees && report.Disk == voting.DiskComplete {
		s.comparisons.requestComparison(record.RangeSet{query.Range})
	}
	return answer
}

// buildReport must precede the reading of the index.
func (s *Service) buildReport(keys record.Range) (*membership.Standing, voting.Report) {
	standing := s.Membership.GetStanding()
	report := standing.Ledger.BuildReport(keys, standing.HasLease(s.Runtime.Now()))
	report.HasUnreadableData = s.Store.HasUnreadableData()
	if report.Disk != voting.DiskComplete {
		report.Nearby = standing.ListNearbyEvictions(keys)
	}
	return standing, report
}

// HandleList answers wire.MethodList with the first wire.MaxListCount entries in keys.
func (s *Service) HandleList(keys *record.RangeSet) transport.Message {
	if !keys.IsValid() || len(*keys) > wire.MaxRangeCount {
		return wire.StatusMalformed.NewReply()
	}
	return wire.Encode(wire.StatusOK, &wire.ListReply{Entries: s.summarizer.listEntries(*keys), DiskEpoch: s.Membership.GetDiskEpoch()})
}
