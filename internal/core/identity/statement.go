package identity

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

const (
	statementDomain = "fenwick statement v1\x00"
	// statementHeadSize covers the kind, the subject and the sequence.
	statementHeadSize = 1 + len(PublicKey{}) + 8
	// MaxStatementBodySize bounds Statement.Body.
	MaxStatementBodySize = 1 << 20
)

// ErrInvalidStatement reports a statement that is malformed or wrongly signed.
var ErrInvalidStatement = errors.New("invalid statement")

// StatementKind selects the meaning of a statement's subject and body. A node keeps and relays the kinds that it does
// not know.
type StatementKind uint8

// The kinds of statement that this package interprets.
const (
	// KindFeatureLevel has a zero subject, and the network's feature level as its sequence, so the level never falls.
	KindFeatureLevel StatementKind = iota + 1
	// KindNotary and KindRegistrar are the two roles of a Delegation.
	KindNotary
	KindRegistrar
	// KindNotaryRevocation and KindRegistrarRevocation end that role of their subject permanently.
	KindNotaryRevocation
	KindRegistrarRevocation

	// FirstDelegatedKind and the kinds above it may also be signed by a registrar, with its own key as the subject.
	FirstDelegatedKind StatementKind = 128
)

// StatementBody is the content of a statement. Its text form is hexadecimal.
type StatementBody []byte

// MarshalText implements encoding.TextMarshaler.
func (b StatementBody) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *StatementBody) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

// Statement is a signed fact about the whole network. It is immutable.
type Statement struct {
	_       struct{}      `cbor:",toarray"`
	Kind    StatementKind `json:"kind"`
	Subject PublicKey     `json:"subject,omitzero"`
	// Sequence orders the statements of one kind and subject. The highest supersedes the others.
	Sequence  uint64        `json:"sequence"`
	Body      StatementBody `json:"body,omitempty"`
	Signature Signature     `json:"signature"`
	// Delegation is that of the signer, or nil if the authority has signed.
	Delegation *Delegation `json:"delegation,omitempty"`
}

// appendContent appends the fields that the signature covers.
func (s *Statement) appendContent(data []byte) []byte {
	data = append(append(data, byte(s.Kind)), s.Subject[:]...)
	return append(binary.BigEndian.AppendUint64(data, s.Sequence), s.Body...)
}

func (s *Statement) buildMessage(authority PublicKey) []byte {
	return s.appendContent(slices.Concat([]byte(statementDomain), authority[:]))
}

// Verify returns an error wrapping ErrInvalidStatement unless authority, or a registrar that may do so, has signed s.
// Whether that registrar has expired or is revoked is for the user of s to check.
func (s *Statement) Verify(authority PublicKey) error {
	if len(s.Body) > MaxStatementBodySize {
		return fmt.Errorf("%w: body has %d bytes, expected at most %d", ErrInvalidStatement, len(s.Body), MaxStatementBodySize)
	}
	signer := authority
	if s.Delegation != nil {
		signer = s.Delegation.PublicKey
		if s.Kind < FirstDelegatedKind || s.Delegation.Role != RoleRegistrar || s.Subject != signer {
			return fmt.Errorf("%w: %s %s may not sign kind %d with subject %s",
				ErrInvalidStatement, s.Delegation.Role, signer, s.Kind, s.Subject)
		}
		if err := s.Delegation.Verify(authority); err != nil {
			return err
		}
	}
	if !signer.Verify(s.buildMessage(authority), s.Signature) {
		return fmt.Errorf("%w: kind %d with subject %s is not signed for the network of authority %s",
			ErrInvalidStatement, s.Kind, s.Subject, authority)
	}
	return nil
}

// compareTopics orders statements by kind and subject.
func compareTopics(a, b *Statement) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.Subject[:], b.Subject[:]))
}

// compareVersions orders two statements of one kind and subject. The greater one supersedes the other.
func compareVersions(a, b *Statement) int {
	return cmp.Or(cmp.Compare(a.Sequence, b.Sequence), bytes.Compare(a.Signature[:], b.Signature[:]))
}

// StatementID identifies a statement, or is the XOR of several such values.
type StatementID uint64

// GetID returns the first bytes of the signature, which are pseudorandom.
func (s *Statement) GetID() StatementID { return StatementID(binary.BigEndian.Uint64(s.Signature[:])) }
