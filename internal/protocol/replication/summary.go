package replication

import (
	"crypto/sha256"
	"iter"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

const (
	// splitCount is the number of parts into which a range that differs is divided.
	splitCount = 32
	// scanPageSize bounds how long a scan holds the index lock.
	scanPageSize = 512
	// maxCachedSummaryCount is several times the cells of a node on 32 rings.
	maxCachedSummaryCount = 2048
)

var emptyFingerprint = wire.Fingerprint(sha256.Sum256(nil))

var scanPagePool = sync.Pool{New: func() any { return new([scanPageSize]record.Entry) }}

// scanEntries yields the stored entries in keys.
func (s *Service) scanEntries(keys record.Range) iter.Seq[record.Entry] {
	return func(yield func(record.Entry) bool) {
		buffer := scanPagePool.Get().(*[scanPageSize]record.Entry)
		defer scanPagePool.Put(buffer)
		page := buffer[:0]
		for ok := true; ok; keys, ok = keys.After(page[len(page)-1].Key) {
			page = s.Store.AppendEntries(page[:0], keys, scanPageSize)
			for _, entry := range page {
				if !yield(entry) {
					return
				}
			}
			if len(page) < scanPageSize {
				return
			}
		}
	}
}

// summarize divides keys into at most partCount consecutive ranges with about equal numbers of stored records.
// A partCount of zero gives the totals alone, without a scan.
func (s *Service) summarize(keys record.Range, partCount int) (parts []wire.Summary) {
	totalCount, totalBytes := s.Store.CountRange(keys)
	if partCount == 0 {
		return []wire.Summary{{Last: keys.Last, Count: totalCount, Bytes: totalBytes}}
	}
	hash, part, partSize := sha256.New(), wire.Summary{}, totalCount/int64(partCount)+1
	buffer := make([]byte, 0, 64*record.KeySize) // Hashing one key at a time takes twice as long.
	finishPart := func(last record.Key) {
		hash.Write(buffer)
		part.Last, part.Fingerprint = last, wire.Fingerprint(hash.Sum(nil))
		parts, part, buffer = append(parts, part), wire.Summary{}, buffer[:0]
		hash.Reset()
	}
	for entry := range s.scanEntries(keys) {
		if part.Count == partSize && len(parts) < partCount-1 {
			finishPart(part.Last)
		}
		if buffer = append(buffer, entry.Key[:]...); len(buffer) == cap(buffer) {
			hash.Write(buffer)
			buffer = buffer[:0]
		}
		part.Last, part.Count, part.Bytes = entry.Key, part.Count+1, part.Bytes+int64(entry.Size)
	}
	finishPart(keys.Last)
	return parts
}

// cachedSummary is the summary of a cell at a version of the store.
type cachedSummary struct {
	version uint32
	summary wire.Summary
}

// summarizeCell is summarize for one part. It scans the index only if a record may have been stored or removed there since the last call.
func (s *Service) summarizeCell(keys record.Range) wire.Summary {
	version := s.Store.getVersion(keys)
	count, _ := s.Store.CountRange(keys)
	if count == 0 {
		return wire.Summary{Last: keys.Last, Fingerprint: emptyFingerprint}
	} else if count <= listThreshold {
		return s.summarize(keys, 1)[0]
	}
	s.mutex.Lock()
	cached := s.cachedSummaries[keys]
	s.mutex.Unlock()
	if cached.version == version && cached.summary.Count == count {
		return cached.summary
	}
	cached = cachedSummary{version, s.summarize(keys, 1)[0]}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.cachedSummaries) >= maxCachedSummaryCount {
		clear(s.cachedSummaries)
	}
	s.cachedSummaries[keys] = cached
	return cached.summary
}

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
		return wire.SummaryAnswer{IsDeferred: answer.IsDeferred, IsCorrupt: isCorrupt, Parts: s.summarizeParts(query), DiskEpoch: s.Membership.GetDiskEpoch()}
	}
	standing, report := s.buildReport(query.Range)
	if voting.LimitFormerHolders(&report, s.newPresenceFinder(query.Range)) {
		report.Nearby = standing.ListNearbyEvictions(query.Range)
	}
	report.Nearby = report.Nearby.Limit(query.GetEvictionLimit())
	_, isSameGroup := standing.MatchGroup(query.Range, query.Group)
	answer.Report, answer.Unfetchable = report, s.listUnfetchable(query.Range)
	answer.Parts = s.summarizeParts(query)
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
		s.requestComparison(record.RangeSet{query.Range})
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

func (s *Service) summarizeParts(query *wire.SummaryQuery) []wire.Summary {
	if query.PartCount == 1 {
		return []wire.Summary{s.summarizeCell(query.Range)}
	}
	return s.summarize(query.Range, query.PartCount)
}

// HandleList answers wire.MethodList with the first wire.MaxListCount entries in keys.
func (s *Service) HandleList(keys *record.RangeSet) transport.Message {
	if !keys.IsValid() || len(*keys) > wire.MaxRangeCount {
		return wire.StatusMalformed.NewReply()
	}
	return wire.Encode(wire.StatusOK, &wire.ListReply{Entries: s.listEntries(*keys), DiskEpoch: s.Membership.GetDiskEpoch()})
}

func (s *Service) listEntries(keys record.RangeSet) (entries wire.EntryList) {
	for _, part := range keys {
		if len(entries) < wire.MaxListCount {
			entries = append(entries, s.Store.AppendEntries(nil, part, wire.MaxListCount-len(entries))...)
		}
	}
	return entries
}
