package registrar

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// Up to maxPendingCount certificates of the last maxPendingAge count for balance although the table lacks their nodes.
// The table also lacks retired members, but a small network signs the two snapshots that retire one 30 days apart.
const (
	maxPendingCount = 1000
	maxPendingAge   = 30 * 24 * time.Hour
)

// issuance is what the registrar's next certificate depends on.
type issuance struct {
	delegation identity.Delegation
	share      placement.GapShare
	serial     uint64
	issuedAt   time.Time
	members    []*identity.Member
	latest     []identity.Certificate
}

// prepareIssuance returns an error unless the delegation permits another certificate. The caller holds mutex.
func (s *Service) prepareIssuance() (*issuance, error) {
	ownKey, registrars := s.config.Key.Public(), s.config.GetStatements().ListDelegations(identity.RoleRegistrar)
	ownIndex := slices.IndexFunc(registrars, func(delegation identity.Delegation) bool { return delegation.PublicKey == ownKey })
	if ownIndex < 0 {
		return nil, errors.New("the authority has revoked this registrar")
	}
	latest, err := s.ledger.listLatest(maxPendingCount)
	if err != nil {
		return nil, err
	}
	next := &issuance{delegation: registrars[ownIndex], issuedAt: s.config.Runtime.WallTime(), members: s.config.Table.ListMembers(), latest: latest}
	next.share = placement.GapShare{IssuerIndex: ownIndex, IssuerCount: len(registrars), Rotation: uint32(next.issuedAt.Unix() / 3600)}
	next.serial = next.delegation.FirstSerial
	for _, certificate := range latest {
		next.serial = max(next.serial, certificate.GetSerial()+1)
	}
	for _, member := range next.members { // The ledger may be lost, or from a backup.
		if fields, _ := member.Certificate.Terms.Parse(); fields.Delegation.PublicKey == ownKey {
			next.serial = max(next.serial, fields.Serial+1)
		}
	}
	if err := next.delegation.CheckAdmission(next.serial, next.issuedAt); err != nil {
		return nil, fmt.Errorf("%w; the authority can renew it", err)
	}
	return next, nil
}

// issueCertificate signs a certificate at a balanced position. The caller holds mutex.
func (s *Service) issueCertificate(applicant identity.PublicKey, capacityBytes int64, grant identity.Grant) (certificate identity.Certificate, _ error) {
	network := s.config.Network
	if s.config.Table.FindSender(applicant) != nil || s.config.Table.IsKeyRevoked(applicant) {
		return certificate, fmt.Errorf("public key %s is or was a member; use a new data directory", applicant)
	}
	next, err := s.prepareIssuance()
	if err != nil {
		return certificate, err
	}
	layout := network.NewLayout(s.listExpectedMembers(next, grant.Domain), next.share)
	resident := layout.PlaceNewcomer(placement.Newcomer{
		PublicKey: applicant, Domain: grant.Domain, RingCount: network.CountAffordableRings(capacityBytes),
	})
	if layout.BreaksDomainRule(resident) {
		s.config.Logger.Warn("a new member shares a group with 2 or more others of its domain", "public_key", applicant, "domain", grant.Domain)
	}
	certificate = s.newIssuer(next).IssueCertificate(applicant, resident.Position, resident.Prefixes,
		identity.TermFields{Serial: next.serial, IssuedAt: next.issuedAt.Unix()}.WithGrant(grant))
	return certificate, network.CheckCapacity(certificate, capacityBytes)
}

func (s *Service) newIssuer(next *issuance) identity.Issuer {
	return identity.Issuer{Authority: s.config.Network.Authority, Key: s.config.Key, Delegation: next.delegation}
}

// ListDomainWarnings returns the warnings for one more member of domain, if the registrar can admit one.
func (s *Service) ListDomainWarnings(domain string) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if domain == "" || s.requireLedger() != nil {
		return nil
	}
	next, err := s.prepareIssuance()
	if err != nil {
		return nil
	}
	issuer, ringCount := s.newIssuer(next), s.config.Network.GetRingCount()
	// This certificate stands for the invitee, at the standard capacity. It never leaves the process.
	invitee := issuer.IssueCertificate(identity.PublicKey{}, placement.Position{}, placement.SpreadPrefixes(1, ringCount)[0],
		identity.TermFields{Serial: next.serial, Domain: domain})
	return issuer.ListDomainWarnings(append(s.listExpectedMembers(next, domain), &invitee), domain)
}

// listExpectedMembers returns the members that count for the balance of a newcomer of domain: those that stay, are about to start or may soon return.
func (s *Service) listExpectedMembers(next *issuance, domain string) (expected []*identity.Certificate) {
	returnPeriod := s.config.Network.Scale(placement.ReturnPeriod)
	expected = make([]*identity.Certificate, 0, len(next.members)+len(next.latest))
	for _, member := range next.members {
		isStaying := member.State == identity.StateActive || member.State == identity.StateJoining
		if isStaying && (len(member.Evictions) == 0 || s.config.Table.GetRecordAge(member.Position()) < returnPeriod) {
			expected = append(expected, &member.Certificate)
		}
	}
	for _, certificate := range next.latest {
		fields, _ := certificate.Terms.Parse()
		isKnown := s.config.Table.FindSender(certificate.PublicKey) != nil || s.config.Table.IsKeyRevoked(certificate.PublicKey)
		age := next.issuedAt.Sub(time.Unix(fields.IssuedAt, 0))
		if !isKnown && age < maxPendingAge && placement.CountsAsPending(age, fields.Domain, domain) {
			expected = append(expected, &certificate)
		}
	}
	return expected
}
