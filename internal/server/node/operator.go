package node

import (
	"cmp"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/server/logkeeper"
	"github.com/fenwick-commons/fenwick/internal/server/monitor"
	"github.com/fenwick-commons/fenwick/internal/server/notary"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

var _ api.Network = (*Node)(nil)

// addOperatorServices adds the parts that serve operators and auditors.
func (n *Node) addOperatorServices(fs *diskhealth.Monitor, notaryCache *notary.Cache) {
	n.isRefilling.Store(n.isStoreEmpty())
	n.monitor = monitor.New(monitor.Config{
		Runtime: n.runtime, FS: fs, Account: n.account, Client: n.client, Logger: n.config.Logger, Network: n.config.Network, Version: n.config.Version,
		TakeSnapshot: n.takeSnapshot, WalkMembers: n.membership.WalkPresentCopies, CountRange: n.store.CountRange, IsOverAllowance: n.metering.IsOverAllowance,
		FilesystemID: n.config.FilesystemID,
	}, n.log, n.isRefilling.Load())
	retention := max(cmp.Or(n.config.PruneLogRetention, prunelog.DefaultRetention), prunelog.MinRetention)
	n.log.SetRetention(retention)
	n.notary = notary.New(notary.Config{
		Runtime: n.runtime, FS: fs.FS, Account: n.account, Client: n.client, Logger: n.config.Logger, Network: n.config.Network,
		Key: n.config.Key, Membership: n.membership, PruneLog: n.log, Retention: retention, CapacityBytes: n.config.CapacityBytes,
		GetStatements: n.statements.GetSet, StatementsChanged: n.statements.Subscribe(),
	}, notaryCache)
	n.logKeeper = logkeeper.Start(logkeeper.Config{
		Runtime: n.runtime, FS: fs, UnmonitoredFS: fs.FS, Account: n.account, Client: n.client, Logger: n.config.Logger,
		GetView:    func() *membership.View { return n.membership.GetLocalState().View },
		FindMember: n.membership.FindMember, HasIncarnation: n.membership.HasIncarnation, ListSummaries: n.membership.ListSummaries,
		ComputeFullDigest: n.membership.ComputeFullDigest, SyncTable: n.membership.SyncTable,
		Authority: n.config.Network.Authority, FetchRecords: n.membership.FetchRecords, GetRecordAge: n.membership.GetRecordAge,
		Retention: retention, CapacityBytes: n.config.CapacityBytes,
		PrepareAudit: n.notary.PrepareAudit, EndNetworkLogs: n.notary.PrepareHandOver, Network: n.config.Network,
		CountMissingDeletions: func() (int64, error) {
			_, err := n.log.CountLostDeletions()
			return n.monitor.GetMissingDeletionCount(), err
		},
	})
}

// StartMonitor starts the probes of neighbors, without which the node's health ignores them. No protocol rule depends on it.
func (n *Node) StartMonitor() { n.monitor.Start() }

func (n *Node) takeSnapshot() monitor.Snapshot {
	localState := n.membership.GetLocalState()
	snapshot := monitor.Snapshot{Status: n.collectStatus(), View: localState.View, HasLease: localState.HasLease(n.runtime.Now()), IsCatchingUp: localState.Ledger.IsCatchingUp()}
	snapshot.LacksAddress, snapshot.NotaryStopCause = n.replication.Joiner.IsWaitingForAddress(), n.notary.Recorder.GetStopCause()
	snapshot.LacksNotary = len(n.notary.ListPresentNotaries()) == 0
	if !localState.Self.IsPresent() || n.getDiskFailure() != nil {
		return snapshot
	}
	// A joining node copies keys before it takes them over.
	compared := localState.Ledger.ListKeys(voting.StateComplete, voting.StateIncomplete).Add(localState.Ledger.ListKeys(voting.StateFetching).Intersect(localState.Self.Reach)...)
	snapshot.Held = compared.Subtract(n.replication.Comparisons.ListShortKeys()).Subtract(n.replication.Replacer.ListUnreplacedCells())
	if snapshot.Status.Voting && localState.Ledger.IsComplete() {
		n.isRefilling.Store(false)
	}
	if n.isRefilling.Load() { // The sources of an incomplete cell may have lacked its records too.
		incomplete := localState.Ledger.ListKeys(voting.StateIncomplete)
		snapshot.Held = snapshot.Held.Subtract(incomplete.Subtract(selectKeysWithHistory(localState, incomplete)))
	}
	if !snapshot.HasLease {
		snapshot.PreviouslyHeld = selectKeysWithHistory(localState, localState.Ledger.ListKeys(voting.StateCatchingUp).Subtract(n.replication.Comparisons.ListShortKeys()))
	}
	unverified := n.store.ListUnverifiedKeys()
	snapshot.Held, snapshot.PreviouslyHeld = snapshot.Held.Subtract(unverified), snapshot.PreviouslyHeld.Subtract(unverified)
	snapshot.Interrupted = localState.Ledger.ListInterruptedCompleteKeys().Subtract(n.replication.Comparisons.ListShortKeys()).Subtract(unverified)
	snapshot.Pending = localState.Retained.Subtract(localState.Responsibility).Add(localState.Ledger.ListDueKeys(n.runtime.Now())...).Subtract(compared)
	return snapshot
}

// selectKeysWithHistory returns the cells of keys in which the node's disk has been complete.
func selectKeysWithHistory(localState *membership.LocalState, keys record.RangeSet) (selected record.RangeSet) {
	for cell := range localState.Ring.SplitCells(keys) {
		if localState.Ledger.BuildReport(cell.Range, false).HasHistory {
			selected = record.AppendRange(selected, cell.Range)
		}
	}
	return selected
}

// GetStatus implements api.Node.
func (n *Node) GetStatus() api.Status { return n.monitor.GetStatus() }

// SurveyNetwork implements api.Network.
func (n *Node) SurveyNetwork() api.NetworkStatus {
	status := n.monitor.SurveyNetwork()
	status.FeatureLevel = n.statements.GetSet().GetFeatureLevel()
	return status
}

// ListPruneLog implements api.Network.
func (n *Node) ListPruneLog(address api.PruneLogAddress) (api.PruneLogListing, error) {
	return n.logKeeper.ListPruneLog(address)
}

// ReadPruneLog implements api.Network.
func (n *Node) ReadPruneLog(address api.PruneLogAddress, name string, offset int64) ([]byte, error) {
	return n.logKeeper.ReadPruneLog(address, name, offset)
}

// handleAndObserve is handleRequest, and tells the monitor of each refusal for lack of space.
// Kept prune logs have a small share of the capacity, so the refusal of one does not show that the node is full.
func (n *Node) handleAndObserve(sender identity.PublicKey, class transport.Class, request transport.Message) transport.Message {
	reply := n.handleRequest(sender, class, request)
	if method := wire.Method(request.Kind); wire.Status(reply.Kind) == wire.StatusFull && method != wire.MethodOfferLog && method != wire.MethodKeepLog {
		n.monitor.NoteRefusal()
	}
	return reply
}

func (n *Node) handleOperatorRequest(sender *identity.Member, request transport.Message) transport.Message {
	switch wire.Method(request.Kind) {
	case wire.MethodGetReport:
		return n.monitor.HandleGetReport()
	case wire.MethodProbe:
		return n.monitor.HandleProbe()
	case wire.MethodSurvey:
		return wire.Handle(request, n.monitor.HandleSurvey)
	case wire.MethodRecordHeads:
		return wire.Handle(request, func(heads *wire.RecordHeads) transport.Message { return n.notary.Recorder.HandleHeads(sender, heads) })
	case wire.MethodRelayHead:
		return wire.Handle(request, func(head *wire.RelayHead) transport.Message { return n.notary.Collector.HandleRelay(sender, head) })
	case wire.MethodHoldHead:
		return wire.Handle(request, func(head *proof.SignedHead) transport.Message { return n.notary.Collector.HandleHold(sender, head) })
	case wire.MethodAnnounceCheckpoint:
		return wire.Handle(request, n.notary.Cache.HandleAnnouncement)
	case wire.MethodListLog:
		return n.replication.Replica.RunRequest(diskhealth.ReadLog, request.Timeout, func() transport.Message { return wire.Handle(request, n.logKeeper.HandleList) })
	case wire.MethodReadLog:
		return n.replication.Replica.RunRequest(diskhealth.ReadLog, request.Timeout, func() transport.Message { return wire.Handle(request, n.logKeeper.HandleRead) })
	case wire.MethodOfferLog:
		return wire.Handle(request, func(offer *wire.OfferLog) transport.Message { return n.logKeeper.HandleOffer(sender.Position(), offer) })
	case wire.MethodKeepLog:
		return wire.Handle(request, func(header *wire.KeepLog) transport.Message {
			return n.logKeeper.HandleKeep(sender.Position(), header, request.Body)
		})
	}
	return wire.StatusUnknownMethod.NewReply()
}
