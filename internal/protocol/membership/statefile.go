package membership

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

const (
	stateDirectory = "membership"
	// stateFormatVersion 2 adds the log and the fields from Generation on. Version 1 loads with those at zero.
	// Version 3 has Ledger in place of Established, Unsettled, AbsentHolders and the keys 10 to 13, and adds the later fields.
	// Version 4 adds the fields from IsProvisional on. It may have member records with an address sequence, and those that a founder has signed at incarnation 0.
	// Version 5 adds the fields after RevokedRecords.
	stateFormatVersion = 5
	logLengthSize      = 4
	// A full log grows by its size, and at most by maxLogGrowthBytes.
	maxLogGrowthBytes = 256 << 10
)

var (
	errNewerFormat = errors.New("newer format")
	errUnreadable  = errors.New("cannot read a membership file")
)

// savedState is the content of each state file and log entry. The votes file alone has SignedEvictions, the hand-over file AllowanceCharges, and they have nothing else.
// A log entry has the Members that changed since the previous entry, and the other fields in full.
type savedState struct {
	Members                 []savedMember        `cbor:"1,keyasint,omitempty"`
	Established             record.RangeSet      `cbor:"2,keyasint,omitempty"`
	SignedEvictions         []lease.MemberID     `cbor:"3,keyasint,omitempty"`
	Unsettled               []placement.Position `cbor:"4,keyasint,omitempty"`
	Unconfirmed             record.RangeSet      `cbor:"5,keyasint,omitempty"`
	IsActivationUnconfirmed bool                 `cbor:"6,keyasint,omitempty"`
	AbsentHolders           []absentHolder       `cbor:"7,keyasint,omitempty"`
	// Generation is a random number that ties log entries to one version of the table file.
	Generation        uint64               `cbor:"8,keyasint,omitempty"`
	LaterActivations  []placement.Position `cbor:"9,keyasint,omitempty"`
	Version2Grantees  []version2Grantee    `cbor:"10,keyasint,omitempty"`
	Ledger            voting.Saved         `cbor:"14,keyasint,omitempty"`
	Authority         *identity.PublicKey  `cbor:"16,keyasint,omitempty"`
	Grantees          []lease.Grantee      `cbor:"17,keyasint,omitempty"`
	LeaseBasis        lease.Basis          `cbor:"18,keyasint,omitzero"`
	EvictedSinceLapse []lease.MemberID     `cbor:"19,keyasint,omitempty"`
	// IsProvisional marks a table that is not lifecycle.TableEstablished.
	IsProvisional    bool                   `cbor:"20,keyasint,omitempty"`
	Acknowledgements *savedAcknowledgements `cbor:"21,keyasint,omitempty"`
	MissedRemovals   savedMissedRemovals    `cbor:"22,keyasint,omitzero"`
	AllowanceCharges []allowanceCharge      `cbor:"23,keyasint,omitempty"`
	RevokedRecords   []*identity.Member     `cbor:"24,keyasint,omitempty"`
	Retirement       retirementMark         `cbor:"44,keyasint,omitzero"`
	// NetworkGeneration is that of Members.
	NetworkGeneration identity.Generation `cbor:"30,keyasint,omitempty"`
	Seal              *savedSeal          `cbor:"50,keyasint,omitempty"`
}

type version2Grantee struct {
	_            struct{} `cbor:",toarray"`
	Position     placement.Position
	ProgressMark uint64
}

// absentHolder is a former holder in format version 2.
type absentHolder struct {
	_        struct{} `cbor:",toarray"`
	Position placement.Position
	Keys     record.RangeSet
}

type savedMember struct {
	_            struct{} `cbor:",toarray"`
	Member       *identity.Member
	StoredAtUnix int64
}

// encodeState returns a version byte, state in CBOR, and the big-endian CRC-32 of both.
func encodeState(state savedState) ([]byte, error) {
	// A buffer that grows by doubling would allocate several times the size of a large table.
	const memberBytes, voteBytes = 640, 104
	estimatedBytes := bytes.MinRead
	for _, saved := range state.Members {
		estimatedBytes += memberBytes + voteBytes*len(saved.Member.Evictions)
	}
	buffer := bytes.NewBuffer(append(make([]byte, 0, estimatedBytes), stateFormatVersion))
	err := cbor.MarshalToBuffer(state, buffer)
	return binary.BigEndian.AppendUint32(buffer.Bytes(), crc32.ChecksumIEEE(buffer.Bytes())), err
}

func decodeState(content []byte) (state savedState, err error) {
	end := len(content) - crc32.Size
	if end < 1 || crc32.ChecksumIEEE(content[:end]) != binary.BigEndian.Uint32(content[end:]) {
		return state, errors.New("checksum mismatch")
	}
	if content[0] > stateFormatVersion {
		return state, fmt.Errorf("%w: version %d, this build supports up to %d", errNewerFormat, content[0], stateFormatVersion)
	}
	decoder, err := cbor.DecOptions{MaxArrayElements: 1 << 24}.DecMode()
	if err != nil {
		return state, err
	}
	err = decoder.Unmarshal(content[1:end], &state)
	return state, err
}

// stateFile is either one encoded savedState, or a log of them, each after its big-endian 32-bit length.
type stateFile struct {
	fs      vfs.FS
	account *quota.Account
	name    string
	size    int64
	// logEnd is the offset of a log's next entry. Zeros or entries of earlier generations follow it.
	logEnd int64
}

func newStateFile(config Config, name string) *stateFile {
	return &stateFile{fs: config.FS, account: config.Account, name: stateDirectory + "/" + name}
}

// read returns nil for a missing file.
func (f *stateFile) read() ([]byte, error) {
	content, err := vfs.ReadFile(f.fs, f.name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", errUnreadable, f.name, err)
	}
	f.size = int64(len(content))
	return content, nil
}

// loadState returns an empty state for a missing file.
func (f *stateFile) loadState() (savedState, error) {
	content, err := f.read()
	if err != nil || content == nil {
		return savedState{}, err
	}
	state, err := decodeState(content)
	if err != nil {
		return savedState{}, fmt.Errorf("%s: %w", f.name, err)
	}
	return state, nil
}

func (f *stateFile) replaceState(state savedState) error {
	content, err := encodeState(state)
	if err != nil {
		return err
	}
	return f.account.ReplaceFile(f.fs, f.name, content, &f.size)
}

// loadLog returns the intact entries of generation. No entry is appended after a torn one, so invalid bytes before an entry are damage,
// which it reports as an error beside the entries.
func (f *stateFile) loadLog(generation uint64) (entries []savedState, err error) {
	content, err := f.read()
	for offset, validEnd := 0, 0; offset+logLengthSize < len(content); {
		state, size := decodeLogEntry(content[offset:])
		if size == 0 {
			offset++
			continue
		}
		if state.Generation != generation {
			break
		}
		if offset > validEnd {
			err = fmt.Errorf("%s: bytes %d to %d are not a valid entry", f.name, validEnd, offset)
		}
		offset += size
		entries, validEnd = append(entries, state), offset
	}
	return entries, err
}

// decodeLogEntry returns the entry at the start of content, which is longer than logLengthSize, and its size. The size is zero for an invalid entry.
func decodeLogEntry(content []byte) (state savedState, size int) {
	end := logLengthSize + int64(binary.BigEndian.Uint32(content))
	if end > int64(len(content)) || content[logLengthSize] > stateFormatVersion {
		return state, 0
	}
	state, err := decodeState(content[logLengthSize:end])
	if err != nil {
		return savedState{}, 0
	}
	return state, int(end)
}

// resetLog makes the file exist durably. Its truncation becomes durable with the next entry.
func (f *stateFile) resetLog() error {
	return f.account.RetryWithReserve(func() error {
		file, err := f.fs.Create(f.name)
		if err != nil {
			return err
		}
		f.account.Release(f.size)
		f.size, f.logEnd = 0, 0
		return errors.Join(file.Close(), f.fs.SyncDirectory(stateDirectory))
	})
}

// appendEntry adds state with one fsync. After an error, resetLog must precede the next entry.
// Most entries overwrite allocated blocks, so that their fsync need not wait for the filesystem's journal.
func (f *stateFile) appendEntry(state savedState) error {
	encoded, err := encodeState(state)
	if err != nil {
		return err
	}
	content, offset := append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...), f.logEnd
	f.logEnd += int64(len(content))
	if f.logEnd > f.size {
		paddingBytes := min(f.size, maxLogGrowthBytes)
		if err := f.account.Reserve(quota.PriorityReserve, f.logEnd+paddingBytes-f.size); err != nil {
			return err
		}
		content, f.size = append(content, make([]byte, paddingBytes)...), f.logEnd+paddingBytes
	}
	file, err := f.fs.Open(f.name)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, offset); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
