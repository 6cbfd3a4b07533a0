package gateway

import (
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/server/denylist"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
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

// checkPath is checkKey for the path names under root.
func (n withholdingNode) checkPath(root cid.Cid, names []string) error {
	key, err := tree.ExtractKey(root) // A CID that names no record fails later, unless it contains its block.
	if path := strings.Join(names, "/"); err == nil && n.denylist.IsDenied(key, path) {
		return newError(schema.CodeWithheld, "%.500q is on this gateway's denylist", "/ipfs/"+root.String()+"/"+path)
	}
	return nil
}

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
