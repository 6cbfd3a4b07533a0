package identity

import (
	"fmt"
	"math"
	"slices"
)

const acknowledgementDomain = "fenwick revocation acknowledgement v1\x00"

// RevocationKind is what a revocation states about the member's key and disk. It is the record's Sequence.
type RevocationKind uint64

// The kinds of revocation.
const (
	// RevocationLost declares the disk lost. It is the kind of every revocation that releases up to a6acd1e signed.
	RevocationLost RevocationKind = iota
	// RevocationPlain leaves the disk a copy until the member has handed its records over.
	RevocationPlain
	// RevocationStolen allows no hand-over, so the disk stays a copy.
	RevocationStolen
	// RevocationStolenAndLost allows no hand-over, and declares the disk lost.
	RevocationStolenAndLost
)

// RevocationKinds has every kind. Each supersedes those before it.
var RevocationKinds = []RevocationKind{RevocationPlain, RevocationLost, RevocationStolen, RevocationStolenAndLost}

// SelectRevocationKind returns the kind with the given results of IsLost and IsStolen.
func SelectRevocationKind(isLost, isStolen bool) RevocationKind {
	switch {
	case isLost && isStolen:
		return RevocationStolenAndLost
	case isLost:
		return RevocationLost
	case isStolen:
		return RevocationStolen
	}
	return RevocationPlain
}

// IsLost reports whether the authority accepts the loss of the records that only the member has.
func (k RevocationKind) IsLost() bool { return k == RevocationLost || k == RevocationStolenAndLost }

// IsStolen reports whether nothing that the member's key signs or sends counts.
func (k RevocationKind) IsStolen() bool { return k == RevocationStolen || k == RevocationStolenAndLost }

// Merge returns the kind that states everything that k or other does.
func (k RevocationKind) Merge(other RevocationKind) RevocationKind {
	return SelectRevocationKind(k.IsLost() || other.IsLost(), k.IsStolen() || other.IsStolen())
}

// HandOverStage is how far a revoked member has got, by its own signed statement.
type HandOverStage uint8

// The stages, in ascending order.
const (
	// StageUnaware is that of a member without a statement. It may still vote behind a partition.
	StageUnaware HandOverStage = iota
	// StageNotified means that the member has saved its revocation, and never votes again.
	StageNotified
	// StageHandedOver means that each of its records is also on every member of that record's group.
	StageHandedOver
)

// Acknowledgement is a member's statement about its RevocationPlain.
type Acknowledgement struct {
	_         struct{}      `cbor:",toarray"`
	Stage     HandOverStage `json:"stage"`
	Signature Signature     `json:"signature"`
}

// NewRevocation returns the authority-signed record that excludes certificate permanently.
func NewRevocation(authority PrivateKey, certificate Certificate, kind RevocationKind) Member {
	revocation := Member{Certificate: certificate, Incarnation: math.MaxUint64, Sequence: uint64(kind), State: StateRevoked}
	return revocation.Sign(authority.Public(), authority)
}

// GetRevocationKind requires StateRevoked.
func (m *Member) GetRevocationKind() RevocationKind { return RevocationKind(m.Sequence) }

// GetHandOverStage returns the stage of the record's Acknowledgement, or StageUnaware.
func (m *Member) GetHandOverStage() HandOverStage {
	if m.Acknowledgement == nil {
		return StageUnaware
	}
	return m.Acknowledgement.Stage
}

// IsPendingRevocation reports whether the member is revoked and its disk still counts as a copy:
// the authority has not declared that disk lost, and the member has not handed its records over.
func (m *Member) IsPendingRevocation() bool {
	return m.State == StateRevoked && !m.GetRevocationKind().IsLost() && m.GetHandOverStage() != StageHandedOver
}

// Acknowledge returns m, a RevocationPlain in the network of authority, with stage and the signature of the member's key.
func (m Member) Acknowledge(authority PublicKey, key PrivateKey, stage HandOverStage) Member {
	m.Acknowledgement = &Acknowledgement{Stage: stage, Signature: key.Sign(m.buildAcknowledgementMessage(authority, stage))}
	return m
}

func (m *Member) buildAcknowledgementMessage(authority PublicKey, stage HandOverStage) []byte {
	return append(m.appendPrefix(nil, acknowledgementDomain, authority), byte(stage))
}

// verifyRevocationFields checks the kind of a revocation, and the Acknowledgement of any record.
func (m *Member) verifyRevocationFields(authority PublicKey) error {
	kind, stage := m.GetRevocationKind(), m.GetHandOverStage()
	switch {
	case m.State == StateRevoked && !slices.Contains(RevocationKinds, kind):
		return fmt.Errorf("%w: position %s: unknown revocation kind %d", ErrInvalidMember, m.Position(), kind)
	case m.Acknowledgement == nil:
		return nil
	case m.State != StateRevoked || kind != RevocationPlain || stage != StageNotified && stage != StageHandedOver:
		return fmt.Errorf("%w: position %s: hand-over stage %d is not valid in state %s with sequence %d",
			ErrInvalidMember, m.Position(), stage, m.State, m.Sequence)
	case !m.Certificate.PublicKey.Verify(m.buildAcknowledgementMessage(authority, stage), m.Acknowledgement.Signature):
		return fmt.Errorf("%w: position %s: the signature of hand-over stage %d does not verify", ErrInvalidMember, m.Position(), stage)
	}
	return nil
}

// getRevocationRank orders the revocations of one position by their kinds. It is zero for any other record.
func (m *Member) getRevocationRank() int {
	if m.State != StateRevoked {
		return 0
	}
	return slices.Index(RevocationKinds, m.GetRevocationKind())
}
