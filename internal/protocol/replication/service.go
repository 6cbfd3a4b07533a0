// Package replication assembles the jobs that keep the local store in step with the node's range, and runs their periodic duties.
// Each job is a package below it, and imports only earlier ones of alarm, intake, scrub, handover, comparison, repair and join.
// It also assembles the packages replica and coordinator.
//
// Invariant: no job refers to Service. A job reaches a later one only through a function in its Config that does not wait for a peer.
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
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/alarm"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/comparison"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/handover"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/intake"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/join"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/repair"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/scrub"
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

// Checkpointer is the subset of checkpoint.Service that comparisons and joins call.
type Checkpointer interface {
	comparison.Checkpointer
	SaveCheckpoints(record.RangeSet)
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
	Listings   comparison.ListingSampler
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
	Stage       *bulk.Stage
	Intake      *intake.Service
	Comparisons *comparison.Service
	Summaries   *comparison.SummaryServer
	Joiner      *join.Joiner
	Replacer    *scrub.Replacer
	HandOver    *handover.Service

	config     *Config
	alarms     *alarm.Set
	repairs    *repair.Service
	maintainer *maintainer
}

// New returns a service that answers requests, but starts no background task until Start.
func New(dependencies Config) *Service {
	config, runtime := &dependencies, dependencies.Runtime
	summaries := summary.NewBatcher(runtime, config.Client, config.Membership)
	unfetchable, authenticator := replica.NewUnfetchableSet(config.Store), pairwise.NewAuthenticator(config.Key)
	maintenanceSignal, triggers := runtime.NewSignal(), repair.NewTriggers(runtime, config.Network, config.Membership.Subscribe())
	s := &Service{Stage: bulk.NewStage(runtime, config.Store), config: config}
	s.alarms = alarm.NewSet(alarm.Config{Logger: config.Logger, Network: config.Network, Membership: config.Membership, IsTooSmall: config.IsTooSmall})
	s.Replica = replica.NewServer(replica.Config{
		Runtime: runtime, Network: config.Network, Key: config.Key, Membership: config.Membership, Store: config.Store, Governor: config.Governor,
		Stage: s.Stage, Summaries: summaries, Unfetchable: unfetchable, Authenticator: authenticator,
		CancelAudits: config.CancelAudits, RefusalSignal: maintenanceSignal,
		EndSuspension: func(keys record.Range, reason string) { s.repairs.Deferrals.EndSuspension(keys, reason) },
	})
	s.Coordinator = coordinator.New(coordinator.Config{
		Runtime: runtime, Network: config.Network, Key: config.Key, Client: config.Client, Membership: config.Membership, Store: config.Store,
		Replica: s.Replica, Governor: config.Governor, Stage: s.Stage, Summaries: summaries, Authenticator: authenticator,
		Options: config.Options.Options, SignOrigin: config.SignOrigin, HintSignal: maintenanceSignal,
	})
	s.Intake = &intake.Service{Config: intake.Config{
		Runtime: runtime, Network: config.Network, Membership: config.Membership, Store: config.Store, Governor: config.Governor,
		Stage: s.Stage, Downloader: s.Downloader,
		EndDeferral: func(keys record.Range, reason string) { s.repairs.Deferrals.EndDeferral(keys, reason) },
	}}
	s.Replacer = &scrub.Replacer{Config: scrub.Config{
		Runtime: runtime, Network: config.Network, Membership: config.Membership, Store: config.Store, Governor: config.Governor,
		Intake: s.Intake, Summaries: summaries, Reader: s.Reader,
	}}
	s.HandOver = &handover.Service{Config: handover.Config{
		Runtime: runtime, Network: config.Network, Key: config.Key, Client: config.Client, Membership: config.Membership, Store: config.Store,
		Governor: config.Governor, Alarms: s.alarms, CapacityBytes: config.CapacityBytes,
	}}
	s.Comparisons = comparison.New(comparison.Config{
		Runtime: runtime, Network: config.Network, Client: config.Client, Scheduler: config.Client.Scheduler, Membership: config.Membership, Store: config.Store,
		Alarms: s.alarms, Intake: s.Intake, Replacer: s.Replacer, Summaries: summaries, Unfetchable: unfetchable,
		Checkpoints: config.Checkpoints, Listings: config.Listings, RequestComparison: triggers.RequestComparison, NewGroupProbe: triggers.NewGroupProbe,
	})
	s.Summaries = comparison.NewSummaryServer(s.Comparisons)
	s.repairs = repair.New(repair.Config{
		Runtime: runtime, Logger: config.Logger, Network: config.Network, Client: config.Client, Membership: config.Membership, Store: config.Store,
		Summaries: summaries, Comparisons: s.Comparisons, Triggers: triggers,
	})
	s.Joiner = &join.Joiner{Config: join.Config{
		Runtime: runtime, Logger: config.Logger, Network: config.Network, Client: config.Client, Membership: config.Membership, Store: config.Store,
		Alarms: s.alarms, Summaries: summaries, Comparisons: s.Comparisons, Deferrals: s.repairs.Deferrals, SaveCheckpoints: config.Checkpoints.SaveCheckpoints,
		CheckReachable: config.CheckReachable, IsTooSmall: config.IsTooSmall, CapacityBytes: config.CapacityBytes, StepBytes: config.Options.StepBytes,
	}}
	s.maintainer = &maintainer{
		Config: config, signal: maintenanceSignal, replica: s.Replica, hints: s.Hints, triggers: triggers, summaries: summaries,
		comparisons: s.Comparisons, replacer: s.Replacer,
	}
	return s
}

// Start starts the background tasks.
func (s *Service) Start() {
	for _, run := range []func(){
		s.repairs.RunRepair, s.repairs.Deferrals.RunDeferralPolls, s.repairs.RunPeriodicChecks, s.Joiner.RunJoin,
		s.maintainer.runMaintenance, s.Replacer.RunScrub, s.HandOver.RunHandOver, s.alarms.RunRevokedHoldersAlarm, s.config.runExtentUpdates,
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
		FetchedBytes: s.Comparisons.GetFetchedBytes() + s.Replacer.GetFetchedBytes(), ReconciliationBytes: s.Comparisons.Summaries.GetExchangedBytes(),
		WantedCount: int64(s.Comparisons.Unfetchable.CountKeys()), Alarms: s.alarms.ListTexts(),
	}
}

// HasUnfetchableKey reports whether a member has listed a record in keys that the node could not fetch, and that may be saved.
func (s *Service) HasUnfetchableKey(keys record.Range) bool {
	return s.Comparisons.Unfetchable.HasUnresolvedKey(keys)
}

// ListPossibleLossKeys returns the cells whose comparisons have raised the possible-loss alarm.
func (s *Service) ListPossibleLossKeys() record.RangeSet {
	return s.alarms.ListKeys(alarm.KindPossibleLoss)
}

// CompareCompleteCells starts a comparison of the complete cells in keys. It never blocks.
func (s *Service) CompareCompleteCells(keys record.RangeSet) {
	s.repairs.Triggers.RequestComparison(keys.Intersect(s.config.Membership.GetLocalState().Ledger.ListKeys(voting.StateComplete)))
}

// NoteRefusedChallenge starts the copy of a suspended cell in keys, because a pruner may need this node's proof.
func (s *Service) NoteRefusedChallenge(keys record.Range) {
	s.repairs.Deferrals.EndSuspension(keys, "a member needs a proof")
}
