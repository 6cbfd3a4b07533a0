package identity

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

const (
	certificateDomain  = "fenwick certificate v1\x00"
	ringPrefixesDomain = "fenwick ring prefixes v1\x00"
)

// ErrForeignCertificate reports a certificate that the network's authority did not sign.
var ErrForeignCertificate = errors.New("certificate is not signed by this network's authority")

// Certificate is the authority's binding of a node's public key to its position, which is its identity, and to its rings.
type Certificate struct {
	PublicKey PublicKey          `json:"public_key"`
	Position  placement.Position `json:"position"`
	Signature Signature          `json:"signature"`
	// RingPrefixes and RingSignature are zero in a network with one ring. They are signed separately, so that
	// a prune log has them once per file and not in every intent.
	RingPrefixes  placement.RingPrefixes `json:"ring_prefixes,omitzero"`
	RingSignature Signature              `json:"ring_signature,omitzero"`
}

// IssueCertificate admits publicKey at position. In a network with several rings, AssignRings must follow.
func IssueCertificate(authority PrivateKey, publicKey PublicKey, position placement.Position) Certificate {
	certificate := Certificate{PublicKey: publicKey, Position: position}
	certificate.Signature = authority.Sign(certificate.buildMessage(authority.Public()))
	return certificate
}

// AssignRings returns c with prefixes, which are empty in a network with one ring.
func (c Certificate) AssignRings(authority PrivateKey, prefixes placement.RingPrefixes) Certificate {
	if c = c.WithoutRings(); prefixes != "" {
		c.RingPrefixes = prefixes
		c.RingSignature = authority.Sign(c.buildRingMessage(authority.Public()))
	}
	return c
}

// WithoutRings returns the part of c that Signature covers.
func (c Certificate) WithoutRings() Certificate {
	return Certificate{PublicKey: c.PublicKey, Position: c.Position, Signature: c.Signature}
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
	return slices.Concat([]byte(certificateDomain), authority[:], c.PublicKey[:], c.Position[:])
}

func (c Certificate) buildRingMessage(authority PublicKey) []byte {
	return slices.Concat([]byte(ringPrefixesDomain), authority[:], c.PublicKey[:], c.Position[:], []byte(c.RingPrefixes))
}

// Verify returns an error wrapping ErrForeignCertificate unless authority signed c.
func (c Certificate) Verify(authority PublicKey) error {
	if !authority.Verify(c.buildMessage(authority), c.Signature) {
		return fmt.Errorf("%w: position %s, authority %s", ErrForeignCertificate, c.Position, authority)
	}
	if c != c.WithoutRings() && !authority.Verify(c.buildRingMessage(authority), c.RingSignature) {
		return fmt.Errorf("%w: ring prefixes of position %s, authority %s", ErrForeignCertificate, c.Position, authority)
	}
	return nil
}

// singleRingCertificate and multiRingCertificate are the CBOR forms of a Certificate. Their element counts tell them apart.
type singleRingCertificate struct {
	_         struct{} `cbor:",toarray"`
	PublicKey PublicKey
	Position  placement.Position
	Signature Signature
}

type multiRingCertificate struct {
	_             struct{} `cbor:",toarray"`
	PublicKey     PublicKey
	Position      placement.Position
	Signature     Signature
	RingPrefixes  placement.RingPrefixes
	RingSignature Signature
}

// multiRingHead is the first byte of a CBOR array of 5 elements.
const multiRingHead = 0x85

// MarshalCBOR implements cbor.Marshaler.
func (c Certificate) MarshalCBOR() ([]byte, error) {
	if c.RingPrefixes == "" {
		return cbor.Marshal(&singleRingCertificate{PublicKey: c.PublicKey, Position: c.Position, Signature: c.Signature})
	}
	return cbor.Marshal(&multiRingCertificate{
		PublicKey: c.PublicKey, Position: c.Position, Signature: c.Signature, RingPrefixes: c.RingPrefixes, RingSignature: c.RingSignature,
	})
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (c *Certificate) UnmarshalCBOR(data []byte) error {
	if len(data) == 0 || data[0] != multiRingHead {
		var decoded singleRingCertificate
		err := cbor.Unmarshal(data, &decoded)
		*c = Certificate{PublicKey: decoded.PublicKey, Position: decoded.Position, Signature: decoded.Signature}
		return err
	}
	var decoded multiRingCertificate
	err := cbor.Unmarshal(data, &decoded)
	*c = Certificate{decoded.PublicKey, decoded.Position, decoded.Signature, decoded.RingPrefixes, decoded.RingSignature}
	return err
}
