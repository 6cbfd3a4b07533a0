// Package node assembles a node from its clock, disk and transport. It is the same code in the daemon and in the simulator.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/attest"
	"github.com/fenwick-commons/fenwick/internal/protocol/checkpoint"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/metering"
	"github.com/fenwick-commons/fenwick/internal/protocol/prune"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication"
	"github.com/fenwick-commons/fenwick/internal/protocol/statements"
	"github.com/fenwick-commons/fenwick/internal/server/logkeeper"
	"github.com/fenwick-commons/fenwick/internal/server/monitor"
	"github.com/fenwick-commons/fenwick/internal/server/notary"
	"github.com/fenwick-commons/fenwick/internal/server/registrar"
	"github.com/fenwick-commons/fenwick/internal/server/snapshotter"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

// Config is a node's identity and settings.
type Config struct {
	Network     *identity.Network
	Key         identity.PrivateKey
	Certificate identity.Certificate
	// Addresses are the advertised multiaddresses.
	Addresses []string
	// Bootstrap has peers to ask for the member table, in addition to the founders and the saved table.
	Bootstrap     []transport.Peer
	CapacityBytes int64
	// FilesystemID is as in monitor.Config.
	FilesystemID uint64
	Logger       *slog.Logger
	Tuning       Tuning
	// ShouldRejoin makes a node that has finished a leave join again.
	ShouldRejoin bool
	// FoundersBase and MinBaseCount are Founders and MinBaseCount of membership.Config.
	FoundersBase *memberbase.Base
	MinBaseCount int
	// Version names the build to operators.
	Version string
	// PruneLogRetention is prunelog.DefaultRetention if it is zero.
	PruneLogRetention time.Duration
}

// Tuning holds experiment switches. The zero value is the default.
type Tuning struct {
	Store       store.Options       `toml:"store"`
	Replication replication.Options `toml:"replication"`
	Prune       prune.Options       `toml:"prune"`
	Background  qos.Options         `toml:"background"`
}

// Environment is everything through which a node affects the world.
type Environment struct {
	Runtime sched.Runtime
	// FS is rooted at the data directory.
	FS vfs.FS
	// MemoryFS is as in membership.Config.
	MemoryFS  vfs.FS
	Transport transport.Transport
	// CheckReachable, if not nil, returns an error while no peer can connect to this node. A joining node then takes over nothing.
	CheckReachable func() error
	// GetReachabilityAlarm, if not nil, returns an error once peers have failed to connect to this node for a while.
	GetReachabilityAlarm func() error
	// GetHandshakeCount, if not nil, returns api.Status.HandshakeCount.
	GetHandshakeCount func() int64
}

// Node is a running node. It stops only with its process.
type Node struct {
	config      Config
	runtime     sched.Runtime
	account     *quota.Account
	store       *store.Store
	log         *prunelog.Log
	client      *rpc.Client
	statements  *statements.Service
	membership  *membership.Service
	replication *replication.Service
	checkpoints *checkpoint.Service
	prune       *prune.Service
	metering    *metering.Service
	// isRefilling reports that the store had no record at the start of this process, and has not been seen complete since.
	isRefilling atomic.Bool
	monitor     *monitor.Service
	notary      *notary.Service
	logKeeper   *logkeeper.Service
	registrar   *registrar.Service
	snapshotter *snapshotter.Service
	signer      *attest.Signer
	departed    sched.Signal
	neighbors   atomic.Pointer[neighborSet]
	// listedPeers is the table at the last call of ListPeerChanges.
	listedPeers membertable.Snapshot
	// getReachabilityAlarm and getHandshakeCount may be nil.
	getReachabilityAlarm func() error
	getHandshakeCount    func() int64
}

var _ api.Node = (*Node)(nil)

// Start recovers the data directory, and starts serving peers. A node that is not a member yet starts to join.
func Start(config Config, environment Environment) (n *Node, err error) {
	runtime, fs, logger := environment.Runtime, diskhealth.Wrap(environment.Runtime, environment.FS), cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if path := config.Tuning.Replication.WritePath; path != "" && path != coordinator.WritePathFanout && path != coordinator.WritePathForward {
		return nil, fmt.Errorf("write_path is %q, expected %q or %q", path, coordinator.WritePathFanout, coordinator.WritePathForward)
	}
	config.Logger = logger
	n = &Node{config: config, runtime: runtime, client: rpc.NewClient(runtime, environment.Transport, config.Key.Public()), departed: runtime.NewSignal()}
	findFounder := memberbase.NewFounderFinder(config.Network, config.FoundersBase)
	n.client.SetStableAddresses(findFounder)
	n.client.EnableShedding(config.Network.LeaseDuration())
	n.client.Scheduler.SetLeaseDuration(config.Network.LeaseDuration())
	if meter, isMetered := runtime.(sched.DelayMeter); isMetered && !config.Tuning.Background.Unthrottled {
		n.client.Scheduler.SetDelayMeter(meter)
	}
	n.getReachabilityAlarm, n.getHandshakeCount = environment.GetReachabilityAlarm, environment.GetHandshakeCount
	if n.account, err = quota.Open(fs, config.CapacityBytes); err != nil {
		return nil, fmt.Errorf("open the disk quota: %w", err)
	}
	if n.statements, err = n.openStatements(fs); err != nil {
		return nil, fmt.Errorf("load the authority's statements: %w", err)
	}
	notaryCache := &notary.Cache{}
	n.membership, err = membership.New(membership.Config{
		Runtime: runtime, FS: fs, Account: n.account, Client: n.client, Logger: logger, Network: config.Network, Key: config.Key,
		Certificate: config.Certificate, Addresses: config.Addresses, Bootstrap: config.Bootstrap, ShouldRejoin: config.ShouldRejoin,
		Founders: config.FoundersBase, MinBaseCount: config.MinBaseCount,
		MemoryFS: environment.MemoryFS, Statements: n.statements, Notaries: notaryCache, MaxFeatureLevel: identity.MaxFeatureLevel,
		IsDiskFailed:   func() bool { return n.getDiskFailure() != nil },
		Hangs:          hangMeter{fs, n},
		GetStoredBytes: func() int64 { return n.store.GetStats().RecordBytes },
	})
	if err != nil {
		return nil, fmt.Errorf("load the membership: %w", err)
	}
	governor := qos.NewGovernor(n.client.Scheduler, config.Tuning.Background, func() float64 { return float64(n.account.GetUsedBytes()) / float64(config.CapacityBytes) })
	n.membership.DialNeighbors()
	if n.log, err = prunelog.Open(runtime, fs, n.account, config.Network.Authority, config.Key, config.Certificate); err != nil {
		return nil, fmt.Errorf("open the prune log: %w", err)
	}
	storeOptions := config.Tuning.Store
	storeOptions.MinGeneration = n.membership.GetLocalState().Ledger.GetStoreGeneration()
	if n.store, err = store.Open(runtime, fs, n.account, storeOptions); err != nil {
		return nil, fmt.Errorf("open the store: %w", err)
	}
	if !n.openSeal() && n.isStoreEmpty() {
		n.membership.ReportLostRecords(n.membership.GetLocalState().Responsibility) // The list of the store's files may have been removed with them.
	}
	n.reportLostFiles()
	runtime.Go(func() {
		logger.Error("the disk has failed, so the node does not vote until it restarts", "error", fs.WaitForFailure())
	})
	n.store.SetThrottle(func(bytes int, isCompaction bool) {
		class := qos.ClassMaintenance
		if isCompaction {
			class = qos.ClassRepair // A compaction is the last step of pruning, and small.
		}
		governor.Pace(class, bytes)
	})
	if n.checkpoints, err = n.newCheckpointService(fs.FS); err != nil {
		return nil, fmt.Errorf("discard the range checkpoints: %w", err)
	}
	n.metering = n.newMetering(fs)
	registry := &prune.AuditRegistry{}
	n.replication = replication.New(replication.Config{
		Runtime: runtime, Logger: logger, Network: config.Network, Key: config.Key, Client: n.client, Membership: n.membership, Store: &replica.GatedStore{Store: n.store},
		Governor: governor, Options: config.Tuning.Replication, CancelAudits: registry.CancelAudits, CheckReachable: environment.CheckReachable,
		IsTooSmall: n.checkCapacity() != nil, CapacityBytes: config.CapacityBytes, Checkpoints: n.checkpoints,
		SignOrigin: n.metering.Entry.SignOrigin, Listings: n.metering.Listings,
	})
	n.prune = prune.New(prune.Config{
		Runtime: runtime, FS: fs, Logger: logger, Network: config.Network, Key: config.Key, Client: n.client, Membership: n.membership,
		Store: n.store, Account: n.account, Log: n.log, Governor: governor, AuditRegistry: registry, NoteRefusedChallenge: n.replication.NoteRefusedChallenge, Options: config.Tuning.Prune,
		ReadRecord: n.replication.Reader.ReadForCheck, ListNotaryCheckpoints: notaryCache.ListCheckpoints, CapacityBytes: config.CapacityBytes,
	})
	n.replication.Stage.ObserveRead = n.prune.PrepareDigests
	n.addOperatorServices(fs, notaryCache)
	n.registrar, n.snapshotter = n.newRegistrar(fs, findFounder), n.newSnapshotter(n.checkpoints)
	n.signer = n.newReceiptSigner(registry)
	n.checkpoints.Start(n.replication)
	n.client.Serve(n.handleAndObserve)
	n.membership.Start()
	n.replication.Start()
	n.prune.Start()
	n.notary.Start()
	n.snapshotter.StartIfRegistrar()
	if n.membership.HasLeft() { // The previous process may have stopped before it announced that.
		runtime.Go(func() {
			n.membership.TryAnnounceSelf()
			n.departed.Notify()
		})
	} else {
		runtime.Go(n.runLeave)
	}
	runtime.Go(n.runRangeUpdates)
	return n, nil
}

func (n *Node) isStoreEmpty() bool { return n.store.GetStats().RecordCount == 0 }

func (n *Node) getDiskFailure() error { return cmp.Or(n.store.GetFailure(), n.log.GetFailure()) }

// hangMeter is the membership.HangMeter of a node.
type hangMeter struct {
	*diskhealth.Monitor
	node *Node
}

// MeasureHang returns zero after a failure that lasts until a restart.
func (m hangMeter) MeasureHang() time.Duration {
	if cmp.Or(m.GetFailure(), m.node.log.GetFailure()) != nil {
		return 0
	}
	return m.Monitor.MeasureHang()
}

func (n *Node) checkCapacity() error {
	return n.config.Network.CheckCapacity(n.config.Certificate, n.config.CapacityBytes)
}

// CheckAdmission implements api.Node.
func (n *Node) CheckAdmission(size int) error {
	err := n.replication.Writer.CheckAdmission(size)
	if err != nil {
		n.monitor.RecordUpload(err)
	}
	return err
}

// WriteRecord implements api.Node.
func (n *Node) WriteRecord(item record.Record) (api.WriteResult, error) {
	result, err := n.metering.Entry.WriteRecord(item, n.replication.Writer.WriteRecord)
	n.monitor.RecordUpload(err)
	return result, err
}

// ReadRecord implements api.Node.
func (n *Node) ReadRecord(key record.Key, admit api.AdmitFunc) ([]byte, error) {
	data, err := n.replication.Reader.ReadRecord(key, admit)
	n.monitor.RecordRead(err)
	return data, err
}

// CheckCopies implements api.Node.
func (n *Node) CheckCopies(keys []record.Key) []api.CopyCheck {
	return n.prune.CheckCopies(keys, n.replication.Reader.ReadForCheck)
}

// ListPossibleLossKeys returns every cell of the possible-loss alarm, whose text names only one.
func (n *Node) ListPossibleLossKeys() record.RangeSet { return n.replication.ListPossibleLossKeys() }

// ListEntries implements api.Node.
func (n *Node) ListEntries(bounds record.Range, limit int) []record.Entry {
	return n.store.AppendEntries(nil, bounds, limit)
}

// ApplyRevocations implements api.Node.
func (n *Node) ApplyRevocations(revocations []identity.Member) error {
	if err := n.membership.ApplyRevocations(revocations); err != nil {
		return fmt.Errorf("%w: %w", api.ErrRefused, err)
	}
	return nil
}

// ConfirmRevocations implements api.Node.
func (n *Node) ConfirmRevocations(revocations []identity.Member) error {
	if err := n.membership.ConfirmRevocations(revocations); err != nil {
		return fmt.Errorf("%w: %w", api.ErrRefused, err)
	}
	return nil
}

// SetAddresses publishes the node's addresses if they have changed.
func (n *Node) SetAddresses(addresses []string) { n.membership.SetAddresses(addresses) }

// RetryWithReserve runs write, which creates a small file in the data directory, with the space that the node reserves for a full disk.
func (n *Node) RetryWithReserve(write func() error) error { return n.account.RetryWithReserve(write) }

// SaveState writes the member table, which shortens the next start, and the count of freed bytes.
func (n *Node) SaveState() error {
	_ = n.store.FlushCatalog() // The next start then notices damage to the latest records. A failed disk has its own alarm.
	return errors.Join(n.membership.SaveTable(), n.monitor.SaveTotals())
}
