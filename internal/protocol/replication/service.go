// Package replication writes and reads records through their close groups, and keeps the local store in step with the node's range.
//
// Invariants:
//   - A receipt follows the cancellation of the node's own audit, a durable write, and a second check of group and lease.
//   - A read answers "not found" only on AbsentQuorum votes of one group, with no reply that lists the key.
//   - A range becomes complete only on a voting.Verdict, whose sources already have the same group for it.
package replication

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/pairwise"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/bulk"
	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/stripe"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/surplusindex"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Options are experiment switches. The zero value is the default.
type Options struct {
	// WritePath is "fanout" or "forward", for records of up to 64 KiB, or more at a short round trip. By default the entry node fans out when it has connections to the group, and
	// forwards otherwise. Forwarding always saves the entry node's uplink, but costs a hop;
	// choose it for an entry node on a slow link. See journal/decisions/write-path.md.
	WritePath WritePath `toml:"write_path"`
	// AlwaysRelayMisses has another member collect the answers for a missing key, even in a small network or with connections to all.
	AlwaysRelayMisses bool `toml:"always_relay_misses"`
	// StepBytes is the most data that a joining node copies before it takes the copied keys over.
	// By default a step is 1/32 to 1/4 of its range. A value above the node's capacity activates it at one instant, which saves gossip
	// and delays all pruning until the copy ends; use it only to measure that. See journal/decisions/take-over.md.
	StepBytes int64 `toml:"step_bytes"`
	// CacheBytes is the size of the cache of hot records. A negative value disables it.
	CacheBytes int `toml:"cache_bytes"`
	// PartBytes fixes the size of a large record's parts, which otherwise follows the round trip. The simulator sets it,
	// so that its small records are transferred in parts.
	PartBytes int `toml:"-"`
}

// Config holds a Service's dependencies.
type Config struct {
	Runtime    sched.Runtime
	Logger     *slog.Logger
	Network    *identity.Network
	Key        identity.PrivateKey
	Client     *rpc.Client
	Membership *membership.Service
	Store      *GatedStore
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

// Service is one node's part in replication.
type Service struct {
	Config
	// Stage has the batches that peers are fetching.
	Stage            *bulk.Stage
	authenticator    *pairwise.Authenticator
	downloader       *bulk.Downloader
	refused          refusedRecords
	replacements     replacementTable
	deadlines        deadlineTable
	shortage         spaceShortage
	unfetchable      *unfetchableSet
	summarizer       *summarizer
	cache            *recordCache
	surplusIndex     surplusindex.Index
	hedgeDelay       latencyEstimate
	uploads          uploadTable
	overdueReadCount atomic.Int32
	// relayedCount counts the parts that this node has passed on.
	relayedCount atomic.Int64
	blocks       blockCache
	// These admit uploads, large reads, and the first request of each read, whose reply has up to smallRecordSize bytes.
	uplink, downlink, firstRequests *flow.Link
	// forwards admits forwarded writes from their start to their receipts.
	forwards *flow.Link
	backlog  *flow.Backlog
	// These observe the parts of uploads and of reads.
	writeCongestion, readCongestion stripe.CongestionMonitor
	// These bound the disk reads for clients.
	recordReads, partReads, wholeReads *sched.Semaphore
	summaries                          *summaryBatcher
	comparisons                        *comparisonService
	// answerMutex lets one request for summaries use the CPU at a time.
	answerMutex sched.Mutex
	// missedWriteSignal wakes the maintenance task.
	missedWriteSignal sched.Signal

	earlyRequestCount                 atomic.Int32
	fetchedBytes, reconciliationBytes atomic.Int64
	// bulkFetchedBytes is the part of fetchedBytes in transfers of a rank other than rankSmall.
	bulkFetchedBytes atomic.Int64

	mutex sync.Mutex // protects the fields below
	// missedWrites has the hints to send.
	missedWrites []missedWrites
	// refusedKeys has the writes that the node has refused for lack of space, and not compared yet.
	refusedKeys record.RangeSet
	alarms      map[alarmKind]string
	// alarmKeys has the cells that an alarm is about.
	alarmKeys [alarmKindCount]record.RangeSet
}

// New returns a service that answers requests, but starts no background task until Start.
func New(config Config) *Service {
	s := &Service{
		Config: config, authenticator: pairwise.NewAuthenticator(config.Key), cache: newRecordCache(config.Options.CacheBytes),
		uploads: uploadTable{runtime: config.Runtime}, wholeReads: sched.NewSemaphore(config.Runtime, maxWholeReadCount),
		uplink:        flow.NewLink(config.Runtime, config.Client, initialUplinkBytes),
		downlink:      flow.NewLink(config.Runtime, config.Client, initialDownlinkBytes),
		firstRequests: flow.NewLink(config.Runtime, config.Client, initialFirstRequestCount*smallRecordSize),
		forwards:      flow.NewEndToEndLink(config.Runtime, config.Client),
		backlog:       flow.NewBacklog(config.Runtime),
		recordReads:   sched.NewSemaphore(config.Runtime, maxRecordReadCount), partReads: sched.NewSemaphore(config.Runtime, maxPartReadCount),
		alarms: map[alarmKind]string{}, missedWriteSignal: config.Runtime.NewSignal(),
		summarizer: newSummarizer(config.Store), unfetchable: &unfetchableSet{store: config.Store, keys: map[record.Key]struct{}{}},
		answerMutex: sched.NewMutex(config.Runtime),
	}
	s.surplusIndex.Retention = config.Network.DepartureTimeout()
	s.blocks = blockCache{runtime: config.Runtime, readStore: config.Store.ReadPart, blocks: map[blockID]*cachedBlock{}}
	s.Stage = bulk.NewStage(config.Runtime, config.Store)
	s.downloader = bulk.NewDownloader(bulk.Config{
		Runtime: config.Runtime, Client: config.Client, GetForegroundBytes: func() int { return s.downlink.GetState().InFlightBytes },
		GetPartSize: func() int {
			partSize, _ := s.choosePartSize()
			return partSize
		},
	})
	window := &requestWindow{runtime: config.Runtime, leaseDuration: config.Network.LeaseDuration()}
	s.summaries = &summaryBatcher{
		runtime: config.Runtime, call: s.callForComparison, getCongestion: config.Client.GetCongestion, pending: map[*identity.Member][]pendingQuery{},
		admitRequest: func(member *identity.Member, countQueries func() int) func() {
			return window.admitRequest(config.Client.GetIdleRoundTrip(member), countQueries)
		},
		syncTable: func(member *identity.Member) { config.Membership.SyncTable(member) },
	}
	s.comparisons = newComparisonService(s)
	return s
}

// Start starts the background tasks.
func (s *Service) Start() {
	s.Runtime.Go(s.comparisons.runRepair)
	s.Runtime.Go(s.runDeferralPolls)
	s.Runtime.Go(s.comparisons.runPeriodicChecks)
	s.Runtime.Go(s.runJoin)
	s.Runtime.Go(s.runMaintenance)
	s.Runtime.Go(s.runScrub)
	s.Runtime.Go(s.runHandOver)
	s.Runtime.Go(s.runRevokedHoldersAlarm)
}

type alarmKind int

const (
	alarmPossibleLoss alarmKind = iota
	alarmUnreachable
	alarmFull
	alarmTooSmall
	alarmHandOver
	alarmRevokedHolders
	alarmKindCount
)

// setAlarm raises an alarm, or clears it if text is empty.
func (s *Service) setAlarm(kind alarmKind, text string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setAlarmLocked(kind, text)
}

// raiseCellAlarm raises an alarm that lasts until clearCellAlarm has been called for keys and for those of every other call.
func (s *Service) raiseCellAlarm(kind alarmKind, keys record.Range, text string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The view that took keys away may already have cleared their alarms.
	standing := s.Membership.GetStanding()
	retained := standing.Retained.Intersect(record.RangeSet{keys})
	if kind == alarmPossibleLoss { // No comparison is due in the complete part of a cell, so none would clear the alarm after a split.
		retained = retained.Subtract(standing.Ledger.ListKeys(voting.StateComplete))
	}
	if len(retained) > 0 {
		s.alarmKeys[kind] = s.alarmKeys[kind].Add(retained...)
		s.setAlarmLocked(kind, text)
	}
}

func (s *Service) clearCellAlarm(kind alarmKind, keys record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.alarmKeys[kind] = s.alarmKeys[kind].Subtract(keys); len(s.alarmKeys[kind]) == 0 {
		s.setAlarmLocked(kind, "")
	}
}

func (s *Service) setAlarmLocked(kind alarmKind, text string) {
	if text != "" && s.alarms[kind] == "" {
		s.Logger.Error(text)
	} else if text == "" && s.alarms[kind] != "" {
		s.Logger.Info("an alarm has cleared", "alarm", s.alarms[kind])
	}
	s.alarms[kind] = text
}

// Stats describes a Service.
type Stats struct {
	FetchedBytes, ReconciliationBytes, WantedCount int64
	Alarms                                         []string
}

// GetStats returns the current counters and alarms.
func (s *Service) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := Stats{FetchedBytes: s.fetchedBytes.Load(), ReconciliationBytes: s.reconciliationBytes.Load(), WantedCount: int64(s.unfetchable.countKeys())}
	for kind := range alarmKindCount {
		if s.alarms[kind] != "" {
			stats.Alarms = append(stats.Alarms, s.alarms[kind])
		}
	}
	// A revoked state without this alarm tells the operator to wipe the disk, and is published before runHandOver first sets it.
	if _, hasStarted := s.alarms[alarmHandOver]; !hasStarted && s.Membership.GetStanding().Self.State == identity.StateRevoked {
		stats.Alarms = append(stats.Alarms, handOverText)
	}
	return stats
}
