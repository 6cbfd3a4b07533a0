package client

import (
	"bytes"
	"cmp"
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

// ErrReceiptNotNotarized reports a receipt with valid signatures, of which no notary has stated that they were by the records' close groups.
// Any WriteQuorum past or present members could have made such a receipt. The functions that return it also return their result.
var ErrReceiptNotNotarized = receipt.ErrNotNotarized

type (
	// Receipt has the holders' dated signatures for its Records, and their Certificates. Its JSON form is a receipt file.
	Receipt = receipt.Document
	// ReceiptVerdict has the time by which a record was saved (SavedBy), its SignerCount and its NotaryCount.
	ReceiptVerdict = receipt.Verdict
)

// GetReceipt has the holders of the saved records keys sign for them now. Receipt.Records is parallel to keys.
// It returns an error wrapping ErrUnavailable unless WriteQuorum holders of every record have signed, and
// the receipt with one wrapping ErrReceiptNotNotarized unless a notary has countersigned every record.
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
			previous := recordByKey[item.Key]
			switch isSigned := len(previous.Signatures) > 0; {
			case item.Error == "":
				if recordByKey[item.Key] = item; item.NotaryError != "" && !isSigned {
					pending = append(pending, item.Key) // It gets a second request, in case its group was changing.
				}
			case !isSigned:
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
	var err error
	for _, key := range keys {
		item := recordByKey[key]
		if merged.Records = append(merged.Records, item); len(item.Countersignatures) == 0 && err == nil {
			err = fmt.Errorf("%w: record %s: %s", ErrReceiptNotNotarized, key, cmp.Or(item.NotaryError, "the gateway's release asks no notary"))
		}
	}
	return merged, err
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

// VerifyReceipt checks a receipt offline against the content of a network file, as "fenwick receipt verify" does. A receipt file may
// continue in further documents, one per line. The result is parallel to the Records of all of them.
func VerifyReceipt(networkFile []byte, document Receipt, further ...Receipt) ([]ReceiptVerdict, error) {
	network, err := identity.ParseNetwork(bytes.TrimPrefix(networkFile, []byte("\ufeff")))
	if err != nil {
		return nil, err
	}
	file, err := receipt.VerifyFile(network, func(yield func(*Receipt, error) bool) {
		for _, next := range append([]Receipt{document}, further...) {
			if !yield(&next, nil) {
				return
			}
		}
	})
	if file == nil {
		return nil, err
	}
	verdicts := make([]ReceiptVerdict, len(file.Records))
	for index, item := range file.Records {
		verdicts[index] = item.Verdict
	}
	return verdicts, err
}
