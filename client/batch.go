package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// The limits of one call of PutBatch, GetBatch or ConfirmSaved.
const (
	MaxBatchCount      = api.MaxBatchCount
	MaxBatchReadCount  = schema.MaxBatchReadCount
	MaxBatchRecordSize = api.MaxBatchRecordSize
	// MaxBatchBytes bounds the total size of the records of PutBatch.
	MaxBatchBytes = api.MaxWriteBatchBytes
)

// PutOutcome has the Key of one record of a batch. The record is saved if Err is nil.
type PutOutcome struct {
	Key Key
	Err error
}

// GetOutcome has the Data of one record of a batch, or its Err.
type GetOutcome = api.ReadOutcome

// PutBatch is Put for up to MaxBatchCount records of up to MaxBatchRecordSize, in one request. It returns an outcome for each, in order.
func (c *Client) PutBatch(ctx context.Context, records [][]byte) ([]PutOutcome, error) {
	return collectResults(len(records), func(report func(int, PutOutcome)) error { return c.StartPutBatch(ctx, records, report) })
}

// StartPutBatch is the Start form of PutBatch. It keeps only the records that are not reported yet.
func (c *Client) StartPutBatch(ctx context.Context, records [][]byte, report func(index int, outcome PutOutcome)) error {
	items := make([]*putItem, len(records))
	for index, data := range records {
		items[index] = &putItem{index: index, key: ComputeKey(data), data: data}
	}
	return c.batchPuts.start(ctx, items, func(item *putItem, err error) { report(item.index, PutOutcome{item.key, err}) })
}

func (c *Client) attemptPutBatch(ctx context.Context, items []*putItem) ([]error, error) {
	bodySize := 0
	for _, item := range items {
		bodySize += schema.FrameHeaderSize + len(item.data)
	}
	body := make([]byte, 0, bodySize)
	for _, item := range items {
		body = schema.AppendFrame(body, schema.Frame{Key: item.key, Payload: item.data})
	}
	response, err := sendRequestForJSON[schema.BatchWriteResponse](ctx, c, request{scope: scopeBatch, method: http.MethodPost, path: "/v1/batch", body: body})
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(response.Results, items, func(result schema.BatchWriteResult, item *putItem) bool { return result.Key == item.key }) {
		return nil, fmt.Errorf("the gateway's %d results do not match the %d records", len(response.Results), len(items))
	}
	errs := make([]error, len(items))
	for index, result := range response.Results {
		if result.Status != http.StatusCreated {
			errs[index] = markTemporary(newStatusError(result.Status, schema.Error{Code: result.Code, Message: result.Message, AwaitedMembers: result.AwaitedMembers}))
		}
	}
	return errs, nil
}

// GetBatch is Get for up to MaxBatchReadCount keys, in one request. It returns an outcome for each, in order.
// A record above MaxBatchRecordSize gives ErrTooLarge, and needs Get.
func (c *Client) GetBatch(ctx context.Context, keys []Key) ([]GetOutcome, error) {
	return collectResults(len(keys), func(report func(int, GetOutcome)) error { return c.StartGetBatch(ctx, keys, report) })
}

// StartGetBatch is the Start form of GetBatch.
func (c *Client) StartGetBatch(ctx context.Context, keys []Key, report func(index int, outcome GetOutcome)) error {
	items := make([]*getItem, len(keys))
	for index, key := range keys {
		items[index] = &getItem{index: index, key: key}
	}
	return c.batchGets.start(ctx, items, func(item *getItem, err error) { report(item.index, GetOutcome{Data: item.data, Err: err}) })
}

func (c *Client) attemptGetBatch(ctx context.Context, items []*getItem) ([]error, error) {
	keys := make([]Key, len(items))
	for index, item := range items {
		keys[index] = item.key
	}
	outcomes, err := c.requestBatch(ctx, keys)
	errs := make([]error, len(outcomes))
	for index, outcome := range outcomes {
		items[index].data, errs[index] = outcome.Data, markTemporary(outcome.Err)
	}
	return errs, err
}

func (c *Client) requestBatch(ctx context.Context, keys []Key) (outcomes []GetOutcome, err error) {
	texts := make([]string, len(keys))
	for index, key := range keys {
		texts[index] = key.String()
	}
	path := "/v1/batch?keys=" + strings.Join(texts, ",")
	err = c.send(ctx, request{scope: scopeBatch, method: http.MethodGet, path: path, consume: func(response *http.Response) error {
		body, err := io.ReadAll(io.LimitReader(response.Body, int64(len(keys))*(schema.FrameHeaderSize+MaxBatchRecordSize)))
		if err == nil {
			outcomes, err = decodeGetOutcomes(body, keys)
		}
		return err
	}})
	return outcomes, err
}

func decodeGetOutcomes(body []byte, keys []Key) ([]GetOutcome, error) {
	frames, err := schema.DecodeFrames(body)
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(frames, keys, func(frame schema.Frame, key Key) bool { return frame.Key == key }) {
		return nil, fmt.Errorf("the gateway's %d frames do not match the %d requested keys", len(frames), len(keys))
	}
	outcomes := make([]GetOutcome, len(keys))
	for index, frame := range frames {
		if frame.IsError {
			var failure schema.BatchError
			if err := json.Unmarshal(frame.Payload, &failure); err != nil {
				return nil, fmt.Errorf("parse the error for record %s: %w", frame.Key, err)
			}
			outcomes[index].Err = newStatusError(failure.Status, failure.Error)
		} else if actual := ComputeKey(frame.Payload); actual != frame.Key {
			return nil, fmt.Errorf("%w: received %d bytes with SHA-256 %s for record %s", ErrHashMismatch, len(frame.Payload), actual, frame.Key)
		} else {
			outcomes[index].Data = frame.Payload
		}
	}
	return outcomes, nil
}

// ConfirmSaved reports, for each of up to MaxBatchCount keys, whether its holders acknowledge it as they would a repeated Put.
// That costs less than CheckCopies, and proves nothing. False does not mean that a record is absent.
func (c *Client) ConfirmSaved(ctx context.Context, keys []Key) ([]bool, error) {
	response, err := sendKeys[schema.ConfirmResponse](ctx, c, "/v1/confirm", keys)
	if err == nil && len(response.Saved) != len(keys) {
		return nil, fmt.Errorf("the gateway has answered for %d of %d keys", len(response.Saved), len(keys))
	}
	return response.Saved, err
}
