package membership

import (
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/catchup"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/exchange"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/gossip"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/probe"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/recovery"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/revoked"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
)

// assembleService creates the jobs of a node with an empty table, and connects them. It performs no I/O.
// Jobs refer to each other in cycles, so each is allocated before any is initialized.
func assembleService(config Config) *Service {
	var (
		directory     = new(memberDirectory)
		publisher     = new(localStatePublisher)
		ledgers       = new(ledgerUpdater)
		views         = new(viewBuilder)
		merger        = new(recordMerger)
		own           = new(ownRecordWriter)
		leases        = new(leaseHolder)
		grants        = new(leaseGrantor)
		heartbeats    = new(heartbeater)
		collector     = new(evictionCollector)
		voter         = new(evictionVoter)
		disputes      = new(disputeResolver)
		activation    = new(activator)
		confirmations = new(confirmer)
		generations   = new(generationSwitcher)
		answers       = new(answerPoller)
		retirements   = new(retirer)
		sealer        = new(Sealer)
		persister     = new(statePersister)
		reporter      = new(statusReporter)
	)
	node, runtime := newNodeContext(config), config.Runtime
	state, snapshots, confirmation := statestore.New(statestore.Config{
		Runtime: runtime, FS: config.FS, Account: config.Account, Logger: config.Logger, Network: config.Network,
		Founders: config.Founders, MinBaseCount: config.MinBaseCount,
	}, persister), recovery.NewSnapshotStore(newStateFile(config, "snapshot")), new(confirmationState)
	copier := &removalCountCopier{nodeContext: node, directory: directory, publisher: publisher, views: views, grants: grants}
	peerNode := &peerJobNode{
		nodeContext: node, localStatePublisher: publisher, state: state, confirmation: confirmation, views: views, merger: merger,
		leases: leases, grants: grants, disputes: disputes, heartbeats: heartbeats, retirer: retirements,
	}
	progress := &catchUpProgress{nodeContext: node, directory: directory, publisher: publisher, views: views, retirer: retirements, copier: copier}
	spreader := gossip.NewSpreader(node.client, peerNode)
	exchanger := exchange.NewExchanger(node.client, directory, peerNode, spreader)
	catchUp := catchup.NewCopier(node.client, exchanger, directory, peerNode, progress, node.features,
		catchup.RetryPolicy{Backoff: newRetryBackoff(config.Network), PollInterval: getHeartbeatInterval(config.Network)})
	handOver := revoked.NewHandOver(node.client, exchanger, directory, peerNode, config.Key)
	pushes := &pushHandler{
		nodeContext: node, state: state, directory: directory, publisher: publisher, views: views, merger: merger, sealer: sealer,
		gossip: spreader, exchanger: exchanger, handOver: handOver,
	}
	*directory = memberDirectory{nodeContext: node, state: state, table: membertable.New(0, config.Network.GetRingCount()), isFounder: indexFounders(config)}
	*publisher = localStatePublisher{
		nodeContext: node, state: state,
		heartbeatSignal: runtime.NewSignal(), coverageSignal: runtime.NewSignal(),
	}
	*ledgers = ledgerUpdater{
		nodeContext: node, directory: directory, publisher: publisher,
		getStoredBytes: config.GetStoredBytes,
	}
	*views = viewBuilder{
		nodeContext: node, confirmation: confirmation, directory: directory, publisher: publisher, ledgers: ledgers, sealer: sealer,
		viewSignal: runtime.NewSignal(),
	}
	*merger = recordMerger{
		nodeContext: node, state: state, confirmation: confirmation, directory: directory, publisher: publisher, gossip: spreader,
		views: views, own: own, leases: leases, grants: grants, voter: voter, disputes: disputes, generations: generations,
		retirer: retirements,
	}
	*own = ownRecordWriter{
		nodeContext: node, state: state, directory: directory, publisher: publisher, gossip: spreader, views: views, merger: merger,
		leases:    leases,
		addresses: config.Addresses,
	}
	*leases = leaseHolder{
		nodeContext: node, state: state, directory: directory, publisher: publisher, ledgers: ledgers, views: views, own: own,
		grants: grants, sealer: sealer,
		holderState: newHolderState(config.Network),
	}
	*grants = leaseGrantor{
		nodeContext: node, state: state, directory: directory, publisher: publisher, merger: merger, voter: voter, sealer: sealer,
		grantorState: newGrantorState(),
	}
	*heartbeats = heartbeater{
		nodeContext: node, directory: directory, publisher: publisher, ledgers: ledgers, views: views, merger: merger, own: own,
		leases: leases, grants: grants, exchanger: exchanger, catchUp: catchUp, progress: progress, collector: collector, sealer: sealer,
		retirer: retirements, copier: copier,
	}
	*collector = evictionCollector{
		nodeContext: node, publisher: publisher, merger: merger, leases: leases, grants: grants, voter: voter, disputes: disputes,
	}
	*voter = evictionVoter{
		nodeContext: node, state: state, confirmation: confirmation, directory: directory, publisher: publisher, views: views,
		leases: leases, grants: grants, disputes: disputes,
		voterState: newVoterState(),
	}
	*disputes = disputeResolver{
		nodeContext: node, directory: directory, publisher: publisher, merger: merger, own: own, leases: leases,
	}
	*activation = activator{nodeContext: node, publisher: publisher, own: own, grants: grants}
	*confirmations = confirmer{
		nodeContext: node, state: state, confirmation: confirmation, publisher: publisher, views: views, merger: merger,
		activator: activation,
	}
	*generations = generationSwitcher{
		nodeContext: node, state: state, snapshots: snapshots, confirmation: confirmation, directory: directory, publisher: publisher,
		ledgers: ledgers, views: views, own: own, leases: leases, grants: grants, voter: voter, disputes: disputes, answers: answers,
		retirer: retirements, sealer: sealer,
		snapshotFetcher: recovery.NewSnapshotFetcher(node.client, directory.GetGeneration, generations.ApplySnapshot),
	}
	*answers = answerPoller{nodeContext: node, directory: directory, localStatePublisher: publisher, views: views, merger: merger}
	*retirements = retirer{
		nodeContext: node, state: state, directory: directory, publisher: publisher, views: views, merger: merger, own: own,
		signal: runtime.NewSignal(),
	}
	*sealer = Sealer{
		nodeContext: node, state: state, directory: directory, publisher: publisher, ledgers: ledgers, leases: leases,
		persister: persister,
		marker:    newStateFile(config, statefile.StopMarkerName), boot: statefile.NewBootMarker(config.MemoryFS, config.Key.Public()),
	}
	*persister = statePersister{
		nodeContext: node, state: state, snapshots: snapshots, confirmation: confirmation, directory: directory, publisher: publisher,
		ledgers: ledgers, views: views, merger: merger, leases: leases, grants: grants, sealer: sealer,
	}
	*reporter = statusReporter{
		nodeContext: node, snapshots: snapshots, directory: directory, publisher: publisher, merger: merger, own: own, leases: leases,
		heartbeats: heartbeats, activator: activation, confirmer: confirmations,
	}
	return &Service{
		nodeContext: node, memberDirectory: directory, localStatePublisher: publisher, Spreader: spreader, ledgerUpdater: ledgers,
		recordMerger: merger, ownRecordWriter: own, Exchanger: exchanger, Prober: probe.NewProber(node.client, exchanger, directory, peerNode),
		HandOver: handOver, pushes: pushes,
		evictionVoter: voter, activator: activation, generationSwitcher: generations, statePersister: persister,
		statusReporter: reporter, state: state, snapshots: snapshots, confirmation: confirmation, views: views, leases: leases,
		grants: grants, heartbeats: heartbeats, collector: collector, disputes: disputes, confirmer: confirmations, answers: answers,
		retirer: retirements, sealer: sealer, copier: copier,
	}
}
