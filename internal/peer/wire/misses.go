package wire

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// The methods by which a read learns of misses through another member, with their request and reply headers.
const (
	MethodCollectMisses Method = 220 // CollectMisses, a list of SignedMiss
	MethodSignMiss      Method = 221 // MissQuery, SignedMiss
)

const missDomain = "fenwick miss v1\x00"

// MissQuery is a Read that only a SignedMiss answers.
type MissQuery struct {
	_     struct{} `cbor:",toarray"`
	Key   record.Key
	Group placement.GroupID
	// Nonce is drawn by the reader, so that each answer follows the start of its read.
	Nonce [16]byte
}

// BuildMessage returns the bytes that a member of the network of authority signs to answer q with status.
func (q *MissQuery) BuildMessage(authority identity.PublicKey, status Status) []byte {
	return slices.Concat([]byte(missDomain), authority[:], q.Key[:], q.Group[:], q.Nonce[:], []byte{byte(status)})
}

// CollectMisses asks the receiver to pass Query to Targets.
type CollectMisses struct {
	_       struct{} `cbor:",toarray"`
	Query   MissQuery
	Targets []placement.Position
}

// SignedMiss states that Signer would answer a Read with Status, which is StatusAbsent or StatusNotHeld, and name no distant holder.
type SignedMiss struct {
	_         struct{} `cbor:",toarray"`
	Signer    placement.Position
	Status    Status
	Signature identity.Signature
}
