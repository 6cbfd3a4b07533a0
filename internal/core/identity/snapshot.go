package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

const (
	snapshotDomain        = "fenwick snapshot v1\x00"
	snapshotFormatVersion = 1

	// SnapshotHeaderSize is the encoded size of a SnapshotHeader.
	SnapshotHeaderSize = 1 + 3*4 + sha256.Size + len(Signature{})
	// MaxSnapshotSize holds 40,000 founders on 32 rings and a million other members.
	MaxSnapshotSize = 64 << 20
)

// ErrInvalidSnapshot reports a membership snapshot that is malformed or wrongly signed.
var ErrInvalidSnapshot = errors.New("invalid membership snapshot")

// SnapshotHeader starts an encoded snapshot, in big-endian order. A SnapshotBody in CBOR follows it.
// It verifies by itself, so a node downloads a body only once it knows that the authority has signed a newer one.
type SnapshotHeader struct {
	FormatVersion uint8
	Generation    Generation
	// Sequence orders the snapshots of one generation. It is 0 for the one that starts the generation.
	Sequence   uint32
	BodySize   uint32
	BodyDigest [sha256.Size]byte
	// Signature is the authority's, of the other fields.
	Signature Signature
}

// SnapshotBody lists every member that the authority has admitted. A reader ignores keys that it does not know.
type SnapshotBody struct {
	// Founders are active from the start of the generation.
	Founders []SnapshotFounder `cbor:"1,keyasint,omitempty"`
	// Others are the admitted members that are neither founders nor declared lost. They can enter only through StateJoining.
	Others      []placement.Position `cbor:"2,keyasint,omitempty"`
	Revocations []Member             `cbor:"3,keyasint,omitempty"`
	// AssumesStopped is the authority's declaration that the members which never answer run no network of their own.
	AssumesStopped bool `cbor:"4,keyasint,omitempty"`
	// Contacts has the last known addresses of Others.
	Contacts []SnapshotContact `cbor:"5,keyasint,omitempty"`
	// MayOmitMembers is false only if the authority has declared that its ledger is current. Nothing else can show that.
	MayOmitMembers bool `cbor:"6,keyasint,omitempty"`
	// SharedKeys has the positions among Others of each key with several certificates. Its node answers for all of them.
	SharedKeys [][]placement.Position `cbor:"7,keyasint,omitempty"`
}

// SnapshotContact is a member to notify of the generation.
type SnapshotContact struct {
	_         struct{} `cbor:",toarray"`
	Position  placement.Position
	PublicKey PublicKey
	Addresses []string
}

// SnapshotFounder is a member that was running when the authority signed the snapshot.
type SnapshotFounder struct {
	_      struct{} `cbor:",toarray"`
	Record Member
	// ProcessID names the only process of the member for which the snapshot is a current member table.
	ProcessID uint64
}

// Snapshot is the authority's signed list of a network's members.
type Snapshot struct {
	SnapshotHeader
	SnapshotBody
}

// SignSnapshot returns the encoded snapshot that starts generation with body.
func SignSnapshot(authority PrivateKey, generation Generation, body *SnapshotBody) ([]byte, error) {
	encoded, err := cbor.Marshal(body)
	if err != nil {
		return nil, err
	}
	header := SnapshotHeader{
		FormatVersion: snapshotFormatVersion, Generation: generation,
		BodySize: uint32(len(encoded)), BodyDigest: sha256.Sum256(encoded),
	}
	header.Signature = authority.Sign(header.buildMessage(authority.Public()))
	return append(header.Encode(), encoded...), header.verify(authority.Public())
}

// Encode returns the SnapshotHeaderSize bytes of h.
func (h *SnapshotHeader) Encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, h) // Every field has a fixed size.
	return encoded
}

func (h *SnapshotHeader) buildMessage(authority PublicKey) []byte {
	return slices.Concat([]byte(snapshotDomain), authority[:], h.Encode()[:SnapshotHeaderSize-len(h.Signature)])
}

func (h *SnapshotHeader) verify(authority PublicKey) error {
	switch {
	case h.FormatVersion != snapshotFormatVersion:
		return fmt.Errorf("%w: format version %d, this build supports %d", ErrInvalidSnapshot, h.FormatVersion, snapshotFormatVersion)
	case !authority.Verify(h.buildMessage(authority), h.Signature):
		return fmt.Errorf("%w: it is not signed by authority %s", ErrInvalidSnapshot, authority)
	case h.Generation == revocationGeneration:
		return fmt.Errorf("%w: generation %d is reserved", ErrInvalidSnapshot, h.Generation)
	case h.GetSnapshotSize() > MaxSnapshotSize:
		return fmt.Errorf("%w: size %d bytes, limit %d bytes", ErrInvalidSnapshot, h.GetSnapshotSize(), MaxSnapshotSize)
	}
	return nil
}

// GetSnapshotSize returns the size of the encoded snapshot, including h.
func (h *SnapshotHeader) GetSnapshotSize() int { return SnapshotHeaderSize + int(h.BodySize) }

// ParseSnapshotHeader returns the header at the start of content, or an error wrapping ErrInvalidSnapshot.
func ParseSnapshotHeader(content []byte, authority PublicKey) (header SnapshotHeader, err error) {
	if _, err := binary.Decode(content, binary.BigEndian, &header); err != nil {
		return header, fmt.Errorf("%w: size %d bytes, expected at least %d", ErrInvalidSnapshot, len(content), SnapshotHeaderSize)
	}
	return header, header.verify(authority)
}

// ParseSnapshot returns the snapshot in content, or an error wrapping ErrInvalidSnapshot.
// The header's signature covers the member records, so it does not verify them one by one.
func ParseSnapshot(content []byte, authority PublicKey) (*Snapshot, error) {
	header, err := ParseSnapshotHeader(content, authority)
	if err != nil {
		return nil, err
	}
	body := content[SnapshotHeaderSize:]
	if sha256.Sum256(body) != header.BodyDigest {
		return nil, fmt.Errorf("%w: its body of %d bytes is not the signed one of %d", ErrInvalidSnapshot, len(body), header.BodySize)
	}
	decoder, err := cbor.DecOptions{MaxArrayElements: MaxSnapshotSize / len(placement.Position{})}.DecMode()
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{SnapshotHeader: header}
	if err := decoder.Unmarshal(body, &snapshot.SnapshotBody); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
	}
	return snapshot, nil
}
