package client

import (
	"context"
	"errors"
	"fmt"
	"io"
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

// Get returns the bytes of the record with key, after verifying their hash.
func (c *Client) Get(ctx context.Context, key Key) ([]byte, error) {
	var data []byte
	err := c.send(ctx, request{method: http.MethodGet, path: "/v1/records/" + key.String(), consume: func(response *http.Response) (err error) {
		if size := response.ContentLength; size >= 0 && size <= MaxRecordSize {
			data = make([]byte, size)
			_, err = io.ReadFull(response.Body, data)
		} else {
			data, err = io.ReadAll(io.LimitReader(response.Body, MaxRecordSize))
		}
		if err != nil {
			return err
		}
		if actual := ComputeKey(data); actual != key {
			return fmt.Errorf("%w: received %d bytes with SHA-256 %s", ErrHashMismatch, len(data), actual)
		}
		return nil
	}})
	// Under a wrong URL such as GATEWAY/ipfs/CID, a gateway says "not found" about something other than the record.
	if statusErr, ok := errors.AsType[*StatusError](err); ok && errors.Is(statusErr.cause, ErrNotFound) && !strings.Contains(statusErr.Message, key.String()) {
		statusErr.cause = nil
	}
	if err != nil {
		return nil, err
	}
	return data, nil
}
