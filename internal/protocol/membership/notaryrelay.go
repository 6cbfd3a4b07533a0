package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/proof"
)

// NotaryRelay has the notary checkpoints that heartbeats spread. Its methods never wait for a disk or a peer.
type NotaryRelay interface {
	ComputeDigest() uint32
	ListCheckpoints() []proof.NotaryCheckpoint
	MergeCheckpoints([]proof.NotaryCheckpoint)
}

// noNotaries is the default NotaryRelay.
type noNotaries struct{}

func (noNotaries) ComputeDigest() uint32                     { return 0 }
func (noNotaries) ListCheckpoints() []proof.NotaryCheckpoint { return nil }
func (noNotaries) MergeCheckpoints([]proof.NotaryCheckpoint) {}
