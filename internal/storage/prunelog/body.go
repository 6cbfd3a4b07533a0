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
	maxCertificateSize = len(identity.PublicKey{}) + len(placement.Position{}) + signatureSize + 2 + identity.MaxTermsSize
	maxHeaderBodySize  = len(identity.PublicKey{}) + maxCertificateSize + 8 + 4 + 8
	keyAndDigestSize   = record.KeySize + len(proof.Digest{})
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

func appendCertificate(buffer []byte, certificate identity.Certificate) []byte {
	buffer = append(append(append(buffer, certificate.PublicKey[:]...), certificate.Position[:]...), certificate.Signature[:]...)
	return append(byteOrder.AppendUint16(buffer, uint16(len(certificate.Terms))), certificate.Terms...)
}

func (d *decoder) readCertificate(version uint32) (certificate identity.Certificate) {
	d.readInto(certificate.PublicKey[:])
	d.readInto(certificate.Position[:])
	d.readInto(certificate.Signature[:])
	if version >= notaryVersion {
		certificate.Terms = identity.Terms(d.readBytes(int(d.readUint16())))
	}
	return certificate
}

func (h header) encode() []byte {
	body := appendCertificate(slices.Clone(h.network[:]), h.pruner)
	body = byteOrder.AppendUint32(byteOrder.AppendUint64(body, uint64(h.id.Chain)), h.id.Index)
	return byteOrder.AppendUint64(body, uint64(h.deletionCount))
}

func decodeHeader(body []byte, version uint32) (header, error) {
	decoded, fields := header{version: version}, decoder{data: body}
	fields.readInto(decoded.network[:])
	decoded.pruner = fields.readCertificate(version)
	decoded.id = FileID{Chain: ChainID(fields.readUint64()), Index: fields.readUint32()}
	decoded.deletionCount = int64(fields.readUint64())
	if fields.isShort || len(fields.data) > 0 {
		return header{}, fmt.Errorf("header body of %d bytes does not match its fields", len(body))
	}
	return decoded, nil
}

// listCheckpoints returns the distinct checkpoints that the proofs cite, in ascending order.
func (i *Intent) listCheckpoints() (checkpoints []proof.NotaryCheckpoint) {
	for _, item := range i.Proofs {
		for index, cited := range item.Checkpoints {
			if !slices.Contains(checkpoints, cited) {
				checkpoints = append(slices.Grow(checkpoints, len(item.Checkpoints)-index), cited)
			}
		}
	}
	slices.SortFunc(checkpoints, proof.CompareCheckpoints)
	return checkpoints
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

func (i *Intent) encode() []byte {
	body := appendTime(slices.Clone(i.Nonce[:]), i.ChallengedAt)
	body = append(byteOrder.AppendUint32(body, uint32(len(i.Keys))), byte(len(i.Proofs)))
	for _, member := range i.Group {
		body = appendCertificate(body, member)
	}
	group, checkpoints := i.listPositions(), i.listCheckpoints()
	body = append(body, byte(len(checkpoints)))
	for _, checkpoint := range checkpoints {
		body = append(body, checkpoint.Encode()...)
	}
	body = slices.Grow(body, estimateIntentSize(len(i.Keys)))
	for index := range i.Keys {
		body = append(append(body, i.Keys[index][:]...), i.Digests[index][:]...)
	}
	for _, item := range i.Proofs {
		cited := proof.NewBitmap(len(checkpoints))
		for _, checkpoint := range item.Checkpoints {
			cited.Set(slices.Index(checkpoints, checkpoint))
		}
		body = append(body, byte(slices.Index(group, item.Prover)))
		body = append(append(append(body, item.Signature[:]...), item.Held...), cited...)
	}
	return body
}

// decodeIntent returns the intent, whose certificates have no rings, and the parties whose ring assignments follow it.
func decodeIntent(body []byte, file *header) (*Intent, []identity.Certificate, error) {
	fields := decoder{data: body}
	intent := &Intent{Group: make([]identity.Certificate, quorum.GroupSize)}
	fields.readInto(intent.Nonce[:])
	intent.ChallengedAt = fields.readTime()
	keyCount, proofCount := fields.readUint32(), int(fields.readByte())
	newSizeError := func() error {
		return fmt.Errorf("intent body of %d bytes does not match %d keys and %d proofs", len(body), keyCount, proofCount)
	}
	if keyCount > proof.MaxBatchCount || len(body) < int(keyCount)*keyAndDigestSize+proofCount*signatureSize {
		return nil, nil, newSizeError()
	}
	for index := range intent.Group {
		intent.Group[index] = fields.readCertificate(file.version)
	}
	var checkpoints []proof.NotaryCheckpoint
	if file.version >= notaryVersion {
		checkpoints = make([]proof.NotaryCheckpoint, fields.readByte())
		for index := range checkpoints {
			var encoded [proof.NotaryCheckpointSize]byte
			fields.readInto(encoded[:])
			checkpoints[index] = proof.DecodeNotaryCheckpoint(encoded)
		}
	}
	intent.Keys, intent.Digests = make([]record.Key, keyCount), make([]proof.Digest, keyCount)
	for index := range intent.Keys {
		fields.readInto(intent.Keys[index][:])
		fields.readInto(intent.Digests[index][:])
	}
	err := intent.readProofs(&fields, proofCount, checkpoints)
	if fields.isShort {
		return nil, nil, newSizeError()
	} else if err != nil {
		return nil, nil, err
	}
	assigned, err := decodeAssignments(fields.data, intent.listParties(file.pruner))
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", newSizeError(), err)
	}
	return intent, assigned, intent.checkStructure(file.pruner)
}

// readProofs sets i.Proofs to the next proofCount proofs of fields, which cite checkpoints.
func (i *Intent) readProofs(fields *decoder, proofCount int, checkpoints []proof.NotaryCheckpoint) error {
	i.Proofs = make([]proof.Proof, proofCount)
	for index := range i.Proofs {
		memberIndex := int(fields.readByte())
		if memberIndex >= quorum.GroupSize {
			return fmt.Errorf("proof %d names group member %d, expected 0 to %d", index, memberIndex, quorum.GroupSize-1)
		}
		item := &i.Proofs[index]
		item.Prover = i.Group[memberIndex].Position
		fields.readInto(item.Signature[:])
		item.Held = fields.readBytes(proof.ComputeBitmapSize(len(i.Keys)))
		cited := proof.Bitmap(fields.readBytes(proof.ComputeBitmapSize(len(checkpoints))))
		if !cited.IsValidFor(len(checkpoints)) {
			return fmt.Errorf("bitmap of the checkpoints of proof %d is not valid for %d checkpoints", index, len(checkpoints))
		}
		item.Checkpoints = selectCited(checkpoints, cited)
	}
	if !slices.Equal(checkpoints, i.listCheckpoints()) {
		return fmt.Errorf("the %d checkpoints of the intent are not all cited, or not strictly ascending", len(checkpoints))
	}
	return nil
}

// selectCited returns those of checkpoints that cited selects. Most proofs cite all, and share the slice.
func selectCited(checkpoints []proof.NotaryCheckpoint, cited proof.Bitmap) (selected []proof.NotaryCheckpoint) {
	if len(checkpoints) > 0 && cited.Count() == len(checkpoints) {
		return checkpoints
	}
	for index, checkpoint := range checkpoints {
		if cited.Get(index) {
			selected = append(selected, checkpoint)
		}
	}
	return selected
}
