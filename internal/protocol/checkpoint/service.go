// Package checkpoint keeps a range checkpoint for each resolved cell that is near an eviction, needs a marker or is near an
// activation, and checks checkpoints against the store.
// Creating one needs no message. Package voting has the rules, and journal/decisions/range-checkpoints.md the reasons.
//
// Invariants:
//   - A key list is read while its cell is resolved, and lacks no record that the node knows of there and that may be saved.
//   - VerifyCoverage returns a statement only if the store has every key of its list, undamaged.
package checkpoint

import (
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/storage/checkpointlog"
)

// scanPageSize bounds how long a scan holds the lock of the store's index.
const scanPageSize = 512

// A load that has a read error is repeated after loadRetryDelay, for loadTimeout. Both scale with the hour.
const (
	loadRetryDelay = 10 * time.Second
	loadTimeout    = 30 * time.Minute
)

// recordIndex is the subset of the store that package checkpoint calls.
type recordIndex interface {
	AppendEntries(entries []record.Entry, keys record.Range, limit int) []record.Entry
	HasUnreadableData() bool
}

// memberTable is the subset of membership.Service that package checkpoint calls.
type memberTable interface {
	GetLocalState() *membership.LocalState
	HasEstablishedTable() bool
	GetCoverageSignal() sched.Signal
}

// Config holds a Service's dependencies.
type Config struct {
	Runtime    sched.Runtime
	Logger     *slog.Logger
	Network    *identity.Network
	Membership memberTable
	Store      recordIndex
	// Log has not been loaded.
	Log *checkpointlog.Log
}

// Service has one node's checkpoints.
type Service struct {
	Config
	// creator is set by Start.
	creator *creator
	mutex   sched.Mutex // protects the state of the load, creator and the file of Log
	// isLoaded is false while an append would overwrite checkpoints that may still become readable.
	isLoaded bool
	// loadFailedAt is the time of the first load that had a read error, and nextLoadAt the earliest time of the next.
	loadFailedAt, nextLoadAt sched.Instant
	// isRestoring is true from the discard of the checkpoints until the first pass after the catch-up.
	isRestoring atomic.Bool
}

// New must precede the start of config.Membership. A node without an established member table discards its checkpoints,
// because a network that has lost its tables counts incarnations anew.
func New(config Config) (*Service, error) {
	s := &Service{Config: config, mutex: sched.NewMutex(config.Runtime)}
	if config.Membership.HasEstablishedTable() {
		return s, nil
	}
	s.isRestoring.Store(true)
	return s, config.Log.Discard()
}

// IsRestoring reports whether a new or emptied node has yet to save its first checkpoints. Until then, the next disk of its groups
// must not be replaced. It never blocks.
func (s *Service) IsRestoring() bool {
	localState := s.Membership.GetLocalState()
	return s.isRestoring.Load() && (localState.IsAwaitingTombstones || localState.MayNeedCheckpoints())
}

// lockLog loads the log at the first call, so that a start does not wait for it.
func (s *Service) lockLog() (unlock func()) {
	s.mutex.Lock()
	if !s.isLoaded && s.Runtime.Now() >= s.nextLoadAt {
		s.loadLog()
	}
	return s.mutex.Unlock
}

// loadLog resumes the load, and gives up on the rest of the file once read errors have lasted for loadTimeout. The caller holds mutex.
func (s *Service) loadLog() {
	err := s.Log.Load()
	if s.creator != nil {
		s.creator.verified, s.creator.settled = nil, nil // The checkpoints of this load are unverified.
	}
	now := s.Runtime.Now()
	if errors.Is(err, checkpointlog.ErrReadFailed) {
		if s.loadFailedAt == 0 {
			s.Logger.Warn("cannot read the range checkpoints, and will retry", "error", err)
			s.loadFailedAt = now
		}
		if now.Sub(s.loadFailedAt) < s.Network.Scale(loadTimeout) {
			s.nextLoadAt = now.Add(s.Network.Scale(loadRetryDelay))
			return
		}
	}
	if s.isLoaded = true; err != nil {
		s.Logger.Warn("some range checkpoints are unreadable, and will be created again", "error", err)
	}
}

// scanKeys returns the ascending keys of the undamaged records in bounds, and whether there is a damaged one.
func (s *Service) scanKeys(bounds record.Range) (intact []record.Key, hasDamaged bool) {
	var page []record.Entry
	for hasMore := true; hasMore; bounds, hasMore = bounds.After(page[scanPageSize-1].Key) {
		page = s.Store.AppendEntries(page[:0], bounds, scanPageSize)
		for _, entry := range page {
			if entry.Damaged {
				hasDamaged = true
			} else {
				intact = append(intact, entry.Key)
			}
		}
		if len(page) < scanPageSize {
			break
		}
	}
	return intact, hasDamaged
}

func (s *Service) listIntactKeys(bounds record.Range) []record.Key {
	intact, _ := s.scanKeys(bounds)
	return intact
}

// SaveCheckpoints saves those that are due in keys now. A failure is only logged.
func (s *Service) SaveCheckpoints(keys record.RangeSet) {
	if localState := s.Membership.GetLocalState(); localState.MayNeedCheckpoints() {
		defer s.lockLog()()
		due, _ := s.creator.listDueCoverage(localState, keys)
		s.creator.saveCheckpoints(due, s.creator.selectWithActivations)
	}
}

// InheritCoverage saves a checkpoint of the evictions for which isCovered is true in a comparison of cell from epoch, unless it has one.
// A cell that stays incomplete would otherwise lose its checkpoints as its members change.
func (s *Service) InheritCoverage(cell record.Range, epoch voting.Epoch, isCovered func(voting.Tenure) bool) {
	localState := s.Membership.GetLocalState()
	covered := slices.Concat(localState.ListDepartedTenures(cell, coverageMargin), localState.ListMarkers(), localState.ListActivations(cell, activationMargin))
	covered = slices.DeleteFunc(covered, func(tenure voting.Tenure) bool { return !isCovered(tenure) })
	defer s.lockLog()()
	if s.creator.hasCheckpoint(cell, covered) {
		return
	}
	s.creator.saveCheckpoints(cellreport.CoverageList{{Keys: cell, Evicted: covered}}, func(before *membership.LocalState, _ cellreport.Coverage) []voting.Tenure {
		if !before.Ledger.MayInherit(cell, epoch) {
			return nil
		}
		return covered
	})
}

// VerifyCoverage returns the statements of the checkpoints within keys whose listed records the store has now.
// It first saves those that are due there, and reads the disk.
func (s *Service) VerifyCoverage(keys record.Range) cellreport.CoverageList {
	s.SaveCheckpoints(record.RangeSet{keys})
	defer s.lockLog()()
	return s.listValidCoverage(keys)
}

// listValidCoverage requires mutex.
func (s *Service) listValidCoverage(keys record.Range) (verified cellreport.CoverageList) {
	for _, saved := range s.Log.ReadCheckpoints(keys, s.listIntactKeys) {
		if voting.HasListedKeys(s.listIntactKeys(saved.Coverage.Keys), saved.Keys) {
			verified = append(verified, saved.Coverage)
		}
	}
	return verified
}

// ListCoveredKeys returns the keys in which the node has saved a checkpoint of tenure, without checking them against the store.
func (s *Service) ListCoveredKeys(tenure voting.Tenure) record.RangeSet {
	defer s.lockLog()()
	return s.Log.ListCoverage(record.FullRange).ListKeys(tenure)
}

// splitAtRings divides keys at the bounds of ringCount rings.
func splitAtRings(keys record.RangeSet, ringCount int) (ranges []record.Range) {
	for ringIndex := range ringCount {
		ranges = append(ranges, keys.Intersect(record.RangeSet{placement.GetRingRange(ringIndex, ringCount)})...)
	}
	return ranges
}
