package statefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/rules/cleanstop"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// AllowanceCharge is an upper bound on the bytes that a revoked key has had stored.
type AllowanceCharge struct {
	_         struct{} `cbor:",toarray"`
	PublicKey identity.PublicKey
	ByteCount int64
}

// Seal is in each state that a process saves after it has stopped.
type Seal struct {
	Process cleanstop.Seal `cbor:"1,keyasint"`
	Ledger  voting.Sealed  `cbor:"2,keyasint"`
	// Silences has the members on whose panels the node is. It is optional in version 5, like Process.IntermediateIDs: earlier readers skip both.
	Silences []Silence `cbor:"3,keyasint,omitempty"`
}

// Silence is how long the node has had no heartbeat from Member, as in lease.Signer.
type Silence struct {
	_        struct{} `cbor:",toarray"`
	Member   lease.MemberID
	Duration time.Duration
}

// Acknowledgements has the revocations that each grantee is known to have. The member table has the revocations, but not their order.
type Acknowledgements struct {
	_      struct{} `cbor:",toarray"`
	Digest wire.Version
	// Latest has the positions of the last revocations, in the order in which the table stored them.
	Latest   []placement.Position
	Grantees []Acknowledgement
}

// Acknowledgement is a grantee that has all but the last MissingCount revocations.
type Acknowledgement struct {
	_            struct{} `cbor:",toarray"`
	Position     placement.Position
	MissingCount uint8
}

// MissedRemovals applies to a table whose revocations have RevocationDigest. The network file can add others at a start.
type MissedRemovals struct {
	_                struct{} `cbor:",toarray"`
	RevocationDigest wire.Version
	Grantees         []GranteeRemovals
}

// GranteeRemovals counts the removals that the grantee at Position may have missed.
type GranteeRemovals struct {
	_        struct{} `cbor:",toarray"`
	Position placement.Position
	Missed   lease.MissedRemovals
}

const (
	Directory = "membership"
	// stateFormatVersion 2 adds the log and the fields from Generation on. Version 1 loads with those at zero.
	// Version 3 has Ledger in place of Established, Unsettled, AbsentHolders and the keys 10 to 13, and adds the later fields.
	// Version 4 adds the fields from IsProvisional on. It may have member records with an address sequence, and those that a founder has signed at incarnation 0.
	// Version 5 adds the fields after RevokedRecords.
	// Version 6 adds Base and RemovedFromBase.
	stateFormatVersion = 6
	// storeGenerationVersion is the first whose ledger has the generation of the store.
	storeGenerationVersion = 4
)

var (
	errNewerFormat  = errors.New("newer format")
	errOtherNetwork = errors.New("the data directory belongs to another network; restore its network file and certificate, or use a new directory")
	errUnreadable   = errors.New("cannot read a membership file")
)

// State is the content of each state file and log entry. The votes file alone has SignedEvictions, the hand-over file AllowanceCharges, and they have nothing else.
// A log entry has the Members that changed since the previous entry, and the other fields in full.
type State struct {
	Members                 []membertable.SavedMember `cbor:"1,keyasint,omitempty"`
	Established             record.RangeSet           `cbor:"2,keyasint,omitempty"`
	SignedEvictions         []lease.MemberID          `cbor:"3,keyasint,omitempty"`
	Unsettled               []placement.Position      `cbor:"4,keyasint,omitempty"`
	Unconfirmed             record.RangeSet           `cbor:"5,keyasint,omitempty"`
	IsActivationUnconfirmed bool                      `cbor:"6,keyasint,omitempty"`
	AbsentHolders           []absentHolder            `cbor:"7,keyasint,omitempty"`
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
	IsProvisional    bool                       `cbor:"20,keyasint,omitempty"`
	Acknowledgements *Acknowledgements          `cbor:"21,keyasint,omitempty"`
	MissedRemovals   MissedRemovals             `cbor:"22,keyasint,omitzero"`
	AllowanceCharges []AllowanceCharge          `cbor:"23,keyasint,omitempty"`
	RevokedRecords   []*identity.Member         `cbor:"24,keyasint,omitempty"`
	Retirement       membertable.RetirementMark `cbor:"44,keyasint,omitzero"`
	// NetworkGeneration is that of Members.
	NetworkGeneration identity.Generation `cbor:"30,keyasint,omitempty"`
	Seal              *Seal               `cbor:"50,keyasint,omitempty"`
	// MayLackTombstones is that of membership.LocalState. It is optional in version 5, whose earlier readers skip it.
	MayLackTombstones bool `cbor:"51,keyasint,omitempty"`
	// MissedActivations is a lifecycle.MissedActivations, and optional in the same way.
	MissedActivations []placement.Position `cbor:"57,keyasint,omitempty"`
	// HasLostTable is that of membership.LocalState, and optional in the same way.
	HasLostTable bool `cbor:"58,keyasint,omitempty"`
	// CopiedActivations is that of membership.LocalState, and optional in the same way.
	CopiedActivations []placement.Position `cbor:"59,keyasint,omitempty"`
	// Counter is the lease.Reply.SavedCounter of the node, and optional in the same way.
	Counter uint64 `cbor:"62,keyasint,omitempty"`
	// Base, unless nil, names the records that the table has before RemovedFromBase and then Members apply. Only the table file has both.
	Base            *memberbase.Hash     `cbor:"70,keyasint,omitempty"`
	RemovedFromBase []placement.Position `cbor:"71,keyasint,omitempty"`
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

// CheckAuthority returns an error unless s was saved in the network of authority. Before format version 3, only the certificates tell.
func (s *State) CheckAuthority(authority identity.PublicKey) error {
	if s.Authority != nil {
		if *s.Authority != authority {
			return fmt.Errorf("%w: its member table has authority %s, expected %s", errOtherNetwork, s.Authority, authority)
		}
		return nil
	}
	for _, saved := range s.Members {
		if err := saved.Member.Certificate.Verify(authority); err != nil {
			return fmt.Errorf("%w: %w", errOtherNetwork, err)
		}
	}
	return nil
}

// encodeState returns a version byte, state in CBOR, and the big-endian CRC-32 of both.
func encodeState(state State) ([]byte, error) { return encodeStateAt(0, state) }

// encodeStateAt returns offset zero bytes, followed by the result of encodeState.
func encodeStateAt(offset int, state State) ([]byte, error) {
	// A buffer that grows by doubling would allocate several times the size of a large table.
	const memberBytes, voteBytes = 640, 104
	estimatedBytes := bytes.MinRead
	for _, saved := range state.Members {
		estimatedBytes += memberBytes + voteBytes*len(saved.Member.Evictions)
	}
	buffer := bytes.NewBuffer(append(make([]byte, offset, offset+estimatedBytes), stateFormatVersion))
	err := cbor.MarshalToBuffer(state, buffer)
	return binary.BigEndian.AppendUint32(buffer.Bytes(), crc32.ChecksumIEEE(buffer.Bytes()[offset:])), err
}

// DecodeState is the inverse of encodeState. It accepts every earlier format version.
func DecodeState(content []byte) (state State, err error) {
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
	if content[0] < storeGenerationVersion { // Nothing shows that the store is as recent as this history, so it resolves no eviction.
		state.Ledger.PreviouslyComplete, state.Ledger.History = state.Ledger.History.Add(state.Established...), nil
	}
	return state, err
}

// IsFatalLoadError reports whether err is from a file that may be intact, but is unreadable or has a newer format.
func IsFatalLoadError(err error) bool {
	return errors.Is(err, errNewerFormat) || errors.Is(err, errUnreadable)
}
