// Package population plays every other member of a large, old network towards one real node.
// The members to which that node sends heartbeats have transports. All others share an address that closes each connection.
package population

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
)

const (
	standardCapacityBytes = 2_000_000_000_000
	// joinStepCount is the number of records with a reach that a newcomer signs in a network of 40,000.
	joinStepCount = 4
)

// Config describes a population.
type Config struct {
	Seed                   uint64
	RingCount, ActiveCount int
	// DepartedCount members are evicted and not yet retired. The founders are retired.
	DepartedCount int
	// ReturnFraction of the joins are returns of departed members.
	ReturnFraction float64
	// SnapshotCount is the age of the network in daily snapshots, at least 2.
	SnapshotCount int
	// Host is the local IP address of every member.
	Host netip.Addr
}

// Population is the members of a network, apart from the node under test. One goroutine calls its methods.
type Population struct {
	Network *identity.Network
	// NodeKey and NodeCertificate belong to the node under test, which has yet to start.
	NodeKey         identity.PrivateKey
	NodeCertificate identity.Certificate

	config    Config
	authority identity.PrivateKey
	random    *rand.Rand
	table     *membertable.SharedTable
	hosts     *hostSet
	// serials has the serial of each active member, which determines its key. activeRing has those members.
	serials    map[placement.Position]uint64
	activeRing *placement.Ring
	lastSerial uint64
	// absent has the departed members that have not returned, in random order.
	absent         []*identity.Member
	dueReturnCount float64
	// floor is that of the latest snapshot.
	floor uint64
}

// Start signs the records of every member, and starts the transports. The caller must call Close.
func Start(config Config) (*Population, error) {
	p := &Population{
		config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), table: membertable.NewSharedTable(),
		serials: map[placement.Position]uint64{}, floor: uint64(config.SnapshotCount-2) * identity.EraLength,
	}
	p.authority = p.deriveKey(0)
	p.Network = &identity.Network{
		Version: identity.SelectNetworkVersion(config.RingCount), Authority: p.authority.Public(), Hour: identity.Duration(time.Hour),
		RingCount: config.RingCount, StandardCapacityBytes: standardCapacityBytes,
	}
	p.NodeCertificate = p.admitMembers(1)[0].Certificate
	p.NodeKey = p.deriveKey(p.lastSerial)
	founders, departed, active := p.admitMembers(quorum.GroupSize), p.admitMembers(config.DepartedCount), p.admitMembers(config.ActiveCount)
	positions := make([]placement.Position, len(active))
	for index, member := range active {
		positions[index], p.serials[member.Position()] = member.Position(), member.Certificate.GetSerial()
	}
	p.activeRing = placement.NewRingOf(positions)
	var err error
	if p.hosts, err = startHosts(p, active); err != nil {
		return nil, err
	}
	for _, founder := range founders {
		p.Network.Founders = append(p.Network.Founders, identity.NewFounder(p.authority, founder.Certificate, p.hosts.silentAddresses))
	}
	all := slices.Concat(departed, active)
	p.absent = departed
	runInParallel(len(all), func(index int) {
		p.signMember(all[index])
		if index < len(departed) {
			p.signEviction(all[index])
		}
	})
	slices.SortFunc(all, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
	p.table.StoreMembers(all...)
	// Every member was present at the previous snapshot, so the departed ones are not retired.
	previous := retirement.Table{Latest: &retirement.Snapshot{Listing: retirement.Listing{Floor: p.floor}}}
	for _, member := range all {
		previous.Present = append(previous.Present, retirement.Tenure{Position: member.Position(), Incarnation: member.Incarnation})
	}
	if err := errors.Join(p.publishSnapshot(&previous), p.PublishSnapshot()); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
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
func (p *Population) Close() error { return p.hosts.close() }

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

// listHeartbeatTargets returns the panel of the node, and its two neighbors in the order of identities.
func (p *Population) listHeartbeatTargets() []placement.Position {
	position := p.NodeCertificate.Position
	return append(memberview.SelectPanel(p.activeRing, position), p.activeRing.ListNeighbors(placement.NewRingPositions(position, ""), 1)...)
}

// ReplaceMember pushes to the node the eviction of a member without a transport, and then each record of a join or a return.
// It calls pause after each of those RecordsPerReplacement records.
func (p *Population) ReplaceMember(pause func() error) error {
	records, newcomer := []*identity.Member{p.evictMember()}, p.drawJoiner()
	joining := *newcomer
	joining.State = identity.StateJoining
	for step := range joinStepCount + 1 {
		joining.Sequence = uint64(step + 1)
		if step > 0 {
			joining.Reach = record.RangeSet{{Last: record.FullRange.Interpolate(step, joinStepCount+1)}}
		}
		records = append(records, new(joining))
	}
	p.serials[newcomer.Position()], p.activeRing = newcomer.Certificate.GetSerial(), p.activeRing.WithHolder(newcomer.Position(), "")
	for index, member := range append(records, newcomer) {
		if index > 0 {
			p.signMember(member)
		}
		p.table.StoreMembers(member)
		if err := p.hosts.pushMember(member); err != nil {
			return err
		}
		if err := pause(); err != nil {
			return err
		}
	}
	return nil
}

// drawJoiner returns the unsigned, active record of a returner or a newcomer. Returns are evenly spaced, so that a short run has their share.
func (p *Population) drawJoiner() *identity.Member {
	p.dueReturnCount += p.config.ReturnFraction
	if p.dueReturnCount < 1 || len(p.absent) == 0 {
		return p.admitMembers(1)[0]
	}
	returner := *p.absent[0]
	p.absent, p.dueReturnCount = p.absent[1:], p.dueReturnCount-1
	returner.Incarnation, returner.Evictions = p.floor, nil
	return &returner
}

// RecordsPerReplacement is the number of member records in one call of ReplaceMember.
const RecordsPerReplacement = joinStepCount + 3

// evictMember returns a valid eviction of a random active member that has no transport.
func (p *Population) evictMember() *identity.Member {
	var evicted identity.Member
	for position := range p.activeRing.WalkNearestByIdentity(sha256.Sum256(binary.BigEndian.AppendUint64(nil, p.random.Uint64()))) {
		if p.hosts.transports[position] == nil {
			evicted = *p.table.FindMember(position)
			break
		}
	}
	p.signEviction(&evicted)
	p.activeRing = p.activeRing.WithoutHolder(evicted.Position())
	return &evicted
}

// signEviction adds the votes of the present panel of evicted.
func (p *Population) signEviction(evicted *identity.Member) {
	message := evicted.BuildEvictionMessage(p.Network.Authority)
	for _, signer := range memberview.SelectPanel(p.activeRing, evicted.Position()) {
		evicted.Evictions = append(evicted.Evictions, identity.EvictionVote{Signer: signer, Signature: p.deriveKey(p.serials[signer]).Sign(message)})
	}
}
