package authority

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

// Most certificates of an old network belong to retired members. They move from the ledger file to immutable archive files,
// so that an admission neither parses nor rewrites them, nor counts them for balance.

const (
	// archivePrefix is followed by the SHA-256 of the file, which is a CBOR array of archiveFileCapacity certificates.
	archivePrefix       = "ledger-"
	archiveFileCapacity = 4096
	// maxSearchedCount bounds the values for which searching the bytes of a file is faster than decoding it.
	maxSearchedCount = 32
)

func computeArchiveName(content []byte) string {
	digest := sha256.Sum256(content)
	return archivePrefix + hex.EncodeToString(digest[:])
}

// archiveRetired moves full files of certificates out of updated, if members lacks them and their nodes are not about to start.
func (a *Authority) archiveRetired(updated *ledger, members []api.Member) error {
	isListed := make(map[placement.Position]bool, len(members))
	for _, member := range members {
		isListed[member.Position] = true
	}
	var retired []identity.Certificate
	for _, certificate := range updated.Certificates[:max(len(updated.Certificates)-pendingCertificateCount, 0)] {
		if !isListed[certificate.Position] {
			retired = append(retired, certificate)
		}
	}
	isArchived := map[placement.Position]bool{}
	for batch := range slices.Chunk(retired[:len(retired)-len(retired)%archiveFileCapacity], archiveFileCapacity) {
		content := codec.Encode(&batch)
		name := computeArchiveName(content)
		if err := textfile.Write(filepath.Join(a.directory, name), content, 0o644); err != nil {
			return err
		}
		updated.ArchiveFiles = append(slices.Clip(updated.ArchiveFiles), name)
		for _, certificate := range batch {
			isArchived[certificate.Position] = true
		}
	}
	updated.Certificates = slices.DeleteFunc(updated.Certificates, func(certificate identity.Certificate) bool { return isArchived[certificate.Position] })
	return nil
}

// readArchive returns the certificates of each archive file for whose content shouldDecode is true.
func (a *Authority) readArchive(shouldDecode func(content []byte) bool) (certificates []identity.Certificate, _ error) {
	for _, name := range a.ledger.ArchiveFiles {
		content, err := os.ReadFile(filepath.Join(a.directory, filepath.Base(name)))
		if err == nil && computeArchiveName(content) != name {
			err = fmt.Errorf("%s has another SHA-256 than its name", name)
		}
		var batch []identity.Certificate
		if err == nil && shouldDecode(content) {
			err = codec.Decode(content, &batch)
		}
		if err != nil {
			return nil, fmt.Errorf("a part of the ledger is missing or damaged; restore that file from a backup: %w", err)
		}
		certificates = append(certificates, batch...)
	}
	return certificates, nil
}

// searchArchive returns at least the archived certificates with the public key or the requested position of any of applicants.
func (a *Authority) searchArchive(applicants []Applicant) ([]identity.Certificate, error) {
	return a.readArchive(func(content []byte) bool {
		return len(applicants) > maxSearchedCount || slices.ContainsFunc(applicants, func(applicant Applicant) bool {
			return bytes.Contains(content, applicant.PublicKey[:]) || applicant.Position != nil && bytes.Contains(content, applicant.Position[:])
		})
	})
}

// listCertificates returns every certificate of the ledger, once. A member that has returned is in the ledger file again.
func (a *Authority) listCertificates() ([]identity.Certificate, error) {
	if len(a.ledger.ArchiveFiles) == 0 {
		return a.ledger.Certificates, nil
	}
	archived, err := a.readArchive(func([]byte) bool { return true })
	all, isListed := append(archived, a.ledger.Certificates...), make(map[placement.Position]bool, len(archived))
	slices.Reverse(all) // The latest certificate of a position is the one that the network has accepted.
	all = slices.DeleteFunc(all, func(certificate identity.Certificate) bool {
		isRepeated := isListed[certificate.Position]
		isListed[certificate.Position] = true
		return isRepeated
	})
	slices.Reverse(all)
	return all, err
}
