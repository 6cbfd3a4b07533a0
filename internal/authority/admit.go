package authority

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/textfile"
)

// Applicant is a key to admit.
type Applicant struct {
	PublicKey identity.PublicKey
	// Position overrides the balanced choice unless it is nil.
	Position *placement.Position
}

// pendingCertificateCount is how many of the latest certificates are assumed to belong to nodes that are about to start.
const pendingCertificateCount = 1000

// Admit returns one certificate per applicant, or an error and no new certificate. A key that is already admitted gets
// its existing certificate. members, which may be nil, is a node's member table: members that it shows
// as leaving or departed do not count for balance.
func (a *Authority) Admit(applicants []Applicant, members []api.Member) ([]identity.Certificate, error) {
	// countsForBalance has an entry for every position in use.
	countsForBalance := map[placement.Position]bool{}
	issued := map[identity.PublicKey]identity.Certificate{}
	for index, certificate := range a.ledger.Certificates {
		// A table lacks both the nodes that have not started yet and those that departed long ago.
		isRecent := members == nil || index >= len(a.ledger.Certificates)-pendingCertificateCount
		countsForBalance[certificate.Position], issued[certificate.PublicKey] = isRecent, certificate
	}
	for _, member := range members {
		if certificate, ok := issued[member.PublicKey]; !ok || certificate.Position != member.Position {
			return nil, fmt.Errorf("member %s is not in %s: the member table is of another network, or the ledger is out of date", member.Position, ledgerFile)
		}
		countsForBalance[member.Position] = member.State == identity.StateActive || member.State == identity.StateJoining
	}
	isRevoked := a.findRevoked()
	var positions []placement.Position
	for position, counts := range countsForBalance {
		if counts && !isRevoked[position] {
			positions = append(positions, position)
		}
	}
	isUsed := func(position placement.Position) bool { _, ok := countsForBalance[position]; return ok }

	updated := ledger{Version: a.ledger.Version, Certificates: slices.Clone(a.ledger.Certificates)}
	var certificates []identity.Certificate
	for _, applicant := range applicants {
		certificate, isAdmitted := issued[applicant.PublicKey]
		switch {
		case isAdmitted && isRevoked[certificate.Position]:
			return nil, fmt.Errorf("public key %s is revoked; the node needs a new key", applicant.PublicKey)
		case isAdmitted && applicant.Position != nil && *applicant.Position != certificate.Position:
			return nil, fmt.Errorf("public key %s is already admitted at position %s", applicant.PublicKey, certificate.Position)
		case !isAdmitted && applicant.Position != nil && isUsed(*applicant.Position):
			return nil, fmt.Errorf("position %s is already assigned to another key", applicant.Position)
		case !isAdmitted:
			if applicant.Position == nil {
				applicant.Position = new(placement.ChoosePosition(positions, isUsed))
			}
			certificate = identity.IssueCertificate(a.key, applicant.PublicKey, *applicant.Position)
			countsForBalance[certificate.Position], issued[certificate.PublicKey] = true, certificate
			positions = append(positions, certificate.Position)
			updated.Certificates = append(updated.Certificates, certificate)
		}
		certificates = append(certificates, certificate)
	}
	if err := textfile.WriteJSON(filepath.Join(a.directory, ledgerFile), updated, 0o644); err != nil {
		return nil, err
	}
	a.ledger = updated
	return certificates, nil
}
