package authority

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

const (
	ledgerFile = "ledger.json"
	// ledgerFormatVersion 2 may have archive files and certificates with terms. Releases up to a6acd1e would drop both, and refuse that version.
	ledgerFormatVersion = 2
	// maxLedgerSize holds 2 million certificates for 32 rings.
	maxLedgerSize = 2 << 30
)

// ledger lists every certificate that the authority has issued or seen in the network.
type ledger struct {
	Version      int                    `json:"version"`
	Certificates []identity.Certificate `json:"certificates"`
	// ArchiveFiles have the certificates of retired members.
	ArchiveFiles []string `json:"archive_files,omitempty"`
	// Contacts are from the latest member table.
	Contacts []identity.Contact `json:"contacts,omitempty"`
	// ReturnDeadlines has the end of each evicted member's ReturnPeriod, because the table of a large network lists a departure for a shorter time.
	ReturnDeadlines map[placement.Position]time.Time `json:"return_deadlines,omitempty"`
	// Started has the latest certificates that a member table has listed. A later table lacks them only once they are retired.
	Started []placement.Position `json:"started,omitempty"`
}

// loadLedger leaves the ledger without certificates if its file is missing.
func (a *Authority) loadLedger() error {
	switch err := textfile.ReadLargeJSON(filepath.Join(a.directory, ledgerFile), maxLedgerSize, &a.ledger); {
	case errors.Is(err, fs.ErrNotExist):
		a.ledger.Version = ledgerFormatVersion
	case err != nil:
		return err
	case a.ledger.Version < 1 || a.ledger.Version > ledgerFormatVersion:
		return fmt.Errorf("%s: %s has format version %d, this build supports up to %d", a.directory, ledgerFile, a.ledger.Version, ledgerFormatVersion)
	}
	return nil
}

func (a *Authority) requireLedger() error {
	if len(a.ledger.Certificates) == 0 {
		return fmt.Errorf("%s has no %s; pass --gateway to rebuild it from the network", a.directory, ledgerFile)
	}
	return nil
}

func (a *Authority) saveLedger(updated ledger) error {
	updated.Version = ledgerFormatVersion
	if err := textfile.WriteLargeJSON(filepath.Join(a.directory, ledgerFile), maxLedgerSize, updated, 0o644); err != nil {
		return err
	}
	a.ledger = updated
	return nil
}

// ImportMembers takes a node's member table, unless it is nil, as the state of the network. It restores the certificates and revocations that the
// directory lacks, as after a restore from a backup, and returns their count. It trusts only those that this authority signed.
func (a *Authority) ImportMembers(members []api.Member) (restoredCount int, err error) {
	if members == nil {
		return 0, nil
	}
	updated := a.ledger
	updated.Certificates = slices.Clone(updated.Certificates)
	indexes := make(map[placement.Position]int, len(updated.Certificates))
	for index, certificate := range updated.Certificates {
		indexes[certificate.Position] = index
	}
	revocationIndexes := a.indexRevocations()
	var revocations []identity.Member
	for _, member := range members {
		index, isListed := indexes[member.Position]
		// A ledger from a backup may have issued the key a second certificate, which the network refuses.
		isReissued := isListed && member.Certificate.Position == member.Position && updated.Certificates[index] != member.Certificate
		if !isListed || isReissued || updated.Certificates[index].PublicKey != member.PublicKey {
			if err := a.verifyMember(member); err != nil {
				return 0, err
			}
			if !isListed {
				index, updated.Certificates = len(updated.Certificates), append(updated.Certificates, member.Certificate)
			} else if member.State == identity.StateJoining && updated.Certificates[index].PublicKey != member.PublicKey {
				continue // Of two keys with one position, only the one that the network has accepted gets past joining.
			}
			indexes[member.Position], updated.Certificates[index] = index, member.Certificate
			restoredCount++
		}
		known, isKnown := revocationIndexes[member.Position]
		if member.State == identity.StateRevoked && (!isKnown || a.network.Revocations[known].Signature != member.RevocationSignature) {
			if kind, isIssued := a.findRevocationKind(updated.Certificates[index], member.RevocationSignature); isIssued {
				revocations = append(revocations, a.signRevocation(updated.Certificates[index], kind, revocationIndexes))
			}
		}
	}
	if contacts := drawContacts(members); len(contacts) > 0 {
		updated.Contacts = contacts
	}
	updated.Started = listStarted(&updated, members)
	if err := a.archiveRetired(&updated, members); err != nil {
		return 0, err
	}
	a.members = members
	return restoredCount + len(revocations), errors.Join(a.saveLedger(updated), a.saveRevocations(revocations))
}

// checkIntact returns an error if a certificate of the ledger does not verify, as after an earlier release has dropped its terms.
func (a *Authority) checkIntact(certificate identity.Certificate) error {
	if err := certificate.Verify(a.network.Authority); err != nil {
		return fmt.Errorf("%s has a damaged certificate of public key %s; restore that file from a backup, or pass a gateway that lists the member: %w", ledgerFile, certificate.PublicKey, err)
	}
	return nil
}

func (a *Authority) verifyMember(member api.Member) error {
	if member.Certificate.Position != member.Position || member.Certificate.PublicKey != member.PublicKey {
		return fmt.Errorf("member %s is not in %s, and the gateway does not list its certificate: the gateway is of another network or runs an older build", member.Position, ledgerFile)
	}
	if err := member.Certificate.Verify(a.network.Authority); err != nil {
		return fmt.Errorf("the gateway is of another network: %w", err)
	}
	return a.network.CheckRingCount(member.Certificate)
}

// listLatest returns the certificates whose nodes may be about to start.
func (l *ledger) listLatest() []identity.Certificate {
	return l.Certificates[max(len(l.Certificates)-pendingCertificateCount, 0):]
}

// listStarted returns the latest certificates of issued that members or an earlier table has listed.
func listStarted(issued *ledger, members []api.Member) (started []placement.Position) {
	hasStarted := make(map[placement.Position]bool, len(members))
	for _, position := range issued.Started {
		hasStarted[position] = true
	}
	for _, member := range members {
		hasStarted[member.Position] = true
	}
	for _, certificate := range issued.listLatest() {
		if hasStarted[certificate.Position] {
			started = append(started, certificate.Position)
		}
	}
	return started
}

func drawContacts(members []api.Member) []identity.Contact {
	records := make([]*identity.Member, len(members))
	for index, member := range members {
		records[index] = &identity.Member{Certificate: identity.Certificate{PublicKey: member.PublicKey}, State: member.State, Addresses: member.Addresses}
	}
	return identity.DrawContacts(records, rand.IntN)
}
