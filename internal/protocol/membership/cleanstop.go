package membership

import (
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/cleanstop"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// This file applies the rules of package cleanstop to the table and the standing.

// savedSeal is in each state that a process saves after it has stopped.
type savedSeal struct {
	Process cleanstop.Seal `cbor:"1,keyasint"`
	Ledger  voting.Sealed  `cbor:"2,keyasint"`
}

// StoreSummary describes a store that accepts no more records.
type StoreSummary struct {
	Keys cleanstop.KeyDigest
	// Lacking has the cells in which the node knows of a record that it could not fetch.
	Lacking record.RangeSet
}

// Sealer seals a node's state at a clean stop, and opens that seal at the next start.
type Sealer struct {
	service *Service
	marker  *stateFile
	boot    bootMarker

	// The mutex of service protects the fields below.

	// loaded is the seal of the previous process until OpenSeal, or nil.
	loaded *cleanstop.Seal
	// isLatest is true if the boot marker was that of loaded.
	isLatest bool
	// isStopped ends leases and grants. finalStore is nil until Seal.
	isStopped  bool
	finalStore *StoreSummary
}

// GetSealer returns the node's only Sealer.
func (s *Service) GetSealer() *Sealer { return s.sealer }

// load durably invalidates the seal of state, and applies it to ledger if it was valid. view is that of state.
func (s *Sealer) load(state *savedState, view *View, ledger *voting.Ledger) error {
	removedStamp := s.boot.remove()
	content, err := s.marker.read()
	if err != nil || len(content) == 0 {
		return err
	}
	if err := s.marker.account.RetryWithReserve(s.marker.remove); err != nil {
		return fmt.Errorf("remove %s: %w", s.marker.name, err)
	}
	sealedStamp, bootStamp := parseStopMarker(content)
	s.isLatest = removedStamp != "" && removedStamp == bootStamp
	isSealed := func(file *stateFile) bool {
		stamp, err := readStamp(file.fs, file.name)
		return err == nil && stamp == sealedStamp
	}
	service := s.service
	isNewFounder := state.Authority == nil && service.tableState == lifecycle.TableInitial && service.isFounder[view.Self.Position()]
	switch {
	case isNewFounder && isSealed(service.state.firstStartFile):
		s.loaded = new(buildFirstSeal(view))
		ledger.RestoreSealed(voting.Sealed{}, 0)
	case state.Seal != nil && service.tableState == lifecycle.TableEstablished && isSealed(service.state.tableFile):
		s.loaded = &state.Seal.Process
		ledger.RestoreSealed(state.Seal.Ledger, service.getHolderExpiry())
	}
	return nil
}

func buildFirstSeal(view *View) cleanstop.Seal {
	var panel []lease.MemberID
	for _, member := range view.findPanel(view.Self.Position(), 1) {
		panel = append(panel, getMemberID(member))
	}
	var subjects []placement.Position
	for _, member := range view.listAffected(nil) {
		if view.isOnPanel(member.Position()) {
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
	s.service.mutex.Lock()
	defer s.service.mutex.Unlock()
	isOpened := s.service.leases.restarts.OpenSeal(*s.loaded, keys, s.isLatest)
	s.loaded = nil
	s.publishAwaited()
	return isOpened
}

// EndVotes ends the node's lease and its grants for the rest of the process.
func (s *Sealer) EndVotes() {
	s.service.mutex.Lock()
	defer s.service.mutex.Unlock()
	s.isStopped = true
	s.service.updateStanding(func(standing *Standing) { standing.LeaseExpiry = 0 })
}

// Seal saves the member table with a seal. store must be from after EndVotes.
func (s *Sealer) Seal(store StoreSummary) error {
	s.service.mutex.Lock()
	s.finalStore = &store
	s.service.mutex.Unlock()
	if err := s.service.SaveTable(); err != nil {
		return err
	}
	content, err := prepareStopMarker(s.marker.fs, s.service.state.tableFile.name, s.boot)
	if err != nil {
		return err
	}
	return s.marker.account.ReplaceFile(s.marker.fs, s.marker.name, content, &s.marker.size)
}

// buildSeal returns nil unless the process has stopped as a present member. The caller holds the mutex of service.
func (s *Sealer) buildSeal(standing *Standing) *savedSeal {
	if s.finalStore == nil || !standing.Self.IsPresent() {
		return nil
	}
	leases := &s.service.leases
	return &savedSeal{
		Process: leases.restarts.BuildSeal(s.service.heartbeats.processID, s.finalStore.Keys, leases.holder.Basis.Panel),
		Ledger:  standing.Ledger.Seal(standing.Retained, s.finalStore.Lacking),
	}
}

// dropClaim is for a node whose disk may be older than its last process. The caller holds the mutex of service.
func (s *Sealer) dropClaim() {
	s.loaded = nil
	s.service.leases.restarts.DropClaim()
	s.publishAwaited()
}

// updatePanels must follow the view with a newcomer, and precede its confirmation.
func (s *Sealer) updatePanels() {
	s.service.mutex.Lock()
	defer s.service.mutex.Unlock()
	s.updatePanelsLocked()
}

func (s *Sealer) updatePanelsLocked() {
	view := s.service.GetStanding().View
	s.service.leases.restarts.UpdatePanels(len(view.findPanel(s.service.position, 1)), view.isOnPanel)
}

// addTestimony requires the mutex of service.
func (s *Sealer) addTestimony(from lease.MemberID, testimony cleanstop.Testimony) {
	restarts := &s.service.leases.restarts
	if testimony == cleanstop.TestimonyRefutes && restarts.GetClaim().PredecessorID != 0 {
		s.service.logger.Warn("another process has run with this key since the disk's last stop", "witness", from.Position)
	}
	if restarts.AddTestimony(from, testimony) {
		s.service.changeLedger(func(ledger *voting.Ledger) { ledger.DistrustDisk(record.RangeSet{record.FullRange}) })
	}
}

// finishRound follows a round of heartbeats. The caller holds the mutex of service.
func (s *Sealer) finishRound() {
	if s.service.leases.restarts.FinishRound(s.service.hasLease()) {
		s.service.logger.Info("the panel has confirmed a clean start")
		s.service.updateStanding(func(standing *Standing) { standing.Ledger.ConfirmSeal() })
	}
	s.publishAwaited()
}

func (s *Sealer) getClaim() cleanstop.Claim {
	s.service.mutex.RLock()
	defer s.service.mutex.RUnlock()
	return s.service.leases.restarts.GetClaim()
}

// publishAwaited updates Standing.IsAwaitingTestimony. The caller holds the mutex of service.
func (s *Sealer) publishAwaited() {
	if isAwaited := s.service.leases.restarts.IsAwaited(); isAwaited != s.service.GetStanding().IsAwaitingTestimony {
		s.service.updateStanding(func(standing *Standing) { standing.IsAwaitingTestimony = isAwaited })
	}
}
