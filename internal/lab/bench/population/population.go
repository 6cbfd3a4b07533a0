// Package population plays every other member of a large, old network towards one real node.
// The members near that node have transports and empty stores. All others share an address that closes each connection.
package population

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
)

const (
	// CapacityBytes is the standard capacity.
	CapacityBytes = 1 << 30
	// joinStepCount is the number of records with a reach that a newcomer signs in a network of 40,000.
	joinStepCount = 4
)

// Config describes a population. ActiveCount includes the node under test.
type Config struct {
	Seed                   uint64
	RingCount, ActiveCount int
	Hour                   time.Duration
	// DepartedCount members are evicted and not yet retired. The founders are retired.
	DepartedCount int
	// ReturnFraction of the joins are returns of departed members.
	ReturnFraction float64
	// SnapshotCount is the age of the network in daily snapshots, at least 2.
	SnapshotCount int
	// IsFounding makes every active member and the node under test a founder. DepartedCount and SnapshotCount then have no effect.
	IsFounding bool
	// ListsEveryFounder keeps the network file at version 3, for a node that supports no later one.
	ListsEveryFounder bool
	// NodeAddress is that of the node under test. The other members listen on its IP address.
	NodeAddress netip.AddrPort
}

// Population is the members of a network, apart from the node under test. One goroutine calls its methods.
type Population struct {
	Network *identity.Network
	// FoundersBase is the content of the file that Network names, or nil.
	FoundersBase []byte
	// NodeKey and NodeCertificate belong to the node under test, which has yet to start.
	NodeKey         identity.PrivateKey
	NodeCertificate identity.Certificate

	config    Config
	authority identity.PrivateKey
	random    *rand.Rand
	table     *membertable.SharedTable
	hosts     *hostSet
	vicinity  *vicinity
	relay     relay
	// contact is the node's bootstrap peer and its first relay. It never departs.
	contact *identity.Member
	cancel  context.CancelFunc
	tasks   sync.WaitGroup

	// serials has the serial of each active member, which determines its key. activeRing has those members on one ring.
	serials    map[placement.Position]uint64
	activeRing *placement.Ring
	lastSerial uint64
	// absent has the departed members that have not returned, in random order, and joins those that are not active yet.
	absent, joins  []*identity.Member
	dueReturnCount float64
	// floor is that of the latest snapshot.
	floor uint64
}

// Start signs the records of every member, and starts the transports. The caller must call Close.
func Start(config Config) (*Population, error) {
	ctx, cancel := context.WithCancel(context.Background())
	p := &Population{
		config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), table: membertable.NewSharedTable(), serials: map[placement.Position]uint64{}, cancel: cancel,
	}
	if !config.IsFounding {
		p.floor = uint64(config.SnapshotCount-2) * identity.EraLength
	}
	p.authority = p.deriveKey(0)
	p.Network = &identity.Network{
		Version: identity.CurrentNetworkVersion, Authority: p.authority.Public(), Hour: identity.Duration(config.Hour),
		RingCount: config.RingCount, StandardCapacityBytes: CapacityBytes,
	}
	node := p.admitMembers(1)[0]
	p.NodeKey, p.NodeCertificate = p.deriveKey(p.lastSerial), node.Certificate
	active := p.admitMembers(config.ActiveCount - 1)
	p.vicinity = newVicinity(p.table, &p.NodeCertificate, active, config.RingCount)
	var err error
	if p.hosts, err = newHostSet(&p.NodeCertificate, config.NodeAddress); err != nil {
		return nil, err
	}
	for _, member := range active {
		p.serials[member.Position()] = member.Certificate.GetSerial()
		if err := p.startHost(member); err != nil {
			return nil, errors.Join(err, p.Close())
		}
	}
	p.activeRing = placement.NewRingOf(slices.Collect(maps.Keys(p.serials)))
	contactPosition := memberview.SelectPanel(p.activeRing, node.Position())[0]
	if config.IsFounding {
		err = p.signFounders(append(active, node))
		p.storeMembers(append(active, node))
	} else {
		err = p.signHistory(active)
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	p.serials[node.Position()], p.activeRing = node.Certificate.GetSerial(), p.activeRing.WithHolder(node.Position(), "")
	p.contact = p.table.FindMember(contactPosition)
	p.tasks.Go(func() { p.runRelay(ctx) })
	p.tasks.Go(func() { p.runHeartbeats(ctx) })
	return p, nil
}

// signFounders replaces members by their records as founders, and lists those in the network file.
func (p *Population) signFounders(members []*identity.Member) (err error) {
	p.Network.Founders = make([]identity.Member, len(members))
	runInParallel(len(members), func(index int) {
		member := members[index]
		*member = identity.NewFounder(p.authority, member.Certificate, p.hosts.getAddresses(member.Position()))
		p.Network.Founders[index] = *member
	})
	maxListedCount := memberbase.DefaultMaxListedCount
	if p.config.ListsEveryFounder {
		maxListedCount = len(members)
	}
	p.FoundersBase, err = memberbase.SignFounders(p.Network, p.authority, maxListedCount)
	return err
}

// signHistory fills the table of a network whose founders are retired.
func (p *Population) signHistory(active []*identity.Member) error {
	if err := p.signFounders(p.admitMembers(quorum.GroupSize)); err != nil {
		return err
	}
	p.absent = p.admitMembers(p.config.DepartedCount)
	all := slices.Concat(p.absent, active)
	runInParallel(len(all), func(index int) {
		p.signMember(all[index])
		if index < len(p.absent) {
			p.signEviction(all[index])
		}
	})
	p.storeMembers(all)
	// Every member was present at the previous snapshot, so the departed ones are not retired.
	previous := retirement.Table{Latest: &retirement.Snapshot{Listing: retirement.Listing{Floor: p.floor}}}
	for _, member := range all {
		previous.Present = append(previous.Present, retirement.Tenure{Position: member.Position(), Incarnation: member.Incarnation})
	}
	return errors.Join(p.publishSnapshot(&previous), p.PublishSnapshot())
}

// storeMembers sorts members by position, and stores them.
func (p *Population) storeMembers(members []*identity.Member) {
	slices.SortFunc(members, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
	p.table.StoreMembers(members...)
}

// PublishSnapshot signs the next snapshot, of which the node learns with its next heartbeat.
func (p *Population) PublishSnapshot() error { return p.publishSnapshot(p.table.ExportTable()) }

func (p *Population) publishSnapshot(table *retirement.Table) error {
	draft, err := table.PlanSnapshot(time.Now().Add(time.Second))
	if err == nil {
		p.floor = draft.Floor
		p.table.ApplySnapshot(draft.Sign(identity.NewRootIssuer(p.authority)))
	}
	return err
}

// Close stops the transports.
func (p *Population) Close() error {
	p.cancel()
	p.tasks.Wait()
	return p.hosts.close()
}

func runInParallel(count int, run func(index int)) {
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for first := range workerCount {
		workers.Go(func() {
			for index := first; index < count; index += workerCount {
				run(index)
			}
		})
	}
	workers.Wait()
}

func (p *Population) deriveKey(serial uint64) identity.PrivateKey {
	return identity.DeriveKey(sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.config.Seed), serial)))
}

// admitMembers returns the unsigned records of count new active members, at random positions.
func (p *Population) admitMembers(count int) []*identity.Member {
	members, firstSerial, issuer := make([]*identity.Member, count), p.lastSerial+1, identity.NewRootIssuer(p.authority)
	p.lastSerial += uint64(count)
	runInParallel(count, func(index int) {
		serial := firstSerial + uint64(index)
		publicKey := p.deriveKey(serial).Public()
		certificate := issuer.IssueCertificate(publicKey, sha256.Sum256(publicKey[:]), p.drawPrefixes(serial), identity.TermFields{Serial: serial})
		members[index] = &identity.Member{Certificate: certificate, Incarnation: max(p.floor, 1), Sequence: joinStepCount + 2, State: identity.StateActive}
	})
	return members
}

func (p *Population) drawPrefixes(serial uint64) placement.RingPrefixes {
	if p.config.RingCount == 1 {
		return ""
	}
	random, prefixes := rand.New(rand.NewPCG(p.config.Seed, serial)), make([]uint32, p.config.RingCount)
	for index := range prefixes {
		prefixes[index] = random.Uint32() | 1 // Zero means that the member is not on the ring.
	}
	return placement.NewRingPrefixes(prefixes)
}

func (p *Population) signMember(member *identity.Member) {
	member.Addresses = p.hosts.getAddresses(member.Position())
	*member = member.Sign(p.Network.Authority, p.deriveKey(member.Certificate.GetSerial()))
}

// signEviction adds the votes of the present panel of evicted.
func (p *Population) signEviction(evicted *identity.Member) {
	message := evicted.BuildEvictionMessage(p.Network.Authority)
	for _, signer := range memberview.SelectPanel(p.activeRing, evicted.Position()) {
		evicted.Evictions = append(evicted.Evictions, identity.EvictionVote{Signer: signer, Signature: p.deriveKey(p.serials[signer]).Sign(message)})
	}
}
