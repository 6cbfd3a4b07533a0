package proof

import "github.com/fenwick-commons/fenwick/internal/core/record"

// maxDeletionCount keeps a sum over all members of a network within 63 bits.
const maxDeletionCount = 1 << 40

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
