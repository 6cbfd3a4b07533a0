package fakenode

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Authority has issued the certificates of the holders that sign a Node's receipts.
var Authority = identity.DeriveKey(identity.Seed{})

var notaryKey = identity.DeriveKey(identity.Seed{100})

// Network is the network file that verifies a Node's receipts. Its only founder is their notary.
var Network = &identity.Network{
	Authority: Authority.Public(),
	Founders:  []identity.Member{{Certificate: identity.IssueCertificate(Authority, notaryKey.Public(), placement.Position{100})}},
}

// CollectReceipts implements api.Node.
func (n *Node) CollectReceipts(keys []record.Key) receipt.Document {
	document := receipt.Document{Version: receipt.FormatVersion, Network: Authority.Public()}
	var holderKeys []identity.PrivateKey
	var signers []identity.PublicKey
	for index := range byte(quorum.Write) {
		holderKey := identity.DeriveKey(identity.Seed{index + 1})
		holderKeys, signers = append(holderKeys, holderKey), append(signers, holderKey.Public())
		document.Certificates = append(document.Certificates, identity.IssueCertificate(Authority, holderKey.Public(), placement.Position{index}))
	}
	for _, key := range keys {
		if n.BeforeRead != nil {
			if err := n.BeforeRead(key); err != nil {
				document.Records = append(document.Records, receipt.Record{Key: key, Error: err.Error(), AwaitedMembers: api.ListAwaitedMembers(err)})
				continue
			}
		}
		n.mutex.Lock()
		stored := n.records[key]
		n.mutex.Unlock()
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
		if n.LacksNotary {
			item.NotaryError = receipt.NoNotaryError
		} else {
			const allSigners = 1<<quorum.Write - 1
			signature := notaryKey.Sign(receipt.NewClaim(&item, signers).BuildMessage(document.Network, signedAt, allSigners))
			item.Countersignatures = []receipt.Countersignature{{Notary: notaryKey.Public(), SignedAt: signedAt, GroupSigners: allSigners, Signature: signature}}
		}
		document.Records = append(document.Records, item)
	}
	return document
}
