package authority

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// PlanRegistrarRevocation returns the statement that revokes registrar and voids its certificates, and the positions of
// those in the ledger. It keeps the certificates with the positions or public keys in exceptions, and saves nothing.
func (a *Authority) PlanRegistrarRevocation(
	registrar identity.PublicKey, exceptions []string, now time.Time,
) (statement identity.Statement, targets []string, _ error) {
	statements := a.GetStatements()
	if statements.Find(identity.KindRegistrar, registrar) == nil {
		return statement, nil, fmt.Errorf("public key %s is not a registrar", registrar)
	}
	matchCounts := map[string]int{}
	for _, name := range exceptions {
		matchCounts[strings.ToLower(name)] = 0
	}
	certificates, err := a.listCertificates()
	if err != nil {
		return statement, nil, err
	}
	var kept []identity.Certificate
	for _, certificate := range certificates {
		if certificate.GetIssuer(a.network.Authority) != registrar {
			continue
		}
		isKept := false
		for _, name := range []string{certificate.Position.String(), certificate.PublicKey.String()} {
			if count, isListed := matchCounts[name]; isListed {
				matchCounts[name], isKept = count+1, true
			}
		}
		if isKept {
			kept = append(kept, certificate)
		} else {
			targets = append(targets, certificate.Position.String())
		}
	}
	for _, name := range exceptions {
		if matchCounts[strings.ToLower(name)] == 0 {
			return statement, nil, fmt.Errorf("the ledger has no certificate of registrar %s with the position or public key %.80q", registrar, name)
		}
	}
	sequence := identity.ComputeAdmittedBySequence(now.Unix())
	if previous := statements.Find(identity.KindRegistrarRevocation, registrar); previous != nil {
		sequence = max(sequence, previous.Sequence+1)
	}
	statement = a.signRegistrarRevocation(registrar, kept, sequence)
	return statement, targets, statement.Verify(a.network.Authority)
}

func (a *Authority) signRegistrarRevocation(registrar identity.PublicKey, kept []identity.Certificate, sequence uint64) identity.Statement {
	return identity.NewRootIssuer(a.key).SignStatement(identity.KindRegistrarRevocation, registrar, sequence, identity.EncodeKeptCertificates(kept))
}

// RevokeStolenRegistrars saves and returns a statement for each present or former registrar that one of revocations declares stolen.
// It voids the certificates of that key that the ledger lacks, so it requires a table from ImportMembers. An earlier such statement stays.
func (a *Authority) RevokeStolenRegistrars(revocations []identity.Member, now time.Time) (voiding []identity.Statement, _ error) {
	if a.members == nil {
		return nil, errors.New("no member table is imported")
	}
	statements := a.GetStatements()
	for index := range revocations {
		key := revocations[index].Certificate.PublicKey
		if !revocations[index].GetRevocationKind().IsStolen() || statements.Find(identity.KindRegistrar, key) == nil {
			continue
		}
		if earlier := statements.Find(identity.KindRegistrarRevocation, key); earlier != nil && len(earlier.Body) > 0 {
			voiding = append(voiding, *earlier)
			continue
		}
		certificates, err := a.listCertificates()
		if err != nil {
			return nil, err
		}
		isOfOtherIssuer := func(certificate identity.Certificate) bool { return certificate.GetIssuer(a.network.Authority) != key }
		kept := slices.DeleteFunc(slices.Clone(certificates), isOfOtherIssuer)
		voiding = append(voiding, a.signRegistrarRevocation(key, kept, identity.ComputeStolenSequence(now.Unix())))
	}
	return voiding, a.SaveStatements(voiding...)
}

// ImportCertificates verifies those of certificates whose positions the ledger lacks, and adds them.
func (a *Authority) ImportCertificates(certificates []identity.Certificate) error {
	known, err := a.listCertificates()
	if err != nil {
		return err
	}
	updated, listed := a.ledger, map[placement.Position]*identity.Certificate{}
	updated.Certificates = slices.Clone(updated.Certificates)
	for index := range known {
		listed[known[index].Position] = &known[index]
	}
	for _, certificate := range certificates {
		if issuer := certificate.GetIssuer(a.network.Authority); !slices.Contains(a.importedIssuers, issuer) {
			a.importedIssuers = append(a.importedIssuers, issuer)
		}
		if other := listed[certificate.Position]; other != nil {
			if other.PublicKey == certificate.PublicKey && other.GetIssuer(a.network.Authority) != certificate.GetIssuer(a.network.Authority) &&
				!slices.Contains(a.duplicates, certificate) {
				a.duplicates = append(a.duplicates, certificate)
			}
			continue
		}
		if err := certificate.Verify(a.network.Authority); err != nil {
			return err
		}
		updated.Certificates, listed[certificate.Position] = append(updated.Certificates, certificate), &certificate
	}
	return a.saveLedger(updated)
}

// checkLedger returns an error wrapping ErrOutdatedLedger if the ledger and members together may lack a certificate.
// Each registrar's report or imported ledger must account for its own. For any other issuer, one member that the ledger lacks suggests further ones.
func (a *Authority) checkLedger(members []api.Member, reports []api.ProcessReport) error {
	certificates, err := a.listCertificates()
	if err != nil {
		return err
	}
	keys := make(map[placement.Position]identity.PublicKey, len(certificates))
	knownCounts, unlistedCounts := map[identity.PublicKey]int64{}, map[identity.PublicKey]int64{}
	for _, certificate := range certificates {
		keys[certificate.Position] = certificate.PublicKey
		knownCounts[certificate.GetIssuer(a.network.Authority)]++
	}
	for _, certificate := range a.duplicates {
		knownCounts[certificate.GetIssuer(a.network.Authority)]++
	}
	for _, member := range members {
		if _, isListed := keys[member.Position]; !isListed {
			keys[member.Position] = member.PublicKey
			unlistedCounts[member.Certificate.GetIssuer(a.network.Authority)]++
		}
	}
	accounted := slices.Clone(a.importedIssuers)
	for _, report := range reports {
		registrar := keys[report.Position]
		switch missingCount := report.AdmissionCount - knownCounts[registrar] - unlistedCounts[registrar]; {
		case missingCount > 0:
			return fmt.Errorf("%w: it lacks %d members that registrar %s has admitted, whose records would get 404; "+
				"pass its data directory as --registrar-dir, or start every member and pass --force", ErrOutdatedLedger, missingCount, registrar)
		case missingCount == 0:
			delete(unlistedCounts, registrar)
			accounted = append(accounted, registrar)
		}
	}
	var unlistedCount int64
	for _, count := range unlistedCounts {
		unlistedCount += count
	}
	if unlistedCount > 0 {
		return fmt.Errorf("%w: it lacks %d members of the gateway's table, so it may lack stopped ones too, whose records would get 404; "+
			"use the latest authority directory, or start every member and pass --force", ErrOutdatedLedger, unlistedCount)
	}
	for _, delegation := range a.GetStatements().List(identity.KindRegistrar) {
		if !slices.Contains(accounted, delegation.Subject) {
			return fmt.Errorf("%w: registrar %s is silent or has lost its own ledger, and may have admitted stopped members, whose records would get 404; "+
				"start it, pass its data directory as --registrar-dir, or start every member and pass --force", ErrOutdatedLedger, delegation.Subject)
		}
	}
	return a.checkLoggedMembers(keys)
}
