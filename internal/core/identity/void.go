package identity

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sort"
)

// fingerprintSize lets one statement keep 65,535 certificates.
const fingerprintSize = 16

// computeFingerprint covers every field of a verified certificate, through its signatures.
func (c Certificate) computeFingerprint() []byte {
	sum := sha256.Sum256(slices.Concat(c.Signature[:], c.RingSignature[:]))
	return sum[:fingerprintSize]
}

// EncodeKeptCertificates returns the body of a KindRegistrarRevocation that voids all of the registrar's certificates but
// kept. No serial or time could separate them, because whoever has stolen the key can sign any.
func EncodeKeptCertificates(kept []Certificate) []byte {
	fingerprints := make([][]byte, len(kept))
	for index, certificate := range kept {
		fingerprints[index] = certificate.computeFingerprint()
	}
	slices.SortFunc(fingerprints, bytes.Compare)
	return append([]byte{1}, slices.Concat(fingerprints...)...)
}

// IsCertificateVoid reports whether the revocation of its registrar covers the verified certificate.
func (s *StatementSet) IsCertificateVoid(certificate Certificate) bool {
	fields, _ := certificate.Terms.Parse()
	if !fields.IsDelegated() {
		return false
	}
	revocation := s.Find(KindRegistrarRevocation, fields.Delegation.PublicKey)
	if revocation == nil || len(revocation.Body) == 0 {
		return false
	}
	fingerprint, kept := certificate.computeFingerprint(), revocation.Body[1:]
	_, isKept := sort.Find(len(kept)/fingerprintSize, func(index int) int {
		return bytes.Compare(fingerprint, kept[index*fingerprintSize:][:fingerprintSize])
	})
	return !isKept
}
