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
	Members         []savedMember        `cbor:"1,keyasint,omitempty"`
	Established     record.RangeSet      `cbor:"2,keyasint,omitempty"`
	SignedEvictions []wire.Evict         `cbor:"3,keyasint,omitempty"`
	Unsettled       []placement.Position `cbor:"4,keyasint,omitempty"`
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
	size := int64(len(content))
	if err := f.account.Reserve(quota.PriorityReserve, size); err != nil {
		return err
	}
	if err = f.account.RetryWithReserve(func() error { return vfs.ReplaceFile(f.fs, f.name, content) }); err == nil {
		size, f.size = f.size, size
	}
	f.account.Release(size)
	return err
}

// load fills the table from the network file and the saved state, and returns the established keys.
// Peers can supply the table again, so a damaged file is skipped.
func (s *Service) load(fileSystem vfs.FS) (established record.RangeSet, err error) {
	if err := errors.Join(fileSystem.MakeDirectory(stateDirectory), fileSystem.SyncDirectory(".")); err != nil {
		return nil, err
	}
	for _, members := range [][]identity.Member{s.network.Founders, s.network.Revocations} {
		for index := range members {
			s.storeMember(&members[index])
		}
	}
	for _, file := range []*stateFile{s.tableFile, s.votesFile} {
		state, err := file.load()
		if errors.Is(err, errNewerFormat) {
			return nil, err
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
			s.unsettled = slices.DeleteFunc(s.unsettled, func(position placement.Position) bool { return !slices.Contains(state.Unsettled, position) })
		}
		established, s.signedEvictions = established.Add(state.Established...), append(s.signedEvictions, state.SignedEvictions...)
	}
	return established, nil
}

func (s *Service) requestSave() { s.saveSignal.Notify() }

func (s *Service) runSaves() {
	for {
		isRequested := s.saveSignal.Wait(sched.AddJitter(s.runtime, s.network.LeaseDuration()))
		s.mutex.RLock()
		isDirty := s.isTableDirty
		s.mutex.RUnlock()
		if isRequested || isDirty {
			if err := s.SaveTable(); err != nil {
				s.logger.Warn("cannot save the member table", "error", err)
			}
			sched.Sleep(s.runtime, minSaveInterval)
		}
	}
}

// SaveTable expires old tombstones and writes the table.
func (s *Service) SaveTable() error {
	return s.tableFile.save(func() savedState {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isTableDirty = false
		state, now := savedState{Established: s.GetStanding().Established, Unsettled: slices.Clone(s.unsettled)}, s.runtime.WallTime()
		for _, known := range s.listEntries() {
			position := known.member.Position()
			// A founder's tombstone stays, because the network file would bring its first record back.
			isFounder := func(founder identity.Member) bool { return founder.Position() == position }
			if known.version == 0 && now.Sub(known.storedAt) > tombstoneRetention && position != s.position &&
				!slices.Contains(s.unsettled, position) && !slices.ContainsFunc(s.network.Founders, isFounder) {
				delete(s.entries, position)
				delete(s.positions, known.member.Certificate.PublicKey)
				continue
			}
			state.Members = append(state.Members, savedMember{Member: known.member, StoredAtUnix: known.storedAt.Unix()})
		}
		return state
	})
}

func (s *Service) saveVotes() error {
	return s.votesFile.save(func() savedState {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		return savedState{SignedEvictions: slices.Clone(s.signedEvictions)}
	})
}
