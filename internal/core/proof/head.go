package proof

import (
	"encoding/binary"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const headDomain = "fenwick log head v1\x00"

// maxDeletionCount fits in the 5 bytes that a network log has for it.
const maxDeletionCount = 1<<40 - 1

// HeadHash is the first half of the hash of an entry of a prune log.
type HeadHash [16]byte

// MarshalBinary implements encoding.BinaryMarshaler.
func (h HeadHash) MarshalBinary() ([]byte, error) { return h[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (h *HeadHash) UnmarshalBinary(data []byte) error {
	return record.DecodeBinary("head hash", h[:], data)
}

// LogHead commits a member to its prune log up to one entry.
type LogHead struct {
	_ struct{} `cbor:",toarray"`
	// DeletionCount is the confirmed deletions of the chain up to and including the entry.
	DeletionCount int64
	Hash          HeadHash
}

// IsValid reports whether a notary records h. A log without deletions has no head.
func (h LogHead) IsValid() bool { return h.DeletionCount > 0 && h.DeletionCount <= maxDeletionCount }

// SignedHead is a LogHead that other members can pass on to a notary.
type SignedHead struct {
	_      struct{} `cbor:",toarray"`
	Member identity.PublicKey
	Head   LogHead
	// LogStartedAt is the latest start of a network log that Member knew. It shows that the head is not an old one.
	LogStartedAt int64
	Signature    identity.Signature
}

func (h SignedHead) buildMessage(authority identity.PublicKey) []byte {
	message := slices.Concat([]byte(headDomain), authority[:], h.Member[:], h.Head.Hash[:])
	message = binary.BigEndian.AppendUint64(message, uint64(h.Head.DeletionCount))
	return binary.BigEndian.AppendUint64(message, uint64(h.LogStartedAt))
}

// SignHead returns head with the signature of key, for the network of authority.
func SignHead(authority identity.PublicKey, key identity.PrivateKey, head LogHead, logStartedAt int64) SignedHead {
	signed := SignedHead{Member: key.Public(), Head: head, LogStartedAt: logStartedAt}
	signed.Signature = key.Sign(signed.buildMessage(authority))
	return signed
}

// Verify reports whether h is a valid head that h.Member has signed for the network of authority.
func (h SignedHead) Verify(authority identity.PublicKey) bool {
	return h.Head.IsValid() && h.Member.Verify(h.buildMessage(authority), h.Signature)
}
