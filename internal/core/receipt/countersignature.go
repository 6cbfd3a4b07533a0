package receipt

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const countersignatureDomain = "fenwick receipt countersignature v1\x00"

// SignerMask has the bit 1<<i for element i of a record's signatures.
type SignerMask uint8

// Has reports whether the bit of the signature at index is set.
func (m SignerMask) Has(index int) bool { return m>>index&1 == 1 }

// Countersignature is a notary's statement that a record's signatures existed at SignedAt, and that the signers in
// GroupSigners were then a write quorum of its close group.
type Countersignature struct {
	Notary identity.PublicKey `json:"notary"`
	// SignedAt is in seconds since the Unix epoch, by the notary's clock.
	SignedAt     int64              `json:"signed_at"`
	GroupSigners SignerMask         `json:"group_signers"`
	Signature    identity.Signature `json:"signature"`
}

// Claim is what a notary learns of a Record. It need not verify the signatures, because every verifier does.
type Claim struct {
	_   struct{} `cbor:",toarray"`
	Key record.Key
	// Digest covers the record's size and signatures.
	Digest record.Key
	// Signers is parallel to those signatures.
	Signers []identity.PublicKey
}

// NewClaim returns the claim of item, whose signatures are by signers.
func NewClaim(item *Record, signers []identity.PublicKey) Claim {
	content := binary.BigEndian.AppendUint32(nil, item.Size)
	for _, signature := range item.Signatures {
		content = append(binary.BigEndian.AppendUint64(content, uint64(signature.SignedAt)), signature.Signature[:]...)
	}
	return Claim{Key: item.Key, Digest: sha256.Sum256(content), Signers: signers}
}

// BuildMessage returns the bytes that a notary signs.
func (c Claim) BuildMessage(authority identity.PublicKey, signedAt int64, groupSigners SignerMask) []byte {
	message := slices.Concat([]byte(countersignatureDomain), authority[:], c.Key[:], c.Digest[:])
	message = append(binary.BigEndian.AppendUint64(message, uint64(signedAt)), byte(groupSigners))
	for _, signer := range c.Signers {
		message = append(message, signer[:]...)
	}
	return message
}

// Verify reports whether countersignature is that of its notary for c, in the network of authority.
func (c Claim) Verify(authority identity.PublicKey, countersignature Countersignature) bool {
	return countersignature.Notary.Verify(c.BuildMessage(authority, countersignature.SignedAt, countersignature.GroupSigners), countersignature.Signature)
}
