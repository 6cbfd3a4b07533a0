package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

// assembleService creates the jobs of a node with an empty table, and connects them. It performs no I/O.
// Jobs refer to each other in cycles, so each is allocated before any is initialized.
func assembleService(config Config) *Service {
	var (
		directory     = new(memberDirectory)
		publisher     = new(localStatePublisher)
		gossip        = new(gossiper)
		ledgers       = new(ledgerUpdater)
		views         = new(viewBuilder)
		merger        = new(recordMerger)
		own           = new(ownRecordWriter)
		leases        = new(leaseHolder)
		grants        = new(leaseGrantor)
		heartbeats    = new(heartbeater)
		exchanger     = new(tableExchanger)
		tombstones    = new(tombstonePuller)
		prober        = new(memberProber)
		revoker       = new(revocationHandler)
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
	state, snapshots, confirmation := newStateStore(config, persister), &snapshotStore{file: newStateFile(config, "snapshot")}, new(confirmationState)
	fetcher := &snapshotFetcher{
		runtime: runtime, client: config.Client, logger: config.Logger, authority: config.Network.Authority,
		getGeneration: directory.getGeneration, applySnapshot: generations.ApplySnapshot,
	}
	copier := &removalCountCopier{nodeContext: node, directory: directory, publisher: publisher, views: views, grants: grants}
	*directory = memberDirectory{nodeContext: node, state: state, table: membertable.New(0), isFounder: indexFounders(config.Network)}
	*publisher = localStatePublisher{
		nodeContext: node, state: state,
		heartbeatSignal: runtime.NewSignal(), coverageSignal: runtime.NewSignal(),
	}
	*gossip = gossiper{
		nodeContext: node, publisher: publisher, confirmation: confirmation,
		signal: runtime.NewSignal(), delayedSignal: runtime.NewSignal(),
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
		nodeContext: node, state: state, confirmation: confirmation, directory: directory, publisher: publisher, gossip: gossip,
		views: views, own: own, leases: leases, grants: grants, voter: voter, disputes: disputes, generations: generations,
		retirer: retirements,
	}
	*own = ownRecordWriter{
		nodeContext: node, state: state, directory: directory, publisher: publisher, gossip: gossip, views: views, merger: merger,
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
		leases: leases, grants: grants, exchanger: exchanger, tombstones: tombstones, collector: collector, sealer: sealer,
		retirer: retirements, copier: copier,
		tableSync: &tableSynchronizer{
			nodeContext: node, directory: directory, publisher: publisher, views: views, exchanger: exchanger, tombstones: tombstones, retirer: retirements,
			copier: copier,
		},
	}
	*exchanger = tableExchanger{
		nodeContext: node, state: state, directory: directory, publisher: publisher, gossip: gossip, views: views, merger: merger,
		revoker: revoker, sealer: sealer,
		downloadMutex: sched.NewMutex(runtime), exchanges: map[identity.PublicKey][]*exchangeWaiter{},
		claims: fetchClaims{runtime: runtime, byVersion: map[wire.Version]*fetchClaim{}},
	}
	*tombstones = tombstonePuller{
		nodeContext: node, directory: directory, publisher: publisher, views: views, merger: merger, disputes: disputes,
		pullMutex: sched.NewMutex(runtime),
	}
	*prober = memberProber{
		nodeContext: node, state: state, directory: directory, publisher: publisher, leases: leases, grants: grants,
		exchanger: exchanger,
	}
	*revoker = revocationHandler{
		nodeContext: node, state: state, directory: directory, publisher: publisher, views: views, merger: merger,
		exchanger: exchanger,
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
		snapshotFetcher: fetcher,
	}
	*answers = answerPoller{nodeContext: node, directory: directory, publisher: publisher, views: views, merger: merger}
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
		nodeContext: node, memberDirectory: directory, localStatePublisher: publisher, gossiper: gossip, ledgerUpdater: ledgers,
		recordMerger: merger, ownRecordWriter: own, tableExchanger: exchanger, memberProber: prober, revocationHandler: revoker,
		evictionVoter: voter, activator: activation, generationSwitcher: generations, statePersister: persister,
		statusReporter: reporter, state: state, snapshots: snapshots, confirmation: confirmation, views: views, leases: leases,
		grants: grants, heartbeats: heartbeats, collector: collector, disputes: disputes, confirmer: confirmations, answers: answers,
		retirer: retirements, sealer: sealer, copier: copier,
	}
}
