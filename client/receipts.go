package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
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
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	outcomes, err := collectResults(len(keys), func(report func(int, ReceiptOutcome)) error {
		for first := 0; first < len(keys); first += receipt.MaxKeyCount {
			err := c.StartReceipts(ctx, keys[first:min(first+receipt.MaxKeyCount, len(keys))], true, func(index int, outcome ReceiptOutcome) {
				if len(outcome.Records) == 0 {
					stop(outcome.Err)
				}
				report(first+index, outcome)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || slices.ContainsFunc(outcomes, func(outcome ReceiptOutcome) bool { return len(outcome.Records) == 0 }) {
		return Receipt{}, cmp.Or(context.Cause(ctx), err)
	}
	var merged Receipt
	hasCertificate := map[Position]bool{}
	for _, outcome := range outcomes {
		merged.Version, merged.Network, merged.Records, err = outcome.Version, outcome.Network, append(merged.Records, outcome.Records...), cmp.Or(err, outcome.Err)
		for _, certificate := range outcome.Certificates {
			if !hasCertificate[certificate.Position] {
				hasCertificate[certificate.Position], merged.Certificates = true, append(merged.Certificates, certificate)
			}
		}
	}
	return merged, err
}

// ReceiptOutcome has the Receipt for one record, whose Certificates may include those of other records' signers.
// It has no record after an Err, unless that is ErrReceiptNotNotarized.
type ReceiptOutcome struct {
	Receipt
	Err error
}

type receiptItem struct {
	index       int
	key         Key
	needsNotary bool
	// isStored is set once a holder has signed or returned the record.
	isStored bool
	// signed is the latest response with the holders' signatures, reduced to this record.
	signed Receipt
}

// StartReceipts is the Start form of GetReceipt, for up to MaxBatchCount keys. Without needsNotary, a record that
// lacks only a countersignature gets one more request, in case its group was changing.
func (c *Client) StartReceipts(ctx context.Context, keys []Key, needsNotary bool, report func(index int, outcome ReceiptOutcome)) error {
	items := make([]*receiptItem, len(keys))
	for index, key := range keys {
		items[index] = &receiptItem{index: index, key: key, needsNotary: needsNotary}
	}
	return c.receipts.start(ctx, items, func(item *receiptItem, err error) {
		if len(item.signed.Records) > 0 && err != nil && ctx.Err() == nil && !errors.Is(err, ErrReceiptNotNotarized) { // A later request has failed.
			err = fmt.Errorf("%w: %w", ErrReceiptNotNotarized, err)
		}
		report(item.index, ReceiptOutcome{item.signed, err})
	})
}

func (c *Client) attemptReceipts(ctx context.Context, items []*receiptItem) ([]error, error) {
	keys := make([]Key, len(items))
	for index, item := range items {
		keys[index] = item.key
	}
	document, err := sendKeys[Receipt](ctx, c, "/v1/receipts", keys)
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(document.Records, keys, func(item receipt.Record, key Key) bool { return item.Key == key }) {
		return nil, fmt.Errorf("the gateway's %d receipts do not match the %d requested keys", len(document.Records), len(keys))
	}
	errs := make([]error, len(items))
	var unknownIndexes []int
	for index, item := range items {
		if errs[index] = item.addResponse(document, document.Records[index]); !item.isStored && c.recordRetryCount > 0 {
			unknownIndexes = append(unknownIndexes, index)
		}
	}
	// No retry gets a receipt for a missing or withheld record, and only a read tells those from one of a stalled group.
	for indexes := range slices.Chunk(unknownIndexes, MaxBatchReadCount) {
		keys = keys[:0]
		for _, index := range indexes {
			keys = append(keys, items[index].key)
		}
		outcomes, _ := c.requestBatch(ctx, keys) // Without outcomes, the records are retried.
		for position, outcome := range outcomes {
			index := indexes[position]
			if errors.Is(outcome.Err, ErrNotFound) || errors.Is(outcome.Err, ErrWithheld) {
				errs[index] = fmt.Errorf("no receipt for record %s: %w: %w", keys[position], ErrUnavailable, outcome.Err)
			}
			items[index].isStored = outcome.Err == nil || errors.Is(outcome.Err, ErrTooLarge)
		}
	}
	return errs, nil
}

// addResponse keeps the signatures of result, which is a record of document, and returns what the item still lacks.
func (item *receiptItem) addResponse(document Receipt, result receipt.Record) error {
	awaitedMembers, wasSigned := result.AwaitedMembers, len(item.signed.Records) > 0
	var err error
	if result.Error != "" {
		err = fmt.Errorf("no receipt for record %s: %w: %s", item.key, ErrUnavailable, result.Error)
		item.isStored = item.isStored || len(awaitedMembers) > 0 && len(awaitedMembers) < GroupSize
	} else {
		result.AwaitedMembers = nil
		item.isStored, item.signed = true, document
		if item.signed.Records = []receipt.Record{result}; len(result.Countersignatures) > 0 {
			return nil
		}
		err = fmt.Errorf("%w: record %s: %s", ErrReceiptNotNotarized, item.key, cmp.Or(result.NotaryError, "the gateway's release asks no notary"))
		if result.NotaryError == "" || result.NotaryError == receipt.NoNotaryError {
			return err
		}
	}
	if wasSigned && !item.needsNotary {
		return err
	}
	return &temporaryError{error: err, awaitedMembers: awaitedMembers}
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
