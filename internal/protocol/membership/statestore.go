package membership

import (
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

const (
	// Requested saves are spaced by saveIntervalPerMember for each member, within these bounds, because the rate of changes grows with the members.
	saveIntervalPerMember            = 5 * time.Millisecond
	minSaveInterval, maxSaveInterval = time.Second, 5 * time.Second
	// The table file is rewritten once the log exceeds twice its size, within these bounds.
	minLogLimitBytes, maxLogLimitBytes = 32 << 10, 8 << 20
	// maxUnsavedChangeCount changes do not wait for the periodic save. The ballast covers only saved members, and the filesystem may fill meanwhile.
	maxUnsavedChangeCount = 256
)

// stateSource supplies what a stateStore saves.
type stateSource interface {
	// takeChanges returns the state with every member, or with those that changed since the previous call.
	takeChanges(hasEveryMember bool) statefile.State
	listVotes() []lease.MemberID
}

// stateStore keeps the state of a stateSource in a table file, a log of later changes, and a file of eviction votes.
type stateStore struct {
	runtime sched.Runtime
	logger  *slog.Logger
	source  stateSource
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
	tableFile, logFile, firstStartFile *statefile.File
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

func newStateStore(config Config, source stateSource) *stateStore {
	return &stateStore{
		runtime: config.Runtime, logger: config.Logger, source: source, signal: config.Runtime.NewSignal(),
		mutex: sched.NewMutex(config.Runtime), tableFile: newStateFile(config, "table"), logFile: newStateFile(config, "log"),
		firstStartFile: statefile.NewFirstStartFile(config.FS, config.Account),
		votesMutex:     sched.NewMutex(config.Runtime), votesFile: newStateFile(config, "votes"),
	}
}

// load returns the state of the table file followed by those of its log, and the votes. Peers can supply the table again,
// so a damaged file is skipped, and makes the last state provisional. A file that cannot be read may be intact, and is an error.
func (s *stateStore) load() ([]statefile.State, []lease.MemberID, error) {
	table, tableErr := s.tableFile.LoadState()
	entries, logErr := s.logFile.LoadLog(table.Generation)
	votes, votesErr := s.votesFile.LoadState()
	states := append([]statefile.State{table}, entries...)
	for _, err := range []error{tableErr, logErr, votesErr} {
		if statefile.IsFatalLoadError(err) {
			return nil, nil, err
		} else if err != nil {
			s.logger.Warn("skipped a damaged membership file", "error", err)
			states[len(states)-1].IsProvisional = true
		}
	}
	s.counter.Store(max(states[len(states)-1].Counter, 1))
	s.savedCounter.Store(s.counter.Load())
	return states, votes.SignedEvictions, nil
}

// noteChange makes the next periodic save or saveChanges write. The caller holds the lock under which takeChanges reads the change.
func (s *stateStore) noteChange() { s.changeCount.Add(1) }

// limitUnsavedChanges requests a save if maxUnsavedChangeCount changes are unsaved.
func (s *stateStore) limitUnsavedChanges() {
	if s.changeCount.Load()-s.savedChangeCount.Load() >= maxUnsavedChangeCount {
		s.requestSave()
	}
}

// noteRemoval marks the latest change as the end of an incarnation.
func (s *stateStore) noteRemoval() { s.lastRemovalChangeCount.Store(s.changeCount.Load()) }

// requestSave starts a save within maxSaveInterval, or minSaveInterval among up to 200 members.
func (s *stateStore) requestSave() { s.signal.Notify() }

// requestRewrite is requestSave for a state that the log cannot describe as a change. The caller holds mutex.
func (s *stateStore) requestRewrite() {
	s.generation = 0
	s.noteChange()
	s.requestSave()
}

// run saves on request, and once per period after a change or a failure. It increments counter once per counterPeriod.
func (s *stateStore) run(period, counterPeriod time.Duration, countMembers func() int) {
	for incrementedAt := s.runtime.Now(); ; {
		if now := s.runtime.Now(); now.Sub(incrementedAt) >= counterPeriod {
			incrementedAt = now
			s.counter.Add(1)
			s.noteChange()
		}
		if s.signal.Wait(sched.AddJitter(s.runtime, period)) || s.changeCount.Load() > s.savedChangeCount.Load() || s.saveError.Load() != nil {
			if err := s.saveLazily(min(max(time.Duration(countMembers())*saveIntervalPerMember, minSaveInterval), maxSaveInterval)); err != nil {
				s.logger.Warn("cannot save the member table", "error", err)
			}
		}
	}
}

// saveLazily waits until interval after the latest save. It then saves, unless another task has done so meanwhile.
func (s *stateStore) saveLazily(interval time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attemptCount := s.attemptCount
	if delay := s.attemptedAt.Add(interval).Sub(s.runtime.Now()); attemptCount > 0 && delay > 0 {
		s.mutex.Unlock()
		sched.Sleep(s.runtime, delay)
		s.mutex.Lock()
	}
	shouldRewrite := s.logFile.LogEnd > min(max(2*s.tableFile.Size, minLogLimitBytes), maxLogLimitBytes)
	if s.attemptCount > attemptCount && s.generation != 0 && !shouldRewrite {
		return nil
	}
	return s.saveState(shouldRewrite)
}

// saveChanges returns once every earlier change is durable. Concurrent calls share a save.
func (s *stateStore) saveChanges() error { return s.saveFirstChanges(s.changeCount.Load()) }

// saveFirstChanges returns once requiredCount changes are durable.
func (s *stateStore) saveFirstChanges(requiredCount int64) error {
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

func (s *stateStore) rewriteTable() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.saveState(true)
}

// saveBefore makes a record that is not in the table durable, and then calls publish, before a rewrite can drop the record.
func (s *stateStore) saveBefore(unpublished membertable.SavedMember, publish func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.saveState(false, unpublished); err != nil {
		return fmt.Errorf("save the member table: %w", err)
	}
	return publish()
}

// saveState appends the changes and unpublished to the log. It rewrites the table instead if shouldRewrite, at the first save of a process, and after
// a failure, so that no entry ever follows a torn one. The caller holds mutex.
func (s *stateStore) saveState(shouldRewrite bool, unpublished ...membertable.SavedMember) error {
	s.attemptCount, s.attemptedAt = s.attemptCount+1, s.runtime.Now()
	defer func() { s.tableFile.PrepareReplacement(s.logFile.LogEnd) }()
	changeCount, isLogReusable := s.changeCount.Load(), shouldRewrite && s.generation != 0
	if !shouldRewrite && s.generation != 0 {
		state := s.source.takeChanges(false)
		state.Members = append(state.Members, unpublished...)
		if state.Generation = s.generation; s.logFile.AppendEntry(state) == nil {
			s.finishSave(state, changeCount)
			return nil
		}
	}
	s.generation = 0
	state := s.source.takeChanges(true)
	state.Members, state.Generation = append(state.Members, unpublished...), drawID(s.runtime)
	if err := s.tableFile.ReplaceState(state); err != nil {
		s.saveError.Store(&err)
		return err
	}
	s.finishSave(state, changeCount)
	if isLogReusable {
		s.logFile.LogEnd = 0
	} else if err := s.logFile.ResetLog(); err != nil {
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
func (s *stateStore) finishSave(state statefile.State, changeCount int64) {
	s.saveError.Store(nil)
	s.savedCounter.Store(state.Counter)
	if s.savedChangeCount.Store(changeCount); state.IsProvisional {
		return
	}
	if err := s.firstStartFile.Remove(); err != nil {
		s.logger.Warn("cannot remove a file", "name", statefile.FirstStartFile, "error", err)
	}
}

// drawID returns a random number other than zero.
func drawID(runtime sched.Runtime) uint64 { return uint64(sched.DrawInt(runtime, math.MaxInt)) + 1 }

// saveVotes reads the votes under votesMutex, so that an older list never overwrites a newer one.
func (s *stateStore) saveVotes() error {
	s.votesMutex.Lock()
	defer s.votesMutex.Unlock()
	return s.votesFile.ReplaceState(statefile.State{SignedEvictions: s.source.listVotes()})
}

func newStateFile(config Config, name string) *statefile.File {
	return statefile.New(config.FS, config.Account, name)
}
