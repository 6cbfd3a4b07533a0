package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/catchup"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// This file has the changes of a LocalState that follow from missed activations, and from the copies of package catchup.

// hasLostTombstones reports whether the node may lack tombstones because it has lost its table.
func (s *LocalState) hasLostTombstones() bool {
	return s.MayLackTombstones && !s.missedActivations.IsOutdated()
}

// missesActivations reports whether an activation that the node learns of at now counts as missed.
func (s *LocalState) missesActivations(now sched.Instant) bool {
	return (!s.IsTableCurrent || !s.HasLease(now)) && !s.hasLostTombstones()
}

func (s *LocalState) addMissedActivation(position placement.Position) {
	s.missedActivations, s.copiedActivations = s.missedActivations.Add(position), s.copiedActivations.Remove(position)
	s.MayLackTombstones = s.MayLackTombstones || s.missedActivations.IsOutdated()
}

// hasTableOfActivation reports whether the table has every member that had joined before the node's latest activation.
func (s *LocalState) hasTableOfActivation() bool {
	return s.Self.GetState() == identity.StateActive && !s.hasLostTombstones() && !slices.Contains(s.missedActivations, s.Self.Position())
}

// catchUpProgress is the catchup.Progress of a node.
type catchUpProgress struct {
	*nodeContext
	directory *memberDirectory
	publisher *localStatePublisher
	views     *viewBuilder
	retirer   *retirer
	copier    *removalCountCopier
}

func (p *catchUpProgress) GetStatus() catchup.Status {
	s := p.publisher.GetLocalState()
	return catchup.Status{
		View: s.View, LeasedAt: s.LeasedAt, IsTableCurrent: s.IsTableCurrent, MayLackTombstones: s.MayLackTombstones,
		IsAwaitingTombstones: s.IsAwaitingTombstones, MissedActivations: s.missedActivations,
	}
}

// AddCopiedActivation follows a copy of the intact table of peer. It does nothing if peer may have become active again since.
func (p *catchUpProgress) AddCopiedActivation(peer *identity.Member) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	known := p.directory.table.FindMember(peer.Position())
	if known == nil || known.Incarnation != peer.Incarnation || known.GetStateSequence() != peer.GetStateSequence() ||
		slices.Contains(p.publisher.GetLocalState().copiedActivations, peer.Position()) {
		return
	}
	p.publisher.updateLocalState(func(localState *LocalState) {
		localState.copiedActivations = localState.copiedActivations.Add(peer.Position())
	})
	p.publisher.state.NoteChange()
	p.publisher.state.RequestSave()
}

func (p *catchUpProgress) RemoveMissedActivation(position placement.Position) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.publisher.GetLocalState().missedActivations.IsOutdated() {
		return
	}
	p.views.flushView()
	p.publisher.updateLocalState(func(localState *LocalState) {
		localState.missedActivations = localState.missedActivations.Remove(position)
		if localState.MayLackTombstones = localState.missedActivations.IsOutdated(); !localState.MayLackTombstones {
			localState.missedActivations = nil
		}
	})
	p.publisher.state.NoteChange()
}

func (p *catchUpProgress) ApplyCopiedTables(copied lifecycle.CopiedTables, leasedAt sched.Instant) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.views.flushView()
	localState := p.publisher.GetLocalState()
	copied.Intact, copied.Recent[p.position] = localState.copiedActivations, !localState.hasLostTable
	// After a lapse of the lease, the copies may be from before further missed activations.
	isApplicable := localState.missedActivations.IsOutdated() && localState.LeasedAt == leasedAt && p.publisher.hasLease()
	if isApplicable && localState.missedActivations.IsRepairedBy(copied, localState.ListMembers()) {
		p.clearMissingTombstones()
	}
}

func (p *catchUpProgress) NoteCurrentTable(leasedAt sched.Instant) {
	p.retirer.applyIfSnapshotExists()
	p.views.refreshView()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.publisher.GetLocalState().LeasedAt == leasedAt {
		p.publisher.updateLocalState(func(localState *LocalState) {
			if localState.IsTableCurrent = true; !localState.missedActivations.IsOutdated() {
				localState.missedActivations = nil
			}
		})
	}
}

// NoteMostTables makes LocalState.HasMostTables true for the lease from leasedAt.
func (p *catchUpProgress) NoteMostTables(leasedAt sched.Instant) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if localState := *p.publisher.GetLocalState(); localState.LeasedAt == leasedAt {
		localState.mostTablesLeasedAt = leasedAt
		p.publisher.localState.Store(&localState)
	}
}

func (p *catchUpProgress) NoteCopyEnded() { p.copier.startCopy() }

// FinishTombstoneRestore clears LocalState.MayLackTombstones.
func (p *catchUpProgress) FinishTombstoneRestore() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.views.flushView()
	p.clearMissingTombstones()
}

// clearMissingTombstones requires mutex, and a view with every tombstone of the table.
func (p *catchUpProgress) clearMissingTombstones() {
	p.publisher.updateLocalState(func(localState *LocalState) { localState.MayLackTombstones, localState.missedActivations = false, nil })
	p.publisher.state.NoteChange()
}

func (p *catchUpProgress) EndTombstoneWait() {
	if p.publisher.GetLocalState().IsAwaitingTombstones {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.views.flushView()
		p.publisher.updateLocalState(func(localState *LocalState) { localState.IsAwaitingTombstones = false })
		p.publisher.coverageSignal.Notify()
	}
}

func (p *catchUpProgress) EstablishTable(generation identity.Generation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.directory.table.Generation == generation {
		p.directory.establishTable()
	}
}
