package node

import (
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/protocol/checkpoint"
	"github.com/fenwick-commons/fenwick/internal/server/snapshotter"
)

func (n *Node) newSnapshotter(checkpoints *checkpoint.Service) *snapshotter.Service {
	return snapshotter.New(snapshotter.Config{
		Runtime: n.runtime, Client: n.client, Logger: n.config.Logger, Network: n.config.Network, Key: n.config.Key,
		Membership: n.membership, Statements: n.statements, ListCoveredKeys: checkpoints.ListCoveredKeys,
	})
}

// PrepareSnapshot implements api.Network.
func (n *Node) PrepareSnapshot() (api.SnapshotDraft, error) {
	draft, err := n.snapshotter.PrepareDraft()
	if err != nil {
		return api.SnapshotDraft{}, fmt.Errorf("%w: %w", api.ErrRefused, err)
	}
	return draft, nil
}
