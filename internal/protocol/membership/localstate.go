package membership

import (
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// View is the immutable snapshot of the present members that a LocalState has.
type View = memberview.View

// LocalState is an immutable snapshot of the view and of the local node's right to vote in it.
type LocalState struct {
	*View
	// The node has held a lease without a lapse from LeasedAt, and does so until LeaseExpiry.
	LeasedAt, LeaseExpiry sched.Instant
	// SupportExpiry is a lease duration after the last round of heartbeats that excluded a stale side.
	SupportExpiry sched.Instant
	// Ledger has the voting state of each key.
	Ledger voting.Ledger
	// IntactSince is the time of the start, or of the latest Ledger.DistrustDisk.
	IntactSince sched.Instant
	// Unconfirmed is the keys that the node has taken over, and whose old groups may not know that yet. It gives no receipt there.
	Unconfirmed record.RangeSet
	// IsActivationUnconfirmed is true while the node is active and its panel may not know that yet. Both survive restarts.
	IsActivationUnconfirmed bool
	// IsAwaitingTestimony is true for the first rounds of heartbeats after a clean start. Comparisons wait for those,
	// because suspect members would have to ask every nearby one.
	IsAwaitingTestimony bool
	// IsAwaitingTombstones is true from a start without an established table until the end of the first pull of tombstones, if any is needed.
	// A join waits for that, so that the checkpoints of its copies cover those evictions.
	IsAwaitingTombstones bool
	// IsTableCurrent reports that the view has the members, tombstones and statements that the panel had at the start of the latest lease.
	IsTableCurrent bool
	// mostTablesLeasedAt is the LeasedAt of the last lease in which the node had copied over half of the tables that IsTableCurrent requires, but not all.
	mostTablesLeasedAt sched.Instant
	// MayLackTombstones is true from a start without an established table, except a founder's first, and while missedActivations.IsOutdated.
	// It ends once the node has every tombstone of a member that hasEveryTombstone. A whole panel can have lost its tables, and then agree on an empty list.
	MayLackTombstones bool
	// missedActivations is empty if the table was lost, and once it is current and not outdated. Both fields survive restarts.
	missedActivations lifecycle.MissedActivations
	// copiedActivations has those of missedActivations that are lifecycle.CopiedTables.Intact. It survives restarts.
	copiedActivations lifecycle.MissedActivations
	// hasLostTable is true from a start with lifecycle.TableLost, or the adoption of a later own record, until the node hasEveryTombstone.
	// It survives restarts. A newcomer has lost nothing, although it MayLackTombstones.
	hasLostTable bool
	// hasLapsed is true once a lease of this process has lapsed.
	hasLapsed bool
	// panelsGrewAt is the time of the last view with larger panels, or zero.
	panelsGrewAt sched.Instant
}

// hasNewPanels reports whether panels have grown within a heartbeat interval before now. The node then repeats full rounds
// with a doubling delay, because each witness forgets it only when that saves the new view.
func (s *LocalState) hasNewPanels(now sched.Instant, network *identity.Network) bool {
	return s.panelsGrewAt != 0 && now.Sub(s.panelsGrewAt) < getHeartbeatInterval(network)
}

// IsConfirmed reports whether enough members have saved the node's take-overs and its activation.
func (s *LocalState) IsConfirmed() bool { return len(s.Unconfirmed) == 0 && !s.IsActivationUnconfirmed }

// HasLease reports whether the lease is valid at now.
func (s *LocalState) HasLease(now sched.Instant) bool { return now < s.LeaseExpiry }

// IsSelfCurrent reports whether this process has held a lease. Until then Self may be from an empty or restored disk,
// and a later record in the network would supersede any successor of it.
func (s *LocalState) IsSelfCurrent() bool { return s.LeasedAt != 0 }

// HasSupport reports whether the node has a lease at now, and is on no stale side.
func (s *LocalState) HasSupport(now sched.Instant) bool {
	return s.HasLease(now) && now < s.SupportExpiry
}

// MayVote reports whether the node may give proofs for keys at now.
func (s *LocalState) MayVote(now sched.Instant, keys record.Range) bool {
	return s.HasLease(now) && s.Ledger.GetState(keys).MayVote()
}

// MayGiveReceipt reports whether the node's copy of any record in keys counts towards the write quorum at now.
func (s *LocalState) MayGiveReceipt(now sched.Instant, keys record.Range) bool {
	return s.MayVote(now, keys) && !s.Unconfirmed.Overlaps(keys)
}

// MayVoteAbsent reports whether the node may, at now, vote that a key in keys is not stored,
// unless Revocations withholds that for the key.
func (s *LocalState) MayVoteAbsent(now sched.Instant, keys record.Range) bool {
	return s.HasSupport(now) && s.Ledger.GetState(keys) == voting.StateComplete
}

// HasMostTables is IsTableCurrent for over half of the panel members that have answered, so that no single one can withhold it.
func (s *LocalState) HasMostTables() bool {
	return s.IsTableCurrent || s.LeasedAt != 0 && s.mostTablesLeasedAt == s.LeasedAt
}

func (s *LocalState) hasEveryTombstone() bool { return s.IsTableCurrent && !s.MayLackTombstones }

// ReportNearbyEvictions is ListNearbyEvictions, unless the view may lack some.
func (s *LocalState) ReportNearbyEvictions(keys record.Range) voting.NearbyEvictions {
	if !s.hasEveryTombstone() {
		return voting.NearbyEvictions{IsOmitted: true}
	}
	return s.ListNearbyEvictions(keys)
}

// localStatePublisher owns the current LocalState, and wakes the tasks that depend on it.
type localStatePublisher struct {
	*nodeContext
	state *statestore.Store

	// heartbeatSignal starts the next round of heartbeats at once.
	heartbeatSignal sched.Signal
	coverageSignal  sched.Signal
	localState      atomic.Pointer[LocalState] // stored under mutex
	subscribers     []sched.Signal             // protected by mutex
}

// GetLocalState returns the current snapshot. It never blocks.
func (p *localStatePublisher) GetLocalState() *LocalState { return p.localState.Load() }

// GetView returns the view of the current snapshot.
func (p *localStatePublisher) GetView() *View { return p.GetLocalState().View }

// Subscribe returns a signal that is notified of every new view, lease and voting state.
func (p *localStatePublisher) Subscribe() sched.Signal {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	signal := p.runtime.NewSignal()
	p.subscribers = append(p.subscribers, signal)
	return signal
}

// updateLocalState publishes the result of change. The caller holds mutex.
func (p *localStatePublisher) updateLocalState(change func(*LocalState)) {
	localState := *p.GetLocalState()
	distrustEpoch := localState.Ledger.GetDistrustEpoch()
	if change(&localState); localState.Ledger.GetDistrustEpoch() != distrustEpoch {
		localState.IntactSince = p.runtime.Now()
	}
	localState.hasLostTable = localState.hasLostTable && !localState.hasEveryTombstone()
	if len(localState.missedActivations) == 0 {
		localState.copiedActivations = nil
	}
	// What a joining node copied before a lapse is stale, although it is not responsible for those keys yet.
	hasStaleCopies := localState.hasLapsed && localState.Self.GetState() == identity.StateJoining
	if localState.HasLease(p.runtime.Now()) && !hasStaleCopies {
		wasCatchingUp := localState.Ledger.IsCatchingUp()
		// At a start of the whole network, the grantors have got their leases by now.
		if localState.Ledger.FinishCatchUp(); wasCatchingUp && !localState.Ledger.IsCatchingUp() && !localState.HasSupport(p.runtime.Now()) {
			p.heartbeatSignal.Notify()
		}
	}
	p.localState.Store(&localState)
	for _, subscriber := range p.subscribers {
		subscriber.Notify()
	}
}

func (p *localStatePublisher) hasLease() bool { return p.GetLocalState().HasLease(p.runtime.Now()) }

// GetDiskEpoch returns the node's current wire.DiskEpoch.
func (p *localStatePublisher) GetDiskEpoch() wire.DiskEpoch {
	return wire.DiskEpoch(p.processID) + wire.DiskEpoch(p.GetLocalState().Ledger.GetDistrustEpoch())
}

// changeLedger publishes the result of change, and has it saved. The caller holds mutex.
func (p *localStatePublisher) changeLedger(change func(*voting.Ledger)) {
	p.updateLocalState(func(localState *LocalState) { change(&localState.Ledger) })
	p.state.NoteChange()
	p.state.RequestSave()
}

// GetCoverageSignal returns the signal that is notified when a new checkpoint may be due. Only one task may wait for it.
func (p *localStatePublisher) GetCoverageSignal() sched.Signal { return p.coverageSignal }

// ListCoverableMarkers returns the markers that a checkpoint of cell may cover:
// that of the retired tenures, and that of the tenures which the next snapshot retires.
func (s *LocalState) ListCoverableMarkers(cell record.Range) (markers []voting.Tenure) {
	snapshot := s.GetSnapshot()
	if snapshot.Floor == 0 {
		return nil
	}
	var holders []voting.Tenure
	for part := range s.Ring.SplitCells(record.RangeSet{cell}) {
		for _, member := range s.GetMembers(part.Group) {
			holders = append(holders, membertable.GetTenure(member))
		}
	}
	for holder := range s.Ledger.WalkFormerHolders() {
		if holder.Keys.Overlaps(cell) {
			holders = append(holders, holder.Tenure)
		}
	}
	isCompared := s.Ledger.IsResolved(cell)
	if snapshot.Previous.MayCover(isCompared, holders) {
		markers = append(markers, snapshot.Previous.Marker)
	}
	if snapshot.MayCover(isCompared, holders) {
		markers = append(markers, snapshot.Marker)
	}
	return markers
}
