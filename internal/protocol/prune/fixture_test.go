package prune

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

const (
	// Each record has 8 bytes, and counts as modeledRecordSize.
	modeledRecordSize  = 4_000_000
	diskBytesPerSecond = 125e6
	roundTrip          = 80 * time.Millisecond
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// modeledStore is a store whose records take the time of recordSize bytes to read, one at a time.
type modeledStore struct {
	*store.Store
	runtime        sched.Runtime
	device         sched.Mutex
	bytesPerSecond float64
	recordSize     int
	readCount      int
	syncLatency    time.Duration
}

// ListScattered reports no record, because each counts as large.
func (s *modeledStore) ListScattered([]record.Key) []record.Key { return nil }

func (s *modeledStore) GetSyncLatency() time.Duration { return s.syncLatency }

func (s *modeledStore) AppendEntries(destination []record.Entry, bounds record.Range, limit int) []record.Entry {
	entries := s.Store.AppendEntries(destination, bounds, limit)
	for index := range entries {
		entries[index].Size = uint32(s.recordSize)
	}
	return entries
}

func (s *modeledStore) CountRange(bounds record.Range) (count, bytes int64) {
	count, _ = s.Store.CountRange(bounds)
	return count, count * int64(s.recordSize)
}

func (s *modeledStore) ReadChunks(keys []record.Key, visit func(indexes []int, contents [][]byte) bool) {
	for index, key := range keys {
		data, err := s.Get(key)
		if err != nil {
			continue
		}
		s.device.Lock()
		sched.Sleep(s.runtime, computeReadTime(s.recordSize, uint64(s.bytesPerSecond)))
		s.device.Unlock()
		if s.readCount++; !visit([]int{index}, [][]byte{data}) {
			return
		}
	}
}

// ReadCachedChunks models a store that is far larger than the page cache.
func (s *modeledStore) ReadCachedChunks(keys []record.Key, visit func(indexes []int, contents [][]byte) bool) {
	s.ReadChunks(keys, visit)
}

type testNode struct {
	*Service
	position     placement.Position
	process      *simsched.Process
	disk         *modeledStore
	refusalCount int
	// offerable has every record of the network.
	offerable map[record.Key]record.Record
	// intercept, if set, may answer a request in place of the node.
	intercept func(request transport.Message) (transport.Message, bool)
}

// listItems returns the items of request, or none unless it has method.
func listItems[Item any](request transport.Message, method wire.Method) []Item {
	if wire.Method(request.Kind) != method {
		return nil
	}
	return requireValue(wire.Decode[wire.List[Item]](request)).Items
}

func (n *testNode) handleRequest(senderKey identity.PublicKey, _ transport.Class, request transport.Message) transport.Message {
	if n.intercept != nil {
		if reply, isAnswered := n.intercept(request); isAnswered {
			return reply
		}
	}
	switch sender := n.Membership.FindSender(senderKey); wire.Method(request.Kind) {
	case wire.MethodChallenge:
		return wire.HandleList(request, func(items []wire.Challenge) []transport.Message { return n.HandleChallenges(sender, items) })
	case wire.MethodQueryProver:
		return wire.HandleList(request, func(queries []wire.QueryProver) (replies []transport.Message) {
			for _, query := range queries {
				replies = append(replies, n.HandleQueryProver(sender, &query))
			}
			return replies
		})
	case wire.MethodProveCopies:
		return wire.Handle(request, func(header *wire.ProveCopies) transport.Message { return n.HandleProveCopies(sender, header) })
	case wire.MethodAwaitProver:
		return wire.Handle(request, func(header *wire.AwaitProver) transport.Message { return n.HandleAwaitProver(sender, header) })
	case wire.MethodPush:
		for _, entry := range *requireValue(wire.Decode[wire.EntryList](request)) {
			requireValue(0, n.disk.Put(quota.PriorityRepair, []record.Record{n.offerable[entry.Key]}))
		}
		return wire.StatusOK.NewReply()
	default:
		return n.Membership.HandleRequest(senderKey, request)
	}
}

// testNetwork is pruners and provers with real leases, logs and stores, on modeled disks and links in virtual time.
type testNetwork struct {
	*testing.T
	scheduler *simsched.Scheduler
	links     *simnet.Network
	random    *rand.Rand
	nodes     []*testNode
	// surplus has the pruner of each record that addSurplus has stored.
	surplus map[record.Key]*testNode
}

func startTestNetwork(t *testing.T, seed uint64, nodeCount, ringCount int) *testNetwork {
	return startNetworkWithRoundTrip(t, seed, nodeCount, ringCount, roundTrip)
}

func startNetworkWithRoundTrip(t *testing.T, seed uint64, nodeCount, ringCount int, roundTrip time.Duration) *testNetwork {
	n := &testNetwork{T: t, scheduler: simsched.New(seed), random: rand.New(rand.NewPCG(seed, 0)), surplus: map[record.Key]*testNode{}}
	t.Cleanup(n.scheduler.Close)
	authority, links := identity.DeriveKey(identity.Seed{1}), simnet.New(n.scheduler)
	n.links = links
	links.Conditions = simnet.Conditions{Delay: roundTrip / 2, Jitter: 2 * time.Millisecond}
	network := &identity.Network{Authority: authority.Public(), Hour: identity.Duration(time.Hour), RingCount: ringCount}
	prefixes := placement.SpreadPrefixes(nodeCount, ringCount)
	getKey := func(index int) identity.PrivateKey { return identity.DeriveKey(identity.Seed{2, byte(index)}) }
	for index, position := range placement.SpreadPositions(nodeCount) {
		certificate := identity.IssueCertificate(authority, getKey(index).Public(), position)
		if ringCount > 1 {
			certificate = certificate.AssignRings(authority, prefixes[index])
		}
		network.Founders = append(network.Founders, identity.NewFounder(authority, certificate, nil))
	}
	offerable := map[record.Key]record.Record{}
	for index, founder := range network.Founders {
		process, added := n.scheduler.NewProcess(fmt.Sprint(index)), &testNode{position: founder.Position(), offerable: offerable}
		n.nodes, added.process = append(n.nodes, added), process
		process.Go(func() {
			added.start(process, links.Attach(process, founder.Certificate.PublicKey, ""), network, getKey(index), founder.Certificate)
		})
	}
	n.scheduler.RunFor(12 * time.Second)
	for _, node := range n.nodes {
		node.finishCatchUp()
	}
	return n
}

func (n *testNode) finishCatchUp() {
	finished := voting.Comparison{Keys: record.FullRange, Epoch: n.Membership.GetLocalState().Ledger.GetEpoch(), Outcome: voting.OutcomeComplete}
	n.Membership.ApplyComparison(finished, nil)
}

func (n *testNode) start(runtime sched.Runtime, link transport.Transport, network *identity.Network, key identity.PrivateKey, certificate identity.Certificate) {
	fs, client, logger := memfs.New(1), rpc.NewClient(runtime, link, key.Public()), slog.New(slog.DiscardHandler)
	if err := statefile.CreateFirstStartFile(fs, nil, key); err != nil {
		panic(err)
	}
	account := requireValue(quota.Open(fs, 1<<26))
	members := requireValue(membership.New(membership.Config{
		Runtime: runtime, FS: fs, Account: account, Client: client, Logger: logger, Network: network, Key: key, Certificate: certificate,
		IsDiskFailed: func() bool { return false },
	}))
	opened := requireValue(store.Open(runtime, fs, account, store.Options{}))
	n.disk = &modeledStore{Store: opened, runtime: runtime, device: sched.NewMutex(runtime), bytesPerSecond: diskBytesPerSecond, recordSize: modeledRecordSize}
	n.Service = New(Config{
		Runtime: runtime, FS: fs, Logger: logger, Network: network, Key: key, Client: client, Membership: members, Store: n.disk, Account: account,
		Log:      requireValue(prunelog.Open(runtime, fs, account, network.Authority, key, certificate)),
		Governor: qos.NewGovernor(client.Scheduler, qos.Options{}, func() float64 { return 0 }), AuditRegistry: &AuditRegistry{}, sizeMultiplier: modeledRecordSize / 8,
		NoteRefusedChallenge: func(record.Range) { n.refusalCount++ },
	})
	client.Serve(n.handleRequest)
	members.Start()
}

// listHolders returns the group of key and the next nearest node.
func (n *testNetwork) listHolders(key record.Key) (holders []*testNode) {
	for position := range n.nodes[0].Membership.GetLocalState().Ring.WalkNearest(key) {
		holders = append(holders, n.nodes[slices.IndexFunc(n.nodes, func(node *testNode) bool { return node.position == position })])
		if len(holders) > quorum.GroupSize {
			break
		}
	}
	return holders
}

// addSurplus stores recordCount records. selectHolders gets the result of listHolders, and returns those that store the record, or none.
func (n *testNetwork) addSurplus(recordCount int, selectHolders func(nearest []*testNode) []*testNode) {
	batches := map[*testNode][]record.Record{}
	for recordCount += len(n.surplus); len(n.surplus) < recordCount; {
		item := record.New(binary.BigEndian.AppendUint64(nil, n.random.Uint64()))
		nearest := n.listHolders(item.Key)
		nearest[0].offerable[item.Key] = item
		for _, holder := range selectHolders(slices.Clone(nearest)) {
			batches[holder], n.surplus[item.Key] = append(batches[holder], item), nearest[quorum.GroupSize]
		}
	}
	n.scheduler.Run(time.Minute, func(sched.Runtime) {
		for _, node := range n.nodes {
			requireValue(0, node.disk.Put(quota.PriorityRepair, batches[node]))
		}
	})
}

// addReturnSurplus stores the byteCount bytes of surplus that the return of the first node leaves.
func (n *testNetwork) addReturnSurplus(byteCount int) {
	n.addSurplus(byteCount/modeledRecordSize, func(nearest []*testNode) []*testNode {
		if !slices.Contains(nearest[:quorum.GroupSize], n.nodes[0]) {
			return nil
		}
		return nearest
	})
}

// addCellSurplus gives the last node of a network of 8 recordCount surplus records, which the nodes in lacking do not have.
func (n *testNetwork) addCellSurplus(recordCount int, lacking ...*testNode) {
	n.addSurplus(recordCount, func(nearest []*testNode) []*testNode {
		if nearest[quorum.GroupSize] != n.nodes[quorum.GroupSize] {
			return nil
		}
		return slices.DeleteFunc(nearest, func(node *testNode) bool { return slices.Contains(lacking, node) })
	})
}

// countSurplus drops the pruned records from n.surplus, and returns the number of the others.
func (n *testNetwork) countSurplus() int {
	maps.DeleteFunc(n.surplus, func(key record.Key, pruner *testNode) bool { return !pruner.disk.Has(key) })
	return len(n.surplus)
}

func (n *testNetwork) countReads() (count int) {
	for _, node := range n.nodes {
		count += node.disk.readCount
	}
	return count
}

func (n *testNetwork) startPruning() {
	for _, node := range n.nodes {
		node.Start()
	}
}

// waitForSurplus returns the virtual time until expectedCount records remain, and fails the test after timeout.
func (n *testNetwork) waitForSurplus(expectedCount int, timeout time.Duration) (elapsed time.Duration) {
	step := timeout / 200
	for n.Helper(); n.countSurplus() != expectedCount; elapsed += step {
		if elapsed > timeout {
			n.Fatalf("%d surplus records remain after %v, expected %d", n.countSurplus(), timeout, expectedCount)
		}
		n.scheduler.RunFor(step)
	}
	return elapsed
}
