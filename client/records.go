package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
)

// Put stores data as one record, and returns once WriteQuorum members have it on disk. Repeating it is harmless.
func (c *Client) Put(ctx context.Context, data []byte) (WriteResult, error) {
	if len(data) > MaxRecordSize {
		return WriteResult{}, fmt.Errorf("%w: record has %d bytes, the limit is %d bytes", ErrTooLarge, len(data), MaxRecordSize)
	}
	key := ComputeKey(data)
	result, err := sendForJSON[WriteResult](ctx, c, http.MethodPut, "/v1/records/"+key.String(), data)
	if err == nil && result.Key != key {
		return WriteResult{}, fmt.Errorf("%w: gateway acknowledged key %s, expected %s", ErrHashMismatch, result.Key, key)
	}
	return result, err
}

// Get returns the bytes of the record with key, after verifying their hash. A retry continues an interrupted response.
func (c *Client) Get(ctx context.Context, key Key) ([]byte, error) {
	download := &recordDownload{key: key}
	err := c.send(ctx, request{method: http.MethodGet, path: "/v1/records/" + key.String(), download: download, consume: download.consumeResponse})
	// Under a wrong URL such as GATEWAY/ipfs/CID, a gateway says "not found" about something other than the record.
	if statusErr, ok := errors.AsType[*StatusError](err); ok && errors.Is(statusErr.cause, ErrNotFound) && !strings.Contains(statusErr.Message, key.String()) {
		statusErr.cause = nil
	}
	if err != nil {
		return nil, err
	}
	return download.data, nil
}
