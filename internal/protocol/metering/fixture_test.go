package metering

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

var (
	memberCount = flag.Int("members", 200, "size of the simulated network; 40000 gives the default allowance of 10 GB")
	seed        = flag.Uint64("seed", 1, "seed of the simulated network")
)

// fleet runs a Service for each member on virtual time. Its records have sizes but no bytes.
type fleet struct {
	t              *testing.T
	scheduler      *simsched.Scheduler
	network        *simnet.Network
	random         *rand.Rand
	networkFile    *identity.Network
	allowanceBytes int64
	ring           *placement.Ring
	nodes          []*testNode
	members        []*identity.Member
	byPosition     map[placement.Position]*testNode
	byKey          map[identity.PublicKey]*testNode
	panels         map[placement.Position][]*identity.Member
	// storedSizes has every record that some node has stored.
	storedSizes map[record.Key]int
	// refusalCount and requestCount are the refused writes and pushes, and the requests of this package.
	refusalCount, requestCount int
}

type testNode struct {
	*Service
	member       *identity.Member
	key          identity.PrivateKey
	process      *simsched.Process
	client       *rpc.Client
	fs           *memfs.FS
	sizes        map[record.Key]int
	isIncomplete bool
}

// runFleet runs script on count members, of which only the last has no allowance.
func runFleet(t *testing.T, count int, script func(*fleet, sched.Runtime)) {
	authority, positions := identity.DeriveKey(identity.Seed{1}), placement.SpreadPositions(count)
	f := &fleet{
		t: t, scheduler: simsched.New(*seed), allowanceBytes: max(int64(count)*250_000, 300_000_000), ring: placement.NewRingOf(positions),
		networkFile: &identity.Network{Authority: authority.Public(), Hour: identity.Duration(time.Hour)},
		byPosition:  map[placement.Position]*testNode{}, byKey: map[identity.PublicKey]*testNode{},
		panels: map[placement.Position][]*identity.Member{}, storedSizes: map[record.Key]int{},
	}
	defer f.scheduler.Close()
	f.network, f.random = simnet.New(f.scheduler), f.scheduler.NewRandom()
	f.network.Conditions = simnet.Conditions{Delay: 100 * time.Millisecond, Jitter: 100 * time.Millisecond} // With a handshake.
	for index, position := range positions {
		terms := identity.TermFields{Serial: 1, UploadAllowanceBytes: uint64(f.allowanceBytes)}
		if index == count-1 {
			terms.UploadAllowanceBytes = 0
		}
		n := &testNode{key: identity.DeriveKey(identity.Seed(position)), sizes: map[record.Key]int{}, fs: memfs.New(1)}
		certificate := identity.NewRootIssuer(authority).IssueCertificate(n.key.Public(), position, "", terms)
		n.member = &identity.Member{Certificate: certificate, State: identity.StateActive}
		f.nodes, f.members, f.byPosition[position], f.byKey[n.key.Public()] = append(f.nodes, n), append(f.members, n.member), n, n
		f.startNode(n)
	}
	f.scheduler.Run(1000*time.Hour, func(runtime sched.Runtime) { script(f, runtime) })
}

// startNode ends the process of n, if it has one, and starts another.
func (f *fleet) startNode(n *testNode) {
	if n.process != nil {
		n.process.Crash()
	}
	account, err := quota.Open(n.fs, 1<<30)
	if err != nil {
		f.t.Error(err)
	}
	n.process = f.scheduler.NewProcess("")
	n.client = rpc.NewClient(n.process, f.network.Attach(n.process, n.key.Public(), ""), n.key.Public())
	n.Service = New(Config{
		Runtime: n.process, FS: n.fs, Account: account, Client: n.client, Logger: slog.New(slog.DiscardHandler), Network: f.networkFile,
		Key: n.key, Certificate: n.member.Certificate,
		GetView: func() View { return nodeView{f, n.member} }, ListSummaries: f.listSummaries, FindMember: f.findMember,
		FindNearestHolder: func(key record.Key) *identity.Member { return f.findGroup(key)[0].member },
		IsComplete:        func(record.Key) bool { return !n.isIncomplete },
		ListGroup: func(key record.Key) (members []*identity.Member) {
			for _, holder := range f.findGroup(key) {
				members = append(members, holder.member)
			}
			return members
		},
		FindStoredSize: func(key record.Key) (int, bool) { return n.sizes[key], n.sizes[key] > 0 },
	})
	n.client.Serve(func(sender identity.PublicKey, _ transport.Class, request transport.Message) transport.Message {
		reply := f.handleRequest(n, f.byKey[sender].member, request)
		if method := wire.Method(request.Kind); wire.Status(reply.Kind) == wire.StatusRefused && method < wire.MethodFindCopies {
			f.refusalCount++
		}
		return reply
	})
}

func (f *fleet) handleRequest(n *testNode, sender *identity.Member, request transport.Message) transport.Message {
	store := func(key record.Key, size uint32) transport.Message {
		n.sizes[key], f.storedSizes[key] = int(size), int(size)
		return wire.StatusOK.NewReply()
	}
	switch wire.Method(request.Kind) {
	case wire.MethodPing:
		return wire.StatusOK.NewReply()
	case wire.MethodWrite:
		return wire.Handle(request, func(header *wire.Write) transport.Message {
			return n.Holder.MeterWrite(sender, header, 0, func() transport.Message { return store(header.Key, header.Scatter.Size) })
		})
	case wire.MethodPush:
		return wire.Handle(request, func(offered *wire.EntryList) transport.Message {
			return n.Holder.MeterPush(sender, *offered, func() transport.Message { return store((*offered)[0].Key, record.MaxSize) })
		})
	}
	f.requestCount++
	return n.HandleRequest(request)
}

func (f *fleet) findMember(position placement.Position) *identity.Member {
	if n := f.byPosition[position]; n != nil {
		return n.member
	}
	return nil
}

func (f *fleet) ListPanel(subject placement.Position) []*identity.Member {
	if f.panels[subject] == nil {
		for _, position := range memberview.SelectPanel(f.ring, subject) {
			f.panels[subject] = append(f.panels[subject], f.findMember(position))
		}
	}
	return f.panels[subject]
}

func (f *fleet) listNearby(key record.Key, excluded *identity.Member) (nearby []*identity.Member) {
	for position := range f.ring.WalkNearest(key) {
		if member := f.findMember(position); member != excluded {
			nearby = append(nearby, member)
		}
		if len(nearby) == 2*quorum.GroupSize {
			break
		}
	}
	return nearby
}

// nodeView is the View of one member.
type nodeView struct {
	*fleet
	self *identity.Member
}

func (v nodeView) ListNearby(key record.Key, _ []placement.Position) []*identity.Member {
	return v.listNearby(key, v.self)
}

func (f *fleet) findGroup(key record.Key) (group []*testNode) {
	for _, position := range f.ring.FindGroup(key) {
		group = append(group, f.byPosition[position])
	}
	return group
}

func (f *fleet) drawKey() (key record.Key) {
	for index := range key {
		key[index] = byte(f.random.Uint32())
	}
	return key
}

// drawKeyNear returns a key whose nearest member is n.
func (f *fleet) drawKeyNear(n *testNode) record.Key {
	key, position := f.drawKey(), n.member.Position()
	copy(key[:8], position[:])
	return key
}

func buildWrite(key record.Key, origin *wire.Origin) transport.Message {
	return wire.Encode(wire.MethodWrite, &wire.Write{Key: key, Scatter: wire.Scatter{Size: record.MaxSize}, Origin: origin})
}

// buildPush understates the size of the record.
func buildPush(key record.Key) transport.Message {
	return wire.Encode(wire.MethodPush, &wire.EntryList{{Key: key, Size: 1}})
}

// sendRequest sends request from n to those of receivers that are not n, each spacing after the previous one.
func (n *testNode) sendRequest(request transport.Message, spacing time.Duration, receivers ...*testNode) {
	n.process.Go(func() {
		for _, receiver := range receivers {
			if receiver != n {
				n.client.Send(receiver.member, transport.ClassWrite, request, time.Minute, func(rpc.Reply) {})
				sched.Sleep(n.process, spacing)
			}
		}
	})
}

// runUploads calls upload for the records of allowanceCount allowances, each of which takes 8 s as 10 GB do at 10 Gbit/s.
func (f *fleet) runUploads(runtime sched.Runtime, allowanceCount int, upload func()) {
	recordCount := f.allowanceBytes / record.MaxSize
	for range int64(allowanceCount) * recordCount {
		upload()
		sched.Sleep(runtime, 8*time.Second/time.Duration(recordCount))
	}
	sched.Sleep(runtime, time.Minute)
}

// countStoredAllowances returns the size of all distinct records, in allowances.
func (f *fleet) countStoredAllowances() float64 {
	return float64(len(f.storedSizes)) * record.MaxSize / float64(f.allowanceBytes)
}

// runInProcess calls function in the process of n, and waits for it.
func runInProcess(runtime sched.Runtime, n *testNode, function func()) {
	finished := runtime.NewSignal()
	n.process.Go(func() {
		function()
		finished.Notify()
	})
	finished.Wait(sched.Forever)
}

func (f *fleet) listSummaries() (summaries []identity.Summary) {
	for _, member := range f.members {
		summaries = append(summaries, member.Summarize())
	}
	return summaries
}
