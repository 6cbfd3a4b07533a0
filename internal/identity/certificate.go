package identity

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/placement"
)

const certificateDomain = "fenwick certificate v1\x00"

// ErrForeignCertificate reports a certificate that the network's authority did not sign.
var ErrForeignCertificate = errors.New("certificate is not signed by this network's authority")

// Certificate is the authority's binding of a node's public key to its position.
type Certificate struct {
	_         struct{}           `cbor:",toarray"`
	PublicKey PublicKey          `json:"public_key"`
	Position  placement.Position `json:"position"`
	Signature Signature          `json:"signature"`
}

// IssueCertificate admits publicKey at position.
func IssueCertificate(authority PrivateKey, publicKey PublicKey, position placement.Position) Certificate {
	certificate := Certificate{PublicKey: publicKey, Position: position}
	certificate.Signature = authority.Sign(certificate.buildMessage(authority.Public()))
	return certificate
}

func (c Certificate) buildMessage(authority PublicKey) []byte {
	return slices.Concat([]byte(certificateDomain), authority[:], c.PublicKey[:], c.Position[:])
}

// Verify returns an error wrapping ErrForeignCertificate unless authority signed c.
func (c Certificate) Verify(authority PublicKey) error {
	if !authority.Verify(c.buildMessage(authority), c.Signature) {
		return fmt.Errorf("%w: position %s, authority %s", ErrForeignCertificate, c.Position, authority)
	}
	return nil
}
