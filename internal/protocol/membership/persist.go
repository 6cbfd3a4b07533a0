package membership

import (
	"errors"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/recovery"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// statePersister converts between the state of the jobs and a State. It is the statestore.Source of the node.
type statePersister struct {
	*nodeContext
	state        *statestore.Store
	snapshots    *recovery.SnapshotStore
	confirmation *confirmationState
	directory    *memberDirectory
	publisher    *localStatePublisher
	ledgers      *ledgerUpdater
	views        *viewBuilder
	merger       *recordMerger
	leases       *leaseHolder
	grants       *leaseGrantor
	sealer       *Sealer
}

// load fills the table from the network file and the saved states, and returns the latest of those and the saved snapshot, if any.
// It adds no other member's revocation to an established table, because the saved ledger belongs to that table as it is.
func (p *statePersister) load(config Config) (latest statefile.State, snapshot *identity.Snapshot, err error) {
	if err := errors.Join(config.FS.MakeDirectory(statefile.Directory), config.FS.SyncDirectory(".")); err != nil {
		return latest, nil, err
	}
	saved, err := p.state.Load()
	if err != nil {
		return latest, nil, err
	}
	states := saved.States
	for _, latest = range states {
		if err := latest.CheckAuthority(p.network.Authority); err != nil {
			return latest, nil, err
		}
	}
	snapshot, err = p.snapshots.Load(p.network.Authority)
	if statefile.IsFatalLoadError(err) {
		return latest, nil, err
	} else if err != nil {
		p.logger.Warn("skipped a damaged membership snapshot", "error", err)
	}
	// Without its snapshot, a table does not tell which members have yet to answer. It then counts as lost.
	hasOwnSnapshot := snapshot != nil && snapshot.Generation == states[0].NetworkGeneration
	if hasOwnSnapshot {
		p.directory.table.Generation = snapshot.Generation
	}
	if p.directory.table.Generation == states[0].NetworkGeneration {
		p.directory.table.Retirement = &membertable.RetirementState{Mark: states[0].Retirement}
	}
	p.loadTable(saved, config.Founders)
	p.directory.table.Retirement = p.directory.table.Retirement.ApplyStatements(p.features.GetSet(), p.directory.table.Generation)
	isNewIdentity, err := p.state.FirstStartFile.IsFor(p.key)
	if err != nil {
		return latest, nil, err
	}
	p.directory.tableState = lifecycle.ClassifyTable((len(states[0].Members) > 0 || saved.Base != nil) && !latest.IsProvisional, isNewIdentity && snapshot == nil)
	p.storeFileRevocations(func(position placement.Position) bool {
		return p.directory.tableState != lifecycle.TableEstablished || position == p.position
	})
	if hasOwnSnapshot {
		p.directory.setSnapshot(snapshot)
		p.directory.finishRecovery()
	} else if states[0].NetworkGeneration > 0 {
		p.directory.tableState = lifecycle.TableLost
	}
	p.confirmation.laterActivations = latest.LaterActivations
	p.leases.restoreState(&latest)
	p.grants.restoreState(&latest, saved.Votes)
	return latest, snapshot, nil
}

// loadTable stores the records of saved and the founders in the empty table, which has its generation and its RetirementMark.
func (p *statePersister) loadTable(saved statestore.Saved, foundersBase *memberbase.Base) {
	table := p.directory.table
	hasFounders := table.Generation == 0 && !table.Retirement.Mark.Marker.IsMarker() // Otherwise the saved table has those that are not retired.
	if saved.Base != nil && table.Generation == saved.States[0].NetworkGeneration {
		p.adoptBase(saved.Base, saved.States[0].RemovedFromBase)
	} else {
		if hasFounders {
			p.adoptBase(p.state.OpenFoundersBase(), nil)
		}
		p.loadMembers(table.ListMissing(saved.Base)) // The table accepts only the revocations of another generation.
	}
	p.loadMembers(saved.Archived)
	if hasFounders {
		p.loadMembers(table.ListMissing(foundersBase))
		for index := range p.network.Founders {
			if founder := &p.network.Founders[index]; table.FindVersionAt(founder.Position()) != membertable.ComputeRecordID(founder) {
				p.merger.storeMember(founder)
			}
		}
	}
	for _, state := range saved.States {
		for _, member := range state.RevokedRecords {
			table.KeepRevokedRecord(member)
		}
		p.loadMembers(state.Members)
	}
}

// adoptBase is recordMerger.storeMember for the records of base, which may be nil, apart from those at removed.
func (p *statePersister) adoptBase(base *memberbase.Base, removed []placement.Position) {
	if base == nil {
		return
	}
	p.directory.table.AdoptBase(base, p.runtime.Now(), p.runtime.WallTime())
	for _, position := range removed {
		p.directory.table.RemoveMember(position)
	}
	for _, revocation := range p.directory.table.ListEveryRevocation() {
		p.grants.revocations.AddMember(revocation, nil)
	}
	p.state.NoteChange()
}

// storeFileRevocations stores the network file's revocations of the selected positions.
func (p *statePersister) storeFileRevocations(isSelected func(placement.Position) bool) {
	for index := range p.network.Revocations {
		if revocation := &p.network.Revocations[index]; isSelected(revocation.Position()) {
			p.merger.storeMember(revocation)
		}
	}
}

func (p *statePersister) loadMembers(members []membertable.SavedMember) {
	for _, saved := range members {
		if p.merger.storeMember(saved.Member) && saved.StoredAtUnix != 0 {
			p.directory.table.SetStoredAt(saved.Member.Position(), time.Unix(saved.StoredAtUnix, 0))
		}
	}
}

// SaveTable writes the table and empties the log.
func (p *statePersister) SaveTable() error { return p.state.RewriteTable() }

// SaveRemovals returns once every eviction and revocation in the table is durable. The removed members may not know of them,
// so a node that forgot them in a power loss could acknowledge writes with those members in a group that has been replaced.
func (p *statePersister) SaveRemovals() error { return p.state.SaveRemovals() }

// TakeChanges implements statestore.Source.
func (p *statePersister) TakeChanges(hasEveryMember bool) statefile.State {
	p.updateMutex.Lock()
	defer p.updateMutex.Unlock()
	p.views.publishVersion(p.views.urgentVersion) // The saved ledger must name the former holders of the saved table.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.grants.dropFormerGrantees()
	localState := p.publisher.GetLocalState()
	saved := statefile.State{
		Authority: &p.network.Authority, NetworkGeneration: p.directory.table.Generation, Retirement: p.directory.table.Retirement.Mark,
		Members: p.directory.table.TakeUnsaved(hasEveryMember), RevokedRecords: p.directory.table.TakeRevokedRecords(hasEveryMember),
		IsProvisional: p.directory.tableState != lifecycle.TableEstablished,
		Seal:          p.sealer.buildSeal(localState), Ledger: localState.Ledger.Export(localState.Retained, p.ledgers.readClock()),
		Unconfirmed: localState.Unconfirmed, IsActivationUnconfirmed: localState.IsActivationUnconfirmed,
		LaterActivations: slices.Clone(p.confirmation.laterActivations), MayLackTombstones: localState.MayLackTombstones,
		MissedActivations: localState.missedActivations, CopiedActivations: localState.copiedActivations, HasLostTable: localState.hasLostTable,
	}
	if base := p.directory.table.GetBase(); hasEveryMember && base.Len() > 0 {
		saved.Base, saved.RemovedFromBase = new(base.GetHash()), p.directory.table.ListRemovedFromBase()
	}
	saved.Counter = p.state.GetCounter()
	p.leases.exportState(&saved)
	p.grants.exportState(&saved)
	return saved
}

// BeginCompaction implements statestore.Source.
func (p *statePersister) BeginCompaction(isDue func(base *memberbase.Base, overlayCount int) bool) *membertable.Compaction {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !isDue(p.directory.table.GetBase(), p.directory.table.CountOverlay()) {
		return nil
	}
	return p.directory.table.BeginCompaction()
}

// FinishCompaction implements statestore.Source.
func (p *statePersister) FinishCompaction(compaction *membertable.Compaction, next *memberbase.Base) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.directory.table.FinishCompaction(compaction, next)
	p.views.deferChange() // The view keeps the former base in memory.
}

// ListVotes implements statestore.Source.
func (p *statePersister) ListVotes() []lease.MemberID {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return slices.Clone(p.grants.grantor.Votes)
}

// GetSaveError returns why the latest save of the member table has failed, or nil. It never blocks.
func (p *statePersister) GetSaveError() error { return p.state.GetSaveError() }

func newStateFile(config Config, name string) *statefile.File {
	return statefile.New(config.FS, config.Account, name)
}
