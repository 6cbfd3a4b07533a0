// Package proof signs and verifies possession proofs for batches of records. It performs no I/O.
//
// A proof is one signature over the network, pruner, prover, group, nonce and every (key, digest) that the
// prover holds. The digests are never sent, so only a party that has the bytes can produce or check a proof.
// docs/prune-log.md specifies the signed message.
package proof

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// MaxBatchCount is the most keys in one challenge.
const MaxBatchCount = 8192

const proofDomain = "fenwick proof v1\x00"

// ErrInvalid is wrapped by every error of Verifier.Verify.
var ErrInvalid = errors.New("invalid proof")

// Challenge asks the members of Group to prove that they hold Keys.
type Challenge struct {
	Network identity.PublicKey
	Pruner  placement.Position
	Group   placement.Group
	Nonce   Nonce
	Keys    []record.Key
}

// Proof is one member's answer to a challenge.
type Proof struct {
	Prover placement.Position
	// Held has a set bit for each key of the challenge that Signature covers.
	Held      Bitmap
	Signature identity.Signature
	// Checkpoints are the latest of each notary that the prover knew. Signature covers them.
	Checkpoints []NotaryCheckpoint
}

type listHash = [sha256.Size]byte

// hashHeldList returns the SHA-256 of the concatenated (key, digest) pairs that held selects.
func hashHeldList(keys []record.Key, digests []Digest, held Bitmap) listHash {
	hasher := sha256.New()
	buffer := make([]byte, 0, 4096) // One Write per 64 pairs, instead of two per pair.
	for index := range keys {
		if !held.Get(index) {
			continue
		}
		if buffer = append(append(buffer, keys[index][:]...), digests[index][:]...); len(buffer) == cap(buffer) {
			hasher.Write(buffer)
			buffer = buffer[:0]
		}
	}
	hasher.Write(buffer)
	return listHash(hasher.Sum(nil))
}

func (c *Challenge) buildMessage(prover placement.Position, heldList listHash, checkpoints []NotaryCheckpoint) []byte {
	message := slices.Concat([]byte(proofDomain), c.Network[:], c.Pruner[:], prover[:], c.Nonce[:], heldList[:])
	message = slices.Grow(message, len(c.Group)*len(prover)+len(checkpoints)*NotaryCheckpointSize)
	for index := range c.Group {
		message = append(message, c.Group[index][:]...)
	}
	for _, checkpoint := range checkpoints {
		message = append(message, checkpoint.Encode()...)
	}
	return message
}

// Sign returns prover's proof for the keys that held selects. digests is parallel to challenge.Keys;
// the digests of the other keys are ignored.
func Sign(challenge Challenge, prover placement.Position, key identity.PrivateKey, held Bitmap, digests []Digest,
	checkpoints ...NotaryCheckpoint,
) Proof {
	message := challenge.buildMessage(prover, hashHeldList(challenge.Keys, digests, held), checkpoints)
	return Proof{Prover: prover, Held: held, Signature: key.Sign(message), Checkpoints: checkpoints}
}

// Verifier checks the proofs for one challenge. It is safe for concurrent use.
type Verifier struct {
	challenge Challenge
	digests   []Digest
	mutex     sync.Mutex          // protects heldLists
	heldLists map[string]listHash // by bitmap
}

// NewVerifier returns the verifier for challenge. digests is parallel to challenge.Keys and must not change afterwards.
func NewVerifier(challenge Challenge, digests []Digest) *Verifier {
	return &Verifier{challenge: challenge, digests: digests, heldLists: map[string]listHash{}}
}

// Verify checks that proof.Prover, whose public key is key, is in the group and signed the expected digest of
// every key in proof.Held.
func (v *Verifier) Verify(proof Proof, key identity.PublicKey) error {
	switch {
	case !v.challenge.Group.Contains(proof.Prover):
		return fmt.Errorf("%w: prover %s is not in the group", ErrInvalid, proof.Prover)
	case !proof.Held.IsValidFor(len(v.challenge.Keys)):
		return fmt.Errorf("%w: prover %s: bitmap of %d bytes is not valid for %d keys", ErrInvalid, proof.Prover, len(proof.Held), len(v.challenge.Keys))
	case !AreCitable(proof.Checkpoints):
		return fmt.Errorf("%w: prover %s cites %d checkpoints, expected at most %d, in strictly ascending order of notary",
			ErrInvalid, proof.Prover, len(proof.Checkpoints), MaxCheckpointCount)
	case !key.Verify(v.challenge.buildMessage(proof.Prover, v.getHeldList(proof.Held), proof.Checkpoints), proof.Signature):
		return fmt.Errorf("%w: signature of prover %s does not match the pruner, group, nonce, keys and digests", ErrInvalid, proof.Prover)
	}
	return nil
}

func (v *Verifier) getHeldList(held Bitmap) listHash {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	heldList, ok := v.heldLists[string(held)]
	if !ok {
		heldList = hashHeldList(v.challenge.Keys, v.digests, held)
		v.heldLists[string(held)] = heldList
	}
	return heldList
}

// FindProvedKeys returns the bitmap of the keyCount keys that at least quorum.Proof of proofs cover.
// The caller has checked that the provers are distinct.
func FindProvedKeys(keyCount int, proofs []Proof) Bitmap {
	proved := NewBitmap(keyCount)
	for index := range keyCount {
		if CountProofs(index, proofs) >= quorum.Proof {
			proved.Set(index)
		}
	}
	return proved
}

// CountProofs returns how many of proofs cover the key at index.
func CountProofs(index int, proofs []Proof) int {
	count := 0
	for proofIndex := range proofs {
		if proofs[proofIndex].Held.Get(index) {
			count++
		}
	}
	return count
}

// SelectByGroup returns those of proofs whose provers are in group.
func SelectByGroup(proofs []Proof, group placement.Group) []Proof {
	return slices.DeleteFunc(slices.Clone(proofs), func(item Proof) bool { return !group.Contains(item.Prover) })
}
