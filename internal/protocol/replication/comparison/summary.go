package comparison

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// SummaryServer answers the requests of other members' comparisons.
type SummaryServer struct {
	*Config
	summarizer *summarizer
	shortage   *spaceShortage
	deadlines  deadlineTable
	// answerMutex lets one request for summaries use the CPU at a time.
	answerMutex sched.Mutex
}

// NewSummaryServer returns a server that shares the cached summaries of comparisons, and reports their lack of space.
func NewSummaryServer(comparisons *Service) *SummaryServer {
	return &SummaryServer{Config: comparisons.Config, summarizer: comparisons.summarizer, shortage: &comparisons.shortage, answerMutex: sched.NewMutex(comparisons.Runtime)}
}

// HandleSummarize answers wire.MethodSummarize.
func (s *SummaryServer) HandleSummarize(sender *identity.Member, request *wire.Summarize) transport.Message {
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

func (s *SummaryServer) answerQueries(sender *identity.Member, queries []wire.SummaryQuery) []wire.SummaryAnswer {
	s.answerMutex.Lock()
	defer s.answerMutex.Unlock()
	answers := make([]wire.SummaryAnswer, len(queries))
	for index := range queries {
		answers[index] = s.answerQuery(sender, &queries[index])
	}
	return answers
}

// answerQuery reads the local state before the index: every write that this node confirmed in an earlier view is then in the summary.
func (s *SummaryServer) answerQuery(sender *identity.Member, query *wire.SummaryQuery) (answer wire.SummaryAnswer) {
	answer.IsDeferred = s.Membership.GetLocalState().Ledger.GetState(query.Range).IsDeferred()
	if !query.IsReportRequested() {
		isCorrupt := query.Range.First == query.Range.Last && s.Replacer.IsIrreparable(query.Range.First)
		return wire.SummaryAnswer{IsDeferred: answer.IsDeferred, IsCorrupt: isCorrupt, Parts: s.summarizer.summarizeParts(query), DiskEpoch: s.Membership.GetDiskEpoch()}
	}
	localState, report := s.buildReport(query.Range)
	if voting.LimitFormerHolders(&report, s.newPresenceFinder(query.Range)) {
		report.Nearby = localState.ReportNearbyEvictions(query.Range)
	}
	report.Nearby = report.Nearby.Limit(query.GetEvictionLimit())
	_, isSameGroup := localState.MatchGroup(query.Range, query.Group)
	answer.Report, answer.Unfetchable = report, s.Unfetchable.List(query.Range)
	answer.Parts = s.summarizer.summarizeParts(query)
	answer.LacksSpace = s.shortage.listKeys().Overlaps(query.Range)
	answer.LacksSpace = answer.LacksSpace || s.Replacer.HasUnreplacedCopy(query.Range)
	answer.DiskEpoch = s.Membership.GetDiskEpoch()
	answer.IntactDuration = s.Runtime.Now().Sub(s.Membership.GetLocalState().IntactSince)
	if query.PartCount == 0 && answer.IsDeferred {
		answer.RepairDelay = max(localState.Ledger.GetDeadline(query.Range.First), localState.Ledger.GetDeadline(query.Range.Last)).Sub(s.Runtime.Now())
	} else if query.PartCount == 0 {
		answer.RepairDelay = s.Membership.ComputeRepairDelay(localState.Self)
	}
	if query.RemainingDelay > 0 && localState.Responsibility.Overlaps(query.Range) {
		delay := min(query.RemainingDelay, s.Network.Scale(voting.MaxRepairDelay))
		isActive := func(position placement.Position) bool {
			member := localState.GetMember(position)
			return member != nil && member.State == identity.StateActive
		}
		deferred := memberRange{sender.Position(), query.Range}
		answer.InheritedDelay = s.deadlines.exchangeDeadline(deferred, s.Runtime.Now(), delay, deadlineTimeoutCount*s.Network.DepartureTimeout(), isActive)
	}
	answer.IsJoinBlocked = s.Alarms.IsJoinBlocked(localState)
	answer.MayVote = localState.MayVote(s.Runtime.Now(), query.Range)
	answer.IsCaughtUp = localState.HasLease(s.Runtime.Now()) && !localState.Ledger.IsCatchingUp()
	// Before its first lease, the node's table may lack former holders.
	answer.Agrees = isSameGroup && localState.LeasedAt != 0 && !s.Membership.GetLocalState().Ledger.IsDistrustedSince(localState.Ledger.GetEpoch())
	if query.HasFoundDifference && answer.Agrees && report.Disk == voting.DiskComplete {
		s.RequestComparison(record.RangeSet{query.Range})
	}
	return answer
}

// HandleList answers wire.MethodList with the first wire.MaxListCount entries in keys.
func (s *SummaryServer) HandleList(keys *record.RangeSet) transport.Message {
	if !keys.IsValid() || len(*keys) > wire.MaxRangeCount {
		return wire.StatusMalformed.NewReply()
	}
	return wire.Encode(wire.StatusOK, &wire.ListReply{Entries: s.summarizer.listEntries(*keys), DiskEpoch: s.Membership.GetDiskEpoch()})
}

// HandleHintRepair answers wire.MethodHintRepair, by which an entry node reports that this node missed writes in keys.
func (s *SummaryServer) HandleHintRepair(keys *record.RangeSet) transport.Message {
	if !keys.IsValid() || len(*keys) > wire.MaxRangeCount {
		return wire.StatusMalformed.NewReply()
	}
	s.RequestComparison(*keys)
	return wire.StatusOK.NewReply()
}

// buildReport must precede the reading of the index.
func (s *Config) buildReport(keys record.Range) (*membership.LocalState, voting.Report) {
	localState := s.Membership.GetLocalState()
	report := localState.Ledger.BuildReport(keys, localState.HasLease(s.Runtime.Now()))
	report.HasUnreadableData = s.Store.HasUnreadableData()
	if report.Disk != voting.DiskComplete {
		report.Nearby = localState.ReportNearbyEvictions(keys)
	}
	return localState, report
}
