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
// WithRetries repeats a request that fails as a whole, but not a single record that fails.
func (c *Client) PutBatch(ctx context.Context, records [][]byte) ([]PutOutcome, error) {
	bodySize := 0
	for _, data := range records {
		bodySize += schema.FrameHeaderSize + len(data)
	}
	body, keys := make([]byte, 0, bodySize), make([]Key, len(records))
	for index, data := range records {
		keys[index] = ComputeKey(data)
		body = schema.AppendFrame(body, schema.Frame{Key: keys[index], Payload: data})
	}
	response, err := sendForJSON[schema.BatchWriteResponse](ctx, c, http.MethodPost, "/v1/batch", body)
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(response.Results, keys, func(result schema.BatchWriteResult, key Key) bool { return result.Key == key }) {
		return nil, fmt.Errorf("the gateway's %d results do not match the %d records", len(response.Results), len(keys))
	}
	outcomes := make([]PutOutcome, len(keys))
	for index, result := range response.Results {
		if outcomes[index].Key = result.Key; result.Status != http.StatusCreated {
			outcomes[index].Err = &StatusError{StatusCode: result.Status, Message: result.Message, cause: causeByCode[result.Code]}
		}
	}
	return outcomes, nil
}

// GetBatch is Get for up to MaxBatchReadCount keys, in one request. It returns an outcome for each, in order.
// A record above MaxBatchRecordSize gives ErrTooLarge, and needs Get. Retries are as for PutBatch.
func (c *Client) GetBatch(ctx context.Context, keys []Key) (outcomes []GetOutcome, err error) {
	texts := make([]string, len(keys))
	for index, key := range keys {
		texts[index] = key.String()
	}
	path := "/v1/batch?keys=" + strings.Join(texts, ",")
	err = c.send(ctx, request{method: http.MethodGet, path: path, consume: func(response *http.Response) error {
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
			outcomes[index].Err = &StatusError{StatusCode: failure.Status, Message: failure.Message, cause: causeByCode[failure.Code]}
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
	body, err := json.Marshal(schema.CheckRequest{Keys: keys})
	if err != nil {
		return nil, err
	}
	response, err := sendForJSON[schema.ConfirmResponse](ctx, c, http.MethodPost, "/v1/confirm", body)
	if err == nil && len(response.Saved) != len(keys) {
		return nil, fmt.Errorf("the gateway has answered for %d of %d keys", len(response.Saved), len(keys))
	}
	return response.Saved, err
}
