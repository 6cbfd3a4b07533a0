package comparison

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// runSimulatedTask runs task on a simulated clock, and requires that it returns.
func runSimulatedTask(t *testing.T, task func(sched.Runtime)) {
	t.Helper()
	scheduler, isDone := simsched.New(1), false
	defer scheduler.Close()
	process := scheduler.NewProcess("node")
	process.Go(func() {
		task(process)
		isDone = true
	})
	if !scheduler.RunUntil(time.Hour, func() bool { return isDone }) {
		t.Error("the task has not returned after an hour")
	}
}

// newStoreService returns a service that has only a store, with records.
func newStoreService(runtime sched.Runtime, records []record.Record) *Service {
	fs := memfs.New(1)
	account, err := quota.Open(fs, 1<<30)
	if err != nil {
		panic(err)
	}
	opened, err := store.Open(runtime, fs, account, store.Options{})
	if err != nil {
		panic(err)
	}
	s := &Service{Config: &Config{Runtime: runtime, Store: &replica.GatedStore{Store: opened}}}
	s.summarizer = newSummarizer(s.Store)
	s.putSorted(records)
	return s
}

func (s *Service) putSorted(records []record.Record) {
	if err := s.Store.Put(quota.PriorityRepair, slices.SortedFunc(slices.Values(records), func(a, b record.Record) int { return a.Key.Compare(b.Key) })); err != nil {
		panic(err)
	}
}

func createNumberedRecords(count int) (records []record.Record) {
	for index := range count {
		records = append(records, record.New(fmt.Append(nil, index)))
	}
	return records
}

func newTestBatcher(runtime sched.Runtime, answer func(transport.Message) transport.Message) *summary.Batcher {
	return &summary.Batcher{GetCongestion: func() time.Duration { return 0 }, Runtime: runtime, Call: func(member *identity.Member, request transport.Message) rpc.Reply {
		return rpc.Reply{Peer: member, Message: answer(request)}
	}, AdmitRequest: func(*identity.Member, func() int, func() bool) func() { return func() {} }}
}

// keyCollector is a fetchQueue that fetches nothing.
type keyCollector struct{ keys []record.Key }

func (c *keyCollector) add(_ *identity.Member, entry record.Entry) {
	c.keys = append(c.keys, entry.Key)
}
func (*keyCollector) acceptsEntries() bool { return true }
func (*keyCollector) hasFailed() bool      { return false }

func TestDifferenceSearchFindsTheMissingKeysInFewRequests(t *testing.T) {
	for _, testCase := range []struct{ recordCount, missingCount, maxRequestCount int }{{180, 2, 1}, {22_000, 1, 3}, {22_000, 100, 3}, {22_000, 22_000, 3}} {
		runSimulatedTask(t, func(runtime sched.Runtime) {
			records := createNumberedRecords(testCase.recordCount + 1)
			remote, local, requestCount := newStoreService(runtime, records[:testCase.recordCount]), newStoreService(runtime, records[testCase.missingCount:]), 0
			local.Summaries = newTestBatcher(runtime, func(request transport.Message) transport.Message {
				if requestCount++; wire.Method(request.Kind) == wire.MethodList {
					return wire.Handle(request, func(keys *record.RangeSet) transport.Message {
						return wire.Encode(wire.StatusOK, &wire.ListReply{Entries: remote.listEntries(*keys)})
					})
				}
				return wire.Handle(request, func(header *wire.Summarize) transport.Message {
					var reply wire.SummarizeReply
					for _, query := range header.Queries {
						reply.Answers = append(reply.Answers, wire.SummaryAnswer{Parts: remote.summarizeParts(&query)})
					}
					return wire.Encode(wire.StatusOK, &reply)
				})
			})
			var found keyCollector
			search := differenceSearch{service: local, member: &identity.Member{}, fetcher: &found}
			isListed := search.compareParts(record.FullRange, remote.summarize(record.FullRange, 1), 0) && search.fetchUnlisted()
			var expected []record.Key
			for _, missing := range records[:testCase.missingCount] {
				expected = append(expected, missing.Key)
			}
			slices.SortFunc(expected, record.Key.Compare)
			if slices.SortFunc(found.keys, record.Key.Compare); !isListed || !slices.Equal(found.keys, expected) || requestCount > testCase.maxRequestCount || search.comparedCount != int64(testCase.recordCount) {
				t.Errorf("%+v: success = %t, with %d keys found and %d compared in %d requests", testCase, isListed, len(found.keys), search.comparedCount, requestCount)
			}
		})
	}
}

func TestCellIsScannedAgainOnlyAfterAPutThere(t *testing.T) {
	runSimulatedTask(t, func(runtime sched.Runtime) {
		records, cell := createNumberedRecords(1020), placement.GetRingRange(0, 2)
		s := newStoreService(runtime, records[:1000])
		for _, added := range records[1000:] {
			// A marker in the cached summary shows whether the next call scans the index.
			s.summarizeCell(cell)
			marked := s.cachedSummaries[cell]
			marked.summary.Bytes = -1
			s.cachedSummaries[cell] = marked
			s.putSorted([]record.Record{added})
			expected := marked.summary
			if cell.Contains(added.Key) {
				expected = s.summarize(cell, 1)[0]
				marked.summary.Count++ // As after a removal, the count alone shows no change.
				s.cachedSummaries[cell] = marked
			}
			if actual := s.summarizeCell(cell); actual != expected {
				t.Errorf("after a put of %s, the summary is %+v, expected %+v", added.Key, actual, expected)
			}
		}
	})
}

func TestConcurrentQueriesShareARequestPerMember(t *testing.T) {
	runSimulatedTask(t, func(runtime sched.Runtime) {
		const queryCount = 2*wire.MaxQueryCount + 1
		requestCount, members, results := 0, []*identity.Member{{}, {}}, sched.NewQueue[summary.Result](runtime)
		batcher := newTestBatcher(runtime, func(request transport.Message) transport.Message {
			requestCount++
			return wire.Handle(request, func(header *wire.Summarize) transport.Message {
				var reply wire.SummarizeReply
				for _, query := range header.Queries {
					// Only one answer in three has the requested number of parts.
					reply.Answers = append(reply.Answers, wire.SummaryAnswer{Parts: slices.Repeat([]wire.Summary{{Last: query.Range.Last}}, int(query.Range.Last[0])%3)})
				}
				return wire.Encode(wire.StatusOK, &reply)
			})
		})
		for index := range queryCount {
			batcher.Request(members[index%2], wire.SummaryQuery{Range: record.Span(record.Key{byte(index)}), PartCount: 1}, results.Push)
		}
		for range queryCount {
			result, _ := results.Pop(sched.Forever)
			if isValid := result.Keys.Last[0]%3 == 1; (result.Answer != nil) != isValid || isValid && result.Answer.Parts[0].Last != result.Keys.Last {
				t.Errorf("query %d has the answer %+v, but isValid = %t", result.Keys.Last[0], result.Answer, isValid)
			}
		}
		if requestCount != 3 {
			t.Errorf("%d queries to 2 members took %d requests, expected 3", queryCount, requestCount)
		}
	})
}

func TestHintsStayBoundedAndWithinTheirRings(t *testing.T) {
	const ringCount, maxCount = 32, 16
	random := rand.New(rand.NewPCG(1, 2))
	var hinted, missed record.RangeSet
	for range 100 {
		keys := record.Span(record.Key{byte(random.IntN(3) << 6), byte(random.Uint32()), byte(random.Uint32())})
		hinted, missed = replica.AddHintedKeys(hinted, []record.Range{keys}, ringCount, maxCount), missed.Add(keys)
		if len(hinted) > maxCount || len(missed.Subtract(hinted)) > 0 || hinted.Overlaps(placement.GetRingRange(1, ringCount)) || len(missed) <= maxCount && !slices.Equal(hinted, missed) {
			t.Fatalf("the hint for %v is %v", missed, hinted)
		}
	}
}
