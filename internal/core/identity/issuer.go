package identity

import "github.com/fenwick-commons/fenwick/internal/core/placement"

// Issuer signs certificates and statements, as the authority or as a registrar.
type Issuer struct {
	Authority PublicKey
	Key       PrivateKey
	// Delegation is that of Key, or zero if Key is the authority's.
	Delegation Delegation
}

// NewRootIssuer returns the issuer that signs with the authority's own key.
func NewRootIssuer(authority PrivateKey) Issuer {
	return Issuer{Authority: authority.Public(), Key: authority}
}

// IssueCertificate admits publicKey at position and prefixes, which are empty in a network with one ring.
// It sets fields.Delegation. The caller limits fields.Domain to MaxDomainLength.
func (i Issuer) IssueCertificate(
	publicKey PublicKey, position placement.Position, prefixes placement.RingPrefixes, fields TermFields,
) Certificate {
	fields.Delegation = i.Delegation
	certificate := Certificate{PublicKey: publicKey, Position: position, Terms: fields.encode()}
	certificate.Signature = i.Key.Sign(certificate.buildMessage(i.Authority))
	return i.assignRings(certificate, prefixes)
}

func (i Issuer) assignRings(certificate Certificate, prefixes placement.RingPrefixes) Certificate {
	certificate = certificate.WithoutRings()
	if prefixes != "" {
		certificate.RingPrefixes = prefixes
		certificate.RingSignature = i.Key.Sign(certificate.buildRingMessage(i.Authority))
	}
	return certificate
}

// SignStatement returns a statement that takes ownership of body.
func (i Issuer) SignStatement(kind StatementKind, subject PublicKey, sequence uint64, body []byte) Statement {
	statement := Statement{Kind: kind, Subject: subject, Sequence: sequence, Body: body}
	if i.Delegation != (Delegation{}) {
		statement.Delegation = &i.Delegation
	}
	statement.Signature = i.Key.Sign(statement.buildMessage(i.Authority))
	return statement
}
