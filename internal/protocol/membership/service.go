// Package membership maintains the member table, the local node's lease and its right to vote, and evicts silent members.
//
// Invariants:
//   - Merging member records is commutative, so every order of gossip gives the same table.
//   - A node counts towards no write, lease or eviction quorum until the members that it joins have saved its record.
package membership

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Config holds a Service's identity and dependencies.
type Config struct {
	Runtime sched.Runtime
	FS      vfs.FS
	// MemoryFS, unless nil, lasts until the machine reboots. Without it, the node confirms no clean start across its own restart.
	MemoryFS    vfs.FS
	Account     *quota.Account
	Client      *rpc.Client
	Logger      *slog.Logger
	Network     *identity.Network
	Key         identity.PrivateKey
	Certificate identity.Certificate
	Addresses   []string
	Bootstrap   []transport.Peer
	// ShouldRejoin makes a node that has finished a leave join again.
	ShouldRejoin bool
	// Statements, unless nil, has the network's feature level, and MaxFeatureLevel is that of the build.
	Statements      StatementSource
	MaxFeatureLevel identity.FeatureLevel
	// Notaries may be nil.
	Notaries NotaryRelay
	// IsDiskFailed must not wait for the disk.
	IsDiskFailed func() bool
	// GetStoredBytes, unless nil, returns the size of the stored records, which determines the repair delay. It must not wait for the disk.
	GetStoredBytes func() int64
}

// Service is one node's membership. It publishes the table, the lease and the confirmations together, as one Standing.
type Service struct {
	runtime        sched.Runtime
	client         *rpc.Client
	logger         *slog.Logger
	network        *identity.Network
	key            identity.PrivateKey
	position       placement.Position
	bootstrap      []*identity.Member
	isDiskFailed   func() bool
	getStoredBytes func() int64

	heartbeats      *heartbeater
	features        featureGate
	notaries        NotaryRelay
	gossip          *gossiper
	state           *stateStore
	retirer         *retirer
	snapshots       *snapshotStore
	snapshotFetcher *snapshotFetcher
	downloader      *tableDownloader
	allowances      *HandOverAllowances
	sealer          *Sealer
	viewSignal      sched.Signal
	coverageSignal  sched.Signal

	standing atomic.Pointer[Standing] // stored under mutex
	// conflictingKey, if not nil, is another member with this node's position.
	conflictingKey      atomic.Pointer[identity.PublicKey]
	isPullingTombstones atomic.Bool
	// handOverContact, if not nil, is the latest member that has pushed its record to this node since its revocation.
	handOverContact atomic.Pointer[identity.Member]
	// forwardedContact, if not nil, is the latest member that another revoked one has named. That key may be stolen, so it replaces no other contact.
	forwardedContact atomic.Pointer[identity.Member]

	// updateMutex precedes the other mutexes. It excludes changes to the records of other members, and protects urgentVersion,
	// which is that of the latest change in the neighborhood.
	updateMutex   sync.Mutex
	urgentVersion tableVersion
	// viewMutex and comparisonMutex precede mutex. They keep all but one call of publishVersion, and of ApplyComparison, out of its queue.
	viewMutex, comparisonMutex sync.Mutex

	mutex      sync.RWMutex // protects the fields below
	table      table
	tableState lifecycle.TableState
	// isFounder and recovery belong to the generation of table.
	isFounder map[placement.Position]bool
	recovery  recoveryProgress
	// firstTableChangeCount changes are saved before the next lease.
	firstTableChangeCount int64
	leases                leaseState
	confirmation          confirmationState
	addresses             []string
	intent                lifecycle.Intent
	subscribers           []sched.Signal
	// The view has the changes up to viewVersion.
	tableVersion, viewVersion tableVersion
	// unseenVersion has stored the latest nearby eviction that is no former holder.
	unseenVersion tableVersion
	// departures has the members that were evicted or revoked, or began to leave, since the last view.
	departures []*identity.Member
	// plannedDeferrals has the arguments of DeferOnEntry, for keys that the node has not gained yet.
	plannedDeferrals []plannedDeferral
}

// New loads the saved table. The service sends nothing until DialNeighbors or Start.
func New(config Config) (*Service, error) {
	if err := config.Certificate.Verify(config.Network.Authority); err != nil {
		return nil, err
	}
	if config.Certificate.PublicKey != config.Key.Public() {
		return nil, fmt.Errorf("certificate is for public key %s, but the node's key is %s", config.Certificate.PublicKey, config.Key.Public())
	}
	runtime := config.Runtime
	s := &Service{
		notaries: cmp.Or[NotaryRelay](config.Notaries, noNotaries{}),
		runtime:  runtime, client: config.Client, logger: config.Logger, network: config.Network, key: config.Key,
		position: config.Certificate.Position, isDiskFailed: config.IsDiskFailed, getStoredBytes: config.GetStoredBytes, addresses: config.Addresses,
		viewSignal: runtime.NewSignal(), coverageSignal: runtime.NewSignal(), table: newTable(0), leases: newLeaseState(config.Network),
	}
	s.features = newFeatureGate(config)
	s.heartbeats = &heartbeater{service: s, processID: drawID(runtime), signal: runtime.NewSignal()}
	s.gossip, s.state = newGossiper(s), newStateStore(config, s)
	s.sealer = &Sealer{service: s, marker: newStateFile(config, stopMarkerName), boot: newBootMarker(config.MemoryFS, config.Key.Public())}
	s.retirer = &retirer{service: s, signal: runtime.NewSignal()}
	s.downloader = &tableDownloader{service: s, mutex: sched.NewMutex(runtime)}
	s.snapshots = &snapshotStore{file: newStateFile(config, "snapshot")}
	s.snapshotFetcher = &snapshotFetcher{runtime: runtime, client: s.client, logger: s.logger, authority: s.network.Authority, receiver: s}
	for _, peer := range config.Bootstrap {
		s.bootstrap = append(s.bootstrap, &identity.Member{Certificate: identity.Certificate{PublicKey: peer.PublicKey}, Addresses: peer.Addresses})
	}
	s.isFounder = map[placement.Position]bool{}
	for index := range s.network.Founders {
		s.isFounder[s.network.Founders[index].Position()] = true
	}
	saved, snapshot, err := s.load(config)
	if err != nil {
		return nil, err
	}
	if s.allowances, err = loadAllowances(config); err != nil {
		return nil, err
	}
	own := s.table.entries[s.position]
	if own == nil {
		s.signSelf(identity.Member{Certificate: config.Certificate, Incarnation: s.table.generation.GetFounderIncarnation() + 1, State: identity.StateJoining})
	} else if own.member.Certificate != config.Certificate {
		return nil, errors.New(describePositionConflict(s.position, own.member.Certificate.PublicKey))
	}
	if config.ShouldRejoin {
		s.intent = lifecycle.IntentRejoin
	} else if s.getSelf().State == identity.StateDeparted {
		s.intent = lifecycle.IntentStayOut
	}
	s.repairSelf()
	view := s.beginViewChange().buildView(s.table.buildIndexRing(s.network.GetRingCount()))
	ledger := s.restoreLedger(saved, view, own != nil)
	if err := s.sealer.load(&saved, view, &ledger); err != nil {
		return nil, err
	}
	s.standing.Store(&Standing{
		View: view, Ledger: ledger, Unconfirmed: saved.Unconfirmed, IsAwaitingTombstones: s.tableState != lifecycle.TableEstablished,
		IsActivationUnconfirmed: saved.IsActivationUnconfirmed && s.table.entries[s.position].member.GetState() == identity.StateActive,
	})
	s.storeFileRevocations(func(placement.Position) bool { return true }) // New ones are departures from view, as if gossip had brought them.
	s.publishView()
	if snapshot != nil && snapshot.Generation > s.table.generation { // The table is lost, or was not saved after the snapshot.
		s.enterGeneration(snapshot)
	}
	s.sealer.updatePanels()
	if saved.Authority == nil {
		s.state.requestSave() // The saved table is what ties the directory to this network.
	}
	return s, nil
}

// DialNeighbors connects a node that has held a lease before to its panel and its groups. It never blocks, and may precede Start,
// so that the handshakes overlap the recovery of the store.
func (s *Service) DialNeighbors() {
	if view := s.GetStanding().View; s.hasLeaseBasis() {
		targets := appendDistinct(view.findPanel(s.position, 1), view.listRingNeighbors(view.Self, quorum.GroupSize)...)
		s.sendToAll(s.client.NewFanout(transport.ClassControl, controlTimeout), targets, wire.MethodPing.NewRequest())
	}
}

// Start starts the background tasks.
func (s *Service) Start() {
	s.runtime.Go(s.heartbeats.run)
	s.runtime.Go(s.gossip.run)
	s.runtime.Go(s.gossip.runDelayedRelays)
	s.runtime.Go(func() { s.state.run(s.network.LeaseDuration(), func() int { return len(s.GetStanding().members) }) })
	s.runtime.Go(s.runViewUpdates)
	s.runtime.Go(s.runConfirmations)
	s.runtime.Go(s.runEvictedProbes)
	s.runtime.Go(s.runJoinerDials)
	s.startAnswerPoll()
	s.retirer.requestPass()
}

// HandleRequest answers the methods up to wire.MethodEvict, wire.MethodCompareTombstones, wire.MethodGetSnapshot and wire.MethodExcludeLeases.
func (s *Service) HandleRequest(sender identity.PublicKey, request transport.Message) transport.Message {
	switch wire.Method(request.Kind) {
	case wire.MethodPing:
		if s.isDiskFailed() { // The sender may be about to become active, which this node could not confirm.
			return wire.StatusDiskFailed.NewReply()
		}
		return wire.StatusOK.NewReply()
	case wire.MethodHeartbeat:
		return wire.Handle(request, func(header *wire.Heartbeat) transport.Message { return s.handleHeartbeat(sender, header) })
	case wire.MethodGossip:
		return wire.Handle(request, func(header *wire.Gossip) transport.Message { return s.handleGossip(sender, header) })
	case wire.MethodCompareMembers:
		return wire.Handle(request, s.handleCompareMembers)
	case wire.MethodCompareTombstones:
		return wire.Handle(request, s.handleCompareTombstones)
	case wire.MethodConfirmRetirement:
		return wire.Handle(request, s.retirer.handleConfirm)
	case wire.MethodGetSnapshot:
		return wire.Handle(request, s.snapshots.handleGetSnapshot)
	case wire.MethodExcludeLeases:
		return wire.Handle(request, s.handleExcludeLeases)
	case wire.MethodConfirmSilence:
		return wire.Handle(request, s.handleConfirmSilence)
	case wire.MethodReserveExit:
		return wire.Handle(request, func(header *wire.ReserveExit) transport.Message { return s.handleReserveExit(sender, header) })
	case wire.MethodEvict:
		return wire.Handle(request, func(header *wire.Evict) transport.Message { return s.handleEvict(sender, header) })
	}
	return wire.StatusMalformed.NewReply()
}

// FindSender returns the record, in any state but revoked, of the member with publicKey, or nil.
func (s *Service) FindSender(publicKey identity.PublicKey) *identity.Member {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if position, found := s.table.positions[publicKey]; found && s.table.entries[position].member.State != identity.StateRevoked {
		return s.table.entries[position].member
	}
	return nil
}

// FindMember returns the record, in any state, of the member at position, or nil.
func (s *Service) FindMember(position placement.Position) *identity.Member {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.findMember(position)
}

// HasIncarnation reports whether the table has a record of position from incarnation or a later one, or has retired that incarnation.
func (s *Service) HasIncarnation(position placement.Position, incarnation uint64) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	known := s.table.findMember(position)
	return known != nil && known.Incarnation >= incarnation || s.table.isForgotten(voting.Tenure{Position: position, Incarnation: incarnation})
}

// findByVersion returns the record or the tombstone with version, or nil.
func (s *Service) findByVersion(version wire.Version) *identity.Member {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return cmp.Or(s.table.findVersion(version), s.table.findRevokedRecord(version))
}

// ListMembers returns every record, in ascending order of position.
func (s *Service) ListMembers() []*identity.Member {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clone(s.table.members)
}
