package gateway

import (
	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/server/denylist"
)

// withholdingNode applies the denylist to each method of a node that reads records, and so to every route.
// A new such method of api.Node needs one here.
type withholdingNode struct {
	api.Node
	denylist *denylist.File
}

// checkKey returns the error with status 451 if the denylist has the record key.
func (n withholdingNode) checkKey(key record.Key) error {
	if n.denylist.IsDenied(key, "") {
		return newError(schema.CodeWithheld, "record %s is on this gateway's denylist", key)
	}
	return nil
}

// checkPath is checkKey for path under root. path has no leading or trailing slash.
func (n withholdingNode) checkPath(root cid.Cid, path string) error {
	if n.denylist.IsCIDDenied(root, path) {
		return newError(schema.CodeWithheld, "%.500q is on this gateway's denylist", "/ipfs/"+root.String()+"/"+path)
	}
	return nil
}

// checkBlock is checkKey for the block id. A block inside its CID, and a rule for an unusual codec, escape ReadRecord.
func (n withholdingNode) checkBlock(id cid.Cid) error { return n.checkPath(id, "") }

// ReadRecord implements api.Node.
func (n withholdingNode) ReadRecord(key record.Key, admit api.AdmitFunc) ([]byte, error) {
	if err := n.checkKey(key); err != nil {
		return nil, err
	}
	return n.Node.ReadRecord(key, admit)
}

// ReadRecords implements api.Batches.
func (n withholdingNode) ReadRecords(keys []record.Key) []api.ReadOutcome {
	return mapAllowedKeys(n, keys, n.Node.ReadRecords, func(_ record.Key, err error) api.ReadOutcome { return api.ReadOutcome{Err: err} })
}

// ConfirmRecords implements api.Batches.
func (n withholdingNode) ConfirmRecords(keys []record.Key) []bool {
	return mapAllowedKeys(n, keys, n.Node.ConfirmRecords, func(record.Key, error) bool { return false })
}

// CheckCopies implements api.Node.
func (n withholdingNode) CheckCopies(keys []record.Key) []api.CopyCheck {
	return mapAllowedKeys(n, keys, n.Node.CheckCopies, func(key record.Key, err error) api.CopyCheck {
		return api.CopyCheck{Key: key, Withheld: true, Error: err.Error()}
	})
}

// CollectReceipts implements api.Node.
func (n withholdingNode) CollectReceipts(keys []record.Key) receipt.Document {
	var document receipt.Document
	collect := func(allowedKeys []record.Key) []receipt.Record {
		document = n.Node.CollectReceipts(allowedKeys)
		return document.Records
	}
	records := mapAllowedKeys(n, keys, collect, func(key record.Key, err error) receipt.Record {
		return receipt.Record{Key: key, Error: err.Error()}
	})
	document.Records = records
	return document
}

// mapAllowedKeys returns a result for each of keys, in order: from refuse for a denied key, and from one call of serve for the others.
func mapAllowedKeys[Result any](
	n withholdingNode, keys []record.Key, serve func([]record.Key) []Result, refuse func(record.Key, error) Result,
) []Result {
	results, allowedKeys, allowedIndexes := make([]Result, len(keys)), []record.Key(nil), []int(nil)
	for index, key := range keys {
		if err := n.checkKey(key); err != nil {
			results[index] = refuse(key, err)
		} else {
			allowedKeys, allowedIndexes = append(allowedKeys, key), append(allowedIndexes, index)
		}
	}
	for position, result := range serve(allowedKeys) {
		results[allowedIndexes[position]] = result
	}
	return results
}
