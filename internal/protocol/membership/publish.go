package membership

import (
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
)

// A view compares the node's neighborhood and wakes every task that follows it, and the rate of changes grows with the table. Therefore only
// changes near the local node are published at once. To the rest of the node, a deferred change looks like gossip that arrived later.
const (
	// The delay is viewDelayPerMember for each member, and grows with their square above quadraticDelayCount: 8 s at 40,000.
	// By calculation, 0.04% of the requests then find that their group has changed, and are repeated.
	viewDelayPerMember  = 50 * time.Microsecond
	quadraticDelayCount = 10_000
	// With several rings most members are near, and each view wakes every task that follows it. So a pushed record of a nearby arrival waits
	// until the view is viewIntervalPerMember old for each member, and at most maxViewInterval. A confirmation or an exchange ends that wait.
	viewIntervalPerMember = time.Millisecond
	maxViewInterval       = time.Second
)

// tableVersion counts the changes of the table that were stored without a new view.
type tableVersion uint64

// viewChange is a viewTransition to the table at version.
type viewChange struct {
	memberview.Change
	version tableVersion
}

// viewBuilder builds a View from the table, and publishes it with the changes of the ledger that follow from it.
type viewBuilder struct {
	*nodeContext
	confirmation *confirmationState
	directory    *memberDirectory
	publisher    *localStatePublisher
	ledgers      *ledgerUpdater
	sealer       *Sealer

	viewSignal sched.Signal
	// viewMutex precedes mutex. It keeps all but one call of publishVersion out of its queue.
	viewMutex sync.Mutex
	// urgentVersion is that of the latest change in the neighborhood. updateMutex protects it.
	urgentVersion tableVersion

	// mutex protects the fields below.

	// The view has the changes up to viewVersion.
	tableVersion, viewVersion tableVersion
	// The view is from publishedAt. runViewUpdates publishes the next one at dueAt, unless that is zero.
	publishedAt, dueAt sched.Instant
	// unseenVersion has stored the latest nearby eviction or finished leave that is no former holder.
	unseenVersion tableVersion
	// departures has the members that were evicted or revoked, or began to leave, since the last view.
	departures []*identity.Member
}

// beginViewChange requires mutex.
func (b *viewBuilder) beginViewChange() *viewChange {
	change := &viewChange{version: b.tableVersion, Change: memberview.Change{
		Self: b.directory.getSelf(), Table: b.directory.table.TakeSnapshot(), IsFounder: b.directory.isFounder, Departures: b.departures,
	}}
	change.Unanswered, change.Retirement = b.directory.recovery.ListFirstUnanswered(), b.directory.table.Retirement
	if localState := b.publisher.GetLocalState(); localState != nil {
		change.Previous = localState.View
	}
	return change
}

// publishView publishes the table. The caller holds mutex.
func (b *viewBuilder) publishView() { b.publishViewWith(nil) }

// publishViewWith is publishView, and withholds the votes in stale from the same instant.
func (b *viewBuilder) publishViewWith(stale record.RangeSet) {
	change := b.beginViewChange()
	change.Compute()
	b.applyViewChange(change, stale)
}

// applyViewChange publishes change.next in place of change.previous. The caller holds mutex.
func (b *viewBuilder) applyViewChange(change *viewChange, stale record.RangeSet) {
	previous, view := b.publisher.GetLocalState().View, change.Next
	hasUnseenDeparture := b.unseenVersion > b.viewVersion || view.GetSnapshot().Marker != b.publisher.GetLocalState().GetSnapshot().Marker
	b.viewVersion, b.departures = change.version, b.departures[len(change.Departures):]
	if b.publishedAt = b.runtime.Now(); b.viewVersion == b.tableVersion {
		b.dueAt = 0
	}
	b.publisher.updateLocalState(func(localState *LocalState) {
		b.confirmation.markUnconfirmed(localState, view)
		b.ledgers.applyViewToLedger(localState, change)
		localState.Ledger.InterruptKeys(stale)
		if hasUnseenDeparture {
			localState.Ledger.NoteUnseenDepartures()
		}
		localState.View, localState.Unconfirmed = view, localState.Unconfirmed.Intersect(view.Responsibility)
		if !view.Self.IsPresent() {
			localState.LeaseExpiry = 0
		}
	})
	b.sealer.noteView(previous)
	if hasUnseenDeparture || len(change.NearbyDepartures) > 0 {
		b.publisher.coverageSignal.Notify()
	}
}

// flushView publishes the deferred changes, if any. The caller holds mutex.
func (b *viewBuilder) flushView() {
	if b.viewVersion < b.tableVersion {
		b.publishView()
	}
}

// refreshView publishes and returns a view with every change of the table before the call.
func (b *viewBuilder) refreshView() *View {
	b.mutex.RLock()
	version := b.tableVersion
	b.mutex.RUnlock()
	b.publishVersion(version)
	return b.publisher.GetLocalState().View
}

// publishVersion returns once the view has the changes up to version. Concurrent calls share a view, and compute it without mutex:
// heartbeats need that, and must not wait for one view per record of a burst. See journal/decisions/congestion.md.
func (b *viewBuilder) publishVersion(version tableVersion) {
	b.viewMutex.Lock()
	defer b.viewMutex.Unlock()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for b.viewVersion < version {
		change := b.beginViewChange()
		b.mutex.Unlock()
		change.Compute()
		if b.mutex.Lock(); b.publisher.GetLocalState().View == change.Previous {
			b.applyViewChange(change, nil)
		}
	}
}

func (b *viewBuilder) getViewDelay() time.Duration {
	count := time.Duration(b.publisher.GetLocalState().MemberCount)
	return count * viewDelayPerMember * max(count, quadraticDelayCount) / quadraticDelayCount
}

func (b *viewBuilder) runViewUpdates() {
	for {
		if timeout := b.takeDueTimeout(); timeout > 0 {
			b.viewSignal.Wait(timeout)
		} else {
			b.refreshView()
		}
	}
}

// takeDueTimeout returns the time until dueAt, and clears dueAt unless that is positive.
func (b *viewBuilder) takeDueTimeout() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.dueAt == 0 {
		return sched.Forever
	}
	timeout := b.dueAt.Sub(b.runtime.Now())
	if timeout <= 0 {
		b.dueAt = 0
	}
	return timeout
}

// scheduleView makes runViewUpdates publish the table at dueAt or earlier. The caller holds mutex.
func (b *viewBuilder) scheduleView(dueAt sched.Instant) {
	if b.dueAt == 0 || dueAt < b.dueAt {
		b.dueAt = dueAt
		b.viewSignal.Notify()
	}
}

// getNextViewAt returns the time from which a pushed arrival is published. The caller holds mutex.
func (b *viewBuilder) getNextViewAt() sched.Instant {
	return b.publishedAt.Add(b.getViewInterval())
}

func (b *viewBuilder) getViewInterval() time.Duration {
	return min(time.Duration(b.publisher.GetLocalState().MemberCount)*viewIntervalPerMember, maxViewInterval)
}

// noteDeparture makes the next view account for member, which has just been stored, if it is evicted, revoked or leaving. The caller holds mutex.
func (b *viewBuilder) noteDeparture(member *identity.Member) {
	if (len(member.Evictions) > 0 || member.State == identity.StateLeaving || member.State == identity.StateRevoked) && member.Position() != b.position {
		b.departures = append(b.departures, member)
	}
}

// noteUnseenEviction undoes noteDeparture for member, an old eviction that has just been stored. The caller holds mutex.
func (b *viewBuilder) noteUnseenEviction(member *identity.Member, isNear bool) {
	if last := len(b.departures) - 1; last >= 0 && b.departures[last] == member {
		b.departures = b.departures[:last]
	}
	if isNear {
		b.unseenVersion = b.tableVersion + 1
	}
}

// noteFinishedLeave makes a checkpoint due for member, which is near, has finished a leave and supersedes previous unless that is nil.
// If the node has not seen that tenure leaving, perhaps no former holder stands for it. The caller holds mutex.
func (b *viewBuilder) noteFinishedLeave(member, previous *identity.Member) {
	if previous == nil || previous.GetState() != identity.StateLeaving || previous.Incarnation != member.Incarnation {
		b.unseenVersion = b.tableVersion + 1
	}
	b.publisher.coverageSignal.Notify()
}

// deferChange counts a change of the table that runViewUpdates publishes. The caller holds mutex.
func (b *viewBuilder) deferChange() {
	b.tableVersion++
	b.scheduleView(max(b.runtime.Now().Add(b.getViewDelay()), b.getNextViewAt()))
}

// addUrgentChange counts a change of the table, and returns the version that the caller must publish. That is zero if the change mayWait
// for getNextViewAt, or for the next save. A change of the node's own record is published at once. The caller holds updateMutex and mutex.
func (b *viewBuilder) addUrgentChange(mayWait bool) tableVersion {
	b.tableVersion++
	if b.urgentVersion = b.tableVersion; b.directory.getSelf() != b.publisher.GetLocalState().Self {
		b.publishView()
	} else if nextViewAt := b.getNextViewAt(); mayWait && b.runtime.Now() < nextViewAt {
		b.scheduleView(nextViewAt)
		return 0
	}
	return b.urgentVersion
}
