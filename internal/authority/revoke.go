package authority

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/datadir"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/textfile"
)

// Revoke adds a revocation to the network file for each of targets, which are positions or public keys in hexadecimal,
// and returns the revocations. Revoking a certificate again returns the same revocation. On error it revokes nothing.
func (a *Authority) Revoke(targets []string) ([]identity.Member, error) {
	issued := map[string]identity.Certificate{}
	for _, certificate := range a.ledger.Certificates {
		issued[certificate.Position.String()], issued[certificate.PublicKey.String()] = certificate, certificate
	}
	isRevoked := a.findRevoked()
	updated := *a.network
	updated.Revocations = slices.Clone(updated.Revocations)
	var revocations []identity.Member
	for _, target := range targets {
		certificate, ok := issued[strings.ToLower(target)]
		if !ok {
			return nil, fmt.Errorf("no issued certificate has the position or public key %.80q", target)
		}
		revocation := identity.NewRevocation(a.key, certificate)
		revocations = append(revocations, revocation)
		if !isRevoked[certificate.Position] {
			isRevoked[certificate.Position] = true
			updated.Revocations = append(updated.Revocations, revocation)
		}
	}
	if remainingCount := len(a.ledger.Certificates) - len(updated.Revocations); remainingCount < quorum.GroupSize {
		return nil, fmt.Errorf("revocation would leave %d certificates, and a close group needs %d; admit replacements first", remainingCount, quorum.GroupSize)
	}
	if err := textfile.WriteJSON(filepath.Join(a.directory, datadir.NetworkFile), updated, 0o644); err != nil {
		return nil, err
	}
	a.network = &updated
	return revocations, nil
}

func (a *Authority) findRevoked() map[placement.Position]bool {
	isRevoked := map[placement.Position]bool{}
	for _, revocation := range a.network.Revocations {
		isRevoked[revocation.Position()] = true
	}
	return isRevoked
}
