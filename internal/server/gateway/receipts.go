package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// maxReceiptKeyCount bounds the keys of all requests for receipts in progress. Each takes about 8 KiB.
const maxReceiptKeyCount = 16 * receipt.MaxKeyCount

func (g *Gateway) collectReceipts(keys []record.Key) (receipt.Document, error) {
	if !g.receiptBudget.TryAcquire(int64(len(keys))) {
		return receipt.Document{}, newError(schema.CodeBusy, "requests for receipts in progress fill the limit of %d keys", maxReceiptKeyCount)
	}
	defer g.receiptBudget.Release(int64(len(keys)))
	return g.node.CollectReceipts(keys), nil
}

func (g *Gateway) serveReceipts(w http.ResponseWriter, r *http.Request) error {
	return g.consumeKeys(w, r, receipt.MaxKeyCount, func(keys []record.Key) error {
		if err := g.chargeRequest(r, g.limiters.receipts, len(keys)); err != nil {
			return err
		}
		document, err := g.collectReceipts(keys)
		if err != nil {
			return err
		}
		return g.documentBudget.writeDocument(w, document)
	})
}

// parseFlag returns the boolean query parameter name, which is false if absent.
func parseFlag(r *http.Request, name string) (bool, error) {
	if r.URL.RawQuery == "" || !r.URL.Query().Has(name) {
		return false, nil
	}
	text := r.URL.Query().Get(name)
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, newError(schema.CodeBadRequest, "%s is %.100q, expected \"true\" or \"false\"", name, text)
	}
	return value, nil
}

// collectUploadReceipt returns the receipt of the record key, which has just been saved, by deadline.
// A collection that is late keeps its part of receiptBudget until its own timeout.
func (g *Gateway) collectUploadReceipt(key record.Key, deadline time.Time) (*receipt.Document, error) {
	var document receipt.Document
	collected := make(chan error, 1)
	go func() {
		var err error
		document, err = g.collectReceipts([]record.Key{key})
		collected <- err
	}()
	failure := fmt.Sprintf("the request has reached its timeout of %v", api.RequestTimeout)
	select {
	case err := <-collected:
		if err != nil {
			return nil, err
		}
		if failure = document.Records[0].Error; failure == "" {
			return &document, nil
		}
	case <-time.After(time.Until(deadline)):
	}
	return nil, newError(schema.CodeUnavailable, "record %s is saved, but has no receipt: %s", key, failure)
}
