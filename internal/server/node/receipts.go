package node

import (
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/attest"
	"github.com/fenwick-commons/fenwick/internal/protocol/prune"
)

func (n *Node) newReceiptSigner(registry *prune.AuditRegistry) *attest.Signer {
	return attest.NewSigner(attest.SignerConfig{
		Runtime: n.runtime, Authority: n.config.Network.Authority, Key: n.config.Key, Store: n.store,
		IsNotary:      n.notary.IsNotary,
		GetLocalState: n.membership.GetLocalState, CancelAudits: registry.CancelAudits, NoteRefusal: n.replication.NoteRefusedChallenge,
	})
}

// CollectReceipts implements api.Node.
func (n *Node) CollectReceipts(keys []record.Key) receipt.Document {
	collector := attest.Collector{
		Runtime: n.runtime, Authority: n.config.Network.Authority, Client: n.client, Membership: n.membership, ListNotaries: n.notary.ListPresentNotaries,
	}
	return collector.CollectReceipts(keys)
}
