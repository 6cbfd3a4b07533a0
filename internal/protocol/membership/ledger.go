package membership

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// This file reports the changes of the member table to the voting.Ledger of the local state.

// outsideHolderTimeoutCount is how many departure timeouts a node remembers a former holder of keys that it does not retain.
// That covers the evictions of a whole group, after which the node may be in that group.
const outsideHolderTimeoutCount = 3

// ledgerUpdater applies view changes, comparisons and deferrals to the voting.Ledger of the local state.
type ledgerUpdater struct {
	*nodeContext
	directory *memberDirectory
	publisher *localStatePublisher

	getStoredBytes func() int64
	// comparisonMutex precedes mutex. It keeps all but one call of ApplyComparison out of its queue.
	comparisonMutex sync.Mutex
	// plannedDeferrals has the arguments of DeferOnEntry, for keys that the node has not gained yet. mutex protects it.
	plannedDeferrals []plannedDeferral
}

func (u *ledgerUpdater) readClock() voting.Clock {
	return voting.Clock{Now: u.runtime.Now(), WallTime: u.runtime.WallTime()}
}

func (u *ledgerUpdater) addFormerHolder(ledger *voting.Ledger, tenure voting.Tenure, keys record.RangeSet) {
	ledger.AddFormerHolder(tenure, keys, u.getHolderExpiry())
}

func (u *ledgerUpdater) getHolderExpiry() sched.Instant {
	return u.runtime.Now().Add(outsideHolderTimeoutCount * u.network.DepartureTimeout())
}

// restoreLedger returns the ledger at a start in view. hasRecord reports that the node is a founder or has a saved record.
func (u *ledgerUpdater) restoreLedger(saved statefile.State, view *View, hasRecord bool) voting.Ledger {
	if !hasRecord {
		return voting.NewLedger()
	}
	// The remaining fields are those of format versions 1 and 2.
	ledger := saved.Ledger
	addHolder := func(position placement.Position, keys record.RangeSet) {
		if known := u.directory.table.FindEntry(position); known != nil {
			if keys == nil {
				keys = view.WithHolder(known.Member).FindResponsibility(position)
			}
			ledger.FormerHolders = append(ledger.FormerHolders, voting.SavedHolder{Tenure: membertable.GetTenure(known.Member), Keys: keys})
		}
	}
	for _, holder := range saved.AbsentHolders {
		addHolder(holder.Position, holder.Keys)
	}
	for _, position := range saved.Unsettled {
		addHolder(position, nil)
	}
	return voting.RestoreLedger(ledger, view.Responsibility, u.readClock(), u.network.Scale(voting.MaxRepairDelay))
}

// applyViewToLedger updates the ledger of localState, whose view change is about to replace. The caller holds mutex.
func (u *ledgerUpdater) applyViewToLedger(localState *LocalState, change *viewChange) {
	ledger, next := &localState.Ledger, change.Next
	var evictedKeys, otherKeys record.RangeSet
	for _, exit := range change.Exits {
		// The groups of the network file, or of a partly copied table, may never have existed. The node has not voted in them,
		// and is suspect wherever it may have been the successor of a real holder.
		if u.directory.tableState == lifecycle.TableEstablished {
			u.addFormerHolder(ledger, exit.Tenure, exit.Keys)
		}
		ledger.RemoveEntrant(exit.Position, exit.Keys)
		if slices.ContainsFunc(change.Departures, func(member *identity.Member) bool {
			return member.Position() == exit.Position && len(member.Evictions) > 0
		}) {
			evictedKeys = evictedKeys.Add(exit.Keys...)
		} else {
			otherKeys = otherKeys.Add(exit.Keys...)
		}
	}
	for _, departure := range change.NearbyDepartures {
		member := departure.Member
		if member.State == identity.StateRevoked { // Every newcomer learns of all revocations, and those from before its entry do not concern it.
			departure.Keys = departure.Keys.Intersect(localState.Responsibility)
		}
		u.addFormerHolder(ledger, membertable.GetTenure(member), departure.Keys)
		if ring := departure.UnseenRing; ring != nil {
			ledger.SetResponsibility(localState.Responsibility.Intersect(ring.FindResponsibility(u.position)), nil, 0)
		}
	}
	for _, entry := range change.Entries {
		ledger.AddEntrant(entry.Position, entry.Keys)
	}
	ledger.SetRetained(next.ListTrackedKeys())
	u.applyPlannedDeferrals(ledger, next)
	var delay time.Duration
	if len(evictedKeys) > 0 && next.Self == localState.Self {
		delay = u.ComputeRepairDelay(next.Self)
	}
	if delay == 0 {
		evictedKeys = nil
	}
	ledger.SetResponsibility(next.Responsibility, evictedKeys.Subtract(otherKeys), u.runtime.Now().Add(delay))
}

// expireLedger forgets what no longer matters outside the node's range. Each heartbeat round of a lease compares the table,
// so after a whole lease the view has the changes from before the node's start.
func (u *ledgerUpdater) expireLedger() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if localState, now := *u.publisher.GetLocalState(), u.runtime.Now(); localState.HasLease(now) && now.Sub(localState.LeasedAt) >= u.network.LeaseDuration() {
		localState.Ledger.ExpireOutside(localState.Retained, now)
		u.publisher.localState.Store(&localState)
	}
}

// ApplyComparison records finished, and adds the former holders in adopted.
func (u *ledgerUpdater) ApplyComparison(finished voting.Comparison, adopted []voting.NamedHolder) {
	u.comparisonMutex.Lock()
	defer u.comparisonMutex.Unlock()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	ledger := u.publisher.GetLocalState().Ledger
	isChanged := ledger.ApplyComparison(finished)
	for _, named := range adopted {
		if !ledger.HasFormerHolder(named) {
			u.addFormerHolder(&ledger, named.Tenure, record.RangeSet{named.Keys})
			isChanged = true
		}
	}
	if isChanged {
		u.publisher.changeLedger(func(current *voting.Ledger) { *current = ledger })
		u.publisher.coverageSignal.Notify()
	}
}

// ReportLostRecords stops the node's votes in keys until it has compared them again. It must precede any answer from an index
// that lacks the records. The loss is durable after SaveTable.
func (u *ledgerUpdater) ReportLostRecords(keys record.RangeSet) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.publisher.changeLedger(func(ledger *voting.Ledger) { ledger.LoseRecords(keys) })
}
