package membership

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/cleanstop"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// This file applies the rules of package lease to the table and the local state.

func getMemberID(member *identity.Member) lease.MemberID {
	return lease.MemberID{Position: member.Position(), Incarnation: member.Incarnation}
}

// leaseHolder starts, extends and drops the node's own lease.
type leaseHolder struct {
	*nodeContext
	state     *statestore.Store
	directory *memberDirectory
	publisher *localStatePublisher
	ledgers   *ledgerUpdater
	views     *viewBuilder
	own       *ownRecordWriter
	grants    *leaseGrantor
	sealer    *Sealer

	holderState // protected by mutex
}

// holderState lasts for one generation of the network.
type holderState struct {
	holder     lease.Holder
	duplicates lease.DuplicateDetector
	// isDuplicated is the verdict of duplicates at the last round. The node takes no lease while it is set.
	isDuplicated bool
	// evictedSinceLapse has the evictions that the node has learned of since it last held a lease. It survives restarts.
	evictedSinceLapse []lease.MemberID
}

func newHolderState(network *identity.Network) holderState {
	interval := getHeartbeatInterval(network)
	return holderState{
		holder:     lease.Holder{LeaseDuration: network.LeaseDuration(), ProofTimeout: interval},
		duplicates: lease.DuplicateDetector{Retention: 3 * interval},
	}
}

// noteMember must be called with every record that the table stores after its load. The caller holds mutex.
func (l *leaseHolder) noteMember(member *identity.Member) {
	if len(member.Evictions) > 0 && !l.publisher.hasLease() {
		l.evictedSinceLapse = append(l.evictedSinceLapse, getMemberID(member))
	}
}

// restoreState applies saved.
func (l *leaseHolder) restoreState(saved *statefile.State) {
	l.holder.Basis, l.evictedSinceLapse = saved.LeaseBasis, saved.EvictedSinceLapse
}

// exportState sets the fields of saved that restoreState reads. The caller holds mutex.
func (l *leaseHolder) exportState(saved *statefile.State) {
	saved.LeaseBasis, saved.EvictedSinceLapse = l.holder.Basis, slices.Clone(l.evictedSinceLapse)
}

// hasLeaseBasis reports whether the node has held a lease since it last joined.
func (l *leaseHolder) hasLeaseBasis() bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return len(l.holder.Basis.Panel) > 0
}

// beginLeaseRound must precede the heartbeats that carry self to panel.
func (l *leaseHolder) beginLeaseRound(self *identity.Member, panel []*identity.Member) *lease.Round {
	current := lease.Basis{Incarnation: self.Incarnation, Panel: make([]lease.MemberID, len(panel))}
	for index, member := range panel {
		current.Panel[index] = getMemberID(member)
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.holder.BeginRound(l.runtime.Now(), current, func(id lease.MemberID) bool {
		known := l.directory.table.FindMember(id.Position)
		return known != nil && known.Incarnation == id.Incarnation && len(known.Evictions) == 0
	})
}

// addPanelReply counts the reply of the member at position, and starts or extends the lease if round allows that.
// A reply that isLate follows finishLeaseRound. It starts no lease, because a later round may have replaced the basis of this one.
func (l *leaseHolder) addPanelReply(round *lease.Round, position placement.Position, reply *wire.HeartbeatReply, isLate bool) {
	from := lease.MemberID{Position: position, Incarnation: reply.Incarnation}
	round.AddReply(lease.Reply{
		From: from, IsGranted: reply.Granted, IsLeased: reply.Leased, IsEvictionSigned: reply.EvictionSigned,
		ReachedCount: int(reply.ReachedCount), PanelSize: int(reply.PanelSize), SavedCounter: reply.SavedCounter,
	})
	if round.IsGranted(false) {
		l.directory.awaitFirstTable(round)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sealer.isStopped {
		return
	}
	l.grants.notePanelHistory(position, reply)
	l.sealer.addTestimony(from, cleanstop.Testimony(reply.Testimony))
	localState, now, expiry := *l.publisher.GetLocalState(), l.runtime.Now(), round.SentAt.Add(l.network.LeaseDuration())
	if isLate && !localState.HasLease(now) || !l.directory.tableState.AllowsLeases() || l.directory.findOtherPosition() != nil || l.features.IsOutdated() {
		return
	}
	if reply.IsInterleaved {
		l.duplicates.AddInterleaving(position, now)
	}
	if expiry > localState.SupportExpiry && round.ExcludesStaleSide() {
		localState.SupportExpiry = expiry
		l.publisher.localState.Store(new(localState))
	}
	if expiry <= max(now, localState.LeaseExpiry) || !l.isRoundCurrent(round) || l.isDuplicated || !round.IsGranted(localState.HasLease(now)) {
		return
	}
	if !l.excludesEarlierGeneration(round) || l.directory.firstTableSaved != nil {
		return
	}
	if l.evictedSinceLapse = nil; l.holder.AcceptGrants(round) {
		l.state.NoteChange()
	}
	if localState.HasLease(now) {
		localState.LeaseExpiry = expiry
		l.publisher.localState.Store(&localState)
		return
	}
	l.logger.Info("acquired a lease")
	l.publisher.updateLocalState(func(localState *LocalState) {
		localState.Ledger.RestartCatchUp()
		localState.IsTableCurrent = false
		localState.hasLapsed, localState.LeasedAt, localState.LeaseExpiry = localState.LeasedAt != 0, now, expiry
	})
}

// isRoundCurrent reports whether the incarnation that sent round is still present. The caller holds mutex.
func (l *leaseHolder) isRoundCurrent(round *lease.Round) bool {
	return l.directory.getSelf().IsPresent() && l.directory.getSelf().Incarnation == round.GetIncarnation()
}

func (l *leaseHolder) finishLeaseRound(round *lease.Round) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.checkForDuplicate(); !l.isRoundCurrent(round) || l.isDuplicated || l.sealer.isStopped {
		return
	}
	l.sealer.finishRound()
	switch l.holder.FinishRound(round, l.runtime.Now(), l.publisher.hasLease()) {
	case lease.ActionRaiseIncarnation:
		if l.directory.getSelf().State != identity.StateJoining { // That would restart the join, for a claim that may be false.
			l.own.raiseIncarnation()
		}
	case lease.ActionAssumeEviction:
		l.logger.Warn("the node may have been evicted while it had no lease", "incarnation", round.GetIncarnation())
		l.sealer.dropClaim()
		l.publisher.changeLedger(l.addUnknownSuccessors)
		l.own.raiseIncarnation()
	}
}

// addUnknownSuccessors is for a node that may have been evicted by members that have been evicted since. Any of those may have
// succeeded it. They are named with their next incarnation, because a source that knows only of their eviction cannot vouch for their records.
func (l *leaseHolder) addUnknownSuccessors(ledger *voting.Ledger) {
	ledger.LoseRecords(record.RangeSet{record.FullRange})
	for _, evicted := range l.evictedSinceLapse {
		l.ledgers.addFormerHolder(ledger, voting.Tenure{Position: evicted.Position, Incarnation: evicted.Incarnation + 1}, l.publisher.GetLocalState().Retained)
	}
	l.evictedSinceLapse = nil
}

// dropLease is for a node under whose identity records may have been acknowledged that its disk lacks. The caller holds mutex.
func (l *leaseHolder) dropLease() {
	l.sealer.dropClaim()
	l.publisher.updateLocalState(func(localState *LocalState) {
		localState.LeaseExpiry = 0
		localState.Ledger.RestartCatchUp()
		localState.Ledger.DistrustDisk(record.RangeSet{record.FullRange})
	})
	l.publisher.heartbeatSignal.Notify()
}

// checkForDuplicate requires mutex.
func (l *leaseHolder) checkForDuplicate() {
	if l.duplicates.IsDuplicated(l.runtime.Now()) == l.isDuplicated {
		return
	}
	if l.isDuplicated = !l.isDuplicated; l.isDuplicated {
		l.logger.Error(duplicateProcessText)
		l.dropLease()
		return
	}
	l.logger.Info("an alarm has cleared", "alarm", duplicateProcessText)
	if l.own.repairSelf() {
		l.views.publishView()
	}
}

// measureSilence returns lease.Signer.Silence for the member of known. The caller holds mutex.
func (l *leaseHolder) measureSilence(known *membertable.Entry, now sched.Instant) time.Duration {
	return l.holder.MeasureSilence(known.LastHeardAt, now) + l.getSealedSilence(known)
}

// getSealedSilence returns the silence before this process that counts for known, which may be nil. The caller holds mutex.
func (l *leaseHolder) getSealedSilence(known *membertable.Entry) time.Duration {
	if known == nil || !l.sealer.restarts.IsConfirmed() { // A restored disk may predate a heartbeat.
		return 0
	}
	return l.holder.LimitSealedSilence(known.SealedSilence, l.network.DepartureTimeout())
}

func (l *leaseHolder) notePanelReached(sentAt sched.Instant) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.holder.NotePanelReached(sentAt, l.runtime.Now())
}

func (l *leaseHolder) noteUndecidedDispute(incarnation uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.directory.tableState.AllowsLeases() {
		l.holder.NoteUndecidedDispute(incarnation, l.runtime.Now())
	}
}

// excludesEarlierGeneration applies lease.GenerationStart to round. The caller holds mutex.
func (l *leaseHolder) excludesEarlierGeneration(round *lease.Round) bool {
	return lease.GenerationStart{
		UnansweredCount: l.directory.recovery.UnansweredCount, HasStarted: len(l.holder.Basis.Panel) > 0 || round.ExcludesStaleSide(),
		AssumesStopped: l.directory.recovery.AssumesStopped, Elapsed: round.SentAt.Sub(l.directory.recovery.EnteredAt),
	}.ExcludesEarlierGeneration(l.network.LeaseDuration())
}

// mayExtendLease reports whether the node has a lease that ends before one from round would.
func (l *leaseHolder) mayExtendLease(round *lease.Round) bool {
	return l.publisher.hasLease() && l.publisher.GetLocalState().LeaseExpiry < round.SentAt.Add(l.network.LeaseDuration())
}
