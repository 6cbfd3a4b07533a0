package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// A table has the records of one generation, and the revocations of all. This file moves it to a later generation.

var errLaterGeneration = errors.New("member record is of a later generation")

func (s *Service) getGeneration() identity.Generation {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.generation
}

// ApplySnapshot moves the node to the generation of content, which is an encoded identity.Snapshot. Its peers then fetch that from it.
// Applying the node's own snapshot again does nothing.
func (s *Service) ApplySnapshot(content []byte) error {
	snapshot, err := identity.ParseSnapshot(content, s.network.Authority)
	if err != nil {
		return err
	}
	s.state.mutex.Lock()
	defer s.state.mutex.Unlock()
	if saved := s.snapshots.header.Load(); saved != nil && *saved == snapshot.SnapshotHeader {
		return nil
	}
	if current := s.getGeneration(); snapshot.Generation <= current {
		return fmt.Errorf("snapshot has generation %d, expected one above the node's %d", snapshot.Generation, current)
	}
	// The node's first record in the generation promises that no restart returns it to an earlier one.
	if err := s.snapshots.save(snapshot.SnapshotHeader, content); err != nil {
		return fmt.Errorf("save the snapshot of generation %d: %w", snapshot.Generation, err)
	}
	s.enterGeneration(snapshot)
	s.startAnswerPoll()
	s.retirer.requestPass()
	return nil
}

// enterGeneration replaces the table by that of snapshot, which is durable. The caller excludes saves of the state.
func (s *Service) enterGeneration(snapshot *identity.Snapshot) {
	s.replaceTable(snapshot)
	s.state.requestRewrite()
	s.logger.Info("entered a new generation of the network", "generation", snapshot.Generation)
}

func (s *Service) replaceTable(snapshot *identity.Snapshot) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropLease()
	previous, previousSelf, wasInitial := s.table, s.getSelf(), s.tableState == lifecycle.TableInitial
	s.table, s.leases = newTable(snapshot.Generation), newLeaseState(s.network)
	s.table.revokedRecords, s.departures, s.plannedDeferrals = previous.revokedRecords, nil, nil
	store := func(member *identity.Member) {
		superseded := s.table.findMember(member.Position())
		if s.table.storeMember(member, s.runtime.Now(), s.runtime.WallTime()) {
			s.leases.revocations.addMember(member, superseded)
		}
	}
	isNamed := false
	for _, founder := range snapshot.Founders {
		if founder.Record.Position() != s.position || founder.Record.Certificate == previousSelf.Certificate {
			store(&founder.Record)
		}
		isNamed = isNamed || founder.Record.Position() == s.position && founder.ProcessID == s.heartbeats.processID
	}
	for _, revocation := range snapshot.Revocations {
		store(&revocation)
	}
	for _, member := range previous.members {
		store(member) // The table accepts only the revocations, which a restored authority may lack.
	}
	s.setSnapshot(snapshot)
	s.tableState = lifecycle.ClassifySnapshotTable(isNamed)
	if answer, isNeeded := lifecycle.AnswerSnapshot(snapshot.Generation, *previousSelf, s.getSelf(), s.intent); isNeeded {
		s.storeSelf(new(answer.WithAddresses(s.selectAddresses(previousSelf)).Sign(s.network.Authority, s.key)))
	}
	s.publishView()
	hasVoted := !wasInitial || s.isFounder[s.position] || slices.Contains(snapshot.Others, s.position)
	s.confirmation.confirming, s.confirmation.laterActivations = nil, nil
	s.updateStanding(func(standing *Standing) {
		standing.Unconfirmed, standing.IsActivationUnconfirmed, standing.SupportExpiry = nil, false, 0
		standing.Ledger.LoseRecords(record.RangeSet{record.FullRange}) // Its history vouches for no member of the snapshot.
		if !hasVoted {
			standing.Ledger = voting.NewLedger()
		}
	})
}

// setSnapshot derives what the node needs of snapshot, which is that of the table's generation. The caller holds mutex.
func (s *Service) setSnapshot(snapshot *identity.Snapshot) {
	hasAnswered := func(position placement.Position) bool {
		return isAnswer(s.table.findMember(position), snapshot.Generation) || isAnswer(s.table.revokedRecords[position], snapshot.Generation)
	}
	s.recovery, s.isFounder = newRecoveryProgress(snapshot, s.runtime.Now(), hasAnswered), map[placement.Position]bool{}
	for index := range snapshot.Founders {
		s.isFounder[snapshot.Founders[index].Record.Position()] = true
	}
}

// noteLaterGeneration starts the download of the snapshot that member implies, from replier or, if that is nil, from member.
// It returns the reason for which merge rejects the record.
func (s *Service) noteLaterGeneration(member, replier *identity.Member) error {
	if replier == nil {
		if err := member.Verify(s.network.Authority); err != nil {
			return err
		}
		replier = member
	}
	if !s.hasRevokedKey(replier) {
		s.snapshotFetcher.addSource(replier)
	}
	return fmt.Errorf("%w: position %s, incarnation %d", errLaterGeneration, member.Position(), member.Incarnation)
}

// excludesEarlierGeneration applies lease.GenerationStart to round. The caller holds mutex.
func (s *Service) excludesEarlierGeneration(round *lease.Round) bool {
	return lease.GenerationStart{
		UnansweredCount: len(s.recovery.unanswered), HasStarted: len(s.leases.holder.Basis.Panel) > 0 || round.ExcludesStaleSide(),
		AssumesStopped: s.recovery.assumesStopped, Elapsed: round.SentAt.Sub(s.recovery.enteredAt),
	}.ExcludesEarlierGeneration(s.network.LeaseDuration())
}
