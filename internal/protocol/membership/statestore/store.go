// Package statestore decides when a node saves its membership, and in which of the files of package statefile.
//
// The table file names a base, which it never changes, and has the records that differ from it. The log has the later changes.
//
// Invariants:
//   - A table file names only a base that is durable, and a base is removed only after a durable table file has named another.
//   - No log entry follows a torn one, or applies to another table file than that of its generation.
//   - A table whose base is missing or damaged loads as a damaged table does.
package statestore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

const (
	// Requested saves are spaced by saveIntervalPerMember for each member, within these bounds, because the rate of changes grows with the members.
	saveIntervalPerMember            = 5 * time.Millisecond
	MinSaveInterval, maxSaveInterval = time.Second, 5 * time.Second
	// The table file is rewritten once the log exceeds twice its size and logBytesPerBaseRecord for each record of its base, within these bounds.
	MinLogLimitBytes, maxLogLimitBytes = 32 << 10, 4 << 20
	logBytesPerBaseRecord              = 64
	// A rewrite frees the blocks of a log that one large entry has made longer than maxReusedLogBytes.
	maxReusedLogBytes = maxLogLimitBytes * 3 / 2
	// maxUnsavedChangeCount changes do not wait for the periodic save. The ballast covers only saved members, and the filesystem may fill meanwhile.
	maxUnsavedChangeCount = 256
)

// Source supplies what a Store saves.
type Source interface {
	// TakeChanges returns the state with every member that is not in the base, or with those that changed since the previous call.
	TakeChanges(hasEveryMember bool) statefile.State
	ListVotes() []lease.MemberID
	// BeginCompaction returns nil unless isDue is true for the table.
	BeginCompaction(isDue func(base *memberbase.Base, overlayCount int) bool) *membertable.Compaction
	FinishCompaction(compaction *membertable.Compaction, next *memberbase.Base)
}

// Config has the dependencies of a Store.
type Config struct {
	Runtime sched.Runtime
	FS      vfs.FS
	Account *quota.Account
	Logger  *slog.Logger
	Network *identity.Network
	// Founders, unless nil, is the base of the network's founders. Its owner keeps it durable, so the store writes no copy.
	Founders *memberbase.Base
	// MinBaseCount replaces DefaultMinBaseCount unless it is zero.
	MinBaseCount int
}

// Store keeps the state of a Source in a base, a table file, a log of later changes, and a file of eviction votes.
type Store struct {
	runtime sched.Runtime
	logger  *slog.Logger
	source  Source
	signal  sched.Signal
	// changeCount counts the changes of the source, of which the first savedChangeCount are durable.
	changeCount, savedChangeCount atomic.Int64
	// lastRemovalChangeCount is changeCount after the latest change that ended an incarnation.
	lastRemovalChangeCount atomic.Int64
	// counter is the State.Counter of the next save, and savedCounter that of the latest.
	counter, savedCounter atomic.Uint64
	// saveError is nil unless the latest save has left the state unsaved.
	saveError atomic.Pointer[error]

	mutex                              sched.Mutex // protects the fields up to attemptedAt
	TableFile, LogFile, FirstStartFile *statefile.File
	bases                              baseFiles
	// baseCount is the number of records in the base that TableFile names.
	baseCount   int
	compactions compactionSchedule
	// generation is that of the table file, or zero while the log may not be appended to.
	generation uint64
	// obsoleteFiles are removed once the table file has their content.
	obsoleteFiles []*statefile.File
	// attemptCount saves have begun, the latest at attemptedAt.
	attemptCount int64
	attemptedAt  sched.Instant

	votesMutex sched.Mutex // protects votesFile
	votesFile  *statefile.File
}

// New returns the store of source. It performs no I/O.
func New(config Config, source Source) *Store {
	newFile := func(name string) *statefile.File { return statefile.New(config.FS, config.Account, name) }
	return &Store{
		runtime: config.Runtime, logger: config.Logger, source: source, signal: config.Runtime.NewSignal(),
		mutex: sched.NewMutex(config.Runtime), TableFile: newFile("table"), LogFile: newFile("log"),
		FirstStartFile: statefile.NewFirstStartFile(config.FS, config.Account),
		bases: baseFiles{
			fs: config.FS, account: config.Account, logger: config.Logger, network: config.Network,
			founders: config.Founders, minCount: cmp.Or(config.MinBaseCount, DefaultMinBaseCount),
		},
		votesMutex: sched.NewMutex(config.Runtime), votesFile: newFile("votes"),
	}
}

// Saved is what a store has loaded.
type Saved struct {
	// States has that of the table file, followed by those of its log.
	States []statefile.State
	// Base is the one that the table file names, or nil.
	Base *memberbase.Base
	// Archived has the tombstones that releases before format version 5 kept in files of their own.
	Archived []membertable.SavedMember
	Votes    []lease.MemberID
}

// Load reads the files. Peers can supply the table again, so a damaged file is skipped, and makes the last state provisional.
// A file that cannot be read may be intact, and is an error.
func (s *Store) Load() (saved Saved, _ error) {
	table, tableErr := s.TableFile.LoadState()
	if table.Base != nil && table.CheckAuthority(s.bases.network.Authority) == nil { // The caller refuses any other table, whose base may be absent.
		if saved.Base, tableErr = s.bases.openNamed(*table.Base); tableErr != nil {
			table = statefile.State{}
		}
	}
	entries, logErr := s.LogFile.LoadLog(table.Generation)
	votes, votesErr := s.votesFile.LoadState()
	states := append([]statefile.State{table}, entries...)
	for _, err := range []error{tableErr, logErr, votesErr} {
		if statefile.IsFatalLoadError(err) {
			return Saved{}, err
		} else if err != nil {
			s.logger.Warn("skipped a damaged membership file", "error", err)
			states[len(states)-1].IsProvisional = true
		}
	}
	s.counter.Store(max(states[len(states)-1].Counter, 1))
	s.savedCounter.Store(s.counter.Load())
	names, listErr := s.bases.fs.List(statefile.Directory)
	s.bases.mayHaveOthers = listErr != nil || slices.ContainsFunc(names, statefile.IsBaseName)
	var err error
	if saved.Archived, s.obsoleteFiles, err = statefile.LoadArchive(s.bases.fs, s.bases.account, names); err != nil || listErr != nil {
		s.logger.Warn("skipped a damaged tombstone file", "error", errors.Join(listErr, err))
	}
	saved.States, saved.Votes = states, votes.SignedEvictions
	return saved, nil
}

// OpenFoundersBase follows a Load without a base. It returns nil if the founders are few, or their base cannot be saved.
func (s *Store) OpenFoundersBase() *memberbase.Base { return s.bases.openFounders() }

// Lock excludes saves and compactions until Unlock.
func (s *Store) Lock() { s.mutex.Lock() }

// Unlock ends a Lock.
func (s *Store) Unlock() { s.mutex.Unlock() }

// GetCounter returns the State.Counter of the next save.
func (s *Store) GetCounter() uint64 { return s.counter.Load() }

// GetSavedCounter returns the State.Counter of the latest save.
func (s *Store) GetSavedCounter() uint64 { return s.savedCounter.Load() }

// GetSaveError returns why the latest save has failed, or nil. It never blocks.
func (s *Store) GetSaveError() error {
	if err := s.saveError.Load(); err != nil {
		return *err
	}
	return nil
}

// SaveRemovals returns once the change of the latest NoteRemoval is durable.
func (s *Store) SaveRemovals() error { return s.saveFirstChanges(s.lastRemovalChangeCount.Load()) }

// NoteChange makes the next periodic save or SaveChanges write. The caller holds the lock under which TakeChanges reads the change.
func (s *Store) NoteChange() { s.changeCount.Add(1) }

// LimitUnsavedChanges requests a save if maxUnsavedChangeCount changes are unsaved.
func (s *Store) LimitUnsavedChanges() {
	if s.changeCount.Load()-s.savedChangeCount.Load() >= maxUnsavedChangeCount {
		s.RequestSave()
	}
}

// NoteRemoval marks the latest change as the end of an incarnation.
func (s *Store) NoteRemoval() { s.lastRemovalChangeCount.Store(s.changeCount.Load()) }

// RequestSave starts a save within maxSaveInterval, or MinSaveInterval among up to 200 members.
func (s *Store) RequestSave() { s.signal.Notify() }

// RequestRewrite is RequestSave for a state that the log cannot describe as a change. The caller has called Lock.
func (s *Store) RequestRewrite() {
	s.generation = 0
	s.NoteChange()
	s.RequestSave()
}

// Run saves on request, and once per period after a change or a failure. It increments counter once per counterPeriod.
func (s *Store) Run(period, counterPeriod time.Duration, countMembers func() int) {
	for incrementedAt := s.runtime.Now(); ; {
		if now := s.runtime.Now(); now.Sub(incrementedAt) >= counterPeriod {
			incrementedAt = now
			s.counter.Add(1)
			s.NoteChange()
		}
		if s.signal.Wait(sched.AddJitter(s.runtime, period)) || s.changeCount.Load() > s.savedChangeCount.Load() || s.saveError.Load() != nil {
			if err := s.saveLazily(min(max(time.Duration(countMembers())*saveIntervalPerMember, MinSaveInterval), maxSaveInterval)); err != nil {
				s.logger.Warn("cannot save the member table", "error", err)
			}
		}
	}
}

// saveLazily waits until interval after the latest save. It then saves, unless another task has done so meanwhile.
func (s *Store) saveLazily(interval time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attemptCount := s.attemptCount
	if delay := s.attemptedAt.Add(interval).Sub(s.runtime.Now()); attemptCount > 0 && delay > 0 {
		s.mutex.Unlock()
		sched.Sleep(s.runtime, delay)
		s.mutex.Lock()
	}
	shouldRewrite := s.LogFile.LogEnd > s.computeLogLimit()
	if s.attemptCount > attemptCount && s.generation != 0 && !shouldRewrite {
		return nil
	}
	return s.saveState(shouldRewrite)
}

func (s *Store) computeLogLimit() int64 {
	return min(max(2*s.TableFile.Size, logBytesPerBaseRecord*int64(s.baseCount), MinLogLimitBytes), maxLogLimitBytes)
}

// SaveChanges returns once every earlier change is durable. Concurrent calls share a save.
func (s *Store) SaveChanges() error { return s.saveFirstChanges(s.changeCount.Load()) }

// saveFirstChanges returns once requiredCount changes are durable.
func (s *Store) saveFirstChanges(requiredCount int64) error {
	if s.savedChangeCount.Load() >= requiredCount { // A save of later changes may hold mutex.
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.savedChangeCount.Load() >= requiredCount {
		return nil
	}
	return s.saveState(false)
}

// RewriteTable writes the table file and empties the log. It compacts as for a quiet table, so that the start after a clean stop has little to decode.
func (s *Store) RewriteTable() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.compactIfDue(quietBaseRatio)
	return s.saveState(true)
}

// SaveBefore makes a record that is not in the table durable, and then calls publish, before a rewrite can drop the record.
func (s *Store) SaveBefore(unpublished membertable.SavedMember, publish func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.saveState(false, unpublished); err != nil {
		return fmt.Errorf("save the member table: %w", err)
	}
	return publish()
}

// saveState appends the changes and unpublished to the log. It rewrites the table instead if shouldRewrite, after a compaction, at the first save
// of a process, and after a failure, so that no entry ever follows a torn one. The caller holds mutex.
func (s *Store) saveState(shouldRewrite bool, unpublished ...membertable.SavedMember) error {
	s.attemptCount, s.attemptedAt = s.attemptCount+1, s.runtime.Now()
	defer func() { s.TableFile.PrepareReplacement(s.LogFile.LogEnd + s.bases.currentBytes) }()
	shouldRewrite = s.compactIfDue(s.compactions.selectBaseRatio(s.runtime.Now(), s.changeCount.Load())) || shouldRewrite
	changeCount, isLogReusable := s.changeCount.Load(), shouldRewrite && s.generation != 0
	if !shouldRewrite && s.generation != 0 {
		state := s.source.TakeChanges(false)
		state.Members = append(state.Members, unpublished...)
		if state.Generation = s.generation; s.LogFile.AppendEntry(state) == nil {
			s.finishSave(state, changeCount)
			return nil
		}
	}
	s.generation = 0
	state := s.source.TakeChanges(true)
	state.Members, state.Generation = append(state.Members, unpublished...), DrawID(s.runtime)
	err := s.bases.repairFile(state.Base)
	if err == nil {
		err = s.TableFile.ReplaceState(state)
	}
	if err != nil {
		s.saveError.Store(&err)
		return err
	}
	s.finishSave(state, changeCount)
	s.bases.removeOthers(state.Base)
	if s.baseCount = s.bases.countRecords(state.Base); isLogReusable && s.LogFile.Size <= maxReusedLogBytes {
		s.LogFile.LogEnd = 0
	} else if err := s.LogFile.ResetLog(); err != nil {
		return err
	}
	s.generation = state.Generation
	for ; len(s.obsoleteFiles) > 0; s.obsoleteFiles = s.obsoleteFiles[1:] {
		if err := s.obsoleteFiles[0].Remove(); err != nil {
			return err
		}
	}
	return nil
}

// finishSave follows the save of state, which has changeCount changes. The caller holds mutex.
func (s *Store) finishSave(state statefile.State, changeCount int64) {
	s.saveError.Store(nil)
	s.savedCounter.Store(state.Counter)
	if s.savedChangeCount.Store(changeCount); state.IsProvisional {
		return
	}
	if err := s.FirstStartFile.Remove(); err != nil {
		s.logger.Warn("cannot remove a file", "name", statefile.FirstStartFile, "error", err)
	}
}

// DrawID returns a random number other than zero.
func DrawID(runtime sched.Runtime) uint64 { return uint64(sched.DrawInt(runtime, math.MaxInt)) + 1 }

// SaveVotes reads the votes under votesMutex, so that an older list never overwrites a newer one.
func (s *Store) SaveVotes() error {
	s.votesMutex.Lock()
	defer s.votesMutex.Unlock()
	return s.votesFile.ReplaceState(statefile.State{SignedEvictions: s.source.ListVotes()})
}
