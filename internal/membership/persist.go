package membership

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/vfs"
)

const (
	tombstoneRetention = 30 * 24 * time.Hour
	// minSaveInterval spaces the saves that changes of the node's own standing request.
	minSaveInterval = time.Second
	// The table file is rewritten once the log exceeds both minLogLimitBytes and half of its size.
	minLogLimitBytes = 32 << 10
)

// load fills the table from the network file and the saved state, and returns the latest state of the table file and its log.
// Peers can supply the table again, so a damaged file is skipped.
func (s *Service) load(fileSystem vfs.FS) (table savedState, err error) {
	if err := errors.Join(fileSystem.MakeDirectory(stateDirectory), fileSystem.SyncDirectory(".")); err != nil {
		return table, err
	}
	for _, members := range [][]identity.Member{s.network.Founders, s.network.Revocations} {
		for index := range members {
			s.storeMember(&members[index])
		}
	}
	if err := s.archive.load(); err != nil {
		s.logger.Warn("skipped a damaged tombstone file", "error", err)
	}
	table, tableErr := s.tableFile.loadState()
	entries, logErr := s.logFile.loadLog(table.Generation)
	votes, votesErr := s.votesFile.loadState()
	if err := errors.Join(tableErr, logErr, votesErr); errors.Is(err, errNewerFormat) {
		return table, err
	} else if err != nil {
		s.logger.Warn("skipped a damaged membership file", "error", err)
	}
	s.signedEvictions = votes.SignedEvictions
	for _, table = range append([]savedState{table}, entries...) {
		for _, saved := range table.Members {
			if s.storeMember(saved.Member) {
				s.entries[saved.Member.Position()].storedAt = time.Unix(saved.StoredAtUnix, 0)
			}
		}
	}
	s.laterActivations, s.grantees = table.LaterActivations, table.Grantees
	return table, nil
}

func (s *Service) requestSave() { s.saveSignal.Notify() }

func (s *Service) runSaves() {
	for {
		isRequested := s.saveSignal.Wait(sched.AddJitter(s.runtime, s.network.LeaseDuration()))
		if changeCount, savedChangeCount := s.getChangeCounts(); isRequested || changeCount > savedChangeCount {
			s.saveMutex.Lock()
			err := s.saveState(s.logFile.size > max(minLogLimitBytes, s.tableFile.size/2))
			if s.saveMutex.Unlock(); err != nil {
				s.logger.Warn("cannot save the member table", "error", err)
			}
			sched.Sleep(s.runtime, minSaveInterval)
		}
	}
}

func (s *Service) getChangeCounts() (changeCount, savedChangeCount int) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.changeCount, s.savedChangeCount
}

// saveChanges returns once every earlier change of the table is durable. Concurrent calls share a save.
func (s *Service) saveChanges() error {
	requiredCount, _ := s.getChangeCounts()
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	if _, savedChangeCount := s.getChangeCounts(); savedChangeCount >= requiredCount {
		return nil
	}
	return s.saveState(false)
}

// SaveTable expires and archives old tombstones, writes the table and empties the log.
func (s *Service) SaveTable() error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	return s.saveState(true)
}

// saveState appends the changes to the log. It rewrites the table instead if shouldRewrite, at the first save of a process, and after
// a failure, so that no entry ever follows a torn one. The caller holds saveMutex.
func (s *Service) saveState(shouldRewrite bool) error {
	if !shouldRewrite && s.generation != 0 {
		state, changeCount := s.takeChanges(false)
		if state.Generation = s.generation; s.logFile.appendEntry(state) == nil {
			s.markSaved(changeCount)
			return nil
		}
	}
	s.generation = 0
	archiveErr := s.retireTombstones()
	state, changeCount := s.takeChanges(true)
	var random [8]byte
	s.runtime.FillRandom(random[:])
	state.Generation = binary.BigEndian.Uint64(random[:]) | 1
	if err := s.tableFile.replaceState(state); err != nil {
		return errors.Join(err, archiveErr)
	}
	s.markSaved(changeCount)
	if err := s.logFile.resetLog(); err != nil {
		return errors.Join(err, archiveErr)
	}
	s.generation = state.Generation
	return archiveErr
}

// takeChanges returns the state with every member, or with those that changed since the previous call.
func (s *Service) takeChanges(hasEveryMember bool) (state savedState, changeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropFormerGrantees()
	standing, members := s.GetStanding(), s.unsaved
	if s.unsaved = nil; hasEveryMember {
		members = s.members
	}
	state = savedState{
		Members: make([]savedMember, 0, len(members)), Ledger: standing.Ledger.Export(standing.Retained, s.readClock()),
		Unconfirmed: standing.Unconfirmed, IsActivationUnconfirmed: standing.IsActivationUnconfirmed,
		LaterActivations: slices.Clone(s.laterActivations), Grantees: slices.Clone(s.grantees),
	}
	for _, member := range members {
		if known := s.entries[member.Position()]; known != nil && known.member == member {
			state.Members = append(state.Members, savedMember{Member: member, StoredAtUnix: known.storedAt.Unix()})
		}
	}
	return state, s.changeCount
}

func (s *Service) markSaved(changeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.savedChangeCount = changeCount
}

// retireTombstones drops the expired tombstones, and moves the oldest of the rest to the archive.
func (s *Service) retireTombstones() error {
	tombstones, now, retiredCount := s.listRemovableTombstones(), s.runtime.WallTime(), 0
	for retiredCount < len(tombstones) && now.Sub(tombstones[retiredCount].storedAt) > tombstoneRetention {
		retiredCount++
	}
	expiryErr := s.archive.expireFiles(now)
	var err error
	for err == nil && len(tombstones)-retiredCount >= 2*archiveFileCapacity {
		if err = s.archive.appendFile(tombstones[retiredCount:][:archiveFileCapacity]); err == nil {
			retiredCount += archiveFileCapacity
		}
	}
	if retiredCount > 0 {
		s.removeTombstones(tombstones[:retiredCount])
	}
	return errors.Join(err, expiryErr)
}

// listRemovableTombstones returns the tombstones of other members that are not former holders, oldest first.
// A founder's tombstone stays, because the network file would bring its first record back.
func (s *Service) listRemovableTombstones() (tombstones []*entry) {
	isKept := map[placement.Position]bool{s.position: true}
	for index := range s.network.Founders {
		isKept[s.network.Founders[index].Position()] = true
	}
	s.mutex.RLock()
	for holder := range s.GetStanding().Ledger.WalkFormerHolders() {
		isKept[holder.Position] = true
	}
	for _, member := range s.members {
		if member.GetState() == identity.StateDeparted && !isKept[member.Position()] {
			tombstones = append(tombstones, s.entries[member.Position()])
		}
	}
	s.mutex.RUnlock()
	slices.SortStableFunc(tombstones, func(a, b *entry) int { return a.storedAt.Compare(b.storedAt) })
	return tombstones
}

// removeTombstones removes those of tombstones that no record has superseded meanwhile.
func (s *Service) removeTombstones(tombstones []*entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, known := range tombstones {
		if position := known.member.Position(); s.entries[position] == known {
			delete(s.entries, position)
			delete(s.positions, known.member.Certificate.PublicKey)
		}
	}
	s.members = slices.DeleteFunc(s.members, func(member *identity.Member) bool {
		return !member.IsPresent() && s.entries[member.Position()] == nil
	})
}

// saveVotes reads the votes under votesMutex, so that an older list never overwrites a newer one.
func (s *Service) saveVotes() error {
	s.votesMutex.Lock()
	defer s.votesMutex.Unlock()
	s.mutex.RLock()
	state := savedState{SignedEvictions: slices.Clone(s.signedEvictions)}
	s.mutex.RUnlock()
	return s.votesFile.replaceState(state)
}
