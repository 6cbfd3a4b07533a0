// Package replication keeps the local store in step with the node's range: it compares cells, repairs them, copies a range at a join,
// replaces damaged copies and hands records over after a revocation. It also assembles the packages replica and coordinator.
//
// Invariant: a range becomes complete only on a voting.Verdict, whose sources already have the same group for it.
package replication

import (
	"log/slog"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/pairwise"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/bulk"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Options are experiment switches. The zero value is the default.
type Options struct {
	coordinator.Options
	// StepBytes is the most data that a joining node copies before it takes the copied keys over.
	// By default a step is 1/32 to 1/4 of its range. A value above the node's capacity activates it at one instant, which saves gossip
	// and delays all pruning until the copy ends; use it only to measure that. See journal/decisions/take-over.md.
	StepBytes int64 `toml:"step_bytes"`
}

// Config holds a Service's dependencies.
type Config struct {
	Runtime    sched.Runtime
	Logger     *slog.Logger
	Network    *identity.Network
	Key        identity.PrivateKey
	Client     *rpc.Client
	Membership *membership.Service
	Store      *replica.GatedStore
	Governor   *qos.Governor
	Options    Options
	// CancelAudits applies the exclusion rule to ascending keys. It must not block.
	CancelAudits func(keys ...record.Key)
	Checkpoints  Checkpointer
	// SignOrigin is metering.Entry.SignOrigin.
	SignOrigin func(key record.Key, forwarders []*identity.Member) *wire.Origin
	Listings   ListingSampler
	// CheckReachable, if not nil, returns an error while no peer can connect to this node.
	CheckReachable func() error
	// IsTooSmall reports that the capacity cannot hold the share of the certificate. A joining node then takes over nothing.
	IsTooSmall    bool
	CapacityBytes int64
}

// Service assembles one node's part in replication. The exported components answer its peers and its clients.
type Service struct {
	*coordinator.Coordinator
	Replica *replica.Server
	// Stage has the batches that peers are fetching.
	Stage     *bulk.Stage
	Intake    *Intake
	Summaries *SummaryServer
	Joiner    *Joiner
	Replacer  *Replacer
	HandOver  *HandOver

	config      *Config
	alarms      *alarmSet
	comparisons *comparisonService
	deferrals   *deferralService
	maintainer  *maintainer
}

// New returns a service that answers requests, but starts no background task until Start.
func New(dependencies Config) *Service {
	config, runtime := &dependencies, dependencies.Runtime
	summaries := summary.NewBatcher(runtime, config.Client, config.Membership, config.Network.LeaseDuration())
	unfetchable, authenticator := replica.NewUnfetchableSet(config.Store), pairwise.NewAuthenticator(config.Key)
	replacements, maintenanceSignal := &replacementTable{}, runtime.NewSignal()
	s := &Service{Stage: bulk.NewStage(runtime, config.Store), config: config, alarms: &alarmSet{Config: config, texts: map[alarmKind]string{}}}
	s.Replica = replica.NewServer(replica.Config{
		Runtime: runtime, Network: config.Network, Key: config.Key, Membership: config.Membership, Store: config.Store, Governor: config.Governor,
		Stage: s.Stage, Summaries: summaries, Unfetchable: unfetchable, Authenticator: authenticator,
		CancelAudits: config.CancelAudits, EndSuspension: config.endSuspension, RefusalSignal: maintenanceSignal,
	})
	s.Coordinator = coordinator.New(coordinator.Config{
		Runtime: runtime, Network: config.Network, Key: config.Key, Client: config.Client, Membership: config.Membership, Store: config.Store,
		Replica: s.Replica, Governor: config.Governor, Stage: s.Stage, Summaries: summaries, Authenticator: authenticator,
		Options: config.Options.Options, SignOrigin: config.SignOrigin, HintSignal: maintenanceSignal,
	})
	s.Intake = &Intake{Config: config, stage: s.Stage, downloader: s.Downloader}
	s.comparisons = &comparisonService{
		Config: config, summarizer: newSummarizer(config.Store), intake: s.Intake, alarms: s.alarms,
		summaries: summaries, unfetchable: unfetchable, replacements: replacements,
		admission: &admissionWindow{runtime: runtime, getCongestion: config.Client.GetCongestion},
		slots:     newTransferSlots(runtime), stalls: stallTracker{Config: config, cells: map[record.Range]undecidedCell{}},
		repairSignal: config.Membership.Subscribe(), pauseSignal: runtime.NewSignal(),
	}
	s.deferrals = &deferralService{Config: config, summaries: summaries, comparisons: s.comparisons}
	s.Joiner = &Joiner{Config: config, alarms: s.alarms, summaries: summaries, comparisons: s.comparisons, deferrals: s.deferrals}
	s.Replacer = &Replacer{Config: config, intake: s.Intake, summaries: summaries, replacements: replacements, reader: s.Reader}
	s.Summaries = &SummaryServer{
		Config: config, alarms: s.alarms, summarizer: s.comparisons.summarizer, unfetchable: unfetchable, comparisons: s.comparisons,
		replacer: s.Replacer, answerMutex: sched.NewMutex(runtime),
	}
	s.HandOver = &HandOver{Config: config, alarms: s.alarms}
	s.maintainer = &maintainer{
		Config: config, signal: maintenanceSignal, replica: s.Replica, hints: s.Hints, intake: s.Intake, summaries: summaries,
		comparisons: s.comparisons, replacer: s.Replacer,
	}
	return s
}

// Start starts the background tasks.
func (s *Service) Start() {
	for _, run := range []func(){
		s.comparisons.runRepair, s.deferrals.runDeferralPolls, s.comparisons.runPeriodicChecks, s.Joiner.runJoin,
		s.maintainer.runMaintenance, s.Replacer.runScrub, s.HandOver.runHandOver, s.alarms.runRevokedHoldersAlarm, s.config.runExtentUpdates,
	} {
		s.config.Runtime.Go(run)
	}
}

// Stats describes a Service.
type Stats struct {
	FetchedBytes, ReconciliationBytes, WantedCount int64
	Alarms                                         []string
}

// GetStats returns the current counters and alarms.
func (s *Service) GetStats() Stats {
	return Stats{
		FetchedBytes: s.Intake.fetchedBytes.Load(), ReconciliationBytes: s.comparisons.summaries.GetExchangedBytes(),
		WantedCount: int64(s.comparisons.unfetchable.CountKeys()), Alarms: s.alarms.listTexts(),
	}
}

// ListShortKeys returns the cells in which the node may lack records because it had no space for them.
func (s *Service) ListShortKeys() record.RangeSet { return s.comparisons.shortage.listKeys() }

// HasUnfetchableKey reports whether a member has listed a record in keys that the node could not fetch, and that may be saved.
func (s *Service) HasUnfetchableKey(keys record.Range) bool {
	return s.comparisons.unfetchable.HasUnresolvedKey(keys)
}

// ListPossibleLossKeys returns the cells whose comparisons have raised the possible-loss alarm.
func (s *Service) ListPossibleLossKeys() record.RangeSet { return s.alarms.listKeys(alarmPossibleLoss) }

// CompareCompleteCells starts a comparison of the complete cells in keys. It never blocks.
func (s *Service) CompareCompleteCells(keys record.RangeSet) {
	s.comparisons.requestComparison(keys.Intersect(s.config.Membership.GetLocalState().Ledger.ListKeys(voting.StateComplete)))
}
