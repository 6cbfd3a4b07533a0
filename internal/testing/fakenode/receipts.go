package fakenode

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Authority has issued the certificates of the holders that sign a Node's receipts.
var Authority = identity.DeriveKey(identity.Seed{})

// CollectReceipts implements api.Node.
func (n *Node) CollectReceipts(keys []record.Key) receipt.Document {
	document := receipt.Document{Version: receipt.FormatVersion, Network: Authority.Public()}
	var holderKeys []identity.PrivateKey
	for index := range byte(quorum.Write) {
		holderKey := identity.DeriveKey(identity.Seed{index + 1})
		holderKeys = append(holderKeys, holderKey)
		document.Certificates = append(document.Certificates, identity.IssueCertificate(Authority, holderKey.Public(), placement.Position{index}))
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, key := range keys {
		stored := n.records[key]
		if !stored.isSaved {
			document.Records = append(document.Records, receipt.Record{Key: key, Error: "too few holders have the record"})
			continue
		}
		item, signedAt := receipt.Record{Key: key, Size: uint32(len(stored.data))}, time.Now().Unix()
		for index, holderKey := range holderKeys {
			item.Signatures = append(item.Signatures, receipt.Signature{
				Signer: document.Certificates[index].Position, SignedAt: signedAt,
				Signature: holderKey.Sign(receipt.BuildMessage(document.Network, key, item.Size, signedAt)),
			})
		}
		document.Records = append(document.Records, item)
	}
	return document
}
