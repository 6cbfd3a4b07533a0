package node

import (
	"errors"
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/statements"
)

func (n *Node) openStatements(fs vfs.FS) (*statements.Service, error) {
	return statements.Open(statements.Config{
		Runtime: n.runtime, FS: fs, Account: n.account, Client: n.client, Logger: n.config.Logger, Network: n.config.Network,
		PublicKey: n.config.Key.Public(), ListSummaries: func() []identity.Summary { return n.membership.ListSummaries() },
		FindMember: func(position placement.Position) *identity.Member { return n.membership.FindMember(position) },
		OnChange: func() {
			n.membership.ApplyStatements()
			n.snapshotter.StartIfRegistrar()
		},
	})
}

// ListStatements implements api.Network.
func (n *Node) ListStatements() []identity.Statement { return n.statements.GetSet().ListAll() }

// PublishStatements implements api.Network.
func (n *Node) PublishStatements(published []identity.Statement) error {
	switch err := n.statements.Publish(published); {
	case errors.Is(err, identity.ErrInvalidStatement):
		return fmt.Errorf("%w: %w", api.ErrRefused, err)
	case err != nil:
		return fmt.Errorf("%w: %w", api.ErrMemberUnavailable, err)
	}
	return nil
}
