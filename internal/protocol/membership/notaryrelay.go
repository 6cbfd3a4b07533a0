package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// NotaryRelay has the notary checkpoints that heartbeats spread. Its methods never wait for a disk or a peer.
type NotaryRelay interface {
	ComputeDigest() uint32
	ListCheckpoints() []proof.NotaryCheckpoint
	// MergeCheckpoints takes those of a peer. syncTable, which is nil if that has the same table, exchanges tables with it and reports whether that has succeeded.
	MergeCheckpoints(received []proof.NotaryCheckpoint, syncTable func() bool)
}

// noNotaries is the default NotaryRelay.
type noNotaries struct{}

func (noNotaries) ComputeDigest() uint32                                  { return 0 }
func (noNotaries) ListCheckpoints() []proof.NotaryCheckpoint              { return nil }
func (noNotaries) MergeCheckpoints([]proof.NotaryCheckpoint, func() bool) {}

func (h *heartbeater) passNotaryCheckpoints(peer *identity.Member, reply *wire.HeartbeatReply) {
	var syncTable func() bool
	if len(reply.NotaryCheckpoints) > 0 && reply.TableDigest != h.directory.ComputeTableDigest() {
		syncTable = func() bool { return h.exchanger.SyncTableAndWait(peer) }
	}
	h.notaries.MergeCheckpoints(reply.NotaryCheckpoints, syncTable)
}
