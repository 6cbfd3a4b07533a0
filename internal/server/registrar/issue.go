package registrar

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// Up to maxPendingCount certificates of the last pendingPeriod count for balance although their nodes have not started.
const (
	maxPendingCount = 1000
	pendingPeriod   = 24 * time.Hour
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
	positions, prefixes := s.listExpectedMembers(next)
	position, planner := next.share.ChoosePosition(positions).WithOwner(applicant), placement.NewPlanner(network.GetRingCount(), prefixes)
	planner.Share = next.share
	issuer := identity.Issuer{Authority: network.Authority, Key: s.config.Key, Delegation: next.delegation}
	certificate = issuer.IssueCertificate(applicant, position, planner.ChoosePrefixes(position, network.CountAffordableRings(capacityBytes)),
		identity.TermFields{Serial: next.serial, IssuedAt: next.issuedAt.Unix()}.WithGrant(grant))
	return certificate, network.CheckCapacity(certificate, capacityBytes)
}

// listExpectedMembers returns the members that count for balance: those that stay, are about to start or may soon return.
func (s *Service) listExpectedMembers(next *issuance) (positions []placement.Position, prefixes []placement.RingPrefixes) {
	returnPeriod := s.config.Network.Scale(placement.ReturnPeriod)
	for _, member := range next.members {
		isStaying := member.State == identity.StateActive || member.State == identity.StateJoining
		if isStaying && (len(member.Evictions) == 0 || s.config.Table.GetRecordAge(member.Position()) < returnPeriod) {
			positions, prefixes = append(positions, member.Position()), append(prefixes, member.Certificate.RingPrefixes)
		}
	}
	for _, certificate := range next.latest {
		fields, _ := certificate.Terms.Parse()
		isKnown := s.config.Table.FindSender(certificate.PublicKey) != nil || s.config.Table.IsKeyRevoked(certificate.PublicKey)
		if !isKnown && next.issuedAt.Sub(time.Unix(fields.IssuedAt, 0)) < pendingPeriod {
			positions, prefixes = append(positions, certificate.Position), append(prefixes, certificate.RingPrefixes)
		}
	}
	slices.SortFunc(positions, placement.Position.Compare) // ChoosePosition would sort larger elements.
	return positions, prefixes
}
