package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// load fills the table from the network file and the saved states, and returns the latest of those and the saved snapshot, if any.
// It adds no other member's revocation to an established table, because the saved ledger belongs to that table as it is.
func (s *Service) load(config Config) (latest savedState, snapshot *identity.Snapshot, err error) {
	if err := errors.Join(config.FS.MakeDirectory(stateDirectory), config.FS.SyncDirectory(".")); err != nil {
		return latest, nil, err
	}
	states, votes, err := s.state.load()
	if err != nil {
		return latest, nil, err
	}
	snapshot, err = s.snapshots.load(s.network.Authority)
	if isFatalLoadError(err) {
		return latest, nil, err
	} else if err != nil {
		s.logger.Warn("skipped a damaged membership snapshot", "error", err)
	}
	// Without its snapshot, a table does not tell which members have yet to answer. It then counts as lost.
	hasOwnSnapshot := snapshot != nil && snapshot.Generation == states[0].NetworkGeneration
	if hasOwnSnapshot {
		s.table.generation = snapshot.Generation
	}
	archived, archiveFiles, err := loadArchive(config)
	if err != nil {
		s.logger.Warn("skipped a damaged tombstone file", "error", err)
	}
	s.state.obsoleteFiles = archiveFiles
	s.loadMembers(archived)
	founders := s.network.Founders
	if s.table.generation == states[0].NetworkGeneration {
		s.table.retirement = &retirementState{mark: states[0].Retirement}
	}
	if s.table.retirement.mark.Marker.IsMarker() {
		founders = nil // The saved table has those that are not retired.
	}
	for index := range founders {
		s.storeMember(&founders[index])
	}
	for _, latest = range states {
		if err := latest.checkAuthority(s.network.Authority); err != nil {
			return latest, nil, fmt.Errorf("the data directory belongs to another network; restore its network file and certificate, or use a new directory: %w", err)
		}
		for _, member := range latest.RevokedRecords {
			s.table.keepRevokedRecord(member)
		}
		s.loadMembers(latest.Members)
	}
	s.table.retirement = s.table.retirement.applyStatements(s.features.GetSet(), s.table.generation)
	isNewIdentity, err := s.state.firstStartFile.isFor(s.key)
	if err != nil {
		return latest, nil, err
	}
	s.tableState = lifecycle.ClassifyTable(len(states[0].Members) > 0 && !latest.IsProvisional, isNewIdentity && snapshot == nil)
	s.storeFileRevocations(func(position placement.Position) bool {
		return s.tableState != lifecycle.TableEstablished || position == s.position
	})
	if hasOwnSnapshot {
		s.setSnapshot(snapshot)
		s.finishRecovery()
	} else if states[0].NetworkGeneration > 0 {
		s.tableState = lifecycle.TableLost
	}
	s.confirmation.laterActivations, s.leases.grantor = latest.LaterActivations, lease.Grantor{Grantees: latest.Grantees, Votes: votes}
	s.leases.holder.Basis, s.leases.evictedSinceLapse = latest.LeaseBasis, latest.EvictedSinceLapse
	s.leases.revocations.restore(latest.Acknowledgements)
	s.leases.missedRemovals.restoreCounts(latest.MissedRemovals, s.leases.revocations.digest)
	for _, saved := range latest.Version2Grantees {
		s.leases.grantor.RecordGrantee(lease.Grantee{Position: saved.Position})
	}
	return latest, snapshot, nil
}

// storeFileRevocations stores the network file's revocations of the selected positions.
func (s *Service) storeFileRevocations(isSelected func(placement.Position) bool) {
	for index := range s.network.Revocations {
		if revocation := &s.network.Revocations[index]; isSelected(revocation.Position()) {
			s.storeMember(revocation)
		}
	}
}

func (s *Service) loadMembers(members []savedMember) {
	for _, saved := range members {
		if s.storeMember(saved.Member) {
			s.table.setStoredAt(saved.Member.Position(), time.Unix(saved.StoredAtUnix, 0))
		}
	}
}

// checkAuthority returns an error unless s was saved in the network of authority. Before format version 3, only the certificates tell.
func (s *savedState) checkAuthority(authority identity.PublicKey) error {
	if s.Authority != nil {
		if *s.Authority != authority {
			return fmt.Errorf("its member table has authority %s, expected %s", s.Authority, authority)
		}
		return nil
	}
	for _, saved := range s.Members {
		if err := saved.Member.Certificate.Verify(authority); err != nil {
			return err
		}
	}
	return nil
}

// SaveTable writes the table and empties the log.
func (s *Service) SaveTable() error { return s.state.rewriteTable() }

// SaveRemovals returns once every eviction and revocation in the table is durable. The removed members may not know of them,
// so a node that forgot them in a power loss could acknowledge writes with those members in a group that has been replaced.
func (s *Service) SaveRemovals() error {
	return s.state.saveFirstChanges(s.state.lastRemovalChangeCount.Load())
}

func (s *Service) takeChanges(hasEveryMember bool) savedState {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	s.publishVersion(s.urgentVersion) // The saved ledger must name the former holders of the saved table.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropFormerGrantees()
	standing := s.GetStanding()
	return savedState{
		NetworkGeneration: s.table.generation, Seal: s.sealer.buildSeal(standing),
		Authority: &s.network.Authority, Members: s.table.takeUnsaved(hasEveryMember), Ledger: standing.Ledger.Export(standing.Retained, s.readClock()),
		Unconfirmed: standing.Unconfirmed, IsActivationUnconfirmed: standing.IsActivationUnconfirmed, LaterActivations: slices.Clone(s.confirmation.laterActivations),
		Grantees: slices.Clone(s.leases.grantor.Grantees), LeaseBasis: s.leases.holder.Basis, EvictedSinceLapse: slices.Clone(s.leases.evictedSinceLapse),
		IsProvisional: s.tableState != lifecycle.TableEstablished, Acknowledgements: s.leases.revocations.export(),
		MissedRemovals: s.leases.missedRemovals.exportCounts(s.leases.revocations.digest), RevokedRecords: s.table.takeRevokedRecords(hasEveryMember),
		Retirement: s.table.retirement.mark,
	}
}

func (s *Service) listVotes() []lease.MemberID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clone(s.leases.grantor.Votes)
}
