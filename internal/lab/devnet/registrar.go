package devnet

import (
	"context"
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// registrarName is that of the first founder.
const registrarName = "node-0"

// delegateRegistrar gives publicKey that role for the life of any devnet, and returns the new network file.
func (c *Cluster) delegateRegistrar(publicKey identity.PublicKey) (*identity.Network, error) {
	issuer, err := authority.Open(c.GetAuthorityDirectory())
	if err != nil {
		return nil, err
	}
	defer issuer.Close()
	_, err = issuer.Delegate(authority.DelegationRequest{
		Role: identity.RoleRegistrar, PublicKey: publicKey, Lifetime: 10 * 365 * 24 * time.Hour, MaxAdmissionCount: 1_000_000,
	}, time.Now())
	return issuer.GetNetwork(), err
}

// CreateInvitation returns an invitation of the cluster's registrar, which must run on this machine.
func (c *Cluster) CreateInvitation(ctx context.Context, lifetime time.Duration, grant identity.Grant) (api.Invitation, error) {
	connection, err := c.newAdminClient(registrarName)
	if err != nil {
		return api.Invitation{}, err
	}
	defer connection.Close()
	invitation, err := connection.CreateInvitation(ctx, lifetime, grant)
	if err != nil {
		return invitation, fmt.Errorf("registrar %s: %w", registrarName, err)
	}
	return invitation, nil
}
