package wire

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// MethodAttest has the request Attest and the reply AttestReply.
const MethodAttest Method = 196

// MethodCountersign has the request Countersign and the reply CountersignReply. Its receiver is a notary.
const MethodCountersign Method = 197

// Countersign asks a notary to state which signers of each of Claims are in its record's close group.
type Countersign struct {
	_      struct{} `cbor:",toarray"`
	Claims []receipt.Claim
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
