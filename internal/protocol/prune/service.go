// Package prune deletes surplus records on logged possession proofs, and gives such proofs to other nodes.
//
// Invariants:
//   - The only call of Store.Remove follows a durable intent and applies commitState.selectDeletions under the commit lock.
//   - Surveys, inventories and estimates only decide what to challenge, whom and when. No deletion relies on them.
//   - A node cancels its own audit of a record before it reads that record for a proof.
package prune

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

// maxChallengeBytes is the most that a prover reads for one challenge: about 2 s of a hard disk.
const maxChallengeBytes = 256 << 20

// Options are experiment switches. The zero value is the default. None of them weakens a proof.
type Options struct {
	// BatchCount and BatchBytes bound an audit, whose size otherwise follows the members' speed. See journal/decisions/prune-pipeline.md.
	BatchCount int `toml:"batch_count"`
	BatchBytes int `toml:"batch_bytes"`
	// ChallengeAll challenges the seventh member at once, instead of only when one of six fails or is late. It saves that delay,
	// and is off because it reads a seventh more. Turn it on if members often stall for seconds. See journal/decisions/audit-batches.md.
	ChallengeAll bool `toml:"challenge_all"`
	// HoldFile names a file in the data directory. No audit starts while it exists. Benchmarks use it to time the prune phase alone.
	HoldFile string `toml:"hold_file"`
}

// recordStore is the subset of store.Store that this package calls.
type recordStore interface {
	AppendEntries(destination []record.Entry, bounds record.Range, limit int) []record.Entry
	CountRange(bounds record.Range) (count, bytes int64)
	ListScattered(keys []record.Key) []record.Key
	ReadBatch(keys []record.Key, visit func(index int, data []byte))
	ReadCachedChunks(keys []record.Key, visit func(indexes []int, contents [][]byte) bool)
	ReadChunks(keys []record.Key, visit func(indexes []int, contents [][]byte) bool)
	VerifyBatch(keys []record.Key)
	BeginDiskCheck() store.DiskCheck
	GetFailure() error
	GetSyncLatency() time.Duration
	CheckDeviceReads() error
	ReserveRemoval(keys []record.Key, computeLogBytes func(keyCount int) int64) (*store.RemovalSpace, error)
	Remove(keys []record.Key) *store.Removal
	DeferHoles(delay time.Duration)
	ResumeHoles()
	EndRemovals()
}

// Config holds a Service's dependencies.
type Config struct {
	Runtime       sched.Runtime
	FS            vfs.FS
	Logger        *slog.Logger
	Network       *identity.Network
	Key           identity.PrivateKey
	Client        *rpc.Client
	Membership    *membership.Service
	Store         recordStore
	Account       *quota.Account
	Log           *prunelog.Log
	Governor      *qos.Governor
	AuditRegistry *AuditRegistry
	Options       Options
	// CapacityBytes is that of Account.
	CapacityBytes int64
	// NoteRefusedChallenge is told of the keys in which a blocked pruner needs a proof that this node cannot give. It must not block.
	NoteRefusedChallenge func(record.Range)
	// ReadRecord reads a record from the network.
	ReadRecord func(record.Key) ([]byte, error)
	// ListNotaryCheckpoints, unless nil, returns what a proof cites. It must not block.
	ListNotaryCheckpoints func() []proof.NotaryCheckpoint
	// sizeMultiplier, if set, lets a test model large records by small ones.
	sizeMultiplier int
}

// Service is one node's pruner and prover.
type Service struct {
	Config
	queue       readQueue
	challenges  outbox[wire.Challenge]
	queries     outbox[wire.QueryProver]
	barrier     commitBarrier
	prepared    preparedAudits
	sharedReads sharedReads
	pruners     prunerList

	spareCandidates spareCandidates

	prunedBytes, pushedBytes, provedBytes, auditCount, failedAuditCount, auditWaitCount atomic.Int64

	// commitCount is the number of calls of commitAudit in progress.
	commitCount atomic.Int32
	isStopping  atomic.Bool

	mutex        sync.Mutex // protects blockedCells
	blockedCells []api.BlockedCell
}

// New returns a service that gives proofs, but prunes nothing until Start.
func New(config Config) *Service {
	config.Options.BatchCount = min(cmp.Or(max(config.Options.BatchCount, 0), proof.MaxBatchCount), proof.MaxBatchCount)
	config.Options.BatchBytes = min(cmp.Or(max(config.Options.BatchBytes, 0), maxChallengeBytes), maxChallengeBytes)
	return &Service{
		Config:     config,
		queue:      readQueue{runtime: config.Runtime, governor: config.Governor, timeout: config.Network.ProofLifetime()},
		challenges: outbox[wire.Challenge]{runtime: config.Runtime, client: config.Client, method: wire.MethodChallenge},
		queries:    outbox[wire.QueryProver]{runtime: config.Runtime, client: config.Client, method: wire.MethodQueryProver},
	}
}

// getBatchTime returns the part of the proof lifetime that the reads of one batch are sized for.
func (s *Service) getBatchTime() time.Duration { return s.Network.ProofLifetime() / 8 }

// getMaxQueueDelay returns the longest expected wait with which a prover accepts a challenge.
func (s *Service) getMaxQueueDelay() time.Duration { return s.Network.ProofLifetime() * 5 / 8 }

// getAssumedBatchBytes returns the size of a batch whose members have not reported their speed.
func (s *Service) getAssumedBatchBytes() int {
	return min(int(assumedBytesPerSecond*s.getBatchTime().Seconds()), maxChallengeBytes)
}

// getMaxViewDelay returns how long a challenge waits for the change of view that its pruner has seen.
func (s *Service) getMaxViewDelay() time.Duration { return min(s.getBatchTime(), time.Second) }

// getMaxCommitDelay returns how long the proofs of a small audit wait for those of others.
func (s *Service) getMaxCommitDelay() time.Duration { return s.Network.ProofLifetime() / 128 }

// getMaxRoundTimeout leaves an eighth of the proof lifetime for logging the intent.
func (s *Service) getMaxRoundTimeout() time.Duration { return s.Network.ProofLifetime() * 7 / 8 }

// getRoundTimeout leaves more while this node's syncs take longer. It is not positive if they take a whole lifetime.
func (s *Service) getRoundTimeout() time.Duration {
	return min(s.getMaxRoundTimeout(), s.Network.ProofLifetime()-s.Store.GetSyncLatency())
}

// getAwaitTimeout returns how long a member keeps a request of wire.MethodAwaitProver. That bounds the delay after a lost
// request, and after a change of which the member is not notified, such as that of its free space.
func (s *Service) getAwaitTimeout() time.Duration {
	return max(s.Network.Scale(15*time.Second), 2*time.Second)
}

// Start starts pruning.
func (s *Service) Start() {
	scheduler := &scheduler{
		service: s, signal: s.Membership.Subscribe(), events: sched.NewQueue[func()](s.Runtime), lateMembers: lateMembers{},
		window: auditWindow{lifetime: 2 * s.getBatchTime()},
	}
	s.Runtime.Go(scheduler.run)
}

// AddStatus fills in the pruning fields of status.
func (s *Service) AddStatus(status *api.Status) {
	counters := &status.Counters
	counters.PrunedBytes, counters.PushedBytes, counters.ProvedBytes = s.prunedBytes.Load(), s.pushedBytes.Load(), s.provedBytes.Load()
	counters.AuditCount, counters.FailedAuditCount, counters.AuditWaitCount = s.auditCount.Load(), s.failedAuditCount.Load(), s.auditWaitCount.Load()
	status.PrunedCount = s.Log.GetDeletionCount()
	s.mutex.Lock()
	status.BlockedCells = append([]api.BlockedCell{}, s.blockedCells...)
	s.mutex.Unlock()
	for index, cell := range status.BlockedCells {
		status.BlockedCells[index].RecordCount, _ = s.Store.CountRange(cell.Range)
	}
}

// IsAuditing reports whether an audit is running. Its records may have left the index, but not the disk.
func (s *Service) IsAuditing() bool {
	s.AuditRegistry.mutex.Lock()
	defer s.AuditRegistry.mutex.Unlock()
	return len(s.AuditRegistry.entries) > 0
}
