// Package monitor collects what package health judges: it probes a node's neighbors, follows the node's own state, and surveys the network.
// Nothing that it learns affects a vote, a repair or a deletion.
package monitor

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

const (
	// reclaimTimeout is the time within which surplus should be reclaimed, in a network whose hour is not scaled.
	reclaimTimeout = 30 * time.Minute
	// refusalLifetime is for how long a refused write makes the node count as full, unless it frees space.
	refusalLifetime = 10 * time.Minute
	// replacementNoticeLifetime exceeds a scrub pass of 2 TB, so a disk that goes on losing data keeps its notice.
	replacementNoticeLifetime = 31 * 24 * time.Hour
	spaceInterval             = 30 * time.Second
)

// Snapshot is the state of the node at one instant.
type Snapshot struct {
	// Status lacks its Assessment.
	Status   api.Status
	View     *membership.View
	HasLease bool
	// LacksAddress, LacksNotary and NotaryStopCause are as in health.Observation.
	LacksAddress    bool
	LacksNotary     bool
	NotaryStopCause error
	// IsCatchingUp reports that the node has yet to compare some of its keys since a start or a lapse of its lease.
	IsCatchingUp bool
	// Held is the keys whose records the node has, apart from any that it missed recently.
	Held record.RangeSet
	// PreviouslyHeld is the keys whose records a node without a lease had before its interruption. They count only in its own status.
	PreviouslyHeld record.RangeSet
	// Interrupted is the keys that the node had completed before an interruption, and has yet to compare again.
	Interrupted record.RangeSet
	// Pending is the keys that the node is comparing or fetching, or is about to. A deferred repair is not pending.
	Pending record.RangeSet
}

// Config holds a Service's dependencies. None of the functions may wait for the disk.
type Config struct {
	Runtime sched.Runtime
	FS      vfs.FS
	Account *quota.Account
	Client  *rpc.Client
	Logger  *slog.Logger
	Network *identity.Network
	Version string
	// FilesystemID is the result of vfs.ReadFilesystemID for FS, or 0.
	FilesystemID uint64

	TakeSnapshot func() Snapshot
	// WalkMembers yields at least the present members from start on, in ascending order of position. They cannot be compared by address.
	WalkMembers func(start placement.Position) iter.Seq[*identity.Member]
	CountRange  func(record.Range) (count, bytes int64)
	// IsOverAllowance is metering.Service.IsOverAllowance.
	IsOverAllowance func(placement.Position) bool
}

// Service is one node's monitor.
type Service struct {
	Config
	totals *totals
	// relayCount is the number of surveys that the node is relaying.
	relayCount atomic.Int32
	// cachedReport, unless nil, answers the probes of neighbors.
	cachedReport   atomic.Pointer[transport.Message]
	uploads, reads health.RequestCounter
	// filesystemDeficitBytes is the part of the capacity for which the filesystem had no room at the last measurement.
	filesystemDeficitBytes atomic.Int64
	// reportExtension is nil until that measurement, and without a FilesystemID.
	reportExtension atomic.Pointer[wire.ReportExtension]

	// interimMutex protects interimReport, which answers probes until interimExpiresAt while there is no cachedReport. It precedes mutex.
	interimMutex     sync.Mutex
	interimReport    transport.Message
	interimExpiresAt sched.Instant

	mutex    sync.Mutex // protects the fields below
	tracker  health.Tracker
	coverage health.Coverage
	progress progressState
	// leasedAt and replicatedAt are when the node was last seen with a lease and with enough live copies, or started.
	leasedAt, replicatedAt sched.Instant
	// supportedAt is when its status last had another reason than api.ReasonNoSupport, or none.
	supportedAt sched.Instant
	// The node counts as full until fullUntil, or until it has freed more than freedBytes.
	fullUntil  sched.Instant
	freedBytes int64
}

// New returns a service that answers requests, but probes no member and writes no file until Start.
func New(config Config, log deletionLog, isStoreEmpty bool) *Service {
	return &Service{Config: config, totals: loadTotals(config, log), leasedAt: config.Runtime.Now(), supportedAt: config.Runtime.Now(), progress: progressState{isNew: isStoreEmpty}}
}

// Start starts the background tasks.
func (s *Service) Start() {
	s.Runtime.Go(s.runProbes)
	s.Runtime.Go(s.totals.runSaves)
	s.Runtime.Go(s.runSpaceMeasurements)
}

// runSpaceMeasurements is a task of its own, because a hung disk may block the measurement.
func (s *Service) runSpaceMeasurements() {
	for {
		if freeBytes, err := s.FS.GetFreeBytes(); err == nil { // A failing disk has its own alarm.
			s.filesystemDeficitBytes.Store(max(s.Account.GetAvailableBytes(quota.PriorityReclaim)-freeBytes, 0))
			if s.FilesystemID != 0 {
				s.reportExtension.Store(&wire.ReportExtension{FilesystemID: s.FilesystemID, FilesystemFreeBytes: freeBytes})
			}
		}
		sched.Sleep(s.Runtime, spaceInterval)
	}
}

// NoteRefusal records that the node has refused a write for lack of space.
func (s *Service) NoteRefusal() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fullUntil = s.Runtime.Now().Add(s.Network.Scale(refusalLifetime))
}

// GetStatus returns the node's status with its assessment.
func (s *Service) GetStatus() api.Status { return s.assessNode().Status }

// assessNode returns a snapshot whose status has its assessment.
func (s *Service) assessNode() Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot, now := s.TakeSnapshot(), s.Runtime.Now()
	status := &snapshot.Status
	if snapshot.HasLease {
		s.leasedAt = now
	}
	if status.NotVotingReason != api.ReasonNoSupport {
		s.supportedAt = now
	}
	coverage := s.coverage
	if len(snapshot.View.Retained) == 0 {
		coverage.LiveCopyShares, coverage.UnwritableShare = api.CopyShares{}, 0
	}
	if !health.HasFewCopies(coverage.LiveCopyShares) || s.replicatedAt == 0 {
		s.replicatedAt = now
	}
	surplusAge := s.measureSurplusAge(&snapshot, now)
	status.Assessment = api.Assessment{
		Progress: s.measureProgress(&snapshot, now), Version: s.Version, FreedBytes: s.totals.update(status), SurplusAgeSeconds: int64(surplusAge.Seconds()),
		UsableCapacityBytes: status.CapacityBytes - s.filesystemDeficitBytes.Load(),
		LiveCopyShares:      coverage.LiveCopyShares, NeighborCount: coverage.NeighborCount, UnreachableNeighbors: append([]placement.Position{}, coverage.Down...),
		RecentRequests: api.RecentRequests{Uploads: s.uploads.GetOutcomes(now), Reads: s.reads.GetOutcomes(now)},
	}
	damage := s.totals.updateDamage(status.Counters.ReplacedCount, s.Runtime.WallTime())
	status.ReplacedCount = damage.ReplacedCount
	if damage.ReplacedCount > 0 {
		status.LastReplacedAt = time.Unix(damage.ReplacedAt, 0).UTC()
	}
	if coverage.IsIsolated {
		status.RecentRequests.Uploads.Members, status.RecentRequests.Reads.Members = nil, nil
	}
	isSurplusOverdue := surplusAge > s.Network.Scale(reclaimTimeout)
	for index, cell := range status.BlockedCells {
		status.BlockedCells[index].IsWaiting = !isSurplusOverdue && health.HasTransientCause(cell)
	}
	if status.FreedBytes > s.freedBytes {
		s.fullUntil, s.freedBytes = 0, status.FreedBytes
	}
	status.Health, status.Problems = health.Evaluate(health.Observation{
		Status: *status, HasLease: snapshot.HasLease, UnleasedDuration: now.Sub(s.leasedAt), UnsupportedDuration: now.Sub(s.supportedAt),
		HasReachedPeer: s.Client.HasReachedPeer(), LacksAddress: snapshot.LacksAddress, NotaryStopCause: snapshot.NotaryStopCause, WriteBlockers: coverage.WriteBlockers,
		IsIsolated: coverage.IsIsolated, UnwritableShare: coverage.UnwritableShare, FewCopiesDuration: now.Sub(s.replicatedAt), SharesAfterStalls: coverage.SharesAfterStalls,
		IsFull:               now < s.fullUntil || s.Account.GetAvailableBytes(quota.PriorityClient) < min(record.MaxSize, status.CapacityBytes/100),
		HasRecentReplacement: s.Runtime.WallTime().Sub(status.LastReplacedAt) < s.Network.Scale(replacementNoticeLifetime),
		LacksNotary:          snapshot.LacksNotary, IsSurplusOverdue: isSurplusOverdue, MissingDeletionCount: s.GetMissingDeletionCount(),
	})
	return snapshot
}

// logChanges logs each warning or critical problem of status that previous lacks, and each one that has cleared. It returns those of status.
func (s *Service) logChanges(status api.Status, previous []api.Problem) []api.Problem {
	current := slices.DeleteFunc(status.Problems, func(problem api.Problem) bool { return problem.Health == api.HealthOK })
	contains := func(problems []api.Problem, problem api.Problem) bool {
		return slices.ContainsFunc(problems, func(other api.Problem) bool { return other.Code == problem.Code && other.Health == problem.Health })
	}
	for _, problem := range current {
		if level := slog.LevelWarn; !contains(previous, problem) {
			if problem.Health == api.HealthCritical {
				level = slog.LevelError
			}
			s.Logger.Log(context.Background(), level, problem.Summary, "health", status.Health, "code", problem.Code, "advice", problem.Advice)
		}
	}
	for _, problem := range previous {
		if !contains(current, problem) {
			s.Logger.Info("a problem has cleared", "health", status.Health, "code", problem.Code)
		}
	}
	return current
}
