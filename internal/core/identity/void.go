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

// The Sequence of a KindRegistrarRevocation has its rank in the top two bits, and then the Unix time of its issue.
// Every release orders by Sequence alone, so no plain revocation, which has rank 0, supersedes a voiding, even from an uninformed authority.
const (
	revocationTimeMask = 1<<62 - 1
	// rankStolen has the complement of the time, so the earliest applies: a later one may keep certificates that the thief has signed since.
	rankStolen = 2 << 62
	// rankAdmittedBy has the operator's own list, so the latest applies.
	rankAdmittedBy = 3 << 62
)

// ComputeStolenSequence returns the Sequence of the voiding that follows from the theft of a registrar's key.
func ComputeStolenSequence(issuedAt int64) uint64 {
	return rankStolen | ^uint64(issuedAt)&revocationTimeMask
}

// ComputeAdmittedBySequence returns the Sequence of a voiding with the operator's own list.
func ComputeAdmittedBySequence(issuedAt int64) uint64 { return rankAdmittedBy | uint64(issuedAt) }

// GetRevocationTime returns the Unix time of issue of s, which has KindRegistrarRevocation.
func (s *Statement) GetRevocationTime() int64 {
	if s.Sequence&^revocationTimeMask == rankStolen {
		return int64(^s.Sequence & revocationTimeMask)
	}
	return int64(s.Sequence & revocationTimeMask)
}
