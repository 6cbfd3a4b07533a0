package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// NotaryRelay has the notary checkpoints that heartbeats spread. Its methods never wait for a disk or a peer.
type NotaryRelay interface {
	ComputeDigest() uint32
	ListCheckpoints() []proof.NotaryCheckpoint
	// MergeCheckpoints takes those of a peer. syncTable, which is nil if that has the same table, starts an exchange with it.
	MergeCheckpoints(received []proof.NotaryCheckpoint, syncTable func() sched.Signal)
}

// noNotaries is the default NotaryRelay.
type noNotaries struct{}

func (noNotaries) ComputeDigest() uint32                                          { return 0 }
func (noNotaries) ListCheckpoints() []proof.NotaryCheckpoint                      { return nil }
func (noNotaries) MergeCheckpoints([]proof.NotaryCheckpoint, func() sched.Signal) {}

func (h *heartbeater) passNotaryCheckpoints(peer *identity.Member, reply *wire.HeartbeatReply) {
	var syncTable func() sched.Signal
	if len(reply.NotaryCheckpoints) > 0 && reply.TableDigest != h.directory.computeTableDigest() {
		syncTable = func() sched.Signal { return h.exchanger.SyncTable(peer) }
	}
	h.notaries.MergeCheckpoints(reply.NotaryCheckpoints, syncTable)
}
