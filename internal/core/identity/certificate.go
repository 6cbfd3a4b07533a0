package identity

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

const (
	certificateDomain      = "fenwick certificate v1\x00"
	termsCertificateDomain = "fenwick certificate v2\x00"
	ringPrefixesDomain     = "fenwick ring prefixes v1\x00"
)

// ErrForeignCertificate reports a certificate that the network's authority did not sign.
var ErrForeignCertificate = errors.New("certificate is not signed by this network's authority")

// Certificate is an issuer's binding of a node's public key to its position, which is its identity, and to its rings.
// The issuer is the authority or a registrar. Either way the authority's public key alone verifies it.
type Certificate struct {
	_         struct{}           `cbor:",toarray"`
	PublicKey PublicKey          `json:"public_key"`
	Position  placement.Position `json:"position"`
	Signature Signature          `json:"signature"`
	// RingPrefixes and RingSignature are zero in a network with one ring. They are signed separately, so that
	// a prune log has them once per file and not in every intent.
	RingPrefixes  placement.RingPrefixes `json:"ring_prefixes,omitzero"`
	RingSignature Signature              `json:"ring_signature,omitzero"`
	// Terms is empty in a certificate of version 1.
	Terms Terms `json:"terms,omitzero"`
}

// IssueCertificate returns a certificate of version 1. In a network with several rings, AssignRings must follow.
func IssueCertificate(authority PrivateKey, publicKey PublicKey, position placement.Position) Certificate {
	certificate := Certificate{PublicKey: publicKey, Position: position}
	certificate.Signature = authority.Sign(certificate.buildMessage(authority.Public()))
	return certificate
}

// AssignRings returns c with prefixes, which are empty in a network with one ring.
func (c Certificate) AssignRings(authority PrivateKey, prefixes placement.RingPrefixes) Certificate {
	return NewRootIssuer(authority).assignRings(c, prefixes)
}

// WithoutRings returns the part of c that Signature covers.
func (c Certificate) WithoutRings() Certificate {
	return Certificate{PublicKey: c.PublicKey, Position: c.Position, Signature: c.Signature, Terms: c.Terms}
}

// GetIssuer returns the key that has signed c, which is a verified certificate of the network of authority.
func (c Certificate) GetIssuer(authority PublicKey) PublicKey {
	fields, _ := c.Terms.Parse()
	return fields.getIssuer(authority)
}

// GetSerial returns the serial that the issuer has given c, or zero for version 1.
func (c Certificate) GetSerial() uint64 {
	fields, _ := c.Terms.Parse()
	return fields.Serial
}

// GetRingPositions returns the node's position on each ring.
func (c Certificate) GetRingPositions() placement.RingPositions {
	return placement.NewRingPositions(c.Position, c.RingPrefixes)
}

// ToHolder returns the node as a holder that is eligible for every key.
func (c Certificate) ToHolder() placement.Holder {
	return placement.Holder{Position: c.Position, Prefixes: c.RingPrefixes}
}

func (c Certificate) buildMessage(authority PublicKey) []byte {
	domain := certificateDomain
	if c.Terms != "" {
		domain = termsCertificateDomain
	}
	return slices.Concat([]byte(domain), authority[:], c.PublicKey[:], c.Position[:], []byte(c.Terms))
}

func (c Certificate) buildRingMessage(authority PublicKey) []byte {
	return slices.Concat([]byte(ringPrefixesDomain), authority[:], c.PublicKey[:], c.Position[:], []byte(c.RingPrefixes))
}

// Verify returns an error wrapping ErrForeignCertificate unless authority signed c, or a registrar within its delegation.
// It reads no clock, so a certificate outlives that delegation.
func (c Certificate) Verify(authority PublicKey) error {
	fields, err := c.Terms.Parse()
	if err == nil && fields.IsDelegated() {
		err = errors.Join(
			fields.Delegation.Verify(authority),
			fields.Delegation.CheckAdmission(fields.Serial, time.Unix(fields.IssuedAt, 0)))
	}
	if err != nil {
		return fmt.Errorf("%w: position %s: %w", ErrForeignCertificate, c.Position, err)
	}
	issuer := fields.getIssuer(authority)
	if !issuer.Verify(c.buildMessage(authority), c.Signature) {
		return fmt.Errorf("%w: position %s, authority %s", ErrForeignCertificate, c.Position, authority)
	}
	if c != c.WithoutRings() && !issuer.Verify(c.buildRingMessage(authority), c.RingSignature) {
		return fmt.Errorf("%w: ring prefixes of position %s, authority %s", ErrForeignCertificate, c.Position, authority)
	}
	return nil
}

// UnmarshalCBOR implements cbor.Unmarshaler, so that a file can have certificates with fewer fields.
func (c *Certificate) UnmarshalCBOR(data []byte) error { return codec.Decode(data, c) }
