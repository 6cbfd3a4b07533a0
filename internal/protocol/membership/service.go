// Package membership maintains the member table, the local node's lease and its right to vote, and evicts silent members.
//
// Invariants:
//   - Merging member records is commutative, so every order of gossip gives the same table.
//   - A node counts towards no write, lease or eviction quorum until the members that it joins have saved its record.
package membership

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/exchange"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/featuregate"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/gossip"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/probe"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/recovery"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/revoked"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// Config holds a Service's identity and dependencies.
type Config struct {
	Runtime sched.Runtime
	FS      vfs.FS
	// MemoryFS, unless nil, lasts until the machine reboots. Without it, the node confirms no clean start across its own restart.
	MemoryFS vfs.FS
	Account  *quota.Account
	Client   *rpc.Client
	Logger   *slog.Logger
	Network  *identity.Network
	// Founders and MinBaseCount are those of statestore.Config. The network's founders are those of Founders and of Network.
	Founders     *memberbase.Base
	MinBaseCount int
	Key          identity.PrivateKey
	Certificate  identity.Certificate
	Addresses    []string
	Bootstrap    []transport.Peer
	// ShouldRejoin makes a node that has finished a leave join again.
	ShouldRejoin bool
	// Statements, unless nil, has the network's feature level, and MaxFeatureLevel is that of the build.
	Statements      featuregate.StatementSource
	MaxFeatureLevel identity.FeatureLevel
	// Notaries may be nil.
	Notaries NotaryRelay
	// IsDiskFailed must not wait for the disk.
	IsDiskFailed func() bool
	// Hangs may be nil.
	Hangs HangMeter
	// GetStoredBytes, unless nil, returns the size of the stored records, which determines the repair delay. It must not wait for the disk.
	GetStoredBytes func() int64
}

// Service is one node's membership. It assembles the jobs, and its API is the exported methods of those that it embeds.
// No job refers to the Service. The table, the lease and the confirmations are published together, as one LocalState.
type Service struct {
	*nodeContext
	*memberDirectory
	*localStatePublisher
	*gossip.Spreader
	*ledgerUpdater
	*recordMerger
	*ownRecordWriter
	*exchange.Exchanger
	*probe.Prober
	*revoked.HandOver
	*evictionVoter
	*activator
	*generationSwitcher
	*statePersister
	*statusReporter

	state        *statestore.Store
	snapshots    *recovery.SnapshotStore
	confirmation *confirmationState
	views        *viewBuilder
	leases       *leaseHolder
	grants       *leaseGrantor
	heartbeats   *heartbeater
	pushes       *pushHandler
	copier       *removalCountCopier
	collector    *evictionCollector
	disputes     *disputeResolver
	confirmer    *confirmer
	answers      *answerPoller
	retirer      *retirer
	sealer       *Sealer
	allowances   *revoked.Allowances
}

// New loads the saved table. The service sends nothing until DialNeighbors or Start.
func New(config Config) (*Service, error) {
	if err := config.Certificate.Verify(config.Network.Authority); err != nil {
		return nil, err
	}
	if config.Certificate.PublicKey != config.Key.Public() {
		return nil, fmt.Errorf("certificate is for public key %s, but the node's key is %s", config.Certificate.PublicKey, config.Key.Public())
	}
	if err := memberbase.CheckFounders(config.Network, config.Founders); err != nil {
		return nil, err
	}
	s := assembleService(config)
	saved, snapshot, err := s.load(config)
	if err != nil {
		return nil, err
	}
	if s.allowances, err = revoked.LoadAllowances(config.Runtime, config.Logger, newStateFile(config, "hand-over")); err != nil {
		return nil, err
	}
	hasRecord := s.table.FindMember(s.position) != nil
	if err := s.initializeSelf(config.Certificate, config.ShouldRejoin); err != nil {
		return nil, err
	}
	view := s.views.beginViewChange().BuildView()
	ledger := s.restoreLedger(saved, view, hasRecord)
	if err := s.sealer.load(&saved, view, &ledger); err != nil {
		return nil, err
	}
	isNewFounder := s.tableState == lifecycle.TableInitial && s.isFounder(s.position)
	isTableLost := s.tableState != lifecycle.TableEstablished && !isNewFounder
	if isTableLost {
		saved.MissedActivations, saved.CopiedActivations = nil, nil
	}
	s.localState.Store(&LocalState{
		MayLackTombstones: saved.MayLackTombstones || isTableLost, missedActivations: saved.MissedActivations,
		hasLostTable: saved.HasLostTable || s.tableState == lifecycle.TableLost, copiedActivations: saved.CopiedActivations,

		View: view, Ledger: ledger, IntactSince: s.runtime.Now(), Unconfirmed: saved.Unconfirmed, IsAwaitingTombstones: s.tableState != lifecycle.TableEstablished,
		IsActivationUnconfirmed: saved.IsActivationUnconfirmed && view.Self.GetState() == identity.StateActive,
	})
	s.storeFileRevocations(func(placement.Position) bool { return true }) // New ones are departures from view, as if gossip had brought them.
	s.views.publishView()
	if snapshot != nil && snapshot.Generation > s.table.Generation { // The table is lost, or was not saved after the snapshot.
		s.enterGeneration(snapshot)
	}
	s.sealer.updatePanels()
	if saved.Authority == nil {
		s.state.RequestSave() // The saved table is what ties the directory to this network.
	}
	return s, nil
}

// Start starts the background tasks.
func (s *Service) Start() {
	s.runtime.Go(s.heartbeats.run)
	s.Spreader.Start()
	s.runtime.Go(func() {
		s.state.Run(s.network.LeaseDuration(), s.network.Scale(time.Hour), func() int { return s.GetLocalState().MemberCount })
	})
	s.runtime.Go(s.views.runViewUpdates)
	s.runtime.Go(s.confirmer.runConfirmations)
	s.Prober.Start(getHeartbeatInterval(s.network))
	s.answers.startAnswerPoll()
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
		return wire.Handle(request, func(header *wire.Heartbeat) transport.Message { return s.grants.handleHeartbeat(sender, header) })
	case wire.MethodGossip:
		return wire.Handle(request, func(header *wire.Gossip) transport.Message { return s.pushes.handleGossip(sender, header) })
	case wire.MethodCompareMembers:
		s.views.refreshView() // The sender may have found that the views differ, although the tables do not.
		return wire.Handle(request, s.handleCompareMembers)
	case wire.MethodCompareTombstones:
		return wire.Handle(request, func(request *wire.CompareTombstones) transport.Message {
			return s.handleCompareTombstones(request, s.GetLocalState().HasSupport(s.runtime.Now()))
		})
	case wire.MethodConfirmRetirement:
		return wire.Handle(request, s.retirer.handleConfirm)
	case wire.MethodGetSnapshot:
		return wire.Handle(request, s.snapshots.HandleGetSnapshot)
	case wire.MethodExcludeLeases:
		return wire.Handle(request, s.grants.handleExcludeLeases)
	case wire.MethodGetMissedRemovals:
		return wire.Handle(request, s.copier.handleGetMissedRemovals)
	case wire.MethodConfirmSilence:
		return wire.Handle(request, s.handleConfirmSilence)
	case wire.MethodReserveExit:
		return wire.Handle(request, func(header *wire.ReserveExit) transport.Message { return s.handleReserveExit(sender, header) })
	case wire.MethodEvict:
		return wire.Handle(request, func(header *wire.Evict) transport.Message { return s.handleEvict(sender, header) })
	}
	return wire.StatusMalformed.NewReply()
}

// FetchRecords is memberrpc.Client.FetchRecords.
func (s *Service) FetchRecords(peer *identity.Member, positions []placement.Position) []identity.Member {
	return s.client.FetchRecords(peer, positions)
}

// GetAllowances returns the node's only revoked.Allowances.
func (s *Service) GetAllowances() *revoked.Allowances { return s.allowances }

// GetSealer returns the node's only Sealer.
func (s *Service) GetSealer() *Sealer { return s.sealer }

// ApplyStatements follows each change of the statements. It ends the lease of a node that is now too old, and never blocks.
func (s *Service) ApplyStatements() {
	s.retirer.requestPass()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.recovery.ApplyLosses(s.features.GetSet()) {
		s.views.deferChange()
	}
	if s.features.IsOutdated() {
		s.updateLocalState(func(localState *LocalState) { localState.LeaseExpiry = 0 })
	}
}
