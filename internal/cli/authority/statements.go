package authority

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// The default limits of a registrar's delegation.
const (
	DefaultDelegationLifetime = 90 * 24 * time.Hour
	DefaultMaxAdmissionCount  = 10_000
)

// GetStatements returns those of the network file.
func (a *Authority) GetStatements() *identity.StatementSet {
	return identity.NewStatementSet(a.network.Statements)
}

// SaveStatements verifies statements, and adds them to the network file, except membership snapshots, which are large and soon outdated.
func (a *Authority) SaveStatements(statements ...identity.Statement) error {
	for index := range statements {
		if err := statements[index].Verify(a.network.Authority); err != nil {
			return err
		}
	}
	isSnapshot := func(statement identity.Statement) bool { return statement.Kind == identity.KindSnapshot }
	merged := a.GetStatements().Merge(slices.DeleteFunc(slices.Clone(statements), isSnapshot))
	if merged.GetDigest() == a.GetStatements().GetDigest() {
		return nil
	}
	updated := *a.network
	updated.SetStatements(merged.ListAll())
	return a.saveNetwork(updated)
}

// RaiseFeatureLevel signs and saves the statement that the network has level.
func (a *Authority) RaiseFeatureLevel(level identity.FeatureLevel) (identity.Statement, error) {
	statement := identity.NewRootIssuer(a.key).SignStatement(identity.KindFeatureLevel, identity.PublicKey{}, uint64(level), nil)
	return statement, a.SaveStatements(statement)
}

// DelegationRequest describes a role to sign.
type DelegationRequest struct {
	Role      identity.Role
	PublicKey identity.PublicKey
	// Lifetime and MaxAdmissionCount apply to a registrar.
	Lifetime          time.Duration
	MaxAdmissionCount uint64
}

// Delegate signs and saves a delegation. It supersedes any earlier one of that role and key, and has later serials.
func (a *Authority) Delegate(request DelegationRequest, now time.Time) (identity.Delegation, error) {
	if err := a.checkDelegate(request.PublicKey); err != nil {
		return identity.Delegation{}, err
	}
	statements := a.GetStatements()
	if statements.IsDelegationRevoked(request.Role, request.PublicKey) {
		return identity.Delegation{}, fmt.Errorf("public key %s was revoked as a %s, which is permanent", request.PublicKey, request.Role)
	}
	previous, _ := statements.FindDelegation(request.Role, request.PublicKey)
	delegation := identity.Delegation{Role: request.Role, PublicKey: request.PublicKey, IssuedAt: max(now.Unix(), previous.IssuedAt+1)}
	if request.Role == identity.RoleRegistrar {
		if request.Lifetime < time.Second || request.MaxAdmissionCount == 0 || request.MaxAdmissionCount > math.MaxUint32 {
			return identity.Delegation{}, fmt.Errorf("a registrar's lifetime is %v with %d admissions, expected at least 1s, and 1 to %d",
				request.Lifetime, request.MaxAdmissionCount, uint32(math.MaxUint32))
		}
		delegation.ExpiresAt = now.Add(request.Lifetime).Unix()
		delegation.FirstSerial, delegation.LastSerial = previous.LastSerial+1, previous.LastSerial+request.MaxAdmissionCount
	}
	delegation = delegation.Sign(a.key)
	return delegation, a.SaveStatements(delegation.ToStatement())
}

// checkDelegate returns an error unless publicKey belongs to a member that is not revoked.
func (a *Authority) checkDelegate(publicKey identity.PublicKey) error {
	isRevoked := a.findRevoked()
	for _, certificate := range a.ledger.Certificates {
		if certificate.PublicKey == publicKey && !isRevoked[certificate.Position] {
			return nil
		}
	}
	return fmt.Errorf("%s is not the public key of a member in the ledger; pass --gateway if a registrar has admitted it", publicKey)
}

// RevokeDelegation signs and saves the statement that ends role of publicKey.
func (a *Authority) RevokeDelegation(role identity.Role, publicKey identity.PublicKey, now time.Time) (identity.Statement, error) {
	statements := a.GetStatements()
	if existing := statements.Find(role.GetRevocationKind(), publicKey); existing != nil {
		return *existing, nil
	}
	hasRole := statements.Find(identity.StatementKind(role), publicKey) != nil
	for _, founder := range a.network.Founders { // The first founders are notaries without a delegation.
		hasRole = hasRole || role == identity.RoleNotary && founder.Certificate.PublicKey == publicKey
	}
	if !hasRole {
		return identity.Statement{}, fmt.Errorf("public key %s is not a %s", publicKey, role)
	}
	statement := identity.NewRootIssuer(a.key).SignStatement(role.GetRevocationKind(), publicKey, uint64(now.Unix()), nil)
	return statement, a.SaveStatements(statement)
}
