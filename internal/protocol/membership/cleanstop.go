package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/cleanstop"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// This file applies the rules of package cleanstop to the table and the local state.

const missingBootMarkerWarning = "/dev/shm lacks this user's mark of the last clean stop, as is normal after a reboot or a move; " +
	"if many members restart like this together while one is absent, missing keys get 503. " +
	"To keep the mark, run a container with \"-v /dev/shm:/dev/shm\", and a login user's node with RemoveIPC=no in logind.conf"

// StoreSummary describes a store that accepts no more records.
type StoreSummary struct {
	Keys cleanstop.KeyDigest
	// Lacking has the cells in which the node knows of a record that it could not fetch.
	Lacking record.RangeSet
}

// Sealer seals a node's state at a clean stop, and opens that seal at the next start.
type Sealer struct {
	*nodeContext
	state     *statestore.Store
	directory *memberDirectory
	publisher *localStatePublisher
	ledgers   *ledgerUpdater
	leases    *leaseHolder
	persister *statePersister

	marker *statefile.File
	boot   statefile.BootMarker

	// mutex protects the fields below.

	restarts cleanstop.Tracker
	// loaded is the seal of the previous process until OpenSeal, or nil.
	loaded *cleanstop.Seal
	// isLatest is true if the boot marker was that of loaded.
	isLatest bool
	// isStopped ends leases and grants. finalStore is nil until Seal.
	isStopped  bool
	finalStore *StoreSummary
}

// load durably invalidates the seal of state, and applies it to ledger if it was valid. view is that of state.
func (s *Sealer) load(state *statefile.State, view *View, ledger *voting.Ledger) error {
	removedStamps := s.boot.Remove()
	marker, err := s.marker.ReadStopMarker()
	if marker == nil {
		return err
	}
	if err := s.marker.RemoveStopMarker(); err != nil {
		return err
	}
	if s.isLatest = slices.Contains(removedStamps, marker.BootStamp); !s.isLatest {
		s.logger.Warn(missingBootMarkerWarning)
	}
	isSealed := marker.IsValidFor
	isNewFounder := state.Authority == nil && s.directory.tableState == lifecycle.TableInitial && s.directory.isFounder(view.Self.Position())
	switch {
	case isNewFounder && isSealed(s.state.FirstStartFile):
		s.loaded = new(buildFirstSeal(view))
		ledger.RestoreSealed(voting.Sealed{}, 0)
	case state.Seal != nil && s.directory.tableState == lifecycle.TableEstablished && isSealed(s.state.TableFile):
		s.loaded = &state.Seal.Process
		ledger.RestoreSealed(state.Seal.Ledger, s.ledgers.getHolderExpiry())
		for _, silence := range state.Seal.Silences {
			if known := s.directory.table.FindEntry(silence.Member.Position); known != nil && getMemberID(known.Member) == silence.Member {
				known.SealedSilence = silence.Duration
				s.directory.table.SetContact(silence.Member.Position, known.Contact)
			}
		}
	}
	return nil
}

func buildFirstSeal(view *View) cleanstop.Seal {
	var panel []lease.MemberID
	for _, member := range view.ListPanel(view.Self.Position()) {
		panel = append(panel, getMemberID(member))
	}
	var subjects []placement.Position
	for _, member := range view.ListAffected(nil) {
		if view.IsOnPanel(member.Position()) {
			subjects = append(subjects, member.Position())
		}
	}
	return cleanstop.NewFirstSeal(panel, subjects)
}

// OpenSeal reports whether the previous process has stopped cleanly with the store's present keys, or the node is a new founder.
// The node then asks its panel to confirm that. It must precede the node's first message, and calls digestKeys only if there is a seal.
func (s *Sealer) OpenSeal(digestKeys func() cleanstop.KeyDigest) bool {
	if s.loaded == nil {
		return false
	}
	keys := digestKeys()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isOpened := s.restarts.OpenSeal(*s.loaded, keys, s.isLatest)
	s.loaded = nil
	s.publishAwaited()
	return isOpened
}

// EndVotes ends the node's lease and its grants for the rest of the process.
func (s *Sealer) EndVotes() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	s.publisher.updateLocalState(func(localState *LocalState) { localState.LeaseExpiry = 0 })
}

// Seal saves the member table with a seal. store must be from after EndVotes.
func (s *Sealer) Seal(store StoreSummary) error {
	s.mutex.Lock()
	s.finalStore = &store
	s.mutex.Unlock()
	if err := s.persister.SaveTable(); err != nil {
		return err
	}
	return s.marker.WriteStopMarker(s.state.TableFile, s.boot)
}

// buildSeal returns nil unless the process has stopped as a present member. The caller holds mutex.
func (s *Sealer) buildSeal(localState *LocalState) *statefile.Seal {
	if s.finalStore == nil || !localState.Self.IsPresent() {
		return nil
	}
	ledger := localState.Ledger
	if s.restarts.PassesOnClaim() { // The next process is suspect until the same claim is confirmed.
		ledger.ConfirmSeal()
	}
	return &statefile.Seal{
		Process:  s.restarts.BuildSeal(s.processID, s.finalStore.Keys, s.leases.holder.Basis.Panel),
		Ledger:   ledger.Seal(localState.Retained, s.finalStore.Lacking),
		Silences: s.listSilences(),
	}
}

// listSilences requires mutex.
func (s *Sealer) listSilences() (silences []statefile.Silence) {
	for _, grantee := range s.leases.grants.grantor.Grantees {
		if known := s.directory.table.FindEntry(grantee.Position); known != nil {
			silences = append(silences, statefile.Silence{Member: getMemberID(known.Member), Duration: s.leases.measureSilence(known, s.runtime.Now())})
		}
	}
	return silences
}

// dropClaim is for a node whose disk may be older than its last process. The caller holds mutex.
func (s *Sealer) dropClaim() {
	s.loaded = nil
	s.restarts.DropClaim()
	s.publishAwaited()
}

// updatePanels must follow the view with a newcomer, and precede its confirmation.
func (s *Sealer) updatePanels() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updatePanelsLocked()
}

func (s *Sealer) updatePanelsLocked() {
	view := s.publisher.GetLocalState().View
	s.restarts.UpdatePanels(len(view.ListPanel(s.position)), view.IsOnPanel)
}

// noteView follows the replacement of the view previous. If panels have grown, every witness forgets its subjects,
// so the node sends its own witnesses new heartbeats. The caller holds mutex.
func (s *Sealer) noteView(previous *View) {
	if previous.ActiveCount > quorum.PanelSize {
		return
	}
	view := s.publisher.GetLocalState().View
	if view.ActiveCount > previous.ActiveCount || len(view.ListPanel(s.position)) > len(previous.ListPanel(s.position)) {
		s.publisher.updateLocalState(func(localState *LocalState) { localState.panelsGrewAt = s.runtime.Now() })
		s.publisher.heartbeatSignal.Notify()
	}
}

// addTestimony requires mutex.
func (s *Sealer) addTestimony(from lease.MemberID, testimony cleanstop.Testimony) {
	restarts := &s.restarts
	if testimony == cleanstop.TestimonyRefutes && restarts.GetClaim().PredecessorID != 0 {
		s.logger.Warn("another process has run with this key since the disk's last stop", "witness", from.Position)
	}
	if restarts.AddTestimony(from, testimony) {
		s.publisher.changeLedger(func(ledger *voting.Ledger) { ledger.DistrustDisk(record.RangeSet{record.FullRange}) })
	}
}

// finishRound follows a round of heartbeats. The caller holds mutex.
func (s *Sealer) finishRound() {
	if s.restarts.FinishRound(s.publisher.hasLease()) {
		s.logger.Info("the panel has confirmed a clean start")
		s.publisher.updateLocalState(func(localState *LocalState) { localState.Ledger.ConfirmSeal() })
	}
	s.publishAwaited()
}

func (s *Sealer) getClaim() cleanstop.Claim {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.restarts.GetClaim()
}

// publishAwaited updates LocalState.IsAwaitingTestimony. The caller holds mutex.
func (s *Sealer) publishAwaited() {
	if isAwaited := s.restarts.IsAwaited(); isAwaited != s.publisher.GetLocalState().IsAwaitingTestimony {
		s.publisher.updateLocalState(func(localState *LocalState) { localState.IsAwaitingTestimony = isAwaited })
	}
}
