package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// ErrInvalidReceipt reports a receipt that is malformed, altered or from another network.
var ErrInvalidReceipt = receipt.ErrInvalid

type (
	// Receipt has the holders' dated signatures for its Records, and their Certificates. Its JSON form is a receipt file.
	Receipt = receipt.Document
	// ReceiptVerdict has the time by which a record was saved (SavedBy), and its SignerCount.
	ReceiptVerdict = receipt.Verdict
)

// GetReceipt has the holders of the saved records keys sign for them now. Receipt.Records is parallel to keys.
// It returns an error wrapping ErrUnavailable unless WriteQuorum holders of every record have signed.
func (c *Client) GetReceipt(ctx context.Context, keys ...Key) (Receipt, error) {
	var merged Receipt
	recordByKey, hasCertificate := map[Key]receipt.Record{}, map[Position]bool{}
	for pending, failureCount := slices.Clone(keys), 0; len(pending) > 0; {
		batch := pending[:min(len(pending), receipt.MaxKeyCount)]
		document, err := c.requestReceipts(ctx, batch)
		if err != nil {
			return Receipt{}, err
		}
		merged.Version, merged.Network = document.Version, document.Network
		for _, certificate := range document.Certificates {
			if !hasCertificate[certificate.Position] {
				hasCertificate[certificate.Position] = true
				merged.Certificates = append(merged.Certificates, certificate)
			}
		}
		var failed []receipt.Record
		for _, item := range document.Records {
			if recordByKey[item.Key] = item; item.Error != "" {
				failed = append(failed, item)
			}
		}
		// Holders may need several requests to read large records, so only one without any success counts as a failure.
		if len(failed) < len(batch) {
			failureCount = 0
		} else if failureCount++; failureCount > c.retryCount {
			return Receipt{}, fmt.Errorf("no receipt for record %s: %w: %s", failed[0].Key, ErrUnavailable, failed[0].Error)
		}
		pending = pending[len(batch):]
		for _, item := range failed {
			pending = append(pending, item.Key)
		}
	}
	for _, key := range keys {
		merged.Records = append(merged.Records, recordByKey[key])
	}
	return merged, nil
}

func (c *Client) requestReceipts(ctx context.Context, keys []Key) (Receipt, error) {
	body, err := json.Marshal(schema.CheckRequest{Keys: keys})
	if err != nil {
		return Receipt{}, err
	}
	document, err := sendForJSON[Receipt](ctx, c, http.MethodPost, "/v1/receipts", body)
	if err == nil && !slices.EqualFunc(document.Records, keys, func(item receipt.Record, key Key) bool { return item.Key == key }) {
		err = fmt.Errorf("the gateway's %d receipts do not match the %d requested keys", len(document.Records), len(keys))
	}
	return document, err
}

// VerifyReceipt checks document offline against the content of a network file. The result is parallel to its Records.
func VerifyReceipt(networkFile []byte, document Receipt) ([]ReceiptVerdict, error) {
	network, err := identity.ParseNetwork(bytes.TrimPrefix(networkFile, []byte("\ufeff")))
	if err != nil {
		return nil, err
	}
	verifier := receipt.NewVerifier(network)
	if err := verifier.AddDocument(&document); err != nil {
		return nil, err
	}
	if len(document.Records) == 0 {
		return nil, fmt.Errorf("%w: it has no records", ErrInvalidReceipt)
	}
	verdicts := make([]ReceiptVerdict, len(document.Records))
	for index := range document.Records {
		if verdicts[index], err = verifier.VerifyRecord(&document.Records[index]); err != nil {
			return nil, err
		}
	}
	return verdicts, nil
}
