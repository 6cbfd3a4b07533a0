package scrub

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/coordinator"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/intake"
	"github.com/fenwick-commons/fenwick/internal/protocol/summary"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

const (
	firstRetryDelay            = time.Second
	concurrentReplacementCount = 12
	maxDamagedPerRound         = 1 << 16
)

// Config holds the dependencies of a Replacer.
type Config struct {
	Runtime    sched.Runtime
	Network    *identity.Network
	Membership *membership.Service
	Store      *replica.GatedStore
	Governor   *qos.Governor
	Intake     *intake.Service
	Summaries  *summary.Batcher
	Reader     *coordinator.Reader
}

// Replacer finds damaged copies, and replaces them from the network.
type Replacer struct {
	Config
	replacements replacementTable
	isReplacing  atomic.Bool
	fetchedBytes atomic.Int64
}

// StartReplacements starts the attempts that are due, unless earlier ones are running. One task calls it. It never blocks.
func (s *Replacer) StartReplacements() {
	if s.isReplacing.Load() {
		return
	}
	if due := s.replacements.listDue(s.Store.ListDamaged(maxDamagedPerRound), s.Runtime.Now()); len(due) > 0 {
		s.isReplacing.Store(true)
		s.Runtime.Go(func() {
			s.replaceDamaged(due)
			s.isReplacing.Store(false)
		})
	}
}

// GetFetchedBytes returns the bytes of the good copies that were read from the network.
func (s *Replacer) GetFetchedBytes() int64 { return s.fetchedBytes.Load() }

// IsReplacing reports whether attempts are running.
func (s *Replacer) IsReplacing() bool { return s.isReplacing.Load() }

// replacementTable has the state of each damaged copy that awaits its replacement. The zero value is empty.
type replacementTable struct {
	mutex  sync.Mutex // protects the fields below
	states map[record.Key]replacementState
	// damaged has the keys of the latest listDue, and unreplaced those of them with lacksSpace, in ascending order.
	damaged, unreplaced []record.Key
}

type replacementState struct {
	backoff sched.Backoff
	retryAt sched.Instant
	// corruptSince, unless zero, is the first of the latest attempts at which the node had a lease and read wrong bytes from the copy.
	corruptSince sched.Instant
	// failingSince is the first attempt.
	failingSince sched.Instant
	// lacksSpace reports that a good copy did not fit at the latest attempt.
	lacksSpace bool
	// isUnsaved is the result of isUnsavedCopyDue at the latest attempt.
	isUnsaved bool
}

// listDue forgets the copies that are not in damaged, which is in ascending order, and returns those whose next attempt is due at now.
func (t *replacementTable) listDue(damaged []record.Key, now sched.Instant) (due []record.Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	states := make(map[record.Key]replacementState, len(damaged))
	t.damaged, t.unreplaced = damaged, nil
	for _, key := range damaged {
		if states[key] = t.states[key]; now >= states[key].retryAt {
			due = append(due, key)
		}
		if states[key].lacksSpace {
			t.unreplaced = append(t.unreplaced, key)
		}
	}
	t.states = states
	return due
}

func (t *replacementTable) getState(key record.Key) replacementState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.states[key]
}

func (t *replacementTable) updateState(key record.Key, change func(*replacementState)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.states[key]
	change(&state)
	t.states[key] = state
}

// HasUnreplacedCopy reports whether keys has a damaged copy whose replacement does not fit.
func (s *Replacer) HasUnreplacedCopy(keys record.Range) bool {
	s.replacements.mutex.Lock()
	defer s.replacements.mutex.Unlock()
	return containsAnyKey(keys, s.replacements.unreplaced)
}

// HasDamagedCopy reports whether keys had a damaged copy when StartReplacements last looked.
func (s *Replacer) HasDamagedCopy(keys record.Range) bool {
	s.replacements.mutex.Lock()
	defer s.replacements.mutex.Unlock()
	return containsAnyKey(keys, s.replacements.damaged)
}

func containsAnyKey(keys record.Range, ascending []record.Key) bool {
	index, _ := slices.BinarySearchFunc(ascending, keys.First, record.Key.Compare)
	return index < len(ascending) && keys.Contains(ascending[index])
}

// ListUnreplacedCells returns the node's cells with a damaged copy whose replacement does not fit. The node is no copy of those.
func (s *Replacer) ListUnreplacedCells() (cells record.RangeSet) {
	if !s.HasUnreplacedCopy(record.FullRange) {
		return nil
	}
	localState := s.Membership.GetLocalState()
	for cell := range localState.Ring.SplitCells(localState.Retained) {
		if s.HasUnreplacedCopy(cell.Range) {
			cells = record.AppendRange(cells, cell.Range)
		}
	}
	return cells
}

// replaceDamaged reads good copies of keys from the network. The store keeps the damaged bytes until then.
func (s *Replacer) replaceDamaged(keys []record.Key) {
	slices.SortFunc(keys, record.Key.Compare)
	tasks := sched.NewTaskGroup(s.Runtime, concurrentReplacementCount)
	for _, key := range keys {
		tasks.Go(func() { s.replaceCopy(key) })
	}
	tasks.Wait()
}

// replaceCopy downloads nothing that the store could not take. The attempts back off while the copy stays damaged.
func (s *Replacer) replaceCopy(key record.Key) {
	_, readErr := s.Store.Get(key)
	entry, isStored := s.Store.FindEntry(key)
	if readErr == nil || !isStored { // The read error was transient, or the copy has been pruned.
		return
	}
	hasSpace := s.Intake.HasSpaceFor(entry.Size)
	if hasSpace {
		if data, err := s.Reader.ReadForCheck(key); err == nil && s.Store.Has(key) {
			s.fetchedBytes.Add(int64(len(data)))
			s.Governor.Pace(qos.ClassRepair, len(data))
			s.Store.PutRecords(quota.PriorityRepair, []record.Record{{Key: key, Data: data}})
		}
	}
	isUnsaved := !store.IsCorruption(readErr) && s.isUnsavedCopyDue(key, s.replacements.getState(key).failingSince)
	now := s.Runtime.Now()
	s.replacements.updateState(key, func(state *replacementState) {
		state.backoff.First, state.backoff.Max = firstRetryDelay, s.Network.LeaseDuration()
		state.retryAt, state.failingSince = now.Add(state.backoff.NextDelay()), cmp.Or(state.failingSince, now)
		state.lacksSpace, state.isUnsaved = !hasSpace, isUnsaved
		if !store.IsCorruption(readErr) || !s.Membership.GetLocalState().HasLease(now) {
			state.corruptSince = 0
		} else if state.corruptSince == 0 {
			state.corruptSince = now
		}
	})
}

// ListIrreparable returns the stored copies that a leaver need not wait for, and that have been neither replaced nor pruned:
// they have had wrong bytes at every read for a departure timeout, or lasting read errors and no saved record.
func (s *Replacer) ListIrreparable() []record.Key {
	return s.listDamaged(func(state replacementState) bool { return s.isLasting(state.corruptSince) || state.isUnsaved })
}

// IsIrreparable reports whether the copy of key had had wrong bytes for a departure timeout at the latest maintenance.
func (s *Replacer) IsIrreparable(key record.Key) bool {
	return s.isLasting(s.replacements.getState(key).corruptSince)
}

func (s *Replacer) isLasting(since sched.Instant) bool {
	return since != 0 && s.Runtime.Now().Sub(since) >= s.Network.DepartureTimeout()
}

// ListUnreadable returns the stored copies that have awaited their replacement for a departure timeout, and may be intact copies of saved records.
func (s *Replacer) ListUnreadable() []record.Key {
	return s.listDamaged(func(state replacementState) bool {
		return state.corruptSince == 0 && !state.isUnsaved && s.isLasting(state.failingSince)
	})
}

// listDamaged returns the damaged copies whose states isListed accepts.
func (s *Replacer) listDamaged(isListed func(replacementState) bool) []record.Key {
	damaged := s.Store.ListDamaged(maxDamagedPerRound)
	s.replacements.mutex.Lock()
	defer s.replacements.mutex.Unlock()
	return slices.DeleteFunc(damaged, func(key record.Key) bool { return !isListed(s.replacements.states[key]) })
}
