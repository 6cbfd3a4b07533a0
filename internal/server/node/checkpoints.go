package node

import (
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/checkpoint"
	"github.com/fenwick-commons/fenwick/internal/storage/checkpointlog"
)

// newCheckpointService takes the unmonitored fs, because a node that cannot save checkpoints may still vote.
func (n *Node) newCheckpointService(fs vfs.FS) (*checkpoint.Service, error) {
	return checkpoint.New(checkpoint.Config{
		Runtime: n.runtime, Logger: n.config.Logger, Network: n.config.Network, Membership: n.membership, Store: n.store,
		Log: checkpointlog.New(fs, n.account, n.config.Network.Authority),
	})
}
