package prunelog

import (
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	certificateSize   = len(identity.PublicKey{}) + len(placement.Position{}) + signatureSize
	headerBodySize    = len(identity.PublicKey{}) + certificateSize + 8 + 4 + 8
	intentPrefixSize  = len(proof.Nonce{}) + 8 + 4 + 1 + quorum.GroupSize*certificateSize
	outcomePrefixSize = 4 + 8
)

// header is the body of the first entry of a file.
type header struct {
	network identity.PublicKey
	pruner  identity.Certificate
	id      FileID
	// deletionCount is the number of confirmed deletions in all earlier files of the chain.
	deletionCount int64
	// version is from the preamble.
	version uint32
}

// Intent is the evidence for one batch, which is logged before any of its keys is deleted.
type Intent struct {
	// Group is in ascending order of position.
	Group        []identity.Certificate
	Nonce        proof.Nonce
	ChallengedAt time.Time
	// Keys are in ascending order. Those with fewer than quorum.Proof proofs cannot be deleted.
	Keys    []record.Key
	Digests []proof.Digest
	Proofs  []proof.Proof
}

// outcome says which keys of an intent were deleted.
type outcome struct {
	intentNumber uint32
	decidedAt    time.Time
	deleted      proof.Bitmap
}

func appendCertificate(buffer []byte, certificate identity.Certificate) []byte {
	return append(append(append(buffer, certificate.PublicKey[:]...), certificate.Position[:]...), certificate.Signature[:]...)
}

func (d *decoder) readCertificate() (certificate identity.Certificate) {
	d.readInto(certificate.PublicKey[:])
	d.readInto(certificate.Position[:])
	d.readInto(certificate.Signature[:])
	return certificate
}

func (h header) encode() []byte {
	body := appendCertificate(slices.Clone(h.network[:]), h.pruner)
	body = byteOrder.AppendUint32(byteOrder.AppendUint64(body, uint64(h.id.Chain)), h.id.Index)
	return byteOrder.AppendUint64(body, uint64(h.deletionCount))
}

func decodeHeader(body []byte) (header, error) {
	var decoded header
	if len(body) != headerBodySize {
		return decoded, fmt.Errorf("header body has %d bytes, expected %d", len(body), headerBodySize)
	}
	fields := decoder{body}
	fields.readInto(decoded.network[:])
	decoded.pruner = fields.readCertificate()
	decoded.id = FileID{Chain: ChainID(fields.readUint64()), Index: fields.readUint32()}
	decoded.deletionCount = int64(fields.readUint64())
	return decoded, nil
}

func computeIntentBodySize(keyCount, proofCount int) int {
	return intentPrefixSize + keyCount*(record.KeySize+len(proof.Digest{})) + proofCount*(1+signatureSize+proof.ComputeBitmapSize(keyCount))
}

func (i *Intent) listPositions() placement.Group {
	group := make(placement.Group, len(i.Group))
	for index := range i.Group {
		group[index] = i.Group[index].Position
	}
	return group
}

// checkStructure checks every rule of an intent that needs no signature verification.
func (i *Intent) checkStructure(pruner identity.Certificate) error {
	switch {
	case len(i.Group) != quorum.GroupSize:
		return fmt.Errorf("group has %d members, expected %d", len(i.Group), quorum.GroupSize)
	case len(i.Keys) == 0 || len(i.Keys) > proof.MaxBatchCount || len(i.Digests) != len(i.Keys):
		return fmt.Errorf("intent has %d keys and %d digests, expected 1 to %d of both", len(i.Keys), len(i.Digests), proof.MaxBatchCount)
	}
	for index, member := range i.Group {
		sharesIdentity := func(other identity.Certificate) bool {
			return other.Position == member.Position || other.PublicKey == member.PublicKey
		}
		switch {
		case sharesIdentity(pruner):
			return fmt.Errorf("the pruner is group member %d, at position %s", index, member.Position)
		case slices.ContainsFunc(i.Group[:index], sharesIdentity):
			return fmt.Errorf("duplicate group member %s: its position or public key occurs twice", member.Position)
		case index > 0 && member.Position.Compare(i.Group[index-1].Position) < 0:
			return fmt.Errorf("group member %d, at position %s, is not in ascending order", index, member.Position)
		}
	}
	for index := 1; index < len(i.Keys); index++ {
		if i.Keys[index].Compare(i.Keys[index-1]) <= 0 {
			return fmt.Errorf("key %s at index %d is repeated or not in ascending order", i.Keys[index], index)
		}
	}
	group := i.listPositions()
	for index, item := range i.Proofs {
		switch {
		case !group.Contains(item.Prover):
			return fmt.Errorf("prover %s is not in the group", item.Prover)
		case slices.ContainsFunc(i.Proofs[:index], func(other proof.Proof) bool { return other.Prover == item.Prover }):
			return fmt.Errorf("duplicate prover %s", item.Prover)
		case !item.Held.IsValidFor(len(i.Keys)):
			return fmt.Errorf("bitmap of prover %s is not valid for %d keys", item.Prover, len(i.Keys))
		}
	}
	return nil
}

// checkDeleted checks that deleted selects only keys of i that have a quorum of proofs.
func (i *Intent) checkDeleted(deleted proof.Bitmap) error {
	if !deleted.IsValidFor(len(i.Keys)) {
		return fmt.Errorf("bitmap of deleted keys has %d bytes and is not valid for %d keys", len(deleted), len(i.Keys))
	}
	for index, key := range i.Keys {
		if count := proof.CountProofs(index, i.Proofs); deleted.Get(index) && count < quorum.Proof {
			return fmt.Errorf("deleted key %s has %d provers, expected at least %d", key, count, quorum.Proof)
		}
	}
	return nil
}

func (i *Intent) encode() []byte {
	body := make([]byte, 0, computeIntentBodySize(len(i.Keys), len(i.Proofs)))
	body = appendTime(append(body, i.Nonce[:]...), i.ChallengedAt)
	body = append(byteOrder.AppendUint32(body, uint32(len(i.Keys))), byte(len(i.Proofs)))
	for _, member := range i.Group {
		body = appendCertificate(body, member)
	}
	for index := range i.Keys {
		body = append(append(body, i.Keys[index][:]...), i.Digests[index][:]...)
	}
	group := i.listPositions()
	for _, item := range i.Proofs {
		body = append(body, byte(slices.Index(group, item.Prover)))
		body = append(append(body, item.Signature[:]...), item.Held...)
	}
	return body
}

// decodeIntent returns the intent, whose certificates have no rings, and the parties whose ring assignments follow it.
func decodeIntent(body []byte, pruner identity.Certificate) (*Intent, []identity.Certificate, error) {
	if len(body) < intentPrefixSize {
		return nil, nil, fmt.Errorf("intent body has %d bytes, expected at least %d", len(body), intentPrefixSize)
	}
	fields := decoder{body}
	intent := &Intent{Group: make([]identity.Certificate, quorum.GroupSize)}
	fields.readInto(intent.Nonce[:])
	intent.ChallengedAt = fields.readTime()
	keyCount, proofCount := fields.readUint32(), int(fields.readByte())
	if keyCount > proof.MaxBatchCount || len(body) < computeIntentBodySize(int(keyCount), proofCount) {
		return nil, nil, fmt.Errorf("intent body of %d bytes does not match %d keys and %d proofs", len(body), keyCount, proofCount)
	}
	for index := range intent.Group {
		intent.Group[index] = fields.readCertificate()
	}
	intent.Keys, intent.Digests = make([]record.Key, keyCount), make([]proof.Digest, keyCount)
	for index := range intent.Keys {
		fields.readInto(intent.Keys[index][:])
		fields.readInto(intent.Digests[index][:])
	}
	intent.Proofs = make([]proof.Proof, proofCount)
	for index := range intent.Proofs {
		memberIndex := int(fields.readByte())
		if memberIndex >= quorum.GroupSize {
			return nil, nil, fmt.Errorf("proof %d names group member %d, expected 0 to %d", index, memberIndex, quorum.GroupSize-1)
		}
		item := &intent.Proofs[index]
		item.Prover = intent.Group[memberIndex].Position
		fields.readInto(item.Signature[:])
		item.Held = fields.readBytes(proof.ComputeBitmapSize(int(keyCount)))
	}
	assigned, err := decodeAssignments(fields.data, intent.listParties(pruner))
	if err != nil {
		return nil, nil, fmt.Errorf("intent body does not match %d keys and %d proofs: %w", keyCount, proofCount, err)
	}
	return intent, assigned, intent.checkStructure(pruner)
}

func (o outcome) encode() []byte {
	return append(appendTime(byteOrder.AppendUint32(nil, o.intentNumber), o.decidedAt), o.deleted...)
}

func decodeOutcome(body []byte) (outcome, error) {
	if len(body) <= outcomePrefixSize {
		return outcome{}, fmt.Errorf("outcome body has %d bytes, expected more than %d", len(body), outcomePrefixSize)
	}
	fields := decoder{body}
	return outcome{intentNumber: fields.readUint32(), decidedAt: fields.readTime(), deleted: body[outcomePrefixSize:]}, nil
}
