package node

import (
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/registrar"
)

func (n *Node) newRegistrar(fs vfs.FS, findFounder memberbase.FounderFinder) *registrar.Service {
	return registrar.New(registrar.Config{
		Runtime: n.runtime, FS: fs, Account: n.account, Logger: n.config.Logger, Network: n.config.Network, Key: n.config.Key,
		Table: n.membership, FindFounder: findFounder, GetStatements: n.statements.GetSet,
		HasLease: func() bool { return n.membership.GetLocalState().HasLease(n.runtime.Now()) },
	})
}

// CreateInvitation implements api.Network.
func (n *Node) CreateInvitation(lifetime time.Duration, grant identity.Grant) (api.Invitation, error) {
	code, expiresAt, err := n.registrar.CreateInvitation(lifetime, grant)
	if err != nil {
		return api.Invitation{}, fmt.Errorf("%w: %w", api.ErrRefused, err)
	}
	return api.Invitation{Code: code.Format(), ExpiresAt: expiresAt, Warnings: n.registrar.ListDomainWarnings(grant.Domain)}, nil
}
