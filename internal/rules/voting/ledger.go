package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Epoch orders the start of a comparison and the events that make its result obsolete.
type Epoch uint64

// Ledger is one node's voting state for every key. A copy is a snapshot: no method modifies memory that it shares.
type Ledger struct {
	spans spanList
	epoch Epoch
	// isCatchingUp is true from an interruption of the whole node until FinishCatchUp. Keys that it gains meanwhile are interrupted too.
	isCatchingUp bool

	formerHolders []FormerHolder // ascending by position, and then by incarnation
	overflow      holderOverflow
	entrants      []entrant
	// incompleteExits is the keys whose groups the node has left without having completed them since its entry.
	// It may lack the records of its predecessors there, and its successors find those only through its formerHolders.
	incompleteExits record.RangeSet
	// previouslyComplete is the keys that the node has completed since its entry into their groups, and has lost no record of since.
	previouslyComplete record.RangeSet
	// storeGeneration is the highest Comparison.StoreGeneration. An older store has lost records.
	storeGeneration uint64
	// resolved has the state that each retained key would have if the node were in its group. SelectCoverable depends on it.
	resolved spanList

	// unverified is the keys without a complete comparison since the disk may last have lost records, which was at distrustEpoch,
	// or since ExpireOutside has dropped former holders that the node had not resolved.
	// suspect is the part of it for which the node may have voted before then.
	unverified, suspect record.RangeSet
	distrustEpoch       Epoch
	// sealed is nil unless a clean restart awaits its confirmation.
	sealed *sealedDoubt
}

// NewLedger returns the ledger of a node that has never voted, and is in no group.
func NewLedger() Ledger {
	return Ledger{spans: newSpanList(), resolved: newSpanList(), isCatchingUp: true}
}

// GetEpoch returns the Comparison.Epoch of a comparison that begins now.
func (l *Ledger) GetEpoch() Epoch { return l.epoch }

// GetState returns the lowest state of any of keys.
func (l *Ledger) GetState(keys record.Range) State { return l.spans.findLowestState(keys) }

// ListKeys returns the keys that are in one of states.
func (l *Ledger) ListKeys(states ...State) record.RangeSet {
	return l.spans.selectKeys(func(status keyStatus) bool { return slices.Contains(states, status.state) })
}

// ListInterruptedCompleteKeys returns the keys in StateCatchingUp that the node has completed earlier, and so need not copy as a whole.
func (l *Ledger) ListInterruptedCompleteKeys() record.RangeSet {
	return l.ListKeys(StateCatchingUp).Intersect(l.previouslyComplete)
}

// IsComplete reports whether the node may vote absent in all of its groups.
func (l *Ledger) IsComplete() bool {
	return !slices.ContainsFunc(l.spans, func(current span) bool { return current.state != StateOutside && current.state != StateComplete })
}

// IsCatchingUp reports whether the node has yet to finish its catch-up after a start or a lapse of its lease.
func (l *Ledger) IsCatchingUp() bool { return l.isCatchingUp }

// IsCaughtUpExcept reports whether the node votes in some key, and every key in StateCatchingUp is in blocked. It permits no vote.
func (l *Ledger) IsCaughtUpExcept(blocked record.RangeSet) bool {
	return len(l.ListKeys(StateCatchingUp).Subtract(blocked)) == 0 && slices.ContainsFunc(l.spans, func(current span) bool { return current.state.MayVote() })
}

func (l *Ledger) applyEvent(spans *spanList, keys record.RangeSet, event Event) {
	if len(keys) > 0 {
		l.epoch++
		*spans = spans.update(keys, func(status keyStatus) keyStatus { return status.apply(event, l.epoch) })
	}
}

// SetResponsibility makes responsibility the keys whose groups contain the node. Those of deferrable that it gains are deferred until repairAt.
func (l *Ledger) SetResponsibility(responsibility, deferrable record.RangeSet, repairAt sched.Instant) {
	previous := l.spans.selectKeys(func(status keyStatus) bool { return status.state != StateOutside })
	gained := responsibility.Subtract(previous)
	l.applyEvent(&l.spans, previous.Subtract(responsibility), EventExit)
	l.dropEntrants(previous.Subtract(responsibility), l.epoch)
	l.incompleteExits = l.incompleteExits.Add(previous.Subtract(l.previouslyComplete)...).Subtract(responsibility)
	l.previouslyComplete = l.previouslyComplete.Intersect(responsibility)
	l.applyEvent(&l.spans, gained, EventEnter)
	l.deferKeys(gained.Intersect(deferrable), repairAt)
	if l.isCatchingUp {
		l.applyEvent(&l.spans, gained, EventInterrupt)
	}
}

// RestartCatchUp is for a node whose lease has lapsed.
func (l *Ledger) RestartCatchUp() {
	l.isCatchingUp = true
	l.InterruptKeys(record.RangeSet{record.FullRange})
}

// InterruptKeys is for keys in which the node has missed writes.
func (l *Ledger) InterruptKeys(keys record.RangeSet) {
	l.applyEvent(&l.spans, keys, EventInterrupt)
	l.applyEvent(&l.resolved, keys, EventInterrupt)
}

// FinishCatchUp ends the catch-up of a node with a lease, unless a key is in StateCatchingUp.
func (l *Ledger) FinishCatchUp() {
	l.isCatchingUp = l.isCatchingUp && slices.ContainsFunc(l.spans, func(current span) bool { return current.state == StateCatchingUp })
}

// DistrustDisk is for a node that cannot rule out that it lacks more records in keys than those whose writes it missed as a member of the group:
// it has restarted, perhaps from a snapshot, or it may have been evicted.
func (l *Ledger) DistrustDisk(keys record.RangeSet) {
	l.InterruptKeys(keys)
	l.unverified, l.suspect, l.distrustEpoch = l.unverified.Add(keys...), l.suspect.Add(keys...), l.epoch
	l.sealed = nil
}

// GetDistrustEpoch returns a value that each call of DistrustDisk raises.
func (l *Ledger) GetDistrustEpoch() Epoch { return l.distrustEpoch }

// IsDistrustedSince reports whether DistrustDisk was called after GetEpoch returned epoch.
func (l *Ledger) IsDistrustedSince(epoch Epoch) bool { return epoch < l.distrustEpoch }

// HasSuspectKeys reports whether the node has yet to complete a key, other than a deferred one, that it may have voted in before DistrustDisk.
func (l *Ledger) HasSuspectKeys() bool {
	return len(l.suspect.Subtract(l.ListKeys(StateOutside, StateDeferred, StateSuspended))) > 0
}

// LoseRecords is DistrustDisk for a store that may lack records in keys which it had when the ledger was saved.
func (l *Ledger) LoseRecords(keys record.RangeSet) {
	l.DistrustDisk(keys)
	l.previouslyComplete = l.previouslyComplete.Subtract(keys)
	if keys.Covers(record.FullRange) {
		l.storeGeneration = 0
	}
}

// GetStoreGeneration returns the lowest generation of a store for which the ledger is true.
func (l *Ledger) GetStoreGeneration() uint64 { return l.storeGeneration }

// DoubtEarlierTenures is for a node that knows of no vote of its own, and whose peers may have retired an earlier tenure.
// It then counts as suspect only where it is named as a former holder.
func (l *Ledger) DoubtEarlierTenures() { l.unverified = record.RangeSet{record.FullRange} }

// ExpireOutside drops the suspicion and the expired former holders of the keys outside retained. The caller's view must be current,
// so that retained includes every key that the node has not lost to another member since it last voted.
// Where a successor may depend on a dropped holder, the node becomes unverified, and so counts as the faulty holder in place of that one.
func (l *Ledger) ExpireOutside(retained record.RangeSet, now sched.Instant) {
	l.suspect = l.suspect.Intersect(retained)
	l.markUnverified(l.overflow.keys.Subtract(retained))
	l.overflow.keys = l.overflow.keys.Intersect(retained)
	l.updateFormerHolders(func(holder FormerHolder) record.RangeSet {
		if now < holder.expiresAt {
			return holder.Keys
		}
		l.markUnverified(holder.Keys.Intersect(l.incompleteExits).Subtract(retained))
		return holder.Keys.Intersect(retained)
	})
}

// Comparison is a finished comparison of Keys, which have one group.
type Comparison struct {
	Keys record.Range
	// Epoch is from before the first request.
	Epoch   Epoch
	Outcome Outcome
	// IsActive reports that the node has all of its range.
	IsActive bool
	// IsFirstTenure is the result of Verdict.RulesOutFormerHolder for the node.
	IsFirstTenure bool
	// LacksOnlySpace reports that the verdict was complete, and Outcome is not because the missing records did not fit.
	LacksOnlySpace bool
	// StoreGeneration is that of the store after it has cataloged the records of the comparison.
	StoreGeneration uint64
}

// ApplyComparison records finished, and reports whether that changed the ledger.
func (l *Ledger) ApplyComparison(finished Comparison) (isChanged bool) {
	if finished.Outcome == OutcomeFailed {
		return false
	}
	previous, keys, isComplete, event := *l, record.RangeSet{finished.Keys}, finished.Outcome == OutcomeComplete, EventCompareIncomplete
	if isComplete {
		event, l.storeGeneration = EventCompareComplete, max(l.storeGeneration, finished.StoreGeneration)
	}
	if l.GetState(finished.Keys) != StateComplete {
		l.spans = l.spans.applyComparison(finished, event)
		compared := l.spans[l.spans.findIndex(finished.Keys.First) : l.spans.findIndex(finished.Keys.Last)+1]
		l.previouslyComplete = l.previouslyComplete.Add(compared.selectKeys(func(status keyStatus) bool { return status.state == StateComplete })...)
	}
	if isComplete && l.resolved.findLowestState(finished.Keys) != StateComplete {
		l.resolved = l.resolved.applyComparison(finished, event)
	}
	if isComplete && !l.IsDistrustedSince(finished.Epoch) && l.unverified.Overlaps(finished.Keys) {
		l.unverified, l.suspect, isChanged = l.unverified.Subtract(keys), l.suspect.Subtract(keys), true
		// Sources have now agreed with every group of the node, so its view is current sooner than ExpireOutside assumes.
		if finished.IsActive && l.IsComplete() && l.GetState(finished.Keys) == StateComplete {
			l.suspect = nil
		}
	}
	// If the node is named as a former holder from now on, that is for votes since its restart. An exit may have followed the verdict.
	if finished.IsFirstTenure && !l.IsDistrustedSince(finished.Epoch) && l.unverified.Overlaps(finished.Keys) {
		l.unverified = l.unverified.Subtract(keys.Subtract(l.suspect).Subtract(l.incompleteExits))
		isChanged = isChanged || !slices.Equal(l.unverified, previous.unverified)
	}
	if isComplete && l.dropEntrants(keys, finished.Epoch) {
		isChanged = true
	}
	if isComplete && l.resolveFormerHolders(finished) {
		isChanged = true
	}
	if l.updateOverflow(finished) {
		isChanged = true
	}
	return isChanged || !slices.Equal(l.spans, previous.spans) || !slices.Equal(l.resolved, previous.resolved)
}

// resolveFormerHolders drops the former holders of a complete comparison's keys that had left before it began. It reports whether there were any.
func (l *Ledger) resolveFormerHolders(finished Comparison) bool {
	isResolved := func(holder FormerHolder) bool {
		return holder.since <= finished.Epoch && holder.Keys.Overlaps(finished.Keys)
	}
	if !slices.ContainsFunc(l.formerHolders, isResolved) {
		return false
	}
	l.updateFormerHolders(func(holder FormerHolder) record.RangeSet {
		if isResolved(holder) {
			return holder.Keys.Subtract(record.RangeSet{finished.Keys})
		}
		return holder.Keys
	})
	return true
}

// BuildReport returns the node's report on keys. A node without a lease may have been evicted, so its disk is suspect.
func (l *Ledger) BuildReport(keys record.Range, hasLease bool) Report {
	report := Report{FormerHolders: l.ListFormerHolders(keys), Entrants: l.ListEntrants(keys), HasHistory: l.previouslyComplete.Covers(keys)}
	if !report.HasHistory && l.previouslyComplete.Overlaps(keys) {
		firstPart, _ := l.previouslyComplete[l.previouslyComplete.Search(keys.First)].Intersect(keys)
		report.PartialHistory = record.RangeSet{firstPart}
	}
	switch {
	case !hasLease || l.suspect.Overlaps(keys):
		report.Disk = DiskSuspect
	case l.unverified.Overlaps(keys):
		span, _ := spanOverlap(l.unverified, keys)
		report.Disk, report.UnverifiedKeys = DiskUnverified, record.RangeSet{span}
	case l.GetState(keys) == StateComplete:
		report.Disk = DiskComplete
	default:
		report.Disk = DiskIntact
	}
	if l.overflow.keys.Overlaps(keys) {
		report.MarkLostRecord()
	}
	return report
}
