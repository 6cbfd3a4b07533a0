// Package membership maintains the member table, the local node's lease and its right to vote, and evicts silent members.
//
// Invariants:
//   - Merging member records is commutative, so every order of gossip gives the same table.
//   - A signer of an eviction has granted that incarnation no lease for a departure timeout, and never grants it one again.
//   - A signer of an eviction holds a lease, and more than a third of the subject's panel are witnesses among the signers.
//   - A node counts towards no write, lease or eviction quorum until the members that it joins have saved its record.
package membership

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/vfs"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// Config holds a Service's identity and dependencies.
type Config struct {
	Runtime     sched.Runtime
	FS          vfs.FS
	Account     *quota.Account
	Client      *rpc.Client
	Logger      *slog.Logger
	Network     *identity.Network
	Key         identity.PrivateKey
	Certificate identity.Certificate
	Addresses   []string
	Bootstrap   []transport.Peer
	// IsDiskFailed must not wait for the disk.
	IsDiskFailed func() bool
}

// Service is one node's membership state.
type Service struct {
	runtime      sched.Runtime
	client       *rpc.Client
	logger       *slog.Logger
	network      *identity.Network
	key          identity.PrivateKey
	position     placement.Position
	bootstrap    []*identity.Member
	isDiskFailed func() bool

	saveMutex          sched.Mutex // protects the four fields below
	tableFile, logFile *stateFile
	archive            *archive
	// generation is that of the table file, or zero while the log may not be appended to.
	generation uint64

	votesMutex sched.Mutex // protects votesFile
	votesFile  *stateFile

	saveSignal, gossipSignal    sched.Signal
	heartbeatSignal, viewSignal sched.Signal
	relaySignal                 sched.Signal

	standing atomic.Pointer[Standing] // stored under mutex
	// silentAffected belongs to the task that calls MayActivate.
	silentAffected []placement.Position

	mutex     sync.RWMutex // protects the fields below, and the entries
	addresses []string
	entries   map[placement.Position]*entry
	positions map[identity.PublicKey]placement.Position
	// members has the record of each entry, ascending by position.
	members []*identity.Member
	// buckets has the entries other than tombstones, ascending by version.
	buckets [wire.BucketCount][]*entry
	digests [wire.BucketCount]wire.Version
	// isViewStale is set while the view lacks changes of distant members.
	isViewStale bool
	subscribers []sched.Signal
	// outbox has the records to gossip to a few members, and announcements those to push to every member that they concern.
	outbox, announcements []*identity.Member
	// syncs has, for each table comparison in progress, the tasks that wait for it.
	syncs map[identity.PublicKey][]sched.Signal
	// disputed has the members with an eviction that did not verify in this view.
	disputed []placement.Position
	// departures has the members that were evicted or began to leave since the last view.
	departures []*identity.Member
	// signedEvictions has the latest incarnation of each member that this node voted to evict.
	signedEvictions []wire.Evict
	// The node has reached more than half of its panel from reachingSince, and counts as doing so until reachingUntil.
	reachingSince, reachingUntil sched.Instant
	// abstainingUntil is when the last leases end that rest on members which this node's activation displaced from panels.
	abstainingUntil sched.Instant
	// nextRaiseAt limits how often a peer that claims to have signed an eviction can make the node raise its incarnation.
	nextRaiseAt sched.Instant
	// confirming is the unconfirmed keys that the node has not gained anew since the current confirmation round began.
	confirming record.RangeSet
	// changeCount counts the changes of the table, of which the first savedChangeCount are durable.
	changeCount, savedChangeCount int
	// unsaved has the records that were stored since the last save began.
	unsaved []*identity.Member
	// laterActivations has the members that became active in the table while this node's own activation was unconfirmed.
	laterActivations []placement.Position
	grantees         []grantee
}

// New loads the saved table. The service sends nothing until Start.
func New(config Config) (*Service, error) {
	if err := config.Certificate.Verify(config.Network.Authority); err != nil {
		return nil, err
	}
	if config.Certificate.PublicKey != config.Key.Public() {
		return nil, fmt.Errorf("certificate is for public key %s, but the node's key is %s", config.Certificate.PublicKey, config.Key.Public())
	}
	runtime := config.Runtime
	s := &Service{
		runtime: runtime, client: config.Client, logger: config.Logger, network: config.Network, key: config.Key,
		position: config.Certificate.Position, isDiskFailed: config.IsDiskFailed, addresses: config.Addresses,
		tableFile: newStateFile(config, "table"), logFile: newStateFile(config, "log"), votesFile: newStateFile(config, "votes"),
		archive: &archive{fs: config.FS, account: config.Account}, votesMutex: sched.NewMutex(runtime),
		saveMutex: sched.NewMutex(runtime), saveSignal: runtime.NewSignal(), gossipSignal: runtime.NewSignal(), heartbeatSignal: runtime.NewSignal(), viewSignal: runtime.NewSignal(),
		relaySignal: runtime.NewSignal(), entries: map[placement.Position]*entry{}, positions: map[identity.PublicKey]placement.Position{}, syncs: map[identity.PublicKey][]sched.Signal{},
	}
	for _, peer := range config.Bootstrap {
		s.bootstrap = append(s.bootstrap, &identity.Member{Certificate: identity.Certificate{PublicKey: peer.PublicKey}, Addresses: peer.Addresses})
	}
	saved, err := s.load(config.FS)
	if err != nil {
		return nil, err
	}
	own := s.entries[s.position]
	if own == nil {
		s.signSelf(identity.Member{Certificate: config.Certificate, Incarnation: 1, State: identity.StateJoining})
	} else if own.member.Certificate != config.Certificate {
		return nil, fmt.Errorf("position %s belongs to public key %s, not to this node", s.position, own.member.Certificate.PublicKey)
	}
	s.repairSelf()
	view := s.buildView()
	s.standing.Store(&Standing{
		View: view, Ledger: s.restoreLedger(saved, view, own != nil), Unconfirmed: saved.Unconfirmed,
		IsActivationUnconfirmed: saved.IsActivationUnconfirmed && s.entries[s.position].member.GetState() == identity.StateActive,
	})
	s.publishView()
	return s, nil
}

// Start starts the background tasks.
func (s *Service) Start() {
	s.runtime.Go(s.runHeartbeats)
	s.runtime.Go(s.runGossip)
	s.runtime.Go(s.runRelays)
	s.runtime.Go(s.runSaves)
	s.runtime.Go(s.runViewUpdates)
	s.runtime.Go(s.runConfirmations)
	s.runtime.Go(s.runEvictedProbes)
}

// HandleRequest answers the methods up to wire.MethodEvict.
func (s *Service) HandleRequest(sender identity.PublicKey, request transport.Message) transport.Message {
	switch wire.Method(request.Kind) {
	case wire.MethodPing:
		return wire.StatusOK.NewReply()
	case wire.MethodHeartbeat:
		return wire.Handle(request, func(header *wire.Heartbeat) transport.Message { return s.handleHeartbeat(sender, header) })
	case wire.MethodGossip:
		return wire.Handle(request, func(header *wire.Gossip) transport.Message { return s.handleGossip(sender, header) })
	case wire.MethodCompareMembers:
		return wire.Handle(request, s.handleCompareMembers)
	case wire.MethodEvict:
		return wire.Handle(request, s.handleEvict)
	}
	return wire.StatusMalformed.NewReply()
}

// FindSender returns the record, in any state but revoked, of the member with publicKey, or nil.
func (s *Service) FindSender(publicKey identity.PublicKey) *identity.Member {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if position, found := s.positions[publicKey]; found && s.entries[position].member.State != identity.StateRevoked {
		return s.entries[position].member
	}
	return nil
}

// FindMember returns the record, in any state, of the member at position, or nil.
func (s *Service) FindMember(position placement.Position) *identity.Member {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if known := s.entries[position]; known != nil {
		return known.member
	}
	return nil
}

// ListMembers returns every record but the archived tombstones, in ascending order of position.
func (s *Service) ListMembers() []*identity.Member {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clone(s.members)
}

// SetAddresses publishes the node's addresses if they have changed.
func (s *Service) SetAddresses(addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addresses = addresses
	if s.entries[s.position].member.IsPresent() && s.repairSelf() {
		s.publishView()
	}
}

// ChangeState publishes state and reach, and returns true, if the node's record is still expected.
func (s *Service) ChangeState(expected *identity.Member, state identity.State, reach record.RangeSet) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entries[s.position].member != expected || !expected.IsPresent() {
		return false
	}
	if state != expected.State {
		s.logger.Info("changed state", "from", expected.State, "to", state)
	}
	next := *expected
	next.State, next.Reach = state, reach
	s.signSelf(next)
	s.publishView()
	return true
}

// signSelf stores and announces next as the node's record. The caller holds mutex and then calls publishView.
func (s *Service) signSelf(next identity.Member) {
	next.Incarnation, next.Sequence, next.Addresses = max(next.Incarnation, 1), next.Sequence+1, s.addresses
	signed := next.Sign(s.network.Authority, s.key)
	s.storeMember(&signed)
	s.announcements = append(slices.DeleteFunc(s.announcements, func(member *identity.Member) bool { return member.Position() == s.position }), &signed)
	s.gossipSignal.Notify()
	s.requestSave()
}

// repairSelf supersedes a record of the running node that says it has departed, or that has other addresses.
// The caller holds mutex, and calls publishView if the result is true.
func (s *Service) repairSelf() bool {
	next := *s.entries[s.position].member
	switch {
	case next.State == identity.StateRevoked:
		return false
	case !next.IsPresent():
		s.logger.Info("returning after a departure", "incarnation", next.Incarnation)
		next.Incarnation, next.Reach = next.Incarnation+1, nil
		if next.State != identity.StateLeaving {
			next.State = identity.StateJoining
		}
	case slices.Equal(next.Addresses, s.addresses):
		return false
	}
	s.signSelf(next)
	return true
}
