package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/vfs"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	stateDirectory     = "membership"
	stateFormatVersion = 1
	tombstoneRetention = 30 * 24 * time.Hour
	// minSaveInterval spaces the saves that changes of the node's own standing request.
	minSaveInterval = time.Second
)

var errNewerFormat = errors.New("newer format")

// savedState is the content of both state files. The table file has no SignedEvictions, and the votes file has nothing else.
type savedState struct {
	Members                 []savedMember        `cbor:"1,keyasint,omitempty"`
	Established             record.RangeSet      `cbor:"2,keyasint,omitempty"`
	SignedEvictions         []wire.Evict         `cbor:"3,keyasint,omitempty"`
	Unsettled               []placement.Position `cbor:"4,keyasint,omitempty"`
	Unconfirmed             record.RangeSet      `cbor:"5,keyasint,omitempty"`
	IsActivationUnconfirmed bool                 `cbor:"6,keyasint,omitempty"`
	AbsentHolders           []absentHolder       `cbor:"7,keyasint,omitempty"`
}

type savedMember struct {
	_            struct{} `cbor:",toarray"`
	Member       *identity.Member
	StoredAtUnix int64
}

// stateFile is a version byte, a CBOR savedState, and the big-endian CRC-32 of both.
type stateFile struct {
	fs      vfs.FS
	account *quota.Account
	name    string
	mutex   sched.Mutex // serializes saves, and protects size
	size    int64
}

func newStateFile(config Config, name string) *stateFile {
	return &stateFile{fs: config.FS, account: config.Account, name: stateDirectory + "/" + name, mutex: sched.NewMutex(config.Runtime)}
}

// load returns an empty state for a missing file.
func (f *stateFile) load() (state savedState, err error) {
	content, err := vfs.ReadFile(f.fs, f.name)
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	} else if err != nil {
		return state, err
	}
	f.size = int64(len(content))
	end := len(content) - crc32.Size
	if end < 1 || crc32.ChecksumIEEE(content[:end]) != binary.BigEndian.Uint32(content[end:]) {
		return state, fmt.Errorf("%s: checksum mismatch", f.name)
	}
	if content[0] != stateFormatVersion {
		return state, fmt.Errorf("%s has a %w: version %d, this build supports %d", f.name, errNewerFormat, content[0], stateFormatVersion)
	}
	decoder, err := cbor.DecOptions{MaxArrayElements: 1 << 24}.DecMode()
	if err != nil {
		return state, err
	}
	return state, decoder.Unmarshal(content[1:end], &state)
}

// save calls getState under the file's lock, so that an older state never overwrites a newer one.
func (f *stateFile) save(getState func() savedState) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	encoded, err := cbor.Marshal(getState())
	if err != nil {
		return err
	}
	content := append([]byte{stateFormatVersion}, encoded...)
	content = binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
	return replaceFile(f.fs, f.account, f.name, content, &f.size)
}

// replaceFile writes content to name, whose size is *accountedBytes, and updates that and account.
func replaceFile(fileSystem vfs.FS, account *quota.Account, name string, content []byte, accountedBytes *int64) error {
	size := int64(len(content))
	err := account.Reserve(quota.PriorityReserve, size)
	if err != nil {
		return err
	}
	if err = account.RetryWithReserve(func() error { return vfs.ReplaceFile(fileSystem, name, content) }); err == nil {
		size, *accountedBytes = *accountedBytes, size
	}
	account.Release(size)
	return err
}

// load fills the table from the network file and the saved state, and returns the state of the table file.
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
	for _, file := range []*stateFile{s.tableFile, s.votesFile} {
		state, err := file.load()
		if errors.Is(err, errNewerFormat) {
			return table, err
		} else if err != nil {
			s.logger.Warn("skipped a damaged membership file", "error", err)
			continue
		}
		for _, saved := range state.Members {
			if s.storeMember(saved.Member) {
				s.entries[saved.Member.Position()].storedAt = time.Unix(saved.StoredAtUnix, 0)
			}
		}
		if file == s.tableFile {
			table, s.isRestarted = state, len(state.Members) > 0
			s.unsettled = slices.DeleteFunc(s.unsettled, func(position placement.Position) bool { return !slices.Contains(state.Unsettled, position) })
		}
		s.signedEvictions = append(s.signedEvictions, state.SignedEvictions...)
	}
	return table, nil
}

func (s *Service) requestSave() { s.saveSignal.Notify() }

func (s *Service) runSaves() {
	for {
		isRequested := s.saveSignal.Wait(sched.AddJitter(s.runtime, s.network.LeaseDuration()))
		if changeCount, savedChangeCount := s.getChangeCounts(); isRequested || changeCount > savedChangeCount {
			if err := s.SaveTable(); err != nil {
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
	return s.SaveTable()
}

// SaveTable expires and archives old tombstones, and writes the table.
func (s *Service) SaveTable() error {
	var archiveErr error
	var changeCount int
	err := s.tableFile.save(func() savedState {
		archiveErr = s.retireTombstones()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		changeCount = s.changeCount
		standing := s.GetStanding()
		state := savedState{
			Members: make([]savedMember, len(s.members)), Unsettled: slices.Clone(s.unsettled), AbsentHolders: slices.Clone(s.absentHolders),
			Established: standing.Established, Unconfirmed: standing.Unconfirmed, IsActivationUnconfirmed: standing.IsActivationUnconfirmed,
		}
		for index, member := range s.members {
			state.Members[index] = savedMember{Member: member, StoredAtUnix: s.entries[member.Position()].storedAt.Unix()}
		}
		return state
	})
	if err == nil {
		s.mutex.Lock()
		s.savedChangeCount = max(s.savedChangeCount, changeCount)
		s.mutex.Unlock()
	}
	return errors.Join(err, archiveErr)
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

// listRemovableTombstones returns the settled tombstones of other members, oldest first.
// A founder's tombstone stays, because the network file would bring its first record back.
func (s *Service) listRemovableTombstones() (tombstones []*entry) {
	isKept := map[placement.Position]bool{s.position: true}
	for index := range s.network.Founders {
		isKept[s.network.Founders[index].Position()] = true
	}
	s.mutex.RLock()
	for _, position := range s.unsettled {
		isKept[position] = true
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

func (s *Service) saveVotes() error {
	return s.votesFile.save(func() savedState {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		return savedState{SignedEvictions: slices.Clone(s.signedEvictions)}
	})
}
