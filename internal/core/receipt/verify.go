package receipt

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// ErrInvalid reports a receipt that is malformed, altered or from another network.
var ErrInvalid = errors.New("invalid receipt")

// ErrNotNotarized reports valid signatures of which no notary has stated that they were by the record's close group.
var ErrNotNotarized = errors.New("the receipt is not notarized")

// Verdict is what the signatures of a record establish.
type Verdict struct {
	// SavedBy is the time by which quorum.Write holders had signed, and then the first notary. The holders cannot make it earlier.
	SavedBy time.Time
	// SignerCount is the number of signatures that count.
	SignerCount int
	// NotaryCount is the number of countersignatures that count. If it is zero, any quorum.Write past or present members
	// may have made up the record and its time.
	NotaryCount int
}

type signer struct {
	publicKey identity.PublicKey
	// isExcluded is true if the network file declares the key stolen, or the certificate void.
	isExcluded bool
}

// Verifier checks the documents of one receipt against a network file. It performs no I/O.
type Verifier struct {
	authority  identity.PublicKey
	statements *identity.StatementSet
	isStolen   map[identity.PublicKey]bool
	signers    map[placement.Position]signer
	notaries   []identity.PublicKey
}

// NewVerifier returns a verifier for network, whose signatures identity.ParseNetwork has checked.
func NewVerifier(network *identity.Network) *Verifier {
	v := &Verifier{
		authority: network.Authority, statements: identity.NewStatementSet(network.Statements),
		isStolen: map[identity.PublicKey]bool{}, signers: map[placement.Position]signer{},
	}
	for _, revocation := range network.Revocations {
		if identity.RevocationKind(revocation.Sequence).IsStolen() {
			v.isStolen[revocation.Certificate.PublicKey] = true
		}
	}
	v.notaries = identity.ListCountersigners(network)
	return v
}

// AddDocument checks the version, network and certificates of document. It must precede VerifyRecord for its records.
func (v *Verifier) AddDocument(document *Document) error {
	expectedVersion := FormatVersion
	if document.Parent != "" {
		expectedVersion = ParentFormatVersion
	}
	if document.Version != expectedVersion {
		return fmt.Errorf("%w: \"fenwick_receipt\" is %d, expected the format version %d", ErrInvalid, document.Version, expectedVersion)
	}
	if document.Network != v.authority {
		return fmt.Errorf("%w: it is from network %s, and the network file is that of %s", ErrInvalid, document.Network, v.authority)
	}
	for _, certificate := range document.Certificates {
		if err := certificate.Verify(v.authority); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		isExcluded := v.isStolen[certificate.PublicKey] || v.statements.IsCertificateVoid(certificate)
		v.signers[certificate.Position] = signer{certificate.PublicKey, isExcluded}
	}
	return nil
}

// VerifyRecord returns an error unless every signature of item is valid, and quorum.Write distinct keys count.
// Calls may be concurrent with each other.
func (v *Verifier) VerifyRecord(item *Record) (Verdict, error) {
	verdict, err := v.countSignatures(item)
	if err != nil {
		return Verdict{}, fmt.Errorf("%w: record %s: %w", ErrInvalid, item.Key, err)
	}
	return verdict, nil
}

func (v *Verifier) countSignatures(item *Record) (Verdict, error) {
	switch {
	case item.Error != "":
		return Verdict{}, fmt.Errorf("the gateway got no signatures: %.300q", item.Error)
	case len(item.Signatures) > quorum.GroupSize:
		return Verdict{}, fmt.Errorf("it has %d signatures, expected at most %d", len(item.Signatures), quorum.GroupSize)
	case len(item.Countersignatures) > proof.MaxCheckpointCount:
		return Verdict{}, fmt.Errorf("it has %d countersignatures, expected at most %d", len(item.Countersignatures), proof.MaxCheckpointCount)
	case len(item.Block) > 0 && record.ComputeKey(item.Block) != item.Key:
		return Verdict{}, errors.New("\"block\" has another SHA-256")
	}
	var publicKeys []identity.PublicKey
	var times []time.Time
	var counted SignerMask
	for index, signature := range item.Signatures {
		known, isKnown := v.signers[signature.Signer]
		message := BuildMessage(v.authority, item.Key, item.Size, signature.SignedAt)
		switch {
		case !isKnown:
			return Verdict{}, fmt.Errorf("signer %s has no certificate", signature.Signer)
		case slices.Contains(publicKeys, known.publicKey):
			return Verdict{}, fmt.Errorf("public key %s signs twice", known.publicKey)
		case !known.publicKey.Verify(message, signature.Signature):
			return Verdict{}, fmt.Errorf("the signature of %s does not match the key, size and time", signature.Signer)
		}
		publicKeys = append(publicKeys, known.publicKey)
		if !known.isExcluded {
			times, counted = append(times, signature.GetTime()), counted|1<<index
		}
	}
	if len(times) < quorum.Write {
		return Verdict{}, fmt.Errorf("%d signatures count, expected at least %d; %d more are by stolen keys or void certificates",
			len(times), quorum.Write, len(publicKeys)-len(times))
	}
	slices.SortFunc(times, time.Time.Compare)
	return v.addCountersignatures(Verdict{SavedBy: times[quorum.Write-1], SignerCount: len(times)}, item, publicKeys, counted)
}

// addCountersignatures completes verdict, which is that of the signatures of item by publicKeys. Those in counted are not excluded.
func (v *Verifier) addCountersignatures(verdict Verdict, item *Record, publicKeys []identity.PublicKey, counted SignerMask) (Verdict, error) {
	claim := NewClaim(item, publicKeys)
	var notaries []identity.PublicKey
	var times []int64
	var groupSigners SignerMask
	for _, next := range item.Countersignatures {
		if !claim.Verify(v.authority, next) {
			return Verdict{}, fmt.Errorf("the countersignature of %s does not match the signatures", next.Notary)
		}
		isQuorum := bits.OnesCount8(uint8(next.GroupSigners&counted)) >= quorum.Write
		if isQuorum && slices.Contains(v.notaries, next.Notary) && !slices.Contains(notaries, next.Notary) {
			notaries, times, groupSigners = append(notaries, next.Notary), append(times, next.SignedAt), groupSigners|next.GroupSigners&counted
		}
	}
	if len(notaries) == 0 {
		return verdict, nil
	}
	savedBy := time.Unix(max(verdict.SavedBy.Unix(), slices.Min(times)), 0).UTC()
	return Verdict{SavedBy: savedBy, SignerCount: bits.OnesCount8(uint8(groupSigners)), NotaryCount: len(notaries)}, nil
}
