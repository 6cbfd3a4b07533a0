package authority

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// Applicant is a key to admit.
type Applicant struct {
	PublicKey identity.PublicKey
	// Position overrides the balanced choice unless it is nil. With several rings, the node is at that key on the key's ring.
	Position *placement.Position
	// Prefixes override the choice of rings unless they are empty.
	Prefixes placement.RingPrefixes
	// CapacityBytes is the node's capacity. Zero means the standard capacity.
	CapacityBytes int64
	identity.Grant
	// RequiresAllowance is false if UploadAllowanceBytes is a default, which an existing certificate need not have.
	RequiresAllowance bool
}

// checkExisting returns an error if the applicant asks for anything that its certificate does not give.
func (a Applicant) checkExisting(network *identity.Network, certificate identity.Certificate) error {
	if a.Position != nil && *a.Position != certificate.Position {
		return fmt.Errorf("public key %s is already admitted at position %s", a.PublicKey, certificate.Position)
	}
	const remedy = "a certificate cannot be changed, so let the node leave and admit a new key"
	fields, _ := certificate.Terms.Parse()
	if a.Domain != "" && a.Domain != fields.Domain || a.RequiresAllowance && a.UploadAllowanceBytes != fields.UploadAllowanceBytes {
		return fmt.Errorf("public key %s is already admitted with domain %q and an upload allowance of %d bytes (0 is no limit); %s",
			a.PublicKey, fields.Domain, fields.UploadAllowanceBytes, remedy)
	}
	assignedCount, affordableCount := certificate.RingPrefixes.CountAssigned(), network.CountAffordableRings(a.CapacityBytes)
	if a.CapacityBytes != 0 && affordableCount != assignedCount {
		return fmt.Errorf("public key %s is already admitted on %d of %d rings, and a capacity of %s is for %d; %s",
			a.PublicKey, assignedCount, network.GetRingCount(), humanize.Bytes(uint64(a.CapacityBytes)), affordableCount, remedy)
	}
	return nil
}

const (
	// pendingCertificateCount is how many of the latest certificates may belong to nodes that are about to start.
	pendingCertificateCount = 1000
)

// Admit returns one admission per applicant, or an error and no new certificate. A key that is already admitted gets
// its existing certificate, or an error if it asks for another.
// After ImportMembers, members that have left do not count for balance.
func (a *Authority) Admit(ctx context.Context, applicants []Applicant) ([]identity.Admission, error) {
	if err := a.requireLedger(); err != nil {
		return nil, err
	}
	issued, isUsed, isRevoked := map[identity.PublicKey]identity.Certificate{}, map[placement.Position]bool{}, a.findRevoked()
	// The network refuses every certificate of a revoked key, and the ledger may lack the revoked one.
	isKeyRevoked := map[identity.PublicKey]bool{}
	for _, revocation := range a.network.Revocations {
		isKeyRevoked[revocation.Certificate.PublicKey], isUsed[revocation.Position()] = true, true
	}
	archived, err := a.searchArchive(applicants)
	if err != nil {
		return nil, err
	}
	for _, certificate := range slices.Concat(archived, a.ledger.Certificates) {
		issued[certificate.PublicKey], isUsed[certificate.Position] = certificate, true
	}
	updated := a.ledger
	updated.Certificates, updated.ReturnDeadlines = slices.Clone(updated.Certificates), a.findReturnDeadlines(time.Now())
	expected := a.listExpectedMembers(updated.ReturnDeadlines, applicants)
	layout, domains := a.network.NewLayout(expected, placement.GapShare{}), map[string]bool{}
	a.warnings = nil
	terms := a.chooseFirstTerms(time.Now())
	var admissions []identity.Admission
	for _, applicant := range applicants {
		certificate, isAdmitted := issued[applicant.PublicKey]
		if err := applicant.Validate(); err != nil {
			return nil, err
		}
		switch {
		case ctx.Err() != nil:
			return nil, fmt.Errorf("no key was admitted: %w", context.Cause(ctx))
		case isKeyRevoked[applicant.PublicKey] || isAdmitted && isRevoked[certificate.Position]:
			return nil, fmt.Errorf("public key %s is revoked; the node needs a new key", applicant.PublicKey)
		case isAdmitted:
			if err := cmp.Or(a.checkIntact(certificate), applicant.checkExisting(a.network, certificate)); err != nil {
				return nil, err
			}
		default:
			if certificate = a.issueCertificate(applicant, layout, terms); isUsed[certificate.Position] {
				return nil, fmt.Errorf("position %s is already assigned to another key", certificate.Position)
			}
			issued[certificate.PublicKey], isUsed[certificate.Position] = certificate, true
			expected, updated.Certificates = append(expected, &certificate), append(updated.Certificates, certificate)
			domains[applicant.Domain] = true
			terms.Serial++
		}
		admissions = append(admissions, identity.Admission{Certificate: certificate, Contacts: a.ledger.Contacts})
	}
	for _, domain := range slices.Sorted(maps.Keys(domains)) {
		a.warnings = append(a.warnings, identity.NewRootIssuer(a.key).ListDomainWarnings(expected, domain)...)
	}
	if err := a.saveLedger(updated); err != nil {
		return nil, err
	}
	return admissions, nil
}

// chooseFirstTerms returns the terms of the next certificate. Its serial is at least the time in microseconds, so serials
// ascend even if the ledger is from a backup.
func (a *Authority) chooseFirstTerms(now time.Time) identity.TermFields {
	terms := identity.TermFields{Serial: uint64(max(now.UnixMicro(), 1)), IssuedAt: now.Unix()}
	for _, certificate := range a.ledger.Certificates {
		if fields, _ := certificate.Terms.Parse(); !fields.IsDelegated() {
			terms.Serial = max(terms.Serial, fields.Serial+1)
		}
	}
	return terms
}

// issueCertificate places applicant in layout, and adds it there.
func (a *Authority) issueCertificate(applicant Applicant, layout *placement.Layout, terms identity.TermFields) identity.Certificate {
	resident := layout.PlaceNewcomer(placement.Newcomer{
		PublicKey: applicant.PublicKey, Domain: applicant.Domain, Position: applicant.Position,
		RingCount: a.network.CountAffordableRings(applicant.CapacityBytes),
	})
	resident.Prefixes = cmp.Or(applicant.Prefixes, resident.Prefixes)
	if layout.BreaksDomainRule(resident) {
		a.warnings = append(a.warnings, fmt.Sprintf("Public key %s shares a group with %d or more other members of domain %q.",
			applicant.PublicKey, placement.MaxDomainMemberCount, applicant.Domain))
	}
	layout.AddResident(resident)
	return identity.NewRootIssuer(a.key).IssueCertificate(applicant.PublicKey, resident.Position, resident.Prefixes, terms.WithGrant(applicant.Grant))
}

// ListWarnings returns what the last call of Admit has found about the rule for failure domains.
func (a *Authority) ListWarnings() []string { return a.warnings }

// findReturnDeadlines returns those that are after now, from the imported table and, for members that it does not list, from the ledger.
func (a *Authority) findReturnDeadlines(now time.Time) map[placement.Position]time.Time {
	deadlines := maps.Collect(maps.All(a.ledger.ReturnDeadlines))
	for _, member := range a.members {
		if delete(deadlines, member.Position); member.EvictedSecondsAgo != nil {
			deadlines[member.Position] = now.Add(a.network.Scale(placement.ReturnPeriod) - time.Duration(*member.EvictedSecondsAgo)*time.Second)
		}
	}
	maps.DeleteFunc(deadlines, func(_ placement.Position, deadline time.Time) bool { return deadline.Before(now) })
	return deadlines
}

// listExpectedMembers returns the members that count for balance: those that are present, are about to start or may soon return.
func (a *Authority) listExpectedMembers(returnDeadlines map[placement.Position]time.Time, applicants []Applicant) (expected []*identity.Certificate) {
	isExpected, isRevoked := make(map[placement.Position]bool, len(a.members)), a.findRevoked()
	// A table lacks both the nodes that have not started yet and those that are retired.
	for _, certificate := range a.ledger.listLatest() {
		fields, _ := certificate.Terms.Parse()
		age := time.Since(time.Unix(fields.IssuedAt, 0))
		isExpected[certificate.Position] = !slices.ContainsFunc(applicants, func(applicant Applicant) bool {
			return !placement.CountsAsPending(age, fields.Domain, applicant.Domain)
		})
	}
	for _, position := range a.ledger.Started {
		isExpected[position] = false
	}
	for _, member := range a.members {
		isExpected[member.Position] = member.State == identity.StateActive || member.State == identity.StateJoining
	}
	for index, certificate := range a.ledger.Certificates {
		counts := a.members == nil || isExpected[certificate.Position]
		if _, mayReturn := returnDeadlines[certificate.Position]; (counts || mayReturn) && !isRevoked[certificate.Position] {
			expected = append(expected, &a.ledger.Certificates[index])
		}
	}
	return expected
}
