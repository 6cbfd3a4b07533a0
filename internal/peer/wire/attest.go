package wire

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// MethodAttest has the request Attest and the reply AttestReply.
const MethodAttest Method = 196

// MethodCountersign has the request Countersign and the reply CountersignReply. Its receiver is a notary.
const MethodCountersign Method = 197

// Countersign asks a notary to state which signers of each of Claims are in its record's close group.
type Countersign struct {
	_ struct{} `cbor:",toarray"`
	// Signers has each signer of Claims once.
	Signers []identity.PublicKey
	Claims  []IndexedClaim
}

// IndexedClaim is a receipt.Claim with indexes into Countersign.Signers, which take a third of the bytes of a request with whole claims.
type IndexedClaim struct {
	_             struct{} `cbor:",toarray"`
	Key, Digest   record.Key
	SignerIndexes []uint16
}

// NewCountersign returns the request for up to receipt.MaxKeyCount claims.
func NewCountersign(claims []receipt.Claim) *Countersign {
	request, indexBySigner := &Countersign{Claims: make([]IndexedClaim, len(claims))}, map[identity.PublicKey]uint16{}
	for claimIndex, claim := range claims {
		indexed := IndexedClaim{Key: claim.Key, Digest: claim.Digest}
		for _, signer := range claim.Signers {
			if _, isListed := indexBySigner[signer]; !isListed {
				indexBySigner[signer], request.Signers = uint16(len(request.Signers)), append(request.Signers, signer)
			}
			indexed.SignerIndexes = append(indexed.SignerIndexes, indexBySigner[signer])
		}
		request.Claims[claimIndex] = indexed
	}
	return request
}

// ExpandClaims returns the argument of NewCountersign, or false for too many claims or signers, or an index out of range.
func (c *Countersign) ExpandClaims() (claims []receipt.Claim, isValid bool) {
	if len(c.Claims) > receipt.MaxKeyCount {
		return nil, false
	}
	for _, indexed := range c.Claims {
		if len(indexed.SignerIndexes) > quorum.GroupSize {
			return nil, false
		}
		claim := receipt.Claim{Key: indexed.Key, Digest: indexed.Digest}
		for _, index := range indexed.SignerIndexes {
			if int(index) >= len(c.Signers) {
				return nil, false
			}
			claim.Signers = append(claim.Signers, c.Signers[index])
		}
		claims = append(claims, claim)
	}
	return claims, true
}

// CountersignReply has an element of Results for each claim.
type CountersignReply struct {
	_        struct{} `cbor:",toarray"`
	SignedAt int64
	Results  []CountersignResult
}

// CountersignResult is zero if the signers in the group are no write quorum.
type CountersignResult struct {
	_            struct{} `cbor:",toarray"`
	GroupSigners receipt.SignerMask
	Signature    identity.Signature
}

// Attest asks a member of Group to sign a depositor's receipt for each of the ascending Keys that it stores.
type Attest struct {
	_     struct{} `cbor:",toarray"`
	Group placement.GroupID
	Keys  []record.Key
}

// AttestReply omits the records that the member lacks, or had no time to read.
type AttestReply struct {
	_            struct{} `cbor:",toarray"`
	SignedAt     int64
	Attestations []Attestation
}

// Attestation is the signature of receipt.BuildMessage for one record.
type Attestation struct {
	_         struct{} `cbor:",toarray"`
	Key       record.Key
	Size      uint32
	Signature identity.Signature
}
