package bulk

import (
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
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// Sizes and rates are 1/32 of those of a home link, so that the tests hash little.
const (
	testPartSize  = 1 << 10
	testLinkRate  = 12_500_000 / 32
	testRoundTrip = 80 * time.Millisecond
)

// testLink is one direction of a link with an unbounded queue.
type testLink struct {
	bytesPerSecond int
	busyUntil      time.Duration
	delays         []time.Duration
}

// transmit returns the time at which size bytes that arrive at arrivesAt have been sent.
func (l *testLink) transmit(arrivesAt time.Duration, size int) time.Duration {
	l.delays = append(l.delays, max(l.busyUntil-arrivesAt, 0))
	l.busyUntil = max(l.busyUntil, arrivesAt) + time.Duration(size)*time.Second/time.Duration(l.bytesPerSecond)
	return l.busyUntil
}

// getSettledDelay returns the 90th percentile of the queueing delays of the second half of the packets.
func (l *testLink) getSettledDelay() time.Duration {
	delays := slices.Sorted(slices.Values(append(l.delays[len(l.delays)/2:], 0)))
	return delays[len(delays)*9/10]
}

// testSource stores its records in descending key order.
type testSource struct {
	member  *identity.Member
	process *simsched.Process
	stage   *Stage
	uplink  testLink
	records map[record.Key][]byte
	damaged map[record.Key]bool
	// forge, if not nil, replaces each reply to a fetch or to a request for a part.
	forge     func(method wire.Method, reply transport.Message) transport.Message
	readBytes int
}

func (s *testSource) SelectAdjacent(keys []record.Key, maxBytes int) (entries []record.Entry, hasMore bool) {
	for _, key := range slices.Backward(keys) {
		if data, isStored := s.records[key]; isStored {
			if maxBytes -= len(data); maxBytes < 0 {
				return entries, true
			}
			entries = slices.Insert(entries, 0, record.Entry{Key: key, Size: uint32(len(data))})
		}
	}
	return entries, false
}

func (s *testSource) ReadBatch(keys []record.Key, visit func(index int, data []byte)) {
	for index, key := range slices.Backward(keys) {
		if s.readBytes += len(s.records[key]); !s.damaged[key] {
			visit(index, s.records[key])
		}
	}
}

func (s *testSource) handleRequest(_ identity.PublicKey, _ transport.Class, request transport.Message) (reply transport.Message) {
	var peer placement.Position
	switch wire.Method(request.Kind) {
	case wire.MethodFetch:
		reply = wire.Handle(request, func(header *wire.Fetch) transport.Message { return s.stage.HandleFetch(peer, header) })
	case wire.MethodFetchPart:
		reply = wire.Handle(request, func(header *wire.FetchPart) transport.Message { return s.stage.HandlePart(peer, header) })
	case wire.MethodReleaseBatch:
		return wire.Handle(request, func(id *wire.BatchID) transport.Message { return s.stage.HandleRelease(peer, *id) })
	case wire.MethodReadClock:
		return s.stage.HandleReadClock()
	default:
		return wire.StatusOK.NewReply()
	}
	if s.forge != nil {
		return s.forge(wire.Method(request.Kind), reply)
	}
	return reply
}

// fixture is one receiver, and sources that all have the records of entries.
type fixture struct {
	*testing.T
	scheduler  *simsched.Scheduler
	network    *simnet.Network
	receiver   *simsched.Process
	downloader *Downloader
	downlink   testLink
	// requestDelay is the queueing delay on the receiver's uplink.
	requestDelay time.Duration
	sources      []*testSource
	entries      []record.Entry

	stored                         map[record.Key]bool
	receivedBytes, foregroundBytes int
	isStoreFailing                 bool
}

func newFixture(t *testing.T, sourceCount int, sizes ...int) *fixture {
	f := &fixture{T: t, scheduler: simsched.New(1), downlink: testLink{bytesPerSecond: testLinkRate}, stored: map[record.Key]bool{}}
	t.Cleanup(f.scheduler.Close)
	f.network, f.receiver = simnet.New(f.scheduler), f.scheduler.NewProcess("receiver")
	f.network.Conditions, f.network.Intercept = simnet.Conditions{Delay: testRoundTrip / 2, Jitter: time.Millisecond}, f.applyLinks
	f.downloader = NewDownloader(Config{
		Runtime: f.receiver, Client: rpc.NewClient(f.receiver, f.network.Attach(f.receiver, identity.PublicKey{}, ""), identity.PublicKey{}),
		GetPartSize: func() int { return testPartSize }, GetForegroundBytes: func() int { return f.foregroundBytes },
	})
	for index := range byte(sourceCount) {
		added := &testSource{
			member:  &identity.Member{Certificate: identity.Certificate{PublicKey: identity.PublicKey{index + 1}, Position: placement.Position{index + 1}}},
			process: f.scheduler.NewProcess("source"), records: map[record.Key][]byte{}, damaged: map[record.Key]bool{},
		}
		added.stage, f.sources = NewStage(added.process, added), append(f.sources, added)
		f.network.Attach(added.process, added.member.Certificate.PublicKey, "").Serve(added.handleRequest)
	}
	random := rand.NewChaCha8([32]byte{})
	for _, size := range sizes {
		data := make([]byte, size)
		_, _ = random.Read(data)
		key := record.ComputeKey(data)
		f.entries = append(f.entries, record.Entry{Key: key, Size: uint32(size)})
		for _, holder := range f.sources {
			holder.records[key] = data
		}
	}
	slices.SortFunc(f.entries, func(a, b record.Entry) int { return a.Key.Compare(b.Key) })
	return f
}

// applyLinks passes each reply through its source's uplink if that has a rate, and otherwise through the downlink.
func (f *fixture) applyLinks(packet *simnet.Packet) {
	if packet.Request != nil {
		link := &f.sources[packet.From[0]-1].uplink
		if link.bytesPerSecond == 0 {
			link = &f.downlink
		}
		packet.Delay += link.transmit(f.scheduler.Now(), len(packet.Message.Body)) - f.scheduler.Now()
	} else {
		packet.Delay += f.requestDelay
	}
}

// buildJob returns a job whose lister is the first source.
func (f *fixture) buildJob(entries []record.Entry) Job {
	var members []*identity.Member
	for _, holder := range f.sources {
		members = append(members, holder.member)
	}
	return Job{
		Class: transport.ClassHandoff, Entries: entries, Lister: members[0], StoreBatch: f.storeBatch,
		ListSources: func() (responders, fallbacks []*identity.Member) { return members, nil },
		IsNeeded:    func(key record.Key) bool { return !f.stored[key] },
		CountBytes:  func(byteCount int) { f.receivedBytes += byteCount },
	}
}

func (f *fixture) storeBatch(batch transport.Message, _ []record.Entry) Outcome {
	records, err := wire.DecodeRecords(batch)
	if f.isStoreFailing {
		return StoreFailed
	} else if err != nil {
		return BatchMalformed
	}
	for _, item := range records {
		f.stored[item.Key] = true
	}
	return BatchStored
}

// runJobs divides the entries among jobCount concurrent jobs, and returns their combined result and the time until the last has ended.
func (f *fixture) runJobs(jobCount int) (combined Result, elapsed time.Duration) {
	f.Helper()
	startedAt, runningCount := f.scheduler.Now(), jobCount
	for index := range jobCount {
		f.receiver.Go(func() {
			result := f.downloader.RunJob(f.buildJob(f.entries[len(f.entries)*index/jobCount : len(f.entries)*(index+1)/jobCount]))
			combined = Result{append(combined.Denied, result.Denied...), combined.IsFailed || result.IsFailed}
			runningCount--
		})
	}
	if !f.scheduler.RunUntil(time.Hour, func() bool { return runningCount == 0 }) {
		f.Fatalf("%d of %d jobs have not ended after an hour", runningCount, jobCount)
	}
	return combined, f.scheduler.Now() - startedAt
}

// requireComplete runs the jobs, and requires that they fetch every record within maxDuration.
func (f *fixture) requireComplete(jobCount int, maxDuration time.Duration) {
	f.Helper()
	result, elapsed := f.runJobs(jobCount)
	missingCount := len(slices.DeleteFunc(slices.Clone(f.entries), func(entry record.Entry) bool { return f.stored[entry.Key] }))
	f.Logf("%d bytes took %v, with %d bytes received and a queueing delay of %v", record.SumSizes(f.entries), elapsed, f.receivedBytes, f.downlink.getSettledDelay())
	if result.IsFailed || len(result.Denied)+missingCount > 0 || elapsed > maxDuration {
		f.Errorf("the result is %+v, with %d records missing after %v; expected none after at most %v", result, missingCount, elapsed, maxDuration)
	}
}

// computeTransferTime returns the time for all entries at fraction of bytesPerSecond.
func (f *fixture) computeTransferTime(bytesPerSecond int, fraction float64) time.Duration {
	return time.Duration(float64(record.SumSizes(f.entries)) / float64(bytesPerSecond) / fraction * float64(time.Second))
}

func repeatSize(size, count int) []int { return slices.Repeat([]int{size}, count) }
