// Package prune deletes surplus records on logged possession proofs, and gives such proofs to other nodes.
//
// Invariants:
//   - The only call of Store.Remove follows a durable intent with ProofQuorum verified proofs for each key, and checks
//     under the commit lock that the audit is not canceled, the group is unchanged and the challenge is fresh.
//   - A node cancels its own audit of a record before it reads that record for a proof.
package prune

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/proof"
	"github.com/fenwick-commons/fenwick/internal/prunelog"
	"github.com/fenwick-commons/fenwick/internal/qos"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/store"
	"github.com/fenwick-commons/fenwick/internal/vfs"
)

const (
	defaultBatchCount = 2048
	defaultBatchBytes = 8 << 20
	// maxChallengeBytes is the most that a prover reads for one challenge.
	maxChallengeBytes = 64 << 20
)

// Options are experiment switches. The zero value is the default. None of them weakens a proof.
type Options struct {
	// BatchCount and BatchBytes bound an audit. See journal/audit-batches.md.
	BatchCount int `toml:"batch_count"`
	BatchBytes int `toml:"batch_bytes"`
	// ChallengeAll challenges the seventh member at once, instead of only when one of six fails or is late. It saves that delay,
	// and is off because it reads a seventh more. Turn it on if members often stall for seconds. See journal/audit-batches.md.
	ChallengeAll bool `toml:"challenge_all"`
	// HoldFile names a file in the data directory. No audit starts while it exists. Benchmarks use it to time the prune phase alone.
	HoldFile string `toml:"hold_file"`
	// SerialAudits runs one audit at a time and waits up to 30 s for every member. FixedOrder always starts at the lowest key.
	// Both reproduce known failures as controls for benchmarks; they gain nothing, so never turn them on in production. See journal/controls.md.
	SerialAudits bool `toml:"serial_audits"`
	FixedOrder   bool `toml:"fixed_order"`
}

// Config holds a Service's dependencies.
type Config struct {
	Runtime    sched.Runtime
	FS         vfs.FS
	Logger     *slog.Logger
	Network    *identity.Network
	Key        identity.PrivateKey
	Client     *rpc.Client
	Membership *membership.Service
	Store      *store.Store
	Log        *prunelog.Log
	Governor   *qos.Governor
	Guard      *Guard
	Options    Options
	// NoteRefusedChallenge is told of the keys in which this node could give no proof. It must not block.
	NoteRefusedChallenge func(record.Range)
}

// Service is one node's pruner and prover.
type Service struct {
	Config
	prunedBytes, pushedBytes, provedBytes, auditCount, failedAuditCount atomic.Int64

	mutex        sync.Mutex // protects blockedCells
	blockedCells []api.BlockedCell
}

// New returns a service that gives proofs, but prunes nothing until Start.
func New(config Config) *Service {
	config.Options.BatchCount = min(cmp.Or(max(config.Options.BatchCount, 0), defaultBatchCount), proof.MaxBatchCount)
	config.Options.BatchBytes = min(cmp.Or(max(config.Options.BatchBytes, 0), defaultBatchBytes), maxChallengeBytes)
	return &Service{Config: config}
}

// Start starts pruning.
func (s *Service) Start() {
	scheduler := &scheduler{service: s, signal: s.Membership.Subscribe(), results: sched.NewQueue[auditResult](s.Runtime)}
	s.Runtime.Go(scheduler.run)
}

// AddStatus fills in the pruning fields of status.
func (s *Service) AddStatus(status *api.Status) {
	counters := &status.Counters
	counters.PrunedBytes, counters.PushedBytes, counters.ProvedBytes = s.prunedBytes.Load(), s.pushedBytes.Load(), s.provedBytes.Load()
	counters.AuditCount, counters.FailedAuditCount = s.auditCount.Load(), s.failedAuditCount.Load()
	status.PrunedCount = s.Log.GetDeletionCount()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status.BlockedCells = append([]api.BlockedCell{}, s.blockedCells...)
}

// IsAuditing reports whether an audit is running. Its records may have left the index, but not the disk.
func (s *Service) IsAuditing() bool {
	s.Guard.mutex.Lock()
	defer s.Guard.mutex.Unlock()
	return len(s.Guard.entries) > 0
}
